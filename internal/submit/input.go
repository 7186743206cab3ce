package submit

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// input is a private copy of a job's requests, all of which are known to be well formed.
// The job reads them twice, which a pipe would not allow, nor a file that is being changed.
type input struct {
	job  Job
	copy *os.File
	// series begins the IDs of the requests that have none.
	series string
	ids    map[string]bool
}

// readInput checks every request, so that a bad one is found before any is sent.
func readInput(job Job) (_ *input, err error) {
	in := &input{job: job, ids: map[string]bool{}}
	if in.copy, err = os.CreateTemp("", "sliceproof-"); err != nil {
		return nil, err
	}
	os.Remove(in.copy.Name()) // where an open file can be removed, not even a kill leaves the claims behind
	defer func() {
		if err != nil {
			in.close()
		}
	}()
	hash := sha256.New()
	if _, err := io.Copy(io.MultiWriter(in.copy, hash), job.Input); err != nil {
		return nil, err
	}
	in.series = series(job, hash.Sum(nil))
	err = in.each(func(index int, request *receipt.Request) error {
		switch {
		case in.ids[request.ID]:
			return fmt.Errorf("request %d repeats the ID %s", index, request.ID)
		case request.Model == "":
			return fmt.Errorf("request %d names no model, and none was given", index)
		case len(job.Config.Pinned[request.Model]) == 0:
			return fmt.Errorf("request %d is for %q, of which no version is pinned", index, request.Model)
		case len(request.Commitments) > 0:
			return fmt.Errorf("request %d lists commitments: pin them for the whole job instead", index)
		}
		in.ids[request.ID] = true
		return nil
	})
	if err == nil && len(in.ids) == 0 {
		err = errors.New("the input holds no request")
	}
	return in, err
}

// series derives a name from all that decides a job's results. The same job then resumes,
// and a job for another model or version is scored anew. The name is keyed, because it is
// in every receipt, and a plain hash would confirm a guess of the input.
func series(job Job, inputHash []byte) string {
	texts := []string{job.Config.Tenant, string(inputHash), job.Model, fmt.Sprint(job.Config.Unsalted)}
	var pins []string
	for name, versions := range job.Config.Pinned {
		for _, version := range versions {
			pins = append(pins, name+"="+version.String())
		}
	}
	slices.Sort(pins)
	return job.Config.SaltKey.ID(append(texts, slices.Compact(pins)...)...)
}

// each yields the requests as they are sent, with their IDs, models and salts.
func (in *input) each(yield func(index int, request *receipt.Request) error) error {
	if _, err := in.copy.Seek(0, io.SeekStart); err != nil {
		return err
	}
	config, decoder := in.job.Config, json.NewDecoder(bufio.NewReader(in.copy))
	for index := 0; ; index++ {
		var text json.RawMessage
		err := decoder.Decode(&text)
		if err == io.EOF {
			return nil
		}
		var request *receipt.Request
		if err == nil {
			request, err = receipt.ParseRequest(text)
		}
		if err != nil {
			return fmt.Errorf("request %d: %w", index, err)
		}
		request.ID = cmp.Or(request.ID, fmt.Sprintf("%s-%d", in.series, index))
		request.Model = cmp.Or(request.Model, in.job.Model)
		if len(request.Salt) == 0 && !config.Unsalted {
			request.Salt = config.SaltKey.Salt(config.Tenant, request.ID)
		}
		if err := yield(index, request); err != nil {
			return err
		}
	}
}

func (in *input) close() {
	in.copy.Close()
	os.Remove(in.copy.Name())
}

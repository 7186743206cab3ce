package submit

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/receipt"
)

// input is a private copy of a job's requests, all of which are known to be well formed. The job reads them twice, which a
// pipe would not allow, nor a file that is being changed. The copy has them parsed, since that is most of the work.
type input struct {
	job  Job
	copy *os.File // of rows, in package gob's encoding
	// count belongs to the goroutine that reads the input, until that has ended. Lone requests are never used before then.
	count int
	// checked says how much of the copy may be used.
	checked *checked
	// needsKey says that some request gets its ID or its salt from the salt key. It does not change once any row may be used.
	needsKey bool

	// The rest is only for lone requests, so that a file of jobs takes no memory for each line.
	hash    []byte
	ids     map[string]bool // those that are derived are added by useKey
	unnamed []int           // the requests that have no ID
	salted  []string        // the input's own IDs whose salts come from the key, in order
	key     *client.SaltKey // nil until useKey
	// series begins the IDs of the requests that have none.
	series string
}

// A row is a request, and the line of the input on which it begins.
type row struct {
	Line    int
	Request *receipt.Request
}

// readInput checks every request, so that a bad one is found before any is sent. Only after the job's ReadFirst may it return sooner.
func readInput(ctx context.Context, job Job) (_ *input, err error) {
	fit, err := newFitter(ctx, job)
	if err != nil {
		return nil, err
	}
	in := &input{job: job, ids: map[string]bool{}, checked: newChecked()}
	if in.copy, err = scratchFile(""); err != nil {
		return nil, err
	}
	go func() {
		err := in.read(fit)
		in.checked.end(in.count, err)
	}()
	if _, err := in.checked.await(ctx, 0); err != nil {
		in.close()
		return nil, err
	}
	return in, nil
}

func (in *input) read(fit *fitter) (err error) {
	buffer, hash, ids := bufio.NewWriterSize(in.copy, 1<<20), sha256.New(), idHashes{}
	rows, lone := gob.NewEncoder(buffer), in.job.Name == ""
	nextRelease := time.Now().Add(in.job.ReadFirst)
	check := func(err error) error {
		if err := cmp.Or(fit.flush(), err, buffer.Flush()); err != nil {
			return err
		}
		return ids.checkRepeats(in)
	}
	add := func(line int, request *receipt.Request) error {
		if lone && in.job.Table != nil { // a table's hash is that of its rows as request files, however it was saved
			text, err := request.MarshalJSON()
			if hash.Write(append(text, '\n')); err != nil {
				return err
			}
		}
		if err := in.admit(request); err != nil {
			return fmt.Errorf("line %d %w", line, err)
		}
		ids = ids.with(request.ID)
		if err := cmp.Or(fit.add(row{line, request}), rows.Encode(row{line, request})); err != nil || !in.mayRelease() || time.Now().Before(nextRelease) {
			return err
		}
		if err := check(nil); err != nil {
			return err
		}
		in.checked.release(in.count)
		nextRelease = time.Now().Add(max(in.job.ReadFirst/4, 100*time.Millisecond)) // since each check sorts all the IDs
		return nil
	}
	switch {
	case in.job.Table != nil:
		err = in.job.Table(in.job.Input, add)
	case lone:
		err = jsonl.Read(io.TeeReader(in.job.Input, hash), receipt.ParseRequest, add)
	default:
		err = jsonl.Read(in.job.Input, receipt.ParseRequest, add)
	}
	if err := check(err); err != nil {
		return err
	}
	if in.hash = hash.Sum(nil); in.count == 0 {
		return errors.New("the input holds no request")
	}
	return nil
}

// mayRelease reports whether no later row can change how the rows so far are sent. A lone request's ID may depend on the whole input,
// and the folder is tied to a salt key, or to none, before the first job.
func (in *input) mayRelease() bool {
	job := &in.job
	return job.Name != "" && job.ReadFirst > 0 && (in.needsKey || job.Config.Unsalted) && (job.InDoubt == nil || !job.InDoubt())
}

// admit counts a request, and gives it what the job says for all.
func (in *input) admit(request *receipt.Request) error {
	job := &in.job
	request.Model, request.ServiceClass = cmp.Or(request.Model, job.Model), cmp.Or(request.ServiceClass, job.ServiceClass)
	switch {
	case request.Model == "":
		return errors.New("names no model, and none was given")
	case len(job.Config.Pinned[request.Model]) == 0:
		return fmt.Errorf("is for %q, of which no version is pinned", request.Model)
	case job.Name != "" && (request.Model != job.Model || request.ServiceClass != "" && request.ServiceClass != cmp.Or(job.ServiceClass, "standard")):
		return errors.New("names another model or class of service than the job's")
	case len(request.Commitments) > 0:
		return errors.New("lists commitments: pin them for the whole job instead")
	}
	saltless := len(request.Salt) == 0 && !job.Config.Unsalted
	if !in.needsKey && (saltless || request.ID == "" && job.Name == "") {
		in.needsKey = true
	}
	switch {
	case job.Name != "":
		request.ID = cmp.Or(request.ID, strconv.Itoa(in.count))
	case request.ID == "":
		in.unnamed = append(in.unnamed, in.count)
	default:
		if in.ids[request.ID] = true; saltless {
			in.salted = append(in.salted, request.ID)
		}
	}
	in.count++
	return nil
}

// useKey gives the requests the IDs and salts that they lack.
func (in *input) useKey(key *client.SaltKey) {
	in.key, in.series = key, series(in.job, key, in.hash)
	for _, index := range in.unnamed {
		in.ids[in.derivedID(index)] = true
	}
}

func (in *input) derivedID(index int) string { return fmt.Sprintf("%s-%d", in.series, index) }

// series derives a name from all that decides a job's results. The same job then resumes,
// and a job for another model or version is scored anew. The name is keyed, because it is
// in every receipt, and a plain hash would confirm a guess of the input.
func series(job Job, key *client.SaltKey, inputHash []byte) string {
	texts := []string{job.Config.Tenant, string(inputHash), job.Model, fmt.Sprint(job.Config.Unsalted)}
	var pins []string
	for name, versions := range job.Config.Pinned {
		for _, version := range versions {
			pins = append(pins, name+"="+version.String())
		}
	}
	slices.Sort(pins)
	return key.ID(append(texts, slices.Compact(pins)...)...)
}

// each yields the requests as they are sent. After useKey, lone ones have their IDs and salts. The client derives the salts of a job's lines.
func (in *input) each(ctx context.Context, yield func(index int, request *receipt.Request) error) error {
	config := in.job.Config
	exists := func(index int) (bool, error) { return in.checked.await(ctx, index) }
	return in.eachRow(exists, func(index int, r row) error {
		if in.key != nil && r.Request.ID == "" {
			r.Request.ID = in.derivedID(index)
		}
		if in.key != nil && len(r.Request.Salt) == 0 && !config.Unsalted {
			r.Request.Salt = in.key.Salt(config.Tenant, r.Request.ID)
		}
		return yield(index, r.Request)
	})
}

func (in *input) eachRow(exists func(index int) (bool, error), yield func(index int, r row) error) error {
	rows := gob.NewDecoder(bufio.NewReaderSize(growing{io.NewSectionReader(in.copy, 0, math.MaxInt64)}, 1<<20))
	for index := 0; ; index++ {
		if ok, err := exists(index); !ok {
			return err
		}
		var r row
		if err := rows.Decode(&r); err != nil {
			return err
		}
		if err := yield(index, r); err != nil {
			return err
		}
	}
}

func (in *input) close() { discard(in.copy) }

// scratchFile makes a file in a folder, or in the usual one for that. Where an open file can be removed, not even a kill leaves it behind.
func scratchFile(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, durable.TempPrefix)
	if err == nil {
		os.Remove(file.Name())
	}
	return file, err
}

func discard(scratch *os.File) {
	scratch.Close()
	os.Remove(scratch.Name())
}

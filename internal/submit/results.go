package submit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/receipt"
)

// ResultsFile is the usual name of the file of results.
const ResultsFile = "results.jsonl"

// A Line is how one request ended: with verified outputs, or with an error.
type Line struct {
	Index   int              `json:"index"` // in the input, from 0
	ID      string           `json:"id"`
	Tenant  string           `json:"tenant,omitempty"`
	Model   *receipt.Digest  `json:"model_commitment,omitempty"`
	Outputs []receipt.Tensor `json:"outputs,omitempty"`
	// Saturated is the receipt's own mark that the outputs may mean nothing. An input that was clamped does not set it.
	Saturated bool `json:"saturated,omitzero"`
	// ModelName and Fingerprint are the request's, so that a later run can tell whether it has been changed.
	ModelName   string          `json:"model_name,omitempty"`
	Fingerprint *receipt.Digest `json:"fingerprint,omitempty"`
	Error       string          `json:"error,omitempty"`
}

var errOtherReceipt = errors.New("the folder holds a receipt for that ID with other values or another salt")

// refusals are the errors that concern one request alone. Any other stops the job.
// The results give these words and not the gateway's, which may quote the claim.
var refusals = []struct {
	err   error
	words string
}{
	{&client.Error{Status: http.StatusBadRequest}, "the request does not fit the model"},
	{&client.Error{Status: http.StatusRequestEntityTooLarge}, "the request is too large"},
	{client.ErrConflict, client.ErrConflict.Detail},
	{client.ErrFailed, client.ErrFailed.Detail},
	{client.ErrOtherVersion, "the version of the model is not one that was pinned"},
	{errOtherReceipt, errOtherReceipt.Error()},
}

// ending returns the words for an error that concerns one request alone, and otherwise none.
func ending(err error) (words string) {
	for _, refusal := range refusals {
		if errors.Is(err, refusal.err) {
			words = refusal.words
		}
	}
	return words
}

// record notes how a request ended, unless err is one that stops the job. Any error does that would take the place of a score.
func (r *run) record(line Line, result *receipt.Result, resumed bool, err error) error {
	if _, scored := r.scored[line.ID]; scored && ending(err) != "" {
		err = r.errScored("it would get none: " + err.Error())
	}
	if err != nil && ending(err) == "" {
		return fmt.Errorf("request %s: %w", line.ID, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines[line.Index] = r.summary.count(line, result, resumed, err)
	r.advance(1)
	return nil
}

func (r *run) errScored(now string) error {
	return fmt.Errorf("%s has a result for that ID, so keep that file and name another with --results. Now %s", r.Results, now)
}

// advance says that so many more requests have ended. It needs r.mu.
func (r *run) advance(requests int) {
	if r.ended += requests; r.Progress != nil {
		r.Progress(r.ended, r.summary.Requests)
	}
}

// count adds a request to the summary, and completes its line.
func (s *Summary) count(line Line, result *receipt.Result, resumed bool, err error) Line {
	if err != nil {
		line.ModelName, line.Fingerprint, line.Error = "", nil, ending(err)
		if errors.Is(err, client.ErrExpired) { // which ends only a job's line
			line.Error = client.ErrExpired.Error()
		}
		s.Refusals = append(s.Refusals, Line{Index: line.Index, ID: line.ID, Error: err.Error()})
	} else {
		line.Tenant, line.Model, line.Outputs = result.Tenant, new(result.Model), result.Outputs
		line.Saturated = slices.Contains(result.Saturated, receipt.Activation)
		s.Verified++
		if len(result.Saturated) > 0 {
			s.Saturated[line.ID] = result.Saturated
		}
	}
	if resumed {
		s.Resumed++
	}
	if line.Index == 0 {
		s.First = new(line)
	}
	return line
}

// add takes in what count has added to another summary.
func (s *Summary) add(other Summary) {
	s.Verified, s.Resumed, s.First = s.Verified+other.Verified, s.Resumed+other.Resumed, cmp.Or(s.First, other.First)
	s.Refusals = append(s.Refusals, other.Refusals...)
	for id, values := range other.Saturated {
		s.Saturated[id] = append(s.Saturated[id], values...)
	}
}

// checkOldResults refuses to replace a file that is not one of results, or that has a
// result of another request: some other job has reported that file as its own.
func (r *run) checkOldResults(in *input) error {
	isOwn := func(id string) bool { return in.ids[id] }
	if r.Name != "" {
		isOwn = regexp.MustCompile(`^` + regexp.QuoteMeta(r.Name) + `(\.[0-9]+)?/`).MatchString
	}
	return readOld(r.Results, "results", `{"index":`, func(text []byte) error {
		var line struct {
			Line
			Outputs jsontext.Value `json:"outputs"` // which need not be parsed
		}
		if jsonv2.Unmarshal(text, &line) != nil || line.Error != "" {
			return nil
		}
		if line.Tenant != r.Config.Tenant || !isOwn(line.ID) {
			return fmt.Errorf("%s holds the results of another input: remove it, or name another file for these", r.Results)
		}
		if r.Name == "" {
			r.scored[line.ID] = Line{Model: line.Model, ModelName: line.ModelName, Fingerprint: line.Fingerprint}
		} else {
			job, _, _ := strings.Cut(line.ID, "/")
			r.scoredLines[job] = r.scoredLines[job].with(line.ID)
		}
		return nil
	})
}

// readOld passes check the lines of a file that is to be replaced, if there is one. It must begin with start, or be empty.
func readOld(path, kind, start string, check func(line []byte) error) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a plain file, so it can't take the %s", path, kind)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Buffer(nil, math.MaxInt); lines.Scan(); start = "" {
		if !bytes.HasPrefix(lines.Bytes(), []byte(start)) {
			return errOtherKind(path, kind)
		}
		if err := check(lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
}

func errOtherKind(path, kind string) error {
	return fmt.Errorf("%s is not a file of %s: remove it, or name another file for these", path, kind)
}

// writeResults replaces the file of results in one step.
func (r *run) writeResults() error {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for _, line := range r.lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(r.Results, text.Bytes()); err != nil {
		return err
	}
	r.summary.Results = r.Results
	return nil
}

package submit

import (
	"bufio"
	"cmp"
	"encoding/json"
	"encoding/json/jsontext"
	jsonv2 "encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Line is how one request ended.
type Line = scorefile.Line

var errOtherReceipt = errors.New(scorefile.OtherReceipt)

// refusals are the errors that concern one request alone. Any other stops the job.
// The results give these words and not the gateway's, which may quote the claim.
var refusals = []struct {
	err   error
	words string
}{
	{&client.Error{Status: http.StatusBadRequest}, scorefile.Unfit},
	{&client.Error{Status: http.StatusRequestEntityTooLarge}, scorefile.TooLarge},
	{client.ErrConflict, scorefile.Conflict},
	{client.ErrFailed, client.ErrFailed.Detail},
	{client.ErrLost, client.ErrLost.Error()},
	{client.ErrOtherVersion, scorefile.OtherVersion},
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

// record notes how a request ended, unless err is one that stops the job.
func (r *run) record(line Line, result *receipt.Result, resumed bool, err error) error {
	if err != nil && ending(err) == "" {
		return fmt.Errorf("request %s: %w", line.ID, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines[line.Index] = r.summary.count(line, result, resumed, err)
	r.advance(1)
	return nil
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
		line.ModelName, line.Fingerprint, line.Saturated, line.Error = "", nil, scorefile.Unmarked, ending(err)
		if errors.Is(err, client.ErrExpired) { // which ends only a job's line
			line.Error = client.ErrExpired.Error()
		}
		s.Refusals = append(s.Refusals, Line{Index: line.Index, ID: line.ID, Error: err.Error()})
	} else {
		line.Tenant, line.Model, line.Outputs, line.TopReasons = result.Tenant, new(result.Model), result.Outputs, result.TopReasons
		s.Verified++
		if len(result.Saturated) > 0 {
			line.Saturated, s.Saturated[line.ID] = scorefile.Marked, result.Saturated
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
		if len(s.Saturated[id]) > 0 { // which has the input's marks already, by name
			values = slices.DeleteFunc(slices.Clone(values), func(v receipt.Saturation) bool { return v != receipt.Activation })
		}
		s.Saturated[id] = append(s.Saturated[id], values...)
	}
}

func (r *run) resultsFile() scoreFile {
	return scoreFile{r.Results, "results", `{"index":`, parseResults}
}

// parseResults passes over lines that are damaged.
func parseResults(file io.Reader, take func(score) error) error {
	lines := bufio.NewScanner(file)
	for lines.Buffer(nil, math.MaxInt); lines.Scan(); {
		var line struct {
			Line
			Outputs jsontext.Value `json:"outputs"` // which need not be parsed
		}
		if jsonv2.Unmarshal(lines.Bytes(), &line) != nil || line.Error != "" {
			continue
		}
		if err := take(score{line.Line, string(cmp.Or(line.Model, &receipt.Digest{})[:]), string(line.Outputs)}); err != nil {
			return err
		}
	}
	return lines.Err()
}

func (r *run) writeResults() error {
	err := r.replace(r.resultsFile(), func(file io.Writer) error {
		text := bufio.NewWriter(file)
		encoder := json.NewEncoder(text)
		for _, line := range r.lines {
			if err := encoder.Encode(line); err != nil {
				return err
			}
		}
		return text.Flush()
	})
	if err == nil {
		r.summary.Results = r.Results
	}
	return err
}

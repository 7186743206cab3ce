package submit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/client"
)

// openResults returns the verified lines of earlier runs, and leaves only those in
// the file. The other requests are sent again: what was wrong may have been put right.
func (r *run) openResults() (map[string]Line, error) {
	if err := os.MkdirAll(r.Out, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(r.Out, ResultsFile)
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	earlier := map[string]Line{}
	var kept []byte
	for text := range bytes.Lines(old) {
		var line Line
		if bytes.HasSuffix(text, []byte("\n")) && json.Unmarshal(text, &line) == nil && line.Model != nil {
			earlier[line.ID], kept = line, append(kept, text...)
		}
	}
	if err := os.WriteFile(path+".new", kept, 0o600); err != nil {
		return nil, err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return nil, err
	}
	r.results, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return earlier, err
}

// record writes down how a request ended, unless err is one that stops the job.
func (r *run) record(line Line, listed bool, result *client.Result, err error) error {
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		line.Tenant, line.Model, line.Outputs = result.Tenant, &result.Model, result.Outputs
		if !r.NoReceipts {
			if err := r.save(line.ID, result); err != nil {
				return err
			}
		}
	case refused && (refusal.Status == 400 || refusal.Status == 413 || refusal.Is(client.ErrConflict) || refusal.Is(client.ErrFailed)):
		line.Error = refusal.Detail
	default:
		return fmt.Errorf("request %s: %w", line.ID, err)
	}
	text, err := json.Marshal(line)
	if err != nil {
		return err
	}
	if !listed { // as it is if only its receipt was missing
		if _, err := r.results.Write(append(text, '\n')); err != nil {
			return err
		}
	}
	r.count(line, false)
	return nil
}

// save takes the lock so that a batch's receipts are not all in memory at once.
func (r *run) save(id string, result *client.Result) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return os.WriteFile(r.receiptPath(id), result.Receipt(), 0o600)
}

func (r *run) receiptPath(id string) string { return filepath.Join(r.Out, id+".receipt") }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (r *run) count(line Line, resumed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.summary
	if line.Index == 0 {
		s.First = &line
	}
	if line.Error == "" {
		s.Verified++
	} else if s.Errors++; s.Errors == 1 {
		s.FirstError = line.ID + ": " + line.Error
	}
	if resumed {
		s.Resumed++
	}
	if r.Progress != nil {
		r.Progress(s.Verified+s.Errors, s.Requests)
	}
}

// Package submit scores a file of requests, and can be interrupted at any moment.
//
// Running it again with the same file and folder does what is left. Nothing is
// scored twice, because every request has the same ID each time.
//
// It may import the public client and receipt.
package submit

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// ResultsFile, in the output folder, gets a Line for each request that has ended.
	ResultsFile = "results.jsonl"

	// Submitting is kept narrow, so that a busy network is asked again by few.
	// Waiting must be wide, or the requests would not fill a batch.
	submitters = 64
	inFlight   = 16384
)

// A Job is a file of requests, and where their results go.
type Job struct {
	Client *client.Client
	// File holds request files one after another, such as one a line.
	File string
	// Model names the model of the requests that don't.
	Model string
	Out   string
	// NoReceipts drops each receipt once it has been verified.
	NoReceipts bool
	Progress   func(done, total int)
}

// A Line is how one request ended: with verified outputs, or for good with an error.
type Line struct {
	Index   int              `json:"index"` // in the file, from 0
	ID      string           `json:"id"`
	Model   *receipt.Digest  `json:"model_commitment,omitempty"`
	Outputs []receipt.Tensor `json:"outputs,omitempty"`
	Error   string           `json:"error,omitempty"`
}

// A Summary counts the file's requests.
type Summary struct {
	Requests int `json:"requests"`
	Verified int `json:"verified"` // now or in an earlier run
	Resumed  int `json:"resumed"`  // in an earlier run
	Errors   int `json:"errors"`
	// First is the file's first request, if it has ended.
	First      *Line  `json:"first,omitempty"`
	FirstError string `json:"first_error,omitempty"`
}

type run struct {
	Job
	fileHash [32]byte

	mu      sync.Mutex
	results *os.File
	summary Summary
}

// Run returns an error if it had to stop early. The errors of single requests are
// in the results instead.
func (j Job) Run(ctx context.Context) (Summary, error) {
	r := &run{Job: j}
	if err := r.survey(); err != nil {
		return r.summary, err
	}
	earlier, err := r.openResults()
	if err != nil {
		return r.summary, err
	}
	defer r.results.Close()

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	submitting := make(chan struct{}, submitters)
	err = r.each(func(index int, request *receipt.Request) error {
		if line, ok := earlier[request.ID]; ok && line.Index == index {
			r.count(line, true)
			return nil
		}
		select {
		case submitting <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		id := request.ID
		group.Go(func() error {
			ticket, err := r.Client.Submit(ctx, request)
			request = nil // not held through the wait
			<-submitting
			var result *client.Result
			if err == nil {
				result, err = r.Client.Wait(ctx, ticket)
			}
			return r.record(Line{Index: index, ID: id}, result, err)
		})
		return nil
	})
	if stopped := group.Wait(); stopped != nil {
		err = stopped
	}
	return r.summary, errors.Join(err, r.results.Sync())
}

// survey reads the whole file first, so that a bad request is found before any is sent.
func (r *run) survey() error {
	f, err := os.Open(r.File)
	if err != nil {
		return err
	}
	defer f.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, f); err != nil {
		return err
	}
	hash.Sum(r.fileHash[:0])
	seen := map[string]bool{}
	return r.each(func(index int, request *receipt.Request) error {
		if seen[request.ID] {
			return fmt.Errorf("%s: request %d repeats the ID %s", r.File, index, request.ID)
		}
		seen[request.ID] = true
		r.summary.Requests++
		return nil
	})
}

// each yields the file's requests. One without an ID is named by the file's hash
// and its place in it.
func (r *run) each(yield func(index int, request *receipt.Request) error) error {
	f, err := os.Open(r.File)
	if err != nil {
		return err
	}
	defer f.Close()
	decoder := json.NewDecoder(bufio.NewReader(f))
	for index := 0; ; index++ {
		var text json.RawMessage
		var request *receipt.Request
		if err = decoder.Decode(&text); err == io.EOF {
			return nil
		} else if err == nil {
			request, err = receipt.ParseRequest(text)
		}
		if err != nil {
			return fmt.Errorf("%s: request %d: %w", r.File, index, err)
		}
		if request.ID == "" {
			request.ID = fmt.Sprintf("%x-%d", r.fileHash[:10], index)
		}
		if request.Model == "" {
			request.Model = r.Model
		}
		if request.Model == "" {
			return fmt.Errorf("%s: request %d names no model, and none was given", r.File, index)
		}
		if err := yield(index, request); err != nil {
			return err
		}
	}
}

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
		if bytes.HasSuffix(text, []byte("\n")) && json.Unmarshal(text, &line) == nil && line.Error == "" {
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
func (r *run) record(line Line, result *client.Result, err error) error {
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		line.Model, line.Outputs = &result.Model, result.Outputs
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
	if _, err := r.results.Write(append(text, '\n')); err != nil {
		return err
	}
	r.count(line, false)
	return nil
}

// save takes the lock so that a batch's receipts are not all in memory at once.
func (r *run) save(id string, result *client.Result) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return os.WriteFile(filepath.Join(r.Out, id+".receipt"), result.Receipt(), 0o600)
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

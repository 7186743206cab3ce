// Package submit scores a file of requests, and can be interrupted at any moment.
//
// Running it again with the same file and folder does what is left. Nothing is
// scored twice, because every request has the same ID each time.
//
// It may import the public client and receipt.
package submit

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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
	// Tenant and Pinned are the client's. Earlier results are held to them too.
	Tenant string
	Pinned []receipt.Digest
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
	Index int    `json:"index"` // in the file, from 0
	ID    string `json:"id"`
	// Request is the SHA-256 of the request, re-encoded, by which a later run knows it.
	Request receipt.Digest   `json:"request_sha256"`
	Tenant  string           `json:"tenant,omitempty"`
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
	earlier, err := r.openResults()
	if err != nil {
		return r.summary, err
	}
	defer r.results.Close()
	if err := r.survey(earlier); err != nil {
		return r.summary, err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	submitting := make(chan struct{}, submitters)
	err = r.each(func(index int, request *receipt.Request) error {
		if line, ok := earlier[request.ID]; ok && (r.NoReceipts || exists(r.receiptPath(line.ID))) {
			line.Index = index
			r.count(line, true)
			return nil
		}
		select {
		case submitting <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		line := Line{Index: index, ID: request.ID, Request: digest(request)}
		_, listed := earlier[line.ID]
		group.Go(func() error {
			ticket, err := r.Client.Submit(ctx, request)
			request = nil // not held through the wait
			<-submitting
			var result *client.Result
			if err == nil {
				result, err = r.Client.Wait(ctx, ticket)
			}
			return r.record(line, listed, result, err)
		})
		return nil
	})
	if stopped := group.Wait(); stopped != nil {
		err = stopped
	}
	return r.summary, errors.Join(err, r.results.Sync())
}

// survey reads the whole file first, so that a bad request is found before any is sent.
func (r *run) survey(earlier map[string]Line) error {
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
		if line, ok := earlier[request.ID]; ok {
			if line.Request != digest(request) || !slices.Contains(r.Pinned, *line.Model) || r.Tenant != "" && r.Tenant != line.Tenant {
				return fmt.Errorf("%s holds a result for %s of another input, tenant or version: use another folder", r.Out, line.ID)
			}
		}
		seen[request.ID] = true
		r.summary.Requests++
		return nil
	})
}

func digest(request *receipt.Request) receipt.Digest {
	encoded, _ := request.MarshalJSON() // it was parsed, so its numbers are finite
	return sha256.Sum256(encoded)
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

// Package submit scores a file of requests, and can be interrupted at any moment.
//
// It promises that if Run reports no error and no refusal, then each request of the input has its own
// verified result on disk, from a version that is pinned for its model. A run trusts nothing that an
// earlier one wrote. It verifies each kept receipt against the request as it is now, sends every other
// request, and writes the results afresh. Nothing is scored twice, because a request has the same ID
// and salt each time. The file of results, or the table of scores, is replaced only by one that still has each of its scores.
//
// A run that is resumed without its salt key spends no ID under another. A folder keeps to the key that it was begun
// with. Into a new folder nothing is sent if some IDs are spent, and none of them on the same claim under this key.
//
// It may import the public client, receiptdir, scorefile, jsonl, receipt and logproof.
package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const (
	// Few requests are submitted at once, so that a busy network gets few retries. Many wait at once, since
	// otherwise they would not fill a batch.
	submitters = 64
	inFlight   = 16384
)

// A Job is some requests, and where their results go.
type Job struct {
	// Config's Tenant is required.
	Config client.Config
	// ReadSaltKey may be nil. It is called if Config has no SaltKey, once the folder is this run's: another may have
	// made the key meanwhile. It returns nil if there is still none.
	ReadSaltKey func() (*client.SaltKey, error)
	// NewSaltKey is required if Config has no SaltKey. It is called if the input needs a key, and
	// nothing shows that an earlier run had one.
	NewSaltKey func() (*client.SaltKey, error)
	// Input holds request files one after another, such as one a line.
	Input io.Reader
	// Table, if not nil, reads an Input that is a table instead. It yields each row's request with its line.
	Table func(file io.Reader, yield func(line int, request *receipt.Request) error) error
	// InDoubt, if not nil, is called by Table's yield. It reports whether a later row may yet show that the rows so far were misread.
	InDoubt func() bool
	// ReadFirst, if not zero, is how long the input is read before its first job is sent. The rest is then read while the jobs are sent,
	// so a bad line stops the run before the job that has that line, but after the earlier jobs.
	ReadFirst time.Duration
	// Name, if not empty, sends the input as the network's jobs NAME.0, NAME.1 and so on. If there is then no Input,
	// their results are only collected, and versions may be pinned under the empty name. With Detach they are only sent.
	Name   string
	Detach bool
	// ServiceClass is that of the jobs, or of the requests that name none.
	ServiceClass string
	// Deadline is that of bulk jobs, if it is not zero.
	Deadline time.Time
	// Model names the model of the requests that don't.
	Model string
	// Only, if not empty, are the only pinned versions of Model that may score the input. Unlike the pins, it changes no derived ID.
	Only []receipt.Digest
	// ReadBy are the versions whose cards the input was read by, which the folder keeps. The first one's gave the inputs their order.
	ReadBy []receipt.Digest
	// Out is the folder of receipts. Neither claims nor salts are written to it.
	Out string
	// Results is the file that gets a Line for each request. The default is results.jsonl in Out.
	Results string
	// Scores, if not empty, is a CSV file that gets the results too.
	Scores string
	// NoReceipts drops each receipt once it has been verified.
	// That saves about 1.6 KB a claim (journal/log.md). It is off because nothing is left to audit. Turn it on if only the scores are
	// wanted.
	NoReceipts bool
	// AcceptNewLog continues even if the log is inconsistent with the folder's checkpoint or acceptances.
	// That gain has no figure. It is off because a rewritten log looks like a restored one. Turn it on once the operator has explained
	// a restore. See journal/bugs/fixed/Y1-a-false-signature-line-hid-a-fork.md.
	AcceptNewLog bool
	// BusyLimit is how long the job goes on while every gateway is busy. Zero means for ever.
	BusyLimit time.Duration
	// WaitLimit is how long it waits for one accepted request's outcome. Zero means for ever.
	WaitLimit time.Duration

	// Progress may be nil. So may Waiting, which is called if another job is using Out.
	Progress func(done, total int)
	Waiting  func()
	// Busy, if not nil, is told now and then that every gateway has been busy for a while.
	Busy func(note string)
}

// A Summary counts the input's requests.
type Summary struct {
	Requests int `json:"requests"`
	Verified int `json:"verified"`
	// Resumed counts the verified requests whose receipts were already in the folder.
	Resumed int `json:"resumed"`
	// Refusals are the requests that ended with no result, in the input's order. Unlike
	// the results, they give the gateway's own words, which may quote the claim.
	Refusals []Line `json:"refusals,omitempty"`
	// Saturated maps an ID to the values of its claim that the model clamped. The results
	// only mark the ID, since the values say something of the claim.
	Saturated map[string]receipt.Saturations `json:"saturated,omitempty"`
	// MarksUnknown says that the run had neither the claims nor their marks, so Saturated has only the receipts' own.
	MarksUnknown bool `json:"marks_unknown,omitempty"`
	// Results is the file of results, once it has been written.
	Results string `json:"results,omitempty"`
	// Undated says what failed, if the run could not ask for the witnesses' dates.
	Undated string `json:"undated,omitempty"`
	// First is the input's first request, if it has ended.
	First *Line `json:"first,omitempty"`
	// Jobs are the network's. Untied says that the folder did not have them, so only the operator says what their inputs were.
	Jobs   []string `json:"jobs,omitempty"`
	Untied bool     `json:"untied,omitempty"`
}

type run struct {
	Job
	input       *input // nil if the results are only collected
	client      *client.Client
	gatewaysKey func() (*client.SaltKey, error)
	folder      *receiptdir.Writer
	verifier    receipt.Verifier
	busy        busyWatch
	logKey      *logproof.Key // nil if the log is not checked
	acceptances *acceptances
	sentJobs    *sentJobs
	scored      map[string]Line // the old file of results' lines with no error, by ID, without their outputs
	oldMarks    idHashes        // the IDs of a job that the old files of results and scores mark, sorted
	expiry      error           // is set once a job that has been joined has lines that have expired

	mu      sync.Mutex
	lines   []Line
	sent    int // counts the lines of the jobs
	ended   int // counts the requests, for Progress
	summary Summary
}

// Run returns an error if it had to stop early, and then leaves the file of results as
// it was. The errors of single requests are the summary's refusals instead.
func (j Job) Run(ctx context.Context) (Summary, error) {
	j.Results = cmp.Or(j.Results, filepath.Join(j.Out, scorefile.ResultsFile))
	r := &run{Job: j, scored: map[string]Line{}}
	r.summary.Saturated = map[string]receipt.Saturations{}
	err := r.run(ctx)
	if err == nil && r.Scores != "" && !r.Detach {
		err = r.writeScores()
	}
	if r.folder != nil { // only now, since the next run clears away unfinished files
		r.folder.Close()
	}
	slices.SortFunc(r.summary.Refusals, func(a, b Line) int { return a.Index - b.Index })
	return r.summary, err
}

func (r *run) run(ctx context.Context) (err error) {
	var input *input
	if r.Input != nil {
		if input, err = readInput(ctx, r.Job); err != nil {
			return err
		}
		defer input.close()
		r.input, r.summary.Requests = input, input.checked.rows()
	}
	if err := r.openFolder(ctx, input); err != nil {
		return err
	}
	r.busy.limit, r.busy.note, r.Config.OnBusy = r.BusyLimit, r.Busy, r.busy.refused
	if r.Name != "" && r.ServiceClass != "bulk" {
		r.busy.advice = "; a job that is too large for the deadline needs --service-class bulk"
	}
	if err := r.chooseSaltKey(ctx, input); err != nil {
		return err
	}
	if err := r.readOldScores(); err != nil {
		return err
	}
	if r.acceptances, err = readAcceptances(r.Out); err != nil {
		return err
	}
	r.Config.OnAccepted = r.acceptances.add
	if err := r.readCheckpoint(ctx); err != nil {
		return err
	}
	if r.Name != "" {
		if r.sentJobs, err = readSentJobs(r.Out, r.Config.Tenant); err != nil {
			return err
		}
	}
	var found []sentJob
	if input == nil {
		if found, err = r.findJobs(ctx); err != nil {
			return err
		}
		r.pinJobs(found)
	}
	r.client, err = client.New(r.clientConfig())
	if err != nil {
		return err
	}
	defer r.client.Close()
	date, stopAsking := r.prepareDating(ctx)
	defer func() {
		if err == nil {
			date()
		}
		stopAsking()
	}()
	if err := r.keepReaders(ctx); err != nil {
		return err
	}
	if r.Name != "" {
		return r.runJobs(ctx, found)
	}
	r.lines = make([]Line, input.count)
	group, scoring := errgroup.WithContext(ctx)
	r.gatewaysKey = sync.OnceValues(func() (*client.SaltKey, error) { return r.client.GatewaysSaltKey(scoring) })
	saving, stopSaving := context.WithCancel(scoring)
	group.Go(func() error { return r.acceptances.keepSaving(saving) })
	group.Go(func() error { defer stopSaving(); return r.scoreAll(scoring, input) })
	// All of this is saved even after an error, so that the next run finds it.
	if err := cmp.Or(group.Wait(), r.folder.Sync(), r.acceptances.save(), r.saveCheckpoint()); err != nil {
		return err
	}
	return r.writeResults()
}

const fewClaims = 16

func (r *run) clientConfig() client.Config {
	config := r.Config
	// Somebody is waiting for so few claims, and this process takes about 0.1 s to start and to end.
	config.Sooner = config.Sooner || r.input != nil && r.summary.Requests <= fewClaims
	if len(r.Only) > 0 {
		config.Pinned = maps.Clone(config.Pinned)
		config.Pinned[r.Model] = slices.DeleteFunc(slices.Clone(config.Pinned[r.Model]), func(version receipt.Digest) bool { return !slices.Contains(r.Only, version) })
	}
	return config
}

func (r *run) scoreAll(ctx context.Context, input *input) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	submitting := make(chan struct{}, submitters)
	err := input.each(ctx, func(index int, request *receipt.Request) error {
		select {
		case submitting <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			leave := sync.OnceFunc(func() { <-submitting })
			defer leave()
			line := Line{Index: index, ID: request.ID, ModelName: request.Model, Fingerprint: new(request.Fingerprint())}
			kept, logged, err := r.kept(ctx, request)
			if logged || err != nil {
				return r.record(line, kept, logged, err)
			}
			submission, err := r.client.Submit(ctx, request)
			if err := r.keepVersion(line, kept, submission, err); err != nil {
				return r.record(line, nil, false, err)
			}
			if kept != nil && r.doubts(err) {
				return r.record(line, kept, true, r.findInLog(ctx, request, kept, err))
			}
			if err != nil {
				return r.record(line, nil, false, r.disbelieve(line, err))
			}
			r.busy.accepted()
			request = nil // it is not held through the wait
			// An outcome that exists fills no batch. Fetching thousands at once would only crowd the gateways and the link.
			if !submission.Decided {
				leave()
			}
			result, err := r.fetch(ctx, submission)
			if kept != nil && r.doubts(err) {
				err = disowned(r.Out, err)
			}
			return r.record(line, result, false, r.keepResult(line, err))
		})
		return nil
	})
	return cmp.Or(group.Wait(), err)
}

// kept returns what the folder's receipt proves of a request. It returns nil if there is
// none, or if it is damaged and so has to be fetched again. A sound receipt of something
// else is never replaced. logged says that the receipt needs no inclusion file, or has one.
// A request that another program sent first, with no salt, is given the one that the gateways added.
func (r *run) kept(ctx context.Context, request *receipt.Request) (_ *receipt.Result, logged bool, _ error) {
	file, inclusion := r.folder.Receipt(ctx, receiptdir.Key{Tenant: r.Config.Tenant, ID: request.ID})
	version, err := receipt.NamedModel(file)
	if err != nil {
		return nil, false, nil
	}
	expect := receipt.Expect{Model: version, Tenant: r.Config.Tenant, ID: request.ID, Request: request}
	result, mismatch := r.verifier.Verify(file, expect)
	if mismatch != nil {
		expect.Request = nil
		if _, err := r.verifier.Verify(file, expect); err != nil {
			return nil, false, nil
		}
		if len(request.Salt) > 0 {
			return nil, false, fmt.Errorf("%w: %w", errOtherReceipt, mismatch)
		}
		key, err := r.gatewaysKey()
		if err == nil {
			request.Salt, expect.Request = key.Salt(r.Config.Tenant, request.ID), request
			result, mismatch = r.verifier.Verify(file, expect)
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, false, err
		}
	}
	if mismatch != nil {
		return nil, false, fmt.Errorf("%w: %w", errOtherReceipt, mismatch)
	}
	if err := r.Config.Pinned.Check(request.Model, version); err != nil {
		return nil, false, fmt.Errorf("the folder's receipt is from %w", err)
	}
	if r.logKey != nil {
		_, err = r.logKey.VerifyReceipt(inclusion, file, new(request.Fingerprint()))
	}
	return result, err == nil, nil
}

// fetch waits for a request's verified result, and keeps its receipt.
func (r *run) fetch(ctx context.Context, submission client.Submission) (*receipt.Result, error) {
	waiting, cancel := ctx, func() {}
	if r.WaitLimit > 0 {
		waiting, cancel = context.WithTimeout(ctx, r.WaitLimit)
	}
	defer cancel()
	result, err := r.client.Wait(waiting, submission)
	if errors.Is(err, context.DeadlineExceeded) && waiting.Err() != nil {
		err = r.overdue()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := cmp.Or(r.saveCheckpoint(), err); err != nil { // a failure is under a checkpoint too
		return nil, err
	}
	r.acceptances.met(submission.ID)
	if !r.NoReceipts {
		err = r.folder.Add(ctx, item(result))
	}
	return &result.Result, err
}

func (r *run) overdue() error {
	return fmt.Errorf("%w: no outcome has come for %v; run it again to resume", client.ErrUnreachable, r.WaitLimit)
}

func item(result *client.Result) receiptdir.Item {
	return receiptdir.Item{Key: receiptdir.Key{Tenant: result.Tenant, ID: result.ID}, Parts: result.Parts(), Inclusion: result.Included()}
}

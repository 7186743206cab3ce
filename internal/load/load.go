// Package load offers traffic to a network through its public API, and checks
// everything that comes back.
//
// The loop is open: requests arrive on a schedule whatever the network does, and latency runs from the
// scheduled time to the verified receipt, so a stall anywhere, in the generator too, counts against
// the result. A busy answer is counted and not sent again. The package promises that every receipt is
// verified, and that every score is compared with a plain run of the model.
//
// It may import the public client, and the packages deploy, telemetry, cluster, model and receipt.
package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Model is a name that requests use.
type Model struct {
	Name string
	// Share is its part of the requests, relative to the other models'.
	Share float64
	// Group, if not empty, names the models whose requests are also tallied apart.
	Group string
	// Versions are those that may be active during the run, by commitment. They
	// must all take the same inputs.
	Versions map[receipt.Digest]*model.Model
}

func (m *Model) inputs() []receipt.Port {
	for _, version := range m.Versions {
		return version.Inputs
	}
	return nil
}

// Config describes one run.
type Config struct {
	Traffic
	// Tenants share one set of connections, and pin every version of Models.
	Tenants  []*client.Client
	Models   []Model
	Deadline time.Duration
	// Progress, if not nil, is told each second how many requests have ended.
	Progress func(done, total int)
	// Overdue, if not nil, is told now and then of the requests that are past the deadline.
	Overdue func(description string)
}

// A fate is how one request ended.
type fate uint8

const (
	verified fate = iota
	refused       // answered busy
	failed        // explicitly, by the network
	lost          // no outcome was heard, or an answer that docs/reference/api.md doesn't allow
	wrong         // the receipt didn't verify, or the score isn't the model's
)

type record struct {
	arrival, latency time.Duration
	tenant           int
	model            *Model
	fate             fate
	version          receipt.Digest
	err              error
}

type run struct {
	Config
	start  time.Time
	prefix string          // of the IDs
	stages []atomic.Uint32 // by request
	scores chan score
	ended  atomic.Int64
}

// Run offers the traffic, and waits for what it started. If ctx ends first, the
// requests in progress are reported as lost.
func Run(ctx context.Context, config Config) *Report {
	r := &run{Config: config, prefix: rand.Text()[:10], scores: make(chan score, checkRows)}
	models := newLottery(len(config.Models), func(i int) float64 { return config.Models[i].Share })
	random := mathrand.New(mathrand.NewPCG(config.Seed, 1))
	var records []record
	for at, tenant := range config.arrivals(len(config.Tenants)) {
		records = append(records, record{arrival: at, tenant: tenant, model: &config.Models[models.draw(random)]})
	}
	r.stages = make([]atomic.Uint32, len(records))
	sentBefore, receivedBefore := config.Tenants[0].Traffic()

	var requests, background sync.WaitGroup
	finished := make(chan struct{})
	r.start = time.Now()
	background.Go(r.checkScores)
	background.Go(func() { r.showProgress(records, finished) })
	begun := 0
	for i := range records {
		process.Sleep(ctx, time.Until(r.start.Add(records[i].arrival)))
		if ctx.Err() != nil {
			break
		}
		begun++
		requests.Go(func() { r.request(ctx, r.id(i), &records[i], &r.stages[i]) })
	}
	offered := time.Since(r.start)
	requests.Wait()
	elapsed := time.Since(r.start)
	close(r.scores)
	close(finished)
	background.Wait()

	report := summarize(records[:begun], offered, elapsed, config.Deadline)
	sent, received := config.Tenants[0].Traffic()
	report.BytesSent, report.BytesReceived = sent-sentBefore, received-receivedBefore
	return report
}

func (r *run) id(request int) string { return fmt.Sprintf("load-%s-%d", r.prefix, request) }

func (r *run) request(ctx context.Context, id string, rec *record, stage *atomic.Uint32) {
	defer r.ended.Add(1)
	defer stage.Store(over)
	// Only a fault makes a result take twice the deadline, and a run does not wait for that to end.
	ctx, cancel := context.WithTimeout(ctx, 2*r.Deadline+time.Minute)
	defer cancel()
	s, err := rec.model.score(ctx, r.Tenants[rec.tenant], id, stage)
	rec.latency, rec.err = time.Since(r.start)-rec.arrival, err
	switch {
	case err == nil:
		rec.version, s.record = s.result.Model, rec
		stage.Store(answered)
		r.scores <- s
	case errors.Is(err, client.ErrBusy) || errors.Is(err, client.ErrTryLater):
		rec.fate = refused
	case errors.Is(err, client.ErrFailed):
		rec.fate = failed
	case errors.Is(err, client.ErrUnverified):
		rec.fate = wrong
	default:
		rec.fate = lost
	}
}

func (m *Model) score(ctx context.Context, tenant *client.Client, id string, stage *atomic.Uint32) (s score, err error) {
	request := &receipt.Request{ID: id, Model: m.Name, Inputs: freshInputs(m.inputs()), Salt: make([]byte, 16)}
	rand.Read(request.Salt)
	stage.Store(submitted)
	submission, err := tenant.TrySubmit(ctx, request)
	if err != nil {
		return s, err
	}
	stage.Store(accepted)
	if s.card, err = tenant.Card(ctx, submission.Model); err != nil {
		return s, err
	}
	// Only the codes are held through the wait: they are an eighth of the request.
	if s.claim, err = s.card.Quantize(request); err != nil {
		return s, err
	}
	s.result, err = tenant.Wait(ctx, submission)
	return s, err
}

func (r *run) showProgress(records []record, finished <-chan struct{}) {
	for second := 1; ; second++ {
		select {
		case <-time.After(time.Second):
		case <-finished:
			return
		}
		if r.Progress != nil {
			r.Progress(int(r.ended.Load()), len(records))
		}
		if r.Overdue != nil && second%15 == 0 {
			if description := r.overdue(records, time.Since(r.start)); description != "" {
				r.Overdue(description)
			}
		}
	}
}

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
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Model is a name that requests use.
type Model struct {
	Name string
	// Share is its part of the requests, relative to the other models'.
	Share float64
	// Group, if not empty, names the models whose requests are also tallied apart.
	Group string
	// Beside says that the model gets the requests of Traffic.Beside, and no others.
	Beside bool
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
	// Events are what happens to the network meanwhile.
	Events []Event
	// Progress, if not nil, is told each second how many requests have ended.
	Progress func(done, total int)
	// Overdue, if not nil, is told now and then of the requests that are past the deadline.
	Overdue func(description string)
	// Collector, if not nil, gets the nodes' spans. The report then says where live requests waited.
	Collector *Collector
}

// WarmUp returns a run of some length with the first rate's lone requests, and no events.
func (c Config) WarmUp(length time.Duration) Config {
	c.Rates, c.Duration, c.Count, c.Seed = []float64{c.Rates[0] * max(1-c.InFiles-c.Bulk, 1e-6)}, length, 0, c.Seed+1<<48
	c.Standard, c.InFiles, c.Bulk, c.Sudden = c.Standard/max(1-c.InFiles-c.Bulk, 1e-6), 0, 0, 0
	c.Beside = map[string]float64{wayNames[live]: c.Beside[wayNames[live]], wayNames[standard]: c.Beside[wayNames[standard]]}
	c.Hours, c.Events, c.Collector = nil, nil, nil
	return c
}

// An Event is done at its time, unless the run has ended. Its context ends with the run.
type Event struct {
	At time.Duration
	Do func(context.Context) error
	// Fault says that the event harms the network. The report tells of the recovery from the first such event.
	Fault bool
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
	way              way
	sudden           bool
	trace            trace.TraceID // zero unless the request is traced
	fate             fate
	version          receipt.Digest
	length, class    int // if its version's requests vary in length. The class is its receipt's.
	err              error
}

type run struct {
	Config
	start  time.Time
	prefix string          // of the IDs
	stages []atomic.Uint32 // by request
	scores chan score
	ended  atomic.Int64
	// Of the live requests, one in traceEvery is traced.
	traceEvery int
}

func newRun(config Config, requests int) *run {
	// A job's lines are timed one after another, so a wait for room among the scores would count in the next line's latency.
	return &run{Config: config, prefix: rand.Text()[:10], stages: make([]atomic.Uint32, requests), scores: make(chan score, requests)}
}

// Run offers the traffic, and waits for what it started. If ctx ends first, the
// requests in progress are reported as lost.
func Run(ctx context.Context, config Config) *Report {
	calls := config.plan(len(config.Tenants), config.Models)
	records := slices.Concat(calls...)
	r := newRun(config, len(records))
	r.traceEvery = 1 + int(slices.Max(config.Rates)*(1+config.Beside[wayNames[live]]/config.Rates[0])/tracedPerSecond)
	sentBefore, receivedBefore := config.Tenants[0].Traffic()

	var requests, background sync.WaitGroup
	finished := make(chan struct{})
	r.start = time.Now()
	background.Go(r.checkScores)
	background.Go(func() { r.showProgress(records, finished) })
	happening, stopEvents := context.WithCancel(ctx)
	mishaps := make([]error, len(config.Events))
	for i, e := range config.Events {
		background.Go(func() {
			if !process.Sleep(happening, e.At) {
				return
			}
			if err := e.Do(happening); happening.Err() == nil {
				mishaps[i] = err
			}
		})
	}
	begun := 0
	for _, call := range calls {
		process.Sleep(ctx, time.Until(r.start.Add(call[0].arrival)))
		if ctx.Err() != nil {
			break
		}
		first, end := begun, begun+len(call)
		begun = end
		requests.Go(func() { r.call(ctx, r.id(first), records[first:end], r.stages[first:end]) })
	}
	offered := time.Since(r.start)
	requests.Wait()
	elapsed := time.Since(r.start)
	close(r.scores)
	close(finished)
	stopEvents()
	background.Wait()

	report := summarize(records[:begun], offered, elapsed, config.Deadline)
	report.Phases = r.phases(records[:begun], offered, elapsed)
	sent, received := config.Tenants[0].Traffic()
	report.BytesSent, report.BytesReceived = sent-sentBefore, received-receivedBefore
	report.mishap = errors.Join(mishaps...)
	if faults := slices.DeleteFunc(slices.Clone(config.Events), func(e Event) bool { return !e.Fault || e.At > offered }); len(faults) > 0 {
		first := slices.MinFunc(faults, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
		report.Recovery = recovery(records[:begun], first.At, offered, config.Deadline)
	}
	if config.Collector != nil {
		process.Sleep(ctx, exportWait)
		report.Waits = r.accounts(records[:begun])
	}
	return report
}

// accounts has an Account for each group of live requests. Those of no group are called "live".
func (r *run) accounts(records []record) map[string]*Account {
	groups, accounts := map[string][]record{}, map[string]*Account{}
	for _, rec := range records {
		if name := cmp.Or(rec.group(), wayNames[live]); rec.trace.IsValid() {
			groups[name] = append(groups[name], rec)
		}
	}
	for name, part := range groups {
		if a := r.Collector.account(r.start, part); a != nil {
			accounts[name] = a
		}
	}
	return accounts
}

func (r *run) id(request int) string { return fmt.Sprintf("load-%s-%d", r.prefix, request) }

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

package server_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/seeded"
)

// A ledger keeps a drill under load, records what the stores acknowledge, and all the
// while checks that no answer goes back on it.
type ledger struct {
	d    *drill
	halt func()

	mu       sync.Mutex
	accepted []store.Request
	payloads map[store.Key]string // of the requests that were finished
	gap      time.Duration        // the longest between two acceptances
	last     time.Time
}

func (d *drill) load() *ledger {
	l := &ledger{d: d, payloads: map[store.Key]string{}, last: time.Now()}
	ctx, cancel := context.WithCancel(d.ctx)
	var wg sync.WaitGroup
	l.halt = func() { cancel(); wg.Wait() }
	d.t.Cleanup(l.halt)
	for worker := range 4 {
		wg.Go(func() { l.submit(ctx, worker) })
	}
	for auditor := range 2 {
		random := seeded.New(d.t, fmt.Sprint("requests for auditor ", auditor))
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				// The newest are the likeliest to be lost.
				if count := l.count(); count > 0 {
					ctx, cancel := context.WithTimeout(ctx, time.Second)
					l.audit(ctx, max(0, count-1-int(10*random.ExpFloat64())))
					cancel()
				}
			}
		})
	}
	l.progress()
	return l
}

// submit accepts requests, and finishes four in five. The rest stay in the replicated state alone.
func (l *ledger) submit(ctx context.Context, worker int) {
	var batch []store.Request
	var refusals refusals
	for i := 0; ; i++ {
		r := request(fmt.Sprint(worker, "-", i), l.d.version)
		_, err := l.d.client.Accept(ctx, r, l.d.version)
		if refusals.excuse(ctx, l.d, err) {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		if err == nil {
			l.mu.Lock()
			l.accepted, l.gap, l.last = append(l.accepted, r), max(l.gap, time.Since(l.last)), time.Now()
			l.mu.Unlock()
			batch = append(batch, r)
		}
		if len(batch) == 5 {
			payload := "the proof of " + r.Header.Key.ID
			if _, err = l.d.client.Finish(ctx, results(payload, batch[:4]...)); err == nil {
				l.mu.Lock()
				for _, r := range batch[:4] {
					l.payloads[r.Header.Key] = payload
				}
				l.mu.Unlock()
			}
			batch = nil
		}
		if err != nil {
			if ctx.Err() == nil {
				l.d.t.Errorf("%s: %v", r.Header.Key.ID, err)
			}
			return
		}
	}
}

// refusals are those that one worker has had in a row.
type refusals struct {
	since      time.Time
	whileSound int
}

// excuse reports whether err is a refusal that a fault explains. The load is light, so stores that are all sound may be
// busy only for the moment in which they recover, and they are full only if the drill has filled them.
func (r *refusals) excuse(ctx context.Context, d *drill, err error) bool {
	busy := errors.Is(err, store.ErrBusy)
	if !busy && !(errors.Is(err, store.ErrFull) && d.smallDisks) {
		*r = refusals{}
		return false
	}
	if r.since.IsZero() {
		r.since = time.Now()
	}
	if busy && d.client.Health(ctx).Sound {
		r.whileSound++
	}
	return r.whileSound < 3 && time.Since(r.since) < patience
}

// copy returns what has been acknowledged so far.
func (l *ledger) copy() *ledger {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &ledger{d: l.d, accepted: slices.Clone(l.accepted), payloads: maps.Clone(l.payloads)}
}

func (l *ledger) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.accepted)
}

// progress waits until some more requests have been accepted and finished.
func (l *ledger) progress() {
	l.d.t.Helper()
	target := l.count() + 60
	eventually(l.d.t, "more requests are accepted", func() bool { return l.count() >= target })
}

// audit fails the test on a wrong answer about the i'th request, and returns an
// error if there was no answer.
func (l *ledger) audit(ctx context.Context, i int) error {
	l.mu.Lock()
	r := l.accepted[i]
	payload, finished := l.payloads[r.Header.Key]
	l.mu.Unlock()
	status, err := l.d.client.Read(ctx, r.Header.Key)
	if err != nil {
		return err
	}
	if !storetest.IsOf(status, r) || finished && status.State != store.Decided {
		l.d.t.Errorf("%s was accepted (finished: %v), and is now in state %d", r.Header.Key.ID, finished, status.State)
		return nil
	}
	if !finished {
		return nil
	}
	segment, err := l.d.client.Segment(ctx, status.Segment)
	if err == nil && (string(segment.Payload) != payload || !storetest.Decides(segment, r)) {
		l.d.t.Errorf("%s had %q, and now has %q", r.Header.Key.ID, payload, segment.Payload)
	}
	return err
}

// settle requires that the stores return to redundancy and to work, still have all
// that they acknowledged, stop cleanly, and each hold a whole, sound archive.
func (l *ledger) settle() {
	d := l.d
	d.t.Helper()
	d.awaitRedundant()
	l.progress()
	l.halt()
	l.auditAll()
	d.awaitRedundant()
	want := must(admin.Committed(d.ctx, d.config("admin")))
	d.stop(d.all()...)
	for i, n := range d.nodes {
		if f := d.fsck(i, want); len(f.Problems) > 0 || !f.IndexChecked || int(f.Results) < len(l.payloads) {
			d.t.Errorf("fsck of %s: %+v", n.Name, f)
		}
	}
}

func (l *ledger) auditAll() {
	all := make([]int, l.count())
	for i := range all {
		all[i] = i
	}
	for some := range slices.Chunk(all, 200) {
		var wg sync.WaitGroup
		for _, i := range some {
			wg.Go(func() {
				if err := l.audit(l.d.ctx, i); err != nil {
					l.d.t.Error(err)
				}
			})
		}
		wg.Wait()
	}
	if card := must(l.d.client.File(l.d.ctx, l.d.version.Model, "card")); string(card) != "v1" {
		l.d.t.Errorf("the card is now %q", card)
	}
}

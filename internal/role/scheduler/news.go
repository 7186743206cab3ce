package scheduler

// This file tells the planner what the stores have accepted and decided.

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// maxUnheard is how many changes may wait for their news of jobs to be taken, before the news of lone requests waits too.
const maxUnheard = 256

// errBehind ends a term that hears of a new request or job under the key of one that the term takes to be open.
// The queues and the batches know work only by its key, so a new term must start from what is open now.
var errBehind = errors.New("it has fallen so far behind the stores that an ID has expired and been used again")

// hearRequests takes what a change says of lone requests, and returns how many are then open. Only the goroutine that follows the
// stores may call it. That goroutine hears nothing more meanwhile, so a change of the usual size takes only one step.
func (t *term) hearRequests(change store.Change) (open int) {
	agreed, ok := t.agreedTime()
	if !ok {
		return 0
	}
	dated, accepted := time.Now(), change.Accepted
	var decided []queue.Key
	if change.Reset {
		decided = t.unlisted(accepted)
	}
	for _, key := range change.Decided {
		decided = append(decided, planKey(key))
	}
	for more := true; more; more = len(accepted)+len(decided) > 0 {
		t.stepInLine(func(p *plan.Planner, now time.Time) {
			agreed, n := agreed.Add(now.Sub(dated)), min(len(accepted), requestsPerStep)
			for _, r := range accepted[:n] {
				t.accept(p, now, agreed, r)
			}
			if accepted = accepted[n:]; len(accepted) == 0 && len(decided) > 0 {
				n = min(len(decided), requestsPerStep)
				t.decided(p, now, agreed, decided[:n])
				decided = decided[n:]
			}
			if !change.AsOf.IsZero() {
				t.answered = now
			}
			open = len(t.requests) - t.feeder.lines
		})
	}
	return open
}

// decided forgets some lone requests, which have their outcomes. It needs the term's lock.
func (t *term) decided(p *plan.Planner, now, agreed time.Time, keys []queue.Key) {
	for _, key := range keys {
		if r := t.requests[key]; r != nil {
			t.metrics.requestSeconds.WithLabelValues(r.Class.String()).Observe(agreed.Sub(r.Accepted).Seconds())
		}
		delete(t.requests, key)
	}
	p.Decide(now, keys...)
}

// unlisted returns the lone requests that the term takes to be open, and that a listing lacks.
func (t *term) unlisted(listing []store.Request) []queue.Key {
	t.mu.Lock()
	known := maps.Clone(t.requests)
	t.mu.Unlock()
	maps.DeleteFunc(known, func(_ queue.Key, r *store.Request) bool { return r.Line > 0 })
	for i := range listing {
		delete(known, planKey(listing[i].Header.Key))
	}
	return slices.Collect(maps.Keys(known))
}

// accept queues a lone request, unless it is known. agreed is now, by the wall clock. It needs the term's lock.
func (t *term) accept(p *plan.Planner, now, agreed time.Time, r store.Request) {
	// Intern tenant and model names to cut GC time: 200,000 open requests share a few dozen strings.
	r.Header.Key.Tenant, r.Header.ModelName = t.names.intern(r.Header.Key.Tenant), t.names.intern(r.Header.ModelName)
	key := planKey(r.Header.Key)
	if known := t.requests[key]; known != nil {
		if !known.Accepted.Equal(r.Accepted) {
			t.resign(errBehind)
		}
		return
	}
	t.requests[key] = &r
	traceHeard(&r, now)
	t.library.version(r.Header.Model)
	accepted, due := planTimes(now, agreed, r.Accepted, r.Due)
	p.Accept(now, queue.Request{
		Key: key, Model: service.QueueOf(r.Header.Model, r.Length), Class: r.Class, Lane: r.Lane, Accepted: accepted, Due: due, Expires: r.Expires,
	})
}

// hearJobs takes the rest of a change, after hearRequests. One segment may decide tens of thousands of lines, so a term that is
// serving calls it from a goroutine of its own, in the order of the changes.
func (t *term) hearJobs(change store.Change) {
	if change.Jobs != nil {
		t.feeder.hear(change)
	}
	if !change.AsOf.IsZero() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.followed = change.AsOf
	}
}

// names are those of tenants and models, each held once.
type names map[string]string

func (n names) intern(name string) string {
	if _, ok := n[name]; !ok {
		n[name] = name
	}
	return n[name]
}

func planKey(k store.Key) queue.Key { return queue.Key{Tenant: k.Tenant, ID: k.ID} }

// planTimes moves a request's times from the wall clock, which says agreed, to the planner's. They decide only its place in line.
func planTimes(now, agreed, accepted, due time.Time) (_, _ time.Time) {
	arrived := now.Add(-max(agreed.Sub(accepted), 0))
	return arrived, arrived.Add(max(due.Sub(accepted), 0))
}

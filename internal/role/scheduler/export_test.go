package scheduler

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Forget leaves the scheduler as if it had never heard of a request, if it has.
func (c *Candidate) Forget(key store.Key) (known bool) {
	t := c.serving.Load()
	if t == nil {
		return false
	}
	t.step(func(p *plan.Planner, now time.Time) {
		known = t.requests[planKey(key)] != nil
		delete(t.requests, planKey(key))
		p.Decide(now, planKey(key))
	})
	return known
}

// Classes lists the classes that a scheduler uses if its referee has so many bytes, and says why it refuses the version, if it does.
func Classes(m *proof.Manifest, bytes int64) ([]*shape.Class, error) {
	return shapeOf(m, bytes).Classes, whyUncheckable(m, bytes)
}

// Resign ends the term, if there is one.
func (c *Candidate) Resign() {
	if t := c.serving.Load(); t != nil {
		t.resign(nil)
	}
}

// Freeze stops the scheduler's every step until thaw is called. That is nil if it is not elected.
func (c *Candidate) Freeze() (thaw func()) {
	t := c.serving.Load()
	if t == nil {
		return nil
	}
	t.mu.Lock()
	return t.mu.Unlock
}

// BlockOrdinary leaves the term as if ordinary work held all that it may: its step, its checks, and a prover's calls.
func (c *Candidate) BlockOrdinary(prover string) (unblock func()) {
	t := c.serving.Load()
	tokens := t.verifying[service.Ordinary]
	for range cap(tokens) {
		tokens <- struct{}{}
	}
	t.ordinary.Lock()
	openCalls := func(n int) {
		t.gate.mu.Lock()
		defer t.gate.mu.Unlock()
		t.gate.limiter(prover).bulk.open += n
	}
	openCalls(maxOpenCalls)
	return func() {
		openCalls(-maxOpenCalls)
		t.ordinary.Unlock()
		for range cap(tokens) {
			<-tokens
		}
	}
}

// IsStack reports whether one of a prover's attempts is at a stack.
func (c *Candidate) IsStack(prover string, ref proverapi.Ref) bool {
	a, _, err := c.serving.Load().wanted(prover, ref)
	return err == nil && a.Kind == shape.Stack
}

// OpenCalls counts the provers' calls besides polls.
func (c *Candidate) OpenCalls() (n int) {
	t := c.serving.Load()
	if t == nil {
		return 0
	}
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.limiters {
		n += p.inLine.open + p.bulk.open
	}
	return n
}

// FillReplicasBudgets leaves the scheduler as if replicas' calls held all the bytes that they may.
func (c *Candidate) FillReplicasBudgets() (release func()) {
	r := c.serving.Load().gate.replicas
	r.polls.held.Acquire(context.Background(), r.polls.size)
	r.bulk.held.Acquire(context.Background(), r.bulk.size)
	return func() {
		r.polls.held.Release(r.polls.size)
		r.bulk.held.Release(r.bulk.size)
	}
}

// Decide has the term store some outcomes.
func (c *Candidate) Decide(d body.Draft) { c.serving.Load().recorder.decide(service.Ordinary, d) }

// Starve leaves the scheduler as if it had had hardly any processor time.
func (c *Candidate) Starve() { c.starvation.Prolong(time.Now().Add(time.Hour)) }

// Reach is what the scheduler says in the election.
func (c *Candidate) Reach() int { return c.reach() }

// Term is the term that the scheduler shows to provers, or 0.
func (c *Candidate) Term() int64 {
	office, _ := c.notice.shownTo("prover")
	return office.Term
}

// Fail has the term store the failures of some requests.
func (c *Candidate) Fail(requests []store.Request) {
	var failures []body.Failure
	for _, r := range requests {
		failures = append(failures, body.Failure{Request: &r, Reason: store.Cancelled})
	}
	c.serving.Load().recorder.storeFailures(failures, store.Cancelled)
}

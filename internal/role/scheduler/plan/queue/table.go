// Package queue holds the open requests: each version's queue, the groups that have been taken from it
// to be proved, the jobs whose lines are yet to be loaded, and who holds how much. It gives each request its place in line.
//
// It promises that a request is queued once, however often it is added, and stays open until it is decided. It does no I/O,
// reads no clock, and of the project imports only service.
package queue

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A Key names a request, or a job.
type Key struct{ Tenant, ID string }

// A Request is one that has been accepted and has no outcome.
type Request struct {
	Key   Key
	Model [32]byte
	Class service.Class
	// Lane is the lane that admission gave the request.
	Lane service.Lane
	// Job is the name of the job that it is a line of, or empty.
	Job           string
	Accepted, Due time.Time
	// Expires is the served time at which it fails.
	Expires time.Duration
}

// A request's Due is its place in line.
type request struct {
	Request
	queue *Queue
	tier  Tier
	price float64
	asked time.Duration
	job   *OpenJob // nil if it is lone
	group *Group   // nil while it is queued
	gone  bool     // decided, or on its way to failing
}

func (r *request) waiting() *Waiting { return &r.queue.tiers[r.tier] }

// A Decided request has its outcome. Asked is the wait that it came with.
type Decided struct {
	*Request
	Asked time.Duration
}

// A Table is all the open requests.
type Table struct {
	open     map[Key]*request
	arrivals []*request // the open lone requests, and some that are gone, about oldest first
	queues   map[[32]byte]*Queue
	shares   shares
	jobs     jobs
	// No request expires before nextExpiry.
	nextExpiry time.Duration
	// moreMemory is what SetMemory has added, as a multiple of the usual memory.
	moreMemory float64
	// lent is the bytes that LendToBulk has added to the budget for bulk lines.
	lent int
}

// NewTable returns an empty table. Call Share before adding to it.
func NewTable() *Table {
	return &Table{
		open: map[Key]*request{}, queues: map[[32]byte]*Queue{}, shares: shares{tenants: holdings{}},
		jobs: jobs{byKey: map[Key]*OpenJob{}, byTenant: map[string]JobHolding{}, served: map[string]float64{}},
	}
}

// Len counts the open requests, loaded or not.
func (t *Table) Len() int { return len(t.open) + t.jobs.unloaded }

// Queue returns a version's queue.
func (t *Table) Queue(model [32]byte) *Queue {
	if t.queues[model] == nil {
		t.queues[model] = &Queue{
			held: map[string]int{}, inLine: Rate{Period: InLinePeriod}, lightness: lightness{live: holdings{}, arrivals: Rate{Period: lightPeriod}},
		}
	}
	return t.queues[model]
}

// Forget drops the queue of a version that has no open requests.
func (t *Table) Forget(model [32]byte) { delete(t.queues, model) }

// Add queues a request, unless it is open already. A lone live one is due after the given wait.
func (t *Table) Add(now time.Time, accepted Request, wait time.Duration) {
	q := t.Queue(accepted.Model)
	if t.open[accepted.Key] != nil {
		return
	}
	r := &request{Request: accepted, queue: q, price: q.price, asked: accepted.Due.Sub(accepted.Accepted)}
	if r.Job != "" {
		r.job = t.jobs.byKey[Key{r.Key.Tenant, r.Job}]
	}
	if r.job != nil {
		t.jobs.load(now, r)
	} else {
		t.placeLone(now, r, wait)
		t.arrivals = append(t.arrivals, r)
		q.lone++
	}
	t.open[r.Key], t.nextExpiry = r, min(t.nextExpiry, r.Expires)
	t.shares.count(r, 1)
	q.hold(r.Key.Tenant, r.Class, 1)
	q.rates[r.Class].Add(r.Accepted, 1)
	if r.tier <= Live {
		q.punctual.Add(r.Accepted, 1)
	}
	r.waiting().add(now, r)
}

// placeLone gives a lone request its tier and its due time.
func (t *Table) placeLone(now time.Time, r *request, wait time.Duration) {
	q, due := r.queue, r.Accepted.Add(wait)
	if r.Lane == service.InLine {
		q.inLine.Add(r.Accepted, 1)
		r.tier, r.Due = InLine, due
		return
	}
	if r.Class == service.Live {
		q.arrive(now, r.Accepted)
		q.unpriced = q.unpriced || q.price == 0
	}
	r.tier, r.Due = t.shares.place(r.Class, t.heldAgainst(r), r.Accepted, due)
}

// Decide removes requests that have their outcomes, and returns those that were open.
func (t *Table) Decide(keys []Key) (were []Decided) {
	var decided []*request
	for _, key := range keys {
		r := t.open[key]
		if r == nil {
			continue
		}
		delete(t.open, key)
		t.shares.count(r, -1)
		if r.queue.hold(key.Tenant, r.Class, -1); r.job != nil {
			r.job.loaded--
		} else {
			r.queue.lone--
		}
		decided, were = append(decided, r), append(were, Decided{&r.Request, r.asked})
	}
	withdraw(decided)
	return were
}

// withdraw stops working for some requests, and returns their keys.
func withdraw(requests []*request) (keys []Key) {
	thinned := map[*Waiting]bool{}
	for _, r := range requests {
		switch {
		case r.gone:
		case r.group != nil:
			r.group.needed--
		default:
			thinned[r.waiting()] = true
		}
		r.gone, r.group, keys = true, nil, append(keys, r.Key)
	}
	for w := range thinned {
		w.thin()
	}
	return keys
}

// Regroup takes the given requests from a version's queue. It returns nil unless all are there.
func (t *Table) Regroup(model [32]byte, keys []Key) *Group {
	members := make([]*request, len(keys))
	for i, key := range keys {
		r := t.open[key]
		if r == nil || r.gone || r.group != nil || r.Model != model {
			return nil
		}
		members[i] = r
	}
	if len(members) == 0 {
		return nil
	}
	q := t.queues[model]
	g := q.group(members[0], members)
	for l := range Tiers {
		q.tiers[l].thin()
	}
	return g
}

// Oldest is the age of the oldest live or standard request that is being worked for, or 0.
func (t *Table) Oldest(now time.Time) (age time.Duration) {
	for _, j := range t.jobs.list {
		if j.Class != service.Bulk && !j.failing {
			age = max(age, now.Sub(j.Accepted))
		}
	}
	for _, r := range t.arrivals {
		if !r.gone {
			return max(age, now.Sub(r.Accepted))
		}
	}
	return age
}

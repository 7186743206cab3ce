package plan

import (
	"slices"
	"time"
)

// A Key names a request.
type Key struct{ Tenant, ID string }

// A Request is one that has been accepted and has no outcome.
type Request struct {
	Key      Key
	Model    Digest
	Accepted time.Time
}

type request struct {
	Request
	batch *batch // nil while it is queued
	gone  bool   // decided, or on its way to failing
}

// Accept queues requests. Those that are open already are ignored.
func (m *Machine) Accept(now time.Time, requests ...Request) {
	m.now = now
	for _, accepted := range requests {
		if m.open[accepted.Key] != nil {
			continue
		}
		r := &request{Request: accepted}
		if r.Accepted.After(now) {
			r.Accepted = now // the gateway's clock is ahead
		}
		v := m.version(r.Model)
		m.open[r.Key], v.joined = r, now
		m.held[r.Key.Tenant]++
		v.queue, m.arrivals = insert(v.queue, r), insert(m.arrivals, r)
	}
}

// insert keeps s in order of acceptance. Requests arrive nearly in that order.
func insert(s []*request, r *request) []*request {
	i := len(s)
	for i > 0 && s[i-1].Accepted.After(r.Accepted) {
		i--
	}
	return slices.Insert(s, i, r)
}

// Decide says that requests have their outcomes, by this scheduler's doing or
// another's.
func (m *Machine) Decide(now time.Time, keys ...Key) {
	m.now = now
	var decided []*request
	for _, key := range keys {
		if r := m.open[key]; r != nil {
			delete(m.open, key)
			if m.held[key.Tenant]--; m.held[key.Tenant] == 0 {
				delete(m.held, key.Tenant)
			}
			decided = append(decided, r)
			m.noteLatency(r)
		}
	}
	m.withdraw(decided)
}

func (m *Machine) expireRequests() {
	var expired []*request
	var keys []Key
	for len(m.arrivals) > 0 && (m.arrivals[0].gone || m.age(m.arrivals[0].Accepted) >= m.mark(failMark)) {
		if r := m.arrivals[0]; !r.gone {
			expired, keys = append(expired, r), append(keys, r.Key)
		}
		m.arrivals[0], m.arrivals = nil, m.arrivals[1:]
	}
	if len(keys) > 0 {
		m.emit(Expire{keys})
		m.withdraw(expired)
	}
}

// withdraw stops working for requests. A batch goes on while any member needs it.
func (m *Machine) withdraw(requests []*request) {
	queued := false
	for _, r := range requests {
		if r.gone {
			continue
		}
		r.gone = true
		if b := r.batch; b == nil {
			queued = true
		} else if b.needed--; b.needed == 0 && !b.ended {
			m.end(b)
			m.emit(Drop{b.Batch})
		}
		r.batch = nil
	}
	if queued {
		for _, v := range m.versions {
			v.queue = slices.DeleteFunc(v.queue, func(r *request) bool { return r.gone })
		}
	}
}

package queue

import (
	"math"
	"slices"
	"time"
)

// Expire stops working for the requests that expire by the given served time, and for the lines of cancelled jobs that
// are in no batch, and returns them. They stay open until they are decided.
func (t *Table) Expire(served time.Duration) (expired, cancelled []Key) {
	if served >= t.nextExpiry {
		t.nextExpiry = math.MaxInt64
		expired = t.expire(t.arrivals, served)
		for _, j := range t.jobs.list {
			if expired = append(expired, t.expire(j.lines, served)...); j.Expires > served {
				t.nextExpiry = min(t.nextExpiry, j.Expires)
			}
		}
	}
	t.arrivals = compact(t.arrivals, len(t.open))
	for _, j := range t.jobs.list {
		j.lines, j.failing = compact(j.lines, j.loaded), j.Cancelled || j.Expires <= served
		if j.Cancelled {
			waiting := slices.DeleteFunc(slices.Clone(j.lines), func(r *request) bool { return r.gone || r.group != nil })
			cancelled = append(cancelled, withdraw(waiting)...)
		}
	}
	return expired, cancelled
}

func (t *Table) expire(requests []*request, served time.Duration) []Key {
	var expired []*request
	for _, r := range requests {
		switch {
		case r.gone:
		case r.Expires <= served:
			expired = append(expired, r)
		default:
			t.nextExpiry = min(t.nextExpiry, r.Expires)
		}
	}
	return withdraw(expired)
}

// ExpireBy has some requests expire by a served time, if they would not before.
func (t *Table) ExpireBy(keys []Key, served time.Duration) {
	for _, key := range keys {
		if r := t.open[key]; r != nil {
			r.Expires = min(r.Expires, served)
		}
	}
	t.nextExpiry = min(t.nextExpiry, served)
}

// A WaitTest reports whether some of a queue's requests are merely waiting: those of a group, or if that is nil those that are in none.
type WaitTest func(*Queue, *Group) bool

// Age has the requests that don't wait expire so much sooner. It reports whether any that waits expires by the served time soon.
func (t *Table) Age(by, soon time.Duration, waits WaitTest) (anyWaits bool) {
	if by == 0 && t.nextExpiry > soon {
		return false
	}
	t.nextExpiry = math.MaxInt64
	age := func(expires *time.Duration, waiting bool) {
		switch {
		case *expires == math.MaxInt64:
		case waiting:
			anyWaits = anyWaits || *expires <= soon
		default:
			*expires -= by
		}
		t.nextExpiry = min(t.nextExpiry, *expires)
	}
	ageAll := func(requests []*request) {
		for _, r := range requests {
			if !r.gone {
				age(&r.Expires, waits(r.queue, r.group))
			}
		}
	}
	ageAll(t.arrivals)
	for _, j := range t.jobs.list {
		if ageAll(j.lines); j.Unloaded > 0 && !j.failing {
			age(&j.Expires, j.unreadable || waits(j.queue, nil))
		}
	}
	return anyWaits
}

// compact drops requests that are gone from a list, of which at most so many are open. One version's requests
// may wait for long, while all the younger ones of others come and go.
func compact(requests []*request, open int) []*request {
	if len(requests) > 2*open {
		requests = slices.DeleteFunc(requests, func(r *request) bool { return r.gone })
	}
	for len(requests) > 0 && requests[0].gone {
		requests[0], requests = nil, requests[1:]
	}
	return requests
}

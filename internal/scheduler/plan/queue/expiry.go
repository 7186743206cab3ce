package queue

import (
	"slices"
	"time"
)

// Time is how long a request could have been worked for. An outage adds nothing to it, and so fails no request.
type Time struct {
	// Quorum is the time in which the stores could have recorded a result. Served is the part of that in which a
	// prover could have taken the request too, since the last call of ResetServed.
	Quorum, Served time.Duration
	// Age is the request's whole age, outages included. Only Times fills it in.
	Age time.Duration
}

// Count adds a time with a quorum to that of all the version's open requests.
func (q *Queue) Count(d time.Duration, served bool) {
	q.time.Quorum += d
	if served {
		q.time.Served += d
	}
}

// ResetServed starts Served afresh for all the version's open requests.
func (q *Queue) ResetServed() { q.time.Served, q.resets = 0, q.resets+1 }

func (r *request) had() Time {
	now := r.queue.time
	had := Time{Quorum: r.Had.Quorum + now.Quorum - r.added.Quorum, Served: now.Served}
	if r.resets == r.queue.resets {
		had.Served += r.Had.Served - r.added.Served
	}
	return had
}

// Expire stops working for the requests that were accepted by the given time and have had enough, and returns them.
// They stay open until they are decided.
func (t *Table) Expire(by time.Time, enough func(Time) bool) (keys []Key) {
	var expired []*request
	for _, r := range t.arrivals {
		if r.Accepted.After(by) {
			break
		}
		if !r.gone && enough(r.had()) {
			expired, keys = append(expired, r), append(keys, r.Key)
		}
	}
	t.withdraw(expired)
	// One version's requests may wait for long, while all the younger ones of others come and go.
	if len(t.arrivals) > 2*len(t.open) {
		t.arrivals = slices.DeleteFunc(t.arrivals, func(r *request) bool { return r.gone })
	}
	for len(t.arrivals) > 0 && t.arrivals[0].gone {
		t.arrivals[0], t.arrivals = nil, t.arrivals[1:]
	}
	return keys
}

// Times returns what the oldest requests that are being worked for have had. It leaves out those younger than minAge.
func (t *Table) Times(now time.Time, minAge time.Duration, most int) map[Key]Time {
	times := map[Key]Time{}
	for _, r := range t.arrivals {
		had := r.had()
		if had.Age = now.Sub(r.Accepted); had.Age < minAge || len(times) == most {
			break
		}
		if !r.gone {
			times[r.Key] = had
		}
	}
	return times
}

package queue

import (
	"slices"
	"time"
)

// Time is how long a request could have been worked for. An outage adds nothing to it, and so fails no request.
type Time struct {
	// Quorum is the time in which the stores could have recorded a result, and Unbroken the part of that since the last
	// call of Break. Served is the part in which a prover could have taken the request too, since ResetServed last named it.
	Quorum, Unbroken, Served time.Duration
	// Age is the request's whole age, outages included, and Counted is when the counting stopped. Only Times fills them in.
	Age     time.Duration
	Counted time.Time `json:"-"`
}

// Count adds a time with a quorum to that of all the version's open requests.
func (q *Queue) Count(d time.Duration, served bool) {
	q.time.Quorum += d
	q.time.Unbroken += d
	if served {
		q.time.Served += d
	}
}

// Break starts Unbroken afresh for all the version's open requests.
func (q *Queue) Break() { q.time.Unbroken, q.breaks = 0, q.breaks+1 }

// ResetServed starts Served afresh for the requests that were accepted at the given time or later.
func (t *Table) ResetServed(from time.Time) {
	for _, r := range slices.Backward(t.arrivals) {
		if r.Accepted.Before(from) {
			break
		}
		r.Had.Served, r.added.Served = 0, r.queue.time.Served
	}
}

func (r *request) had() Time {
	now := r.queue.time
	had := Time{Quorum: r.Had.Quorum + now.Quorum - r.added.Quorum, Unbroken: now.Unbroken, Served: r.Had.Served + now.Served - r.added.Served}
	if r.breaks == r.queue.breaks {
		had.Unbroken += r.Had.Unbroken - r.added.Unbroken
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

// Times returns what the oldest requests that are being worked for have had, as of counted. It leaves out those younger than minAge.
func (t *Table) Times(now, counted time.Time, minAge time.Duration, most int) map[Key]Time {
	times := map[Key]Time{}
	for _, r := range t.arrivals {
		had := r.had()
		if had.Age = now.Sub(r.Accepted); had.Age < minAge || len(times) == most {
			break
		}
		if !r.gone {
			had.Counted = counted
			times[r.Key] = had
		}
	}
	return times
}

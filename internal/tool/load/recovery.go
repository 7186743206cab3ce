package load

import (
	"fmt"
	"slices"
	"time"
)

// Service is normal once, of the requests that arrive within normalFor, none is refused, and p99 is at most normalFactor
// times what it was before the fault.
const normalFor, normalFactor = 5 * time.Second, 1.5

// A Recovery is what a fault did to the live requests of the main traffic.
type Recovery struct {
	AtSeconds float64 `json:"at_seconds"`
	// Before are the requests that had ended by then, and After are all the others.
	Before Tally `json:"before"`
	After  Tally `json:"after"`
	// NormalAfterSeconds is how long after the fault service was normal again. It is nil if the run ended first.
	NormalAfterSeconds *float64 `json:"normal_after_seconds"`
}

// recovery takes the records in the order of their arrival. Requests arrived until offered.
func recovery(records []record, at, offered, deadline time.Duration) *Recovery {
	var before, after []record
	for _, r := range records {
		switch {
		case r.way != live || r.model.Beside:
		case r.arrival+r.latency < at:
			before = append(before, r)
		default:
			after = append(after, r)
		}
	}
	rec := &Recovery{AtSeconds: at.Seconds(), Before: tally(before, deadline), After: tally(after, deadline)}
	limit := normalFactor * rec.Before.P99
	// A fault may take a while to show, so service is not normal before the slowest request has arrived.
	from := at
	for _, r := range after {
		if wait := r.latency.Seconds(); wait == rec.After.Worst && wait > limit {
			from = max(from, r.arrival)
		}
	}
	for ; from+normalFor <= offered; from += 100 * time.Millisecond {
		period := slices.DeleteFunc(slices.Clone(after), func(r record) bool { return r.arrival < from || r.arrival >= from+normalFor })
		if t := tally(period, deadline); t.Verified == t.Offered && t.P99 <= limit {
			rec.NormalAfterSeconds = new((from - at).Seconds())
			break
		}
	}
	return rec
}

func (r *Recovery) String() string {
	normal := "not normal again by the end"
	if r.NormalAfterSeconds != nil {
		normal = fmt.Sprintf("normal after %.1f s", *r.NormalAfterSeconds)
	}
	return fmt.Sprintf("at %.0f s, when p99 was %.2f s; then worst %.2f s, p99.9 %.2f s, %d of %d refused; %s",
		r.AtSeconds, r.Before.P99, r.After.Worst, r.After.P999, r.After.Refused, r.After.Offered, normal)
}

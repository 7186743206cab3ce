package judge

import (
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A client that sees an outcome late can't tell whether the cluster was slow or it was. Two kinds of
// evidence settle that, and neither depends on how fast the checker's machine is.
//
// An answer of pending to a call that began after the deadline shows that the cluster was late. And a batch
// is decided in one step, so what was seen of any of its requests holds for them all.
type timing int

const (
	onTime timing = iota
	// overlooked was seen late, but its batch was seen done in time, and the checker has
	// measured that it was itself held up for longer than the excess. It counts as on time.
	overlooked
	seenLate // counts as late, for want of evidence
	provenLate
)

// A batch was decided within a span.
type batches map[string]history.Span

func batchesOf(requests []*request) batches {
	b := batches{}
	for _, r := range requests {
		if proof := r.proof(); proof != "" {
			span, seen := b[proof]
			if !seen {
				span.To = never
			}
			b[proof] = history.Span{From: max(span.From, r.lastPending()), To: min(span.To, r.decided.To)}
		}
	}
	return b
}

// proof names the request's batch, if it is known.
func (r *request) proof() string {
	for _, c := range r.calls {
		if c.Proof != "" && c.Proved != nil {
			return c.Proof
		}
	}
	return ""
}

// lastPending is the latest time at which the request is known to have had no outcome.
func (r *request) lastPending() (at time.Duration) {
	for _, c := range r.calls {
		if meaningOf(c) == pending {
			at = max(at, c.From)
		}
	}
	return at
}

// timingOf a request that was accepted.
func (t *trial) timingOf(r *request) timing {
	due := r.firstSent() + t.Deadline
	batch, known := t.batches[r.proof()]
	switch {
	case r.decided != nil && !isFailure(r.decided) && r.decided.To <= due:
		return onTime
	case r.decided != nil && isFailure(r.decided), max(batch.From, r.lastPending()) > r.exists.To+t.Deadline:
		return provenLate
	case known && batch.To <= due && t.heldUp(history.Span{From: batch.To, To: r.decided.To}) >= r.decided.To-due:
		return overlooked
	}
	return seenLate
}

// heldUp is how long within a span the checker was not running.
func (t *trial) heldUp(within history.Span) (total time.Duration) {
	for _, s := range t.Stalls {
		total += max(0, min(s.To, within.To)-max(s.From, within.From))
	}
	return total
}

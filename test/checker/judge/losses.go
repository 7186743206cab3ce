package judge

import (
	"slices"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A restore or a go-on gives up a stretch of history, which the operator knows. Nothing is excused for it
// but this: each incarnation between two losses is judged as a history of its own, in which the answers from
// the stretches given up before it were never heard. Their submissions may or may not have been kept.

// incarnation is the history as it was just before loss number n, or at the end if there is no such loss.
func incarnation(h *history.History, n int) *history.History {
	e := *h
	for _, loss := range h.Losses[:n] {
		e.Calls = unheard(e.Calls, loss)
	}
	if n < len(h.Losses) {
		end := h.Losses[n].To
		e.Calls = slices.DeleteFunc(slices.Clone(e.Calls), func(c history.Call) bool { return c.From > end })
		for i, c := range e.Calls {
			if c.To > end {
				e.Calls[i] = unanswered(c)
			}
		}
		e.Sweep = 0
	}
	return &e
}

// unheard takes the answers from the calls that a loss overlaps. A submission that ended before the
// nodes stopped can't land later, so once its ID has been found free it is dropped, and can't return.
func unheard(calls []history.Call, loss history.Span) (kept []history.Call) {
	free := map[history.Key]bool{}
	for _, c := range calls {
		if c.From > loss.To && meaningOf(&c) == absent {
			free[c.Key] = true
		}
	}
	for _, c := range calls {
		switch m := meaningOf(&c); {
		case !loss.Overlaps(c.Span):
			kept = append(kept, c)
		case submits(&c) && m != absent && m != conflict && !(free[c.Key] && c.To <= loss.To):
			kept = append(kept, unanswered(c))
		}
	}
	return kept
}

func unanswered(c history.Call) history.Call {
	return history.Call{Kind: c.Kind, Key: c.Key, Span: c.Span, Gateway: c.Gateway, Sent: c.Sent, Status: history.NoAnswer}
}

// checkIncarnations judges the incarnations before the last, and adds what no later one has shown.
func (t *trial) checkIncarnations(h *history.History) {
	known := map[string]bool{}
	for _, v := range t.violations {
		known[v.What] = true
	}
	for n := range h.Losses {
		earlier := &trial{History: incarnation(h, n), cards: t.cards}
		requests := earlier.requests()
		earlier.checkEach(requests)
		earlier.checkVersions(requests)
		for _, v := range earlier.violations {
			if !known[v.What] {
				known[v.What], t.violations = true, append(t.violations, v)
			}
		}
	}
}

package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Recovery is how long a harm goes on costing time after it has been undone. It is a store's election or a scheduler's
// term (6 s), one call to the stores that has to time out (8 s), and a client's longest pause before it asks again (6 s).
const Recovery = 20 * time.Second

// noticing is how long a scheduler may take to learn that it has no quorum or no prover.
const noticing = 15 * time.Second

// spans is a set of times, as spans that are in order and don't touch.
type spans []history.Span

func union(all []history.Span) (u spans) {
	slices.SortFunc(all, func(a, b history.Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range all {
		if last := len(u) - 1; last >= 0 && s.From <= u[last].To {
			u[last].To = max(u[last].To, s.To)
		} else {
			u = append(u, s)
		}
	}
	return u
}

// meeting returns those that overlap s.
func (u spans) meeting(s history.Span) spans {
	first, _ := slices.BinarySearchFunc(u, s.From, func(a history.Span, t time.Duration) int { return cmp.Compare(a.To, t) })
	end := first
	for end < len(u) && u[end].From <= s.To {
		end++
	}
	return u[first:end]
}

// within is how much of s is in the set.
func (u spans) within(s history.Span) (d time.Duration) {
	for _, m := range u.meeting(s) {
		d += min(m.To, s.To) - max(m.From, s.From)
	}
	return d
}

// excuses is what a run's harms can explain, and when.
type excuses struct {
	// delay is the time that may have been lost to a request.
	delay spans
	// silence is, for each gateway, when a call may get a 503 or nothing. The key AnyGateway holds for all.
	silence map[int]spans
	// outage is when there was certainly no quorum, and the scheduler had had the time to notice.
	outage spans
}

func (t *trial) excuses() excuses {
	var delay []history.Span
	silence := map[int][]history.Span{}
	for _, h := range t.Harms {
		cost := history.Span{From: h.From, To: h.To + Recovery}
		if h.Role != history.Prover && h.Role != history.Scheduler && h.Role != history.Sealer {
			gateway := history.AnyGateway
			if h.Role == history.Gateway {
				gateway = h.Index
			}
			silence[gateway] = append(silence[gateway], cost)
		}
		if h.Kind == history.Slowed {
			cost.To = h.From + Recovery
		}
		delay = append(delay, cost)
	}
	e := excuses{delay: union(append(delay, t.Stalls...)), silence: map[int]spans{}}
	for gateway, all := range silence {
		e.silence[gateway] = union(all)
	}
	for _, s := range union(t.stopped(history.Store, (t.Stores+1)/2)) {
		if s.From += noticing; s.From < s.To {
			e.outage = append(e.outage, s)
		}
	}
	return e
}

// stopped lists the times in which at least so many nodes of a role were not running.
func (t *trial) stopped(role history.Role, least int) (times []history.Span) {
	byNode := map[int][]history.Span{}
	for _, h := range t.Harms {
		if h.Role == role && h.Kind == history.Stopped {
			byNode[h.Index] = append(byNode[h.Index], h.Span)
		}
	}
	type edge struct {
		at     time.Duration
		change int
	}
	var edges []edge
	for _, all := range byNode {
		for _, s := range union(all) {
			edges = append(edges, edge{s.From, 1}, edge{s.To, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.at, b.at), b.change-a.change) })
	down := 0
	for i, e := range edges {
		if down += e.change; down >= max(least, 1) {
			times = append(times, history.Span{From: e.at, To: edges[i+1].at})
		}
	}
	return times
}

package judge

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A fault may cost time, but no more than its own length and the recovery from it, and only to those who met it.
// A flood or an overload is no fault, and explains nothing.

// A Tally counts mishaps of one kind, and those among them that no fault explains.
type Tally struct{ All, Unexplained int }

// Costs is what went wrong in a run without being false.
type Costs struct {
	Late, Failed            Tally // requests
	Unavailable, Unanswered Tally // calls that got a 503, and nothing
	// Excused is the part of the load's time in which some fault was an excuse for a delay.
	Excused float64
	// Judged says that each unexplained one is a violation.
	Judged bool
}

// Unexplained is the sum over the four kinds.
func (c Costs) Unexplained() int {
	return c.Late.Unexplained + c.Failed.Unexplained + c.Unavailable.Unexplained + c.Unanswered.Unexplained
}

func (c Costs) String() string {
	return fmt.Sprintf("%v requests were late and %v failed; %v calls got a 503 and %v no answer", c.Late, c.Failed, c.Unavailable, c.Unanswered)
}

func (t Tally) String() string { return fmt.Sprintf("%d (%d unexplained)", t.All, t.Unexplained) }

// lastResort is the number of deadlines after which a request may fail.
const lastResort = 40

// checkCosts is promise 5 throughout a run. It takes the calls as they were made, since a restore voids what was answered, and not that it was.
func (t *trial) checkCosts(requests []*request, calls []history.Call) Costs {
	e := t.excuses()
	costs := Costs{Judged: t.Timed, Excused: float64(e.delay.within(t.Load)) / float64(max(1, t.Load.To-t.Load.From))}
	note := func(tally *Tally, r *request, p history.Promise, flaw string) {
		if tally.All++; flaw == "" {
			return
		}
		if tally.Unexplained++; t.Timed {
			t.broke(p, r, "%s", flaw)
		}
	}
	for _, r := range requests {
		life, known := t.life(r)
		switch {
		case !known:
		case r.decided != nil && isFailure(r.decided):
			note(&costs.Failed, r, history.Busy, t.flawInFailure(r, life, e))
		case life.To-life.From > t.Deadline:
			note(&costs.Late, r, history.Busy, t.flawInDelay("it was late", life, e.delay))
		}
	}
	stalls := union(slices.Clone(t.Stalls))
	for i := range calls {
		switch c := &calls[i]; {
		case c.Status == http.StatusServiceUnavailable:
			note(&costs.Unavailable, nil, history.Busy, flawInSilence(c, e))
		case c.Status != history.NoAnswer || c.Abandoned:
		case 2*stalls.within(c.Span) > c.To-c.From: // the client slept through most of its own patience
			costs.Unanswered.All++
		default:
			note(&costs.Unanswered, nil, history.Busy, flawInSilence(c, e))
		}
	}
	return costs
}

// life runs from the submission that was accepted until the client had the outcome. The calls that came before are judged
// as calls. If nobody waited for the outcome, it ends when the request was last seen pending.
func (t *trial) life(r *request) (life history.Span, known bool) {
	if r.exists == nil {
		return life, false
	}
	life = history.Span{From: r.exists.To, To: r.lastPending()}
	if submits(r.exists) {
		life.From = r.exists.From
	}
	if r.decided != nil && (t.Sweep == 0 || r.decided.From < t.Sweep || isFailure(r.decided)) {
		life.To = r.decided.To
	}
	life.To = max(life.From, life.To)
	return life, true
}

func (t *trial) flawInDelay(what string, life history.Span, excuse spans) string {
	took, excused := life.To-life.From, excuse.within(life)
	if took-excused <= t.Deadline {
		return ""
	}
	return fmt.Sprintf("%s after %.1f s, of which faults explain %.1f s %v", what, took.Seconds(), excused.Seconds(), t.faultsDuring(life))
}

// flawInFailure holds a failure to promise 2: only the time with a quorum counts towards it.
func (t *trial) flawInFailure(r *request, life history.Span, e excuses) string {
	life.From = min(life.From, r.firstSent())
	if took, outage := life.To-life.From, e.outage.within(life); took-outage < lastResort*t.Deadline {
		return fmt.Sprintf("it failed after %.1f s, of which at least %.1f s had no quorum", took.Seconds(), outage.Seconds())
	}
	return t.flawInDelay("it failed", life, e.delay)
}

func flawInSilence(c *history.Call, e excuses) string {
	if len(e.silence[c.Gateway].meeting(c.Span))+len(e.silence[history.AnyGateway].meeting(c.Span)) > 0 {
		return ""
	}
	got := "no answer"
	if c.Status != history.NoAnswer {
		got = fmt.Sprintf("a 503 (%s)", c.Answer.Error)
	}
	return fmt.Sprintf("%s at gateway-%d, which no fault explains: %s %v from %.1f s, for %v",
		got, c.Gateway+1, c.Kind, c.Key, c.From.Seconds(), (c.To - c.From).Round(time.Millisecond))
}

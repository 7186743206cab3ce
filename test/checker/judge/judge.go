// Package judge holds a history against the promises of docs/reference/promises.md. It does
// no I/O. A fault may cost its own length of time, and answers that say "unknown"
// meanwhile, but every other answer must be true.
//
// Of the project it imports only history and receipt.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A Violation is a broken promise, and the evidence.
type Violation struct {
	Promise  history.Promise
	What     string
	Evidence []string `json:",omitempty"`
}

func (v Violation) String() string {
	return strings.Join(append([]string{fmt.Sprintf("promise %s is broken: %s", v.Promise, v.What)}, v.Evidence...), "\n    ")
}

// A Verdict is all that a history shows.
type Verdict struct {
	Violations []Violation
	Figures    Figures
}

type trial struct {
	*history.History
	cards      map[receipt.Digest]*receipt.Card
	violations []Violation
}

// Judge checks every promise.
func Judge(h *history.History) Verdict {
	t := &trial{History: incarnation(h, len(h.Losses)), cards: map[receipt.Digest]*receipt.Card{}}
	for _, v := range h.Versions {
		if card, err := receipt.ParseCard(v.Card); err == nil && card.Commitment() == v.Commitment {
			t.cards[v.Commitment] = card
		} else if v.Card != nil {
			t.broke(history.Verified, nil, "the card served for %v has another commitment", v.Commitment)
		}
	}
	requests := t.requests()
	t.checkEach(requests)
	t.checkVersions(requests)
	t.checkIncarnations(h)
	t.checkLog()
	requests = slices.DeleteFunc(requests, t.untimed)
	figures := t.figures(requests)
	t.checkDeadline(figures)
	figures.Calm = t.checkCalm(requests)
	figures.Costs = t.checkCosts(requests, h.Calls)
	figures.Tokens = t.checkTokens()
	for _, d := range h.Demands {
		if d.Unmet != "" {
			t.broke(d.Promise, nil, "%s: from %.1f s to %.1f s, %s", d.What, d.From.Seconds(), d.To.Seconds(), d.Unmet)
		}
	}
	return Verdict{t.violations, figures}
}

// checkEach makes the checks that look at one request alone. A long run has a million.
func (t *trial) checkEach(requests []*request) {
	var parts []*trial
	var checking sync.WaitGroup
	for some := range slices.Chunk(requests, 1+len(requests)/runtime.GOMAXPROCS(0)) {
		part := &trial{History: t.History, cards: t.cards}
		parts = append(parts, part)
		checking.Go(func() {
			for _, r := range some {
				part.checkAnswers(r)
				part.checkResult(r)
				part.checkAcceptance(r)
				part.checkOutcome(r)
			}
		})
	}
	checking.Wait()
	for _, part := range parts {
		t.violations = append(t.violations, part.violations...)
	}
}

func (t *trial) broke(p history.Promise, r *request, format string, args ...any) {
	v := Violation{Promise: p, What: fmt.Sprintf(format, args...)}
	if r != nil {
		v.What, v.Evidence = r.String()+": "+v.What, r.story()
	}
	t.violations = append(t.violations, v)
}

// A request is all the calls about one key.
type request struct {
	history.Key
	calls []*history.Call // in the order in which they ended

	// Each of these is the earliest of its sort, or nil.
	exists  *history.Call // showed that the request was accepted
	pinned  *history.Call // named its version and input commitment
	decided *history.Call // showed that it has an outcome
}

func (t *trial) requests() []*request {
	byKey := map[history.Key]*request{}
	for i := range t.Calls {
		c := &t.Calls[i]
		if byKey[c.Key] == nil {
			byKey[c.Key] = &request{Key: c.Key}
		}
		byKey[c.Key].calls = append(byKey[c.Key].calls, c)
	}
	for _, r := range byKey {
		slices.SortStableFunc(r.calls, func(a, b *history.Call) int { return cmp.Compare(a.To, b.To) })
		for _, c := range slices.Backward(r.calls) {
			switch meaningOf(c) {
			case decided:
				r.decided = c
				fallthrough
			case pending, present, conflict:
				r.exists = c
			}
			if pins(c) {
				r.pinned = c
			}
		}
	}
	return t.withoutLostJobs(slices.SortedFunc(maps.Values(byKey), func(a, b *request) int { return cmp.Compare(a.calls[0].To, b.calls[0].To) }))
}

// A meaning is what an answer says of a request.
type meaning int

const (
	unknown  meaning = iota // nothing; a submission may be recorded, now or at any later time
	absent                  // it has not been accepted, and this call did not change that
	pending                 // it has been accepted
	decided                 // and has an outcome
	present                 // its job has been accepted, which says nothing of its own outcome
	conflict                // it has been accepted with other content
)

func meaningOf(c *history.Call) meaning {
	if c.Kind == history.PutJob && (c.Status == http.StatusOK || c.Status == http.StatusAccepted) {
		return present
	}
	switch c.Status {
	case http.StatusAccepted:
		return pending
	case http.StatusOK, http.StatusGone:
		return decided
	case http.StatusConflict:
		return conflict
	case http.StatusNotFound, http.StatusPreconditionFailed, http.StatusTooManyRequests:
		// A duplicate is recognized before it is validated or found busy.
		return absent
	}
	return unknown
}

func submits(c *history.Call) bool {
	return c.Kind == history.Put || c.Kind == history.PutJob || c.Kind == history.Infer
}

// pins reports whether an answer has a version and an input commitment.
func pins(c *history.Call) bool {
	return c.Status == http.StatusAccepted && c.Kind != history.Infer && c.Kind != history.PutJob || isOutcome(c)
}

func isOutcome(c *history.Call) bool {
	return c.Status == http.StatusOK && (c.Kind == history.Put || c.Kind == history.Get)
}

// story lists a request's calls, less those that repeat the one before.
func (r *request) story() (lines []string) {
	previous := ""
	for _, c := range r.calls {
		text := string(c.Kind)
		if submits(c) {
			text += fmt.Sprintf("(%s, claim %d, salt %x)", c.Sent.Model, c.Sent.Claim, c.Sent.Salt[:2])
		}
		text += fmt.Sprintf(" -> %d %s", c.Status, c.Answer.Status)
		if pins(c) {
			text += fmt.Sprintf(" version %.6v input %.6v", c.Answer.Model, c.Answer.Input)
		}
		if c.Status == http.StatusOK {
			text += fmt.Sprintf(" bytes %.6v", c.Body)
		}
		if text += " " + c.Answer.Error; text != previous {
			lines = append(lines, fmt.Sprintf("%s gateway-%d %s", spell(c.Span), c.Gateway+1, text))
		}
		previous = text
	}
	return lines
}

func spell(s history.Span) string {
	return fmt.Sprintf("%8.3f..%8.3f", s.From.Seconds(), s.To.Seconds())
}

// never is the end of a call whose effect may come at any time.
const never = time.Duration(1<<63 - 1)

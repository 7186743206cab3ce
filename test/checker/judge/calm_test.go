package judge

import (
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// expect fails unless the violations include one of broken, or there are none and broken is "".
func expect(t *testing.T, h *history.History, broken history.Promise) {
	violations := Judge(h).Violations
	for _, v := range violations {
		if v.Promise == broken {
			return
		}
	}
	if broken != "" || len(violations) > 0 {
		t.Errorf("wanted %q, and the judge found %v", broken, violations)
	}
}

// The calm begins at 10 s, and the deadline is 10 s.
func TestTheCalmExcusesNothing(t *testing.T) {
	const timely = "11 12 put z 202; 13 14 get z 200; "
	for _, c := range []struct {
		name, script string
		broken       history.Promise
	}{
		{"late from before it", timely + "1 2 put a 202; 29 31 get a 202; 32 33 get a 200", ""},
		{"overdue from before it", timely + "1 2 put a 202; 31 32 get a 202; 50 51 get a 200", history.OneOutcome},
		{"stranded until an election", timely + "11 12 put a 202; 33 34 get a 202; 90 91 get a 200", history.OneOutcome},
		{"late", timely + "11 12 put a 202; 13 22 get a 200", history.Busy},
		{"failed", timely + "11 12 put a 202; 13 412 get a 200 failed", history.Busy},
		{"nothing accepted", "11 12 put a 429", history.Busy},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := script(t, c.script)
			expect(t, h, "")
			h.Calm = 10 * time.Second
			expect(t, h, c.broken)
		})
	}
}

// A token is issued from 1 s to 2 s, and revoked from 10 s to 12 s.
func TestTokens(t *testing.T) {
	for _, c := range []struct {
		name, uses string // a second each from 0 s: let in, turned away, or no answer
		untold     []int
		broken     history.Promise
	}{
		{"the usual life", "...+++++++++---", nil, ""},
		{"an untold gateway learns late", "...--++++++++++--", []int{0}, ""},
		{"confirmed, and let in", "...++++++++..+", nil, history.Revocation},
		{"turned away, and let in again", "...+++++++++++-.+", []int{0}, history.Revocation},
		{"confirmed, and not known", "...-", nil, history.Revocation},
		{"known, and forgotten", "...+.-", []int{0}, history.Revocation},
	} {
		t.Run(c.name, func(t *testing.T) {
			token := history.Token{
				Issued:  history.Change{Span: history.Span{From: time.Second, To: 2 * time.Second}, Untold: c.untold},
				Revoked: history.Change{Span: history.Span{From: 10 * time.Second, To: 12 * time.Second}, Untold: c.untold},
			}
			for i, answer := range c.uses {
				at := time.Duration(i) * time.Second
				status := []int{history.NoAnswer, history.Known, history.Stranger}[strings.IndexRune(".+-", answer)]
				token.Uses = append(token.Uses, history.Use{Span: history.Span{From: at, To: at + time.Millisecond}, Status: status})
			}
			h := script(t, "1 2 put a 429")
			h.Tokens = []history.Token{token}
			expect(t, h, c.broken)
		})
	}
}

package judge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// harms reads lines of the form "FROM TO KIND ROLE INDEX", in seconds.
func harms(t *testing.T, text string) (all []history.Harm) {
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' }) {
		var h history.Harm
		if _, err := fmt.Sscanf(line, "%d %d %s %s %d", &h.From, &h.To, &h.Kind, &h.Role, &h.Index); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		h.From, h.To = h.From*time.Second, h.To*time.Second
		all = append(all, h)
	}
	return all
}

// There are three stores and two provers. The deadline is 10 s, a recovery takes 20 s, and every call goes to gateway 0.
func TestAFaultExplainsOnlyWhatItCanHaveCost(t *testing.T) {
	explained, unexplained := Tally{1, 0}, Tally{1, 1}
	const noQuorum, noProver = "2 50 stopped store 0; 2 50 stopped store 1", "2 50 stopped prover 0; 2 50 stopped prover 1"
	for _, c := range []struct {
		name, script, harms string
		want                Costs
	}{
		{"on time", "1 2 put a 202; 3 11 get a 200", "", Costs{}},
		{"late with no fault", "1 2 put a 202; 3 12 get a 200", "", Costs{Late: unexplained}},
		{"late by a fault and its recovery", "1 2 put a 202; 3 36 get a 200", "3 8 stopped prover 0", Costs{Late: explained}},
		{"late by more than that", "1 2 put a 202; 3 37 get a 200", "3 8 stopped prover 0", Costs{Late: unexplained}},
		{"two faults at once count once", "1 2 put a 202; 3 37 get a 200", "3 8 stopped prover 0; 3 8 impaired store 1", Costs{Late: unexplained}},
		{"two faults in turn add up", "1 2 put a 202; 3 60 get a 200", "3 8 stopped prover 0; 30 35 impaired store 1", Costs{Late: explained}},
		{"a fault from before its life", "30 31 put a 202; 32 42 get a 200", "1 9 stopped store 0", Costs{Late: unexplained}},
		{"the end of a recovery", "30 31 put a 202; 32 42 get a 200", "1 12 stopped store 0", Costs{Late: explained}},
		{"a fault from after its life", "1 2 put a 202; 3 12 get a 200", "13 90 stopped store 0", Costs{Late: unexplained}},
		{"accepted before the stores slowed", "1 2 put a 202; 3 25 get a 200", "2 90 slowed store 0", Costs{Late: explained}},
		{"accepted long after", "30 31 put a 202; 32 45 get a 200", "2 90 slowed store 0", Costs{Late: unexplained}},
		{"pending for long, and never seen decided", "1 2 put a 202; 30 31 get a 202", "", Costs{Late: unexplained}},
		{"nobody waited for it", "1 2 put a 202; 100 101 get a 200; 102 103 receipt a 200", "", Costs{}},

		{"failed with no fault", "1 2 put a 202; 3 401 get a 200 failed", "", Costs{Failed: unexplained}},
		{"failed while schedulers came and went", "1 2 put a 202; 3 401 get a 200 failed", "2 400 stopped gateway 1", Costs{Failed: explained}},
		{"failed for the time with no quorum", "1 2 put a 202; 3 401 get a 200 failed", noQuorum + "; 2 500 stopped prover 0", Costs{Failed: unexplained}},
		{"a minority is no outage", "1 2 put a 202; 3 401 get a 200 failed", "2 500 stopped store 0; 2 500 stopped store 0", Costs{Failed: explained}},
		{"failed at forty deadlines", "1 2 put a 202; 3 401 get a 200 failed", "2 500 stopped prover 0; 2 500 stopped prover 1", Costs{Failed: explained}},

		{"a 503 with no fault", "1 2 put a 503", "", Costs{Unavailable: unexplained}},
		{"a 503 beside a store's fault", "30 31 put a 503", "1 10 stopped store 2", Costs{Unavailable: explained}},
		{"a 503 after the recovery", "31 32 put a 503", "1 10 stopped store 2", Costs{Unavailable: unexplained}},
		{"a 503 beside a prover's fault", "1 2 put a 503", "1 10 stopped prover 0", Costs{Unavailable: unexplained}},
		{"no answer from a gateway that is down", "1 2 get a 0", "1 10 stopped gateway 0", Costs{Unanswered: explained}},
		{"no answer from the other gateway", "1 2 get a 0", "1 10 stopped gateway 1", Costs{Unanswered: unexplained}},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := script(t, c.script)
			h.Stores, h.Provers, h.Harms = 3, 2, harms(t, c.harms)
			untimed := Judge(h)
			if untimed.Figures.Costs != c.want || len(untimed.Violations) > 0 {
				t.Errorf("%v, with %v", untimed.Figures.Costs, untimed.Violations)
			}
			h.Timed = true
			if v := Judge(h).Violations; len(v) != c.want.Unexplained() {
				t.Errorf("with time judged, the violations are %v", v)
			}
		})
	}
}

func TestTheClientsOwnDelaysAreNotTheClusters(t *testing.T) {
	h := script(t, "1 2 put a 202; 3 15 get a 200; 4 10 get b 0; 20 21 put c 0")
	h.Timed, h.Stalls, h.Calls[3].Abandoned = true, []history.Span{{From: 5 * time.Second, To: 9 * time.Second}}, true
	expect(t, h, "")
	h.Stalls[0].To -= time.Second
	if c := Judge(h).Figures.Costs; c.Late.Unexplained != 1 || c.Unanswered != (Tally{1, 1}) {
		t.Error(c)
	}
}

// A restore voids the answers of its stretch, which must not then be taken for silence. Nor does it hide a true 503.
func TestALossAddsAndHidesNoSilence(t *testing.T) {
	h := script(t, "11 12 put a 202; 13 14 get b 503; 21 22 get a 404")
	h.Losses = []history.Span{{From: 10 * time.Second, To: 20 * time.Second}}
	if c := Judge(h).Figures.Costs; c != (Costs{Unavailable: Tally{1, 1}}) {
		t.Error(c)
	}
}

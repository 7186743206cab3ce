package judge

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

func tensor(name string, value float64) []receipt.Tensor {
	return []receipt.Tensor{{Name: name, Shape: []int{1, 1}, Datatype: "FP32", Data: []float64{value}}}
}

// script builds a history from lines of the form
//
//	FROM TO activate VERSION EXIT
//	FROM TO KIND ID STATUS [sent=CLAIM] [only=1] [is=CLAIM] [v=VERSION] [failed] [score] [bytes] [tenant] [retry]
//
// in seconds. Claims and versions are 0 or 1, and default to 0. The last four words
// falsify that part of an answer. Version 0 is active at the start.
func script(t *testing.T, text string) *history.History {
	h := &history.History{Setup: history.Setup{Deadline: 10 * time.Second, Claims: [][]receipt.Tensor{tensor("x", 1), tensor("x", 2)}}}
	var cards []*receipt.Card
	for v := range 2 {
		port := func(name string) []receipt.Port {
			return []receipt.Port{{Name: name, Datatype: "FP32", Shape: []int{1, 1}, Scale: 1}}
		}
		card, err := receipt.NewCard(receipt.Card{
			Inputs: port("x"), Outputs: port("y"), Parameters: v, Classes: []receipt.Class{{Rows: 16}}, Levels: []receipt.Level{receipt.RootLevel()},
		})
		if err != nil {
			t.Fatal(err)
		}
		scores := [][]receipt.Tensor{tensor("y", float64(10*v)), tensor("y", float64(10*v+1))}
		cards, h.Versions = append(cards, card), append(h.Versions, history.Version{Name: history.ModelName, Commitment: card.Commitment(), Card: card.Bytes(), Scores: scores})
	}
	h.Switches = []history.Switch{{Model: history.ModelName, Version: cards[0].Commitment()}}

	for line := range strings.SplitSeq(text, ";") {
		var c history.Call
		if n, _ := fmt.Sscanf(line, "%d %d %s %s %d", &c.From, &c.To, &c.Kind, &c.ID, &c.Status); n < 5 {
			t.Fatalf("bad line %q", line)
		}
		c.From, c.To, c.Tenant = c.From*time.Second, c.To*time.Second, "insurer"
		has := func(word string) bool { return slices.Contains(strings.Fields(line), word) }
		if c.Kind == "activate" {
			h.Switches = append(h.Switches, history.Switch{Span: c.Span, Model: history.ModelName, Version: cards[count(c.ID == "1")].Commitment(), Exit: c.Status})
			continue
		}
		if c.From >= 100*time.Second {
			h.Sweep = 100 * time.Second
		}
		if submits(&c) {
			c.Sent = history.Submission{Model: history.ModelName, Claim: count(has("sent=1"))}
		}
		if has("only=1") {
			c.Only = cards[1].Commitment()
		}
		claim, v := count(has("is=1")), count(has("v=1"))
		quantized, _ := cards[v].Quantize(h.Request(c.ID, history.Submission{Claim: claim}))
		a := history.Answer{ID: c.ID, Status: "done", Model: cards[v].Commitment(), Input: quantized.Commitment(), Outputs: h.Versions[v].Scores[claim^count(has("score"))]}
		switch {
		case c.Status >= 400:
			a, c.RetryAfter = history.Answer{Error: "no"}, strings.Repeat("1", count(!has("retry")))
		case c.Status == history.NoAnswer:
			a = history.Answer{}
		case c.Status == 202:
			a.Status, a.Outputs = "pending", nil
		case has("failed"):
			a.Status, a.Outputs, a.Error = "failed", nil, "too late"
		case c.Kind == history.Receipt:
			c.Proved = &receipt.Result{Model: a.Model, Tenant: c.Tenant + strings.Repeat("2", count(has("tenant"))), ID: c.ID, InputCommitment: a.Input, Outputs: a.Outputs, SecurityBits: 100}
			a = history.Answer{}
		}
		c.Answer, c.Body = a, sha256.Sum256(fmt.Append(nil, a, has("bytes")))
		h.Calls = append(h.Calls, c)
	}
	return h
}

func TestVerdicts(t *testing.T) {
	const kept = history.Promise("")
	for _, c := range []struct {
		name, script string
		broken       history.Promise
	}{
		{"the usual life", "1 2 put a 202; 3 4 get a 200; 5 6 put a 200; 7 8 put a 409 sent=1; 100 101 get a 200; 102 103 receipt a 200", kept},
		{"a lost submission lands late", "1 2 put a 503; 3 4 get a 404; 5 6 put a 429; 7 8 put a 409 sent=1; 9 10 get a 202", kept},
		{"a failure at forty deadlines", "1 2 put a 202; 3 401 get a 200 failed; 500 501 get a 200 failed; 502 503 receipt a 410", kept},
		{"done before its slow submission is answered", "1 9 put a 200; 2 3 get a 404; 4 5 get a 202", kept},
		{"either version during a switch", "1 9 activate 1 0; 2 3 put a 202; 4 5 put b 202 v=1", kept},
		{"a switch of unknown effect lands late", "1 2 activate 1 3; 3 4 put a 202; 5 6 put b 202 v=1", kept},
		{"it lands after a switch that it overlapped", "1 4 activate 1 3; 3 5 activate 0 0; 6 7 put a 202; 8 9 put b 202 v=1", kept},
		{"it lands during a later switch", "1 2 activate 1 3; 3 9 activate 0 0; 4 5 put a 202 v=1; 10 11 put b 202", kept},
		{"it is overtaken, and never lands", "1 2 activate 1 3; 3 4 activate 0 0; 5 6 put a 202", kept},
		{"a lost submission keeps its version", "1 2 put a 0; 3 4 activate 1 0; 5 6 put a 202", kept},
		{"refused until its version is active", "1 2 put a 412 only=1; 3 4 activate 1 0; 5 6 put a 202 only=1 v=1", kept},

		{"a wrong score", "1 2 put a 202; 3 4 get a 200 score", history.Verified},
		{"a wrong score, and a receipt for it", "1 2 put a 202; 3 4 receipt a 200 score", history.Verified},
		{"another tenant's receipt", "1 2 put a 202; 3 4 receipt a 200 tenant", history.Verified},
		{"an input that nobody sent", "1 2 put a 202 is=1", history.Verified},

		{"accepted, then unknown", "1 2 put a 202; 3 4 get a 404", history.OneOutcome},
		{"a duplicate is busy", "1 2 put a 202; 3 4 put a 429", history.OneOutcome},
		{"busy, yet recorded", "1 2 put a 429; 3 4 get a 202", history.OneOutcome},
		{"refused for its version, yet recorded", "1 2 put a 412 only=1; 3 4 activate 1 0; 5 6 get a 202 v=1", history.OneOutcome},
		{"both rivals win", "1 3 put a 202; 2 4 put a 202 sent=1", history.OneOutcome},
		{"both rivals are done", "1 3 put a 200; 2 4 put a 200 sent=1 is=1", history.OneOutcome},
		{"pending before it was submitted", "1 2 get a 202; 3 9 put a 200", history.OneOutcome},
		{"pending, then unknown, during its submission", "1 9 put a 200; 2 3 get a 202; 4 5 get a 404", history.OneOutcome},
		{"pending after its submission said done", "1 2 put a 200; 3 4 get a 202", history.OneOutcome},
		{"both rivals lose", "1 3 put a 409; 2 4 put a 409 sent=1", history.OneOutcome},
		{"the loser's input is proved", "1 3 put a 202; 2 4 put a 409 sent=1; 5 6 get a 200 is=1", history.OneOutcome},
		{"the outcome's bytes change", "1 2 put a 202; 3 4 get a 200; 5 6 put a 200 bytes", history.OneOutcome},
		{"the receipt's bytes change", "1 2 put a 202; 3 4 receipt a 200; 5 6 receipt a 200 bytes", history.OneOutcome},
		{"done and failed", "1 2 put a 202; 30 31 get a 200; 32 33 receipt a 410", history.OneOutcome},
		{"failed too soon", "1 2 put a 202; 3 400 get a 200 failed", history.OneOutcome},
		{"pending for ever", "1 2 put a 202; 100 101 get a 202", history.OneOutcome},

		{"done, then pending", "1 2 put a 202; 3 4 get a 200; 5 6 get a 202", history.Retrievable},
		{"the receipt is gone", "1 2 put a 202; 3 4 get a 200; 100 101 get a 200; 102 103 receipt a 503", history.Retrievable},

		{"the old version after the switch", "1 2 activate 1 0; 3 4 put a 202", history.Pinned},
		{"a lost submission lands after the switch", "1 2 put a 0; 3 4 activate 1 0; 5 6 get a 404; 7 8 get a 202", history.Pinned},
		{"the new version before the switch", "1 2 put a 202 v=1; 3 4 activate 1 0", history.Pinned},
		{"new, then old, during one switch", "1 9 activate 1 0; 2 3 put a 202 v=1; 4 5 put b 202", history.Pinned},
		{"the same, in a crowd", "1 20 activate 1 0; 2 3 put a 202; 4 7 put b 202 v=1; 5 9 put c 202; 8 11 put d 202; 10 12 put e 202 v=1", history.Pinned},
		{"a switch of unknown effect undoes a later one", "1 2 activate 1 3; 3 4 activate 0 0; 5 6 put a 202 v=1", history.Pinned},
		{"it undoes a later one that was seen to land", "1 2 activate 0 3; 3 4 activate 1 3; 5 6 put a 202 v=1; 7 8 put b 202", history.Pinned},
		{"a version that it would not take", "1 2 put a 202 only=1", history.Pinned},
		{"proved against another version", "1 2 put a 202; 3 4 activate 1 0; 5 6 receipt a 200 v=1", history.Pinned},

		{"a tenant's token is forgotten", "1 2 put a 401", history.Revocation},

		{"a valid token is answered 401", "1 2 put a 401", history.Contract},
		{"refused for a version, though it named none", "1 2 put a 412", history.Contract},
		{"an undocumented status", "1 2 put a 500", history.Contract},
		{"busy, and no time to come back", "1 2 put a 429 retry", history.Contract},
		{"unknown, and no time to come back", "1 2 put a 503 retry", history.Contract},
	} {
		t.Run(c.name, func(t *testing.T) {
			violations := Judge(script(t, c.script)).Violations
			if c.broken == kept && len(violations) > 0 {
				t.Errorf("a false alarm: %v", violations)
			}
			if c.broken != kept && !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == c.broken }) {
				t.Errorf("promise %s is broken, and the judge found %v", c.broken, violations)
			}
		})
	}
}

func TestLatenessCountsOnlyWithoutExcuse(t *testing.T) {
	h := script(t, "1 2 put a 202; 3 12 get a 200")
	if v := Judge(h).Violations; len(v) > 0 {
		t.Error(v)
	}
	h.OnTime = true
	if v := Judge(h).Violations; len(v) != 1 || v[0].Promise != history.Busy {
		t.Error(v)
	}
}

func TestASavedHistoryGetsTheSameVerdict(t *testing.T) {
	h, path := script(t, "1 2 activate 1 0; 3 4 put a 202; 5 6 receipt a 200 tenant; 7 8 get a 200 score"), t.TempDir()+"/history"
	if err := h.Write(path); err != nil {
		t.Fatal(err)
	}
	read, err := history.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	if was, is := fmt.Sprint(Judge(h)), fmt.Sprint(Judge(read)); was != is {
		t.Errorf("it was\n%s\nand is\n%s", was, is)
	}
}

// Version 1 belongs to another model, which is active from the start too.
func TestEachModelHasItsOwnVersions(t *testing.T) {
	for sentTo, broken := range map[string]history.Promise{"other": "", history.ModelName: history.Verified} {
		h := script(t, "0 0 activate 1 0; 1 2 put a 202 v=1; 3 4 put b 202")
		h.Versions[1].Name, h.Switches[1].Model, h.Calls[0].Sent.Model = "other", "other", sentTo
		expect(t, h, broken)
	}
}

func TestBusyNeedsALoad(t *testing.T) {
	h := script(t, "1 2 put a 202; 3 4 put b 429")
	expect(t, h, "")
	h.Light = true
	expect(t, h, history.Busy)
}

func TestOneOriginHasOneHistory(t *testing.T) {
	for origin, broken := range map[string]history.Promise{"before": history.Logged, "after": ""} {
		h := script(t, "1 2 put a 202")
		h.Checkpoints = []history.Checkpoint{{Origin: "before", Size: 3}, {Origin: origin, Size: 3, Root: receipt.Digest{1}}}
		expect(t, h, broken)
	}
}

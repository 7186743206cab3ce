package judge

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// The deadline is 10 s. All the receipts are of one batch.
func TestWhoWasLate(t *testing.T) {
	const (
		slow    = "1 2 put a 202; 3 15 get a 200; 16 17 receipt a 200; "
		witness = "1 2 put b 202; 3 8 get b 200; 9 10 receipt b 200"
	)
	for _, c := range []struct {
		name, script                   string
		heldUpFrom, heldUpTo           time.Duration
		onTime, overlooked, provenLate int
	}{
		{"the checker was busy", slow + witness, 9, 14, 2, 1, 0},
		{"it was not, so a gateway was slow", slow + witness, 0, 0, 1, 0, 0},
		{"it was busy for too short a time", slow + witness, 9, 12, 1, 0, 0},
		{"it was busy before the batch was done", slow + witness, 2, 7, 1, 0, 0},
		{"it was busy, and has no witness", slow + "1 2 put b 429", 3, 15, 0, 0, 0},
		{"pending after the deadline", slow + "13 14 get a 202", 3, 15, 0, 0, 1},
		{"its batch was pending then", slow + "12 13 put b 202; 13 14 get b 202; 14 15 receipt b 200", 3, 15, 1, 0, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := script(t, c.script)
			for i := range h.Calls {
				h.Calls[i].Proof = "one"
			}
			h.Stalls = []history.Span{{From: c.heldUpFrom * time.Second, To: c.heldUpTo * time.Second}}
			if f := Judge(h).Figures; f.OnTime != c.onTime || f.Overlooked != c.overlooked || f.ProvenLate != c.provenLate {
				t.Errorf("%d on time, %d overlooked, %d proven late", f.OnTime, f.Overlooked, f.ProvenLate)
			}
		})
	}
}

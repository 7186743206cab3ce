package judge

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A backup begins at 10 s, and the nodes are stopped at 20 s to restore it.
func TestALossExcusesOnlyItsOwnStretch(t *testing.T) {
	for _, c := range []struct {
		name, script string
		broken       history.Promise
	}{
		{"forgotten", "11 12 put a 202; 13 14 get a 200; 21 22 get a 404; 100 101 get a 404", ""},
		{"kept", "11 12 put a 202; 21 22 get a 200", ""},
		{"forgotten, and used again", "11 12 put a 202; 13 14 get a 200; 21 22 put a 202 sent=1 is=1; 23 24 get a 200 is=1", ""},
		{"proved again", "1 2 put a 202; 11 12 receipt a 200; 21 22 get a 202; 23 24 receipt a 200 bytes", ""},
		{"answered across the stop", "19 23 put a 202; 21 22 get a 404; 24 25 get a 200", ""},

		{"accepted before it", "1 2 put a 202; 21 22 get a 404", history.OneOutcome},
		{"done before it", "1 2 put a 202; 3 4 receipt a 200; 21 22 receipt a 200 bytes", history.OneOutcome},
		{"accepted after it", "21 22 put a 202; 23 24 get a 404", history.OneOutcome},
		{"false within it", "11 12 put a 202; 13 14 get a 404", history.OneOutcome},
		{"a wrong score within it", "11 12 put a 202; 13 14 get a 200 score", history.Verified},
		{"refused within it, and there after", "11 12 put a 429; 21 22 get a 202", history.OneOutcome},
		{"forgotten, and back", "11 12 put a 202; 21 22 get a 404; 23 24 get a 200", history.OneOutcome},
		{"the old history takes over", "11 12 put a 202; 21 22 put a 202 sent=1 is=1; 23 24 get a 200", history.OneOutcome},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := script(t, c.script)
			h.Losses = []history.Span{{From: 10 * time.Second, To: 20 * time.Second}}
			expect(t, h, c.broken)
		})
	}
}

func TestNoJobMayBeCalledLostWithoutALoss(t *testing.T) {
	for name, calls := range map[string]string{
		"sent again":            "11 12 put-job j/0 202; 13 14 get j/0 200; 21 22 put-job j/0 410; 23 24 get j/0 200",
		"never answered before": "11 12 put-job j/0 503; 21 22 put-job j/0 410; 23 24 get j/0 200",
		"its result is gone":    "11 12 put-job j/0 202; 13 14 get j/0 200; 21 22 get j/0 410",
		"not read again":        "1 2 put-job j/0 202; 13 14 get j/0 200; 21 22 put-job j/0 410",
		"never sent before":     "19 22 put-job j/0 410",
	} {
		h := script(t, calls)
		for i, call := range h.Calls {
			if call.Status == 410 {
				h.Calls[i].Answer.Code = "job_lost"
			}
		}
		if len(Judge(h).Violations) == 0 {
			t.Errorf("%s: the judge finds nothing", name)
		}
	}
}

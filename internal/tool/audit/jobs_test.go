package audit

import (
	"encoding/json"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog/logtest"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func TestEachLineOfAnAcceptedJobMustHaveItsOutcome(t *testing.T) {
	for want, change := range map[string]func(*store.Request){
		"": func(*store.Request) {},
		"1 of its 3 lines have no outcome; the first is line 2": func(r *store.Request) { r.Header.Key.ID = "day/b" },
		"the first is line 2": func(r *store.Request) { r.Line = 1 },
		"other IDs":           func(r *store.Request) { r.Header.Key.ID = "night/x" },
		"or inputs":           func(r *store.Request) { r.Header.InputCommitment[0]++ },
		"another line":        func(r *store.Request) { r.Line = 4 },
		"or model":            func(r *store.Request) { r.Header.Model[0]++ },
	} {
		h := logtest.New()
		var digest logproof.LinesDigest
		for i, id := range []string{"a", "b", "c"} {
			line := &store.Request{Header: store.Header{Key: store.Key{Tenant: "acme", ID: "night/" + id}}, Line: i + 1}
			if digest.Add(id, line.Header.InputCommitment); id == "b" {
				change(line)
			}
			h.Decide(march, body.Draft{Failures: []body.Failure{{Request: line, Reason: store.Cancelled}}})
		}
		signed := must(h.Log().JobAcceptance(t.Context(), &store.Job{Key: store.Key{Tenant: "acme", ID: "night"}, Lines: 3}, digest.Sum()))
		l := Log{From: april}
		must(0, l.ReadAcceptances(logtest.Key, must(json.Marshal(map[string]string{"acceptance": string(signed)}))))
		if report := expect(t, want, h, l); (report.Acceptances == 1) != (want == "") {
			t.Errorf("%q: %d acceptances were met", want, report.Acceptances)
		}
		if _, err := logtest.Key.OpenAcceptance(signed); err == nil {
			t.Error("a job's acceptance passed for a request's")
		}
	}
}

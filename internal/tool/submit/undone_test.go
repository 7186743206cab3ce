package submit_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/submit"
)

func TestARunStopsIfAnAcceptedRequestWasUndone(t *testing.T) {
	out, restored := t.TempDir(), history()
	if _, err := run(t, operator(t, history(), signers, nil), key, out, 1); err == nil {
		t.Fatal("there is no result")
	}
	restored.Current.Counter++
	restored.Prove(time.Now(), proved().batch, headerOf, 1)
	url := operator(t, restored, signers, nil)
	for range 2 {
		if _, err := run(t, url, key, out, 1); !errors.Is(err, submit.ErrEvidence) {
			t.Errorf("got %v", err)
		}
	}
	again := job(t, url, key, out, 1)
	again.AcceptNewLog = true
	must(again.Run(t.Context()))
	must(run(t, url, key, out, 1))
}

package scheduler

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A seal may take a minute or half the deadline, whichever is longer. Its wait for other seals does not count.
func TestASchedulerResignsOverASealThatTakesTooLong(t *testing.T) {
	for _, c := range []struct {
		deadline, sealTime time.Duration
		want               error
	}{
		{20 * time.Second, 59 * time.Second, nil},
		{20 * time.Second, 61 * time.Second, errStuck},
		{10 * time.Minute, 299 * time.Second, nil},
		{10 * time.Minute, 301 * time.Second, errStuck},
	} {
		if got := endOfTermWithSlowSeals(t, c.deadline, c.sealTime); !errors.Is(got, c.want) {
			t.Errorf("with a deadline of %v and seals of %v, the term's end is: %v", c.deadline, c.sealTime, got)
		}
	}
}

// Every request is late under this scheduler. It should at least try to make way for another gateway.
func TestASchedulerResignsIfEverySealOutlastsTheDeadline(t *testing.T) {
	knownbug.Expect(t, "T4")
	if endOfTermWithSlowSeals(t, 30*time.Second, 40*time.Second) == nil {
		t.Error("it kept its office")
	}
}

// endOfTermWithSlowSeals has a scheduler make three seals, and returns why its term ended, or nil if it did not.
func endOfTermWithSlowSeals(t *testing.T, deadline, sealTime time.Duration) (why error) {
	synctest.Test(t, func(t *testing.T) {
		node := &cluster.Config{Deadline: cluster.Duration{Duration: deadline}}
		term := newTerm(t.Context(), &Candidate{Config: Config{Node: node}}, 1)
		term.makeSeal = func(context.Context, *receipt.Card, *receipt.Batch, receipt.Digest, []byte) ([]byte, error) {
			time.Sleep(sealTime)
			return nil, errors.New("no real seal")
		}
		for range 3 {
			go term.seal(&batch{version: &version{manifest: new(proof.Manifest)}, filled: &filledBatch{}}, command.Finish{})
		}
		time.Sleep(time.Hour)
		why = context.Cause(term.ctx)
	})
	return why
}

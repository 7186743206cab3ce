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
		synctest.Test(t, func(t *testing.T) {
			node := &cluster.Config{Deadline: cluster.Duration{Duration: c.deadline}}
			term := newTerm(t.Context(), &Candidate{Config: Config{Node: node}}, 1)
			term.makeSeal = func(context.Context, *receipt.Card, *receipt.Batch, receipt.Digest, []byte) ([]byte, error) {
				time.Sleep(c.sealTime)
				return nil, errors.New("no real seal")
			}
			for range 3 {
				go term.seal(&batch{version: &version{manifest: new(proof.Manifest)}, filled: &filledBatch{}}, command.Finish{})
			}
			time.Sleep(time.Hour)
			if got := context.Cause(term.ctx); !errors.Is(got, c.want) {
				t.Errorf("with a deadline of %v and seals of %v, the term's end is: %v", c.deadline, c.sealTime, got)
			}
		})
	}
}

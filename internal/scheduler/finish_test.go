package scheduler

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// An only gateway's seal may take a minute or half the deadline, whichever is longer. Its wait for other seals does not count.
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
		if got := endOfTermWithSlowSeals(t, 1, c.deadline, c.sealTime); !errors.Is(got, c.want) {
			t.Errorf("with a deadline of %v and seals of %v, the term's end is: %v", c.deadline, c.sealTime, got)
		}
	}
}

// Every request is late under this scheduler. It should at least try to make way for another gateway.
func TestASchedulerResignsIfEverySealOutlastsTheDeadline(t *testing.T) {
	if endOfTermWithSlowSeals(t, 2, 30*time.Second, 40*time.Second) == nil {
		t.Error("it kept its office")
	}
}

func TestASchedulerKeepsItsOfficeIfItsSealsLeaveTimeForWork(t *testing.T) {
	for deadline, sealTime := range map[time.Duration]time.Duration{5 * time.Second: 14 * time.Second, 90 * time.Second: 29 * time.Second} {
		if why := endOfTermWithSlowSeals(t, 2, deadline, sealTime); why != nil {
			t.Errorf("with a deadline of %v and seals of %v: %v", deadline, sealTime, why)
		}
	}
}

// If all the gateways are slow, the office must not go round for ever with no seal made.
func TestASlowGatewayFinishesItsSealAndSeldomResigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneOfGateways(2, 30*time.Second)
		for i, resigns := range []bool{true, false, true} {
			term := termWithSlowSeals(t, c, 40*time.Second)
			if time.Sleep(39 * time.Second); term.ctx.Err() != nil {
				t.Errorf("term %d ended before its first seal was made", i)
			}
			if time.Sleep(6 * time.Minute); (term.ctx.Err() != nil) != resigns {
				t.Errorf("the end of term %d is: %v", i, context.Cause(term.ctx))
			}
		}
	})
}

// Another gateway has had the office for two minutes in between, and lost it by a restart.
func TestASlowGatewayResignsAgainAfterASoundGatewaysTerm(t *testing.T) {
	knownbug.Expect(t, "T54")
	synctest.Test(t, func(t *testing.T) {
		c := oneOfGateways(2, 30*time.Second)
		for i := range 2 {
			term := termWithSlowSeals(t, c, 40*time.Second)
			if time.Sleep(3 * time.Minute); term.ctx.Err() == nil {
				t.Errorf("it kept its office in term %d", i)
			}
		}
	})
}

func oneOfGateways(n int, deadline time.Duration) *Candidate {
	node := &cluster.Config{Deadline: cluster.Duration{Duration: deadline}, Gateways: make([]cluster.Peer, n)}
	return &Candidate{Config: Config{Node: node, Log: slog.New(slog.DiscardHandler)}}
}

// termWithSlowSeals starts a term that has three batches to finish.
func termWithSlowSeals(t *testing.T, c *Candidate, sealTime time.Duration) *term {
	term := newTerm(t.Context(), c, 1, nil)
	term.planner = plan.New(time.Now(), plan.Config{Deadline: c.Node.Deadline.Duration}, capacity.Record{})
	term.makeSeal = func(context.Context, *receipt.Card, *receipt.Batch, receipt.Digest, []byte) ([]byte, error) {
		time.Sleep(sealTime)
		return nil, errors.New("no real seal")
	}
	for range 3 {
		b := &batch{Batch: &command.Batch{}, version: &version{manifest: new(proof.Manifest)}, filled: &filledBatch{}}
		go term.finish(b, command.Finish{Batch: b.Batch})
	}
	return term
}

// endOfTermWithSlowSeals returns why such a term ended, or nil if it did not.
func endOfTermWithSlowSeals(t *testing.T, gateways int, deadline, sealTime time.Duration) (why error) {
	synctest.Test(t, func(t *testing.T) {
		term := termWithSlowSeals(t, oneOfGateways(gateways, deadline), sealTime)
		time.Sleep(time.Hour)
		why = context.Cause(term.ctx)
	})
	return why
}

package scheduler

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/sealers"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

// The batches of a stack that has had no seal for sealMark deadlines, and at least minSealLimit, are proved again.
const sealMark, minSealLimit = 4, 2 * time.Minute

// A sealing is the making of one stack's seal.
//
// Verifying an in-line stack takes a sixth as long as sealing it, so the two go side by side. That is safe, since a sealer
// refuses a false stack, and since no seal is taken until the planner has the stack and the seal has verified for its batches.
type sealing struct {
	cancel context.CancelFunc
	// stack is set when verified is closed, and the other results when done is.
	verified, done chan struct{}
	stack          *command.Stack
	sealed         *sealedStack
	took           time.Duration // by its sealer
	err            error
}

// beginSeal gives a stack's proof to the sealers. The caller must wait for the sealing, or cancel it. The stack goes no further: only
// its seal does. The seal's secret is drawn here, is sent only to sealers, and is kept nowhere.
func (t *term) beginSeal(lane service.Lane, due time.Time, stackProof []byte) *sealing {
	whole, cancel := context.WithTimeout(service.WithLane(t.ctx, lane), max(sealMark*t.Node.Deadline.Duration, minSealLimit))
	s := &sealing{cancel: cancel, verified: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(s.done)
		defer cancel()
		task := &proof.SealTask{Stack: stackProof}
		rand.Read(task.Seed[:])
		call := sealerapi.SealCall.Prepare(task)
		s.sealed, s.took, s.err = sealers.Do(whole, &t.seals, due, func(ctx context.Context, to cluster.Peer) (*sealedStack, error) {
			sealed, err := call(ctx, t.Credentials, to)
			select {
			case <-s.verified: // until then a failure may be the stack's, and not the sealer's
			case <-whole.Done():
				return nil, whole.Err()
			}
			return t.checkSeal(ctx, to, s.stack, sealed, err)
		})
	}()
	return s
}

// wait says that the stack has verified, and returns its batches under their seal.
func (s *sealing) wait(stack *command.Stack) (_ *sealedStack, took time.Duration, _ error) {
	s.stack = stack
	close(s.verified)
	<-s.done
	return s.sealed, s.took, s.err
}

// sealEarly begins to seal a stack that is about to be verified. The caller must call abandon once it has told the planner of the verdict.
func (t *term) sealEarly(stackProof []byte) (abandon func()) {
	t.early.Store(&stackProof[0], t.beginSeal(service.InLine, time.Now(), stackProof))
	return func() {
		if s, unclaimed := t.early.LoadAndDelete(&stackProof[0]); unclaimed {
			s.(*sealing).cancel()
		}
	}
}

// sealingOf claims a verified stack's early sealing, or else begins one.
func (t *term) sealingOf(stack *command.Stack) *sealing {
	if s, begun := t.early.LoadAndDelete(&stack.Proof[0]); begun {
		return s.(*sealing)
	}
	return t.beginSeal(stack.Lane, stack.Due, stack.Proof)
}

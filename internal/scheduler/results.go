package scheduler

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/wire"
	"github.com/sliceproof/sliceproof/receipt"
)

// result takes an attempt's one answer.
func (t *term) result(ctx context.Context, from cluster.Identity, result *wire.Result) (*wire.None, error) {
	var a *plan.Attempt
	var b *batch
	t.step(func(m *plan.Machine, now time.Time) {
		if a = m.Deliver(now, from.Name, visitOf(ctx).ref.Attempt); a != nil {
			b = t.batches[a.Batch]
		}
	})
	if a == nil {
		t.metrics.dropped.Inc()
		return nil, errNotWanted
	}
	go t.judge(a, b, result)
	return &wire.None{}, nil
}

func (t *term) judge(a *plan.Attempt, b *batch, result *wire.Result) {
	var answer *plan.Answer
	var err error
	if result.Error == "" && result.Dispute == nil {
		t.verifying <- struct{}{}
		start := time.Now()
		answer, err = b.check(a, result)
		t.metrics.checked(a, time.Since(start))
		<-t.verifying
	}
	t.step(func(m *plan.Machine, now time.Time) {
		switch {
		case result.Error != "":
			m.Failed(now, a, clip(result.Error))
		case result.Dispute != nil:
			m.Disputed(now, a, *result.Dispute)
		case err != nil:
			m.Rejected(now, a, clip(err.Error()))
		default:
			m.Answered(now, a, answer)
		}
	})
}

// check verifies a proof for the statement that the scheduler ordered. Nothing
// that the prover says has any part in choosing the statement.
func (b *batch) check(a *plan.Attempt, result *wire.Result) (answer *plan.Answer, err error) {
	if a.Kind == plan.Run {
		return b.runAnswer(a.Index, result)
	}
	defer func() {
		// The verifier is not meant to panic, but a prover must not be able to find out.
		if p := recover(); p != nil {
			answer, err = nil, fmt.Errorf("the verifier panicked: %v", p)
		}
	}()
	links, err := b.version.manifest.Verify(proof.Task{Rows: b.Rows, BatchRoot: b.seal(a.Pass).root, Node: a.Index}, result.Data)
	if err != nil {
		return nil, err
	}
	answer = &plan.Answer{Data: result.Data, Links: map[int]plan.Digest{}}
	for id, commitment := range links {
		answer.Links[int(id)] = commitment
	}
	for _, chunk := range result.Recomputed[:min(len(result.Recomputed), len(b.Chunks))] {
		answer.Recomputed = append(answer.Recomputed, int(chunk))
	}
	return answer, nil
}

// runAnswer can check only a run's shape.
func (b *batch) runAnswer(chunk int, result *wire.Result) (*plan.Answer, error) {
	v, rows := b.version, b.Chunks[chunk].Hi-b.Chunks[chunk].Lo
	if len(result.Data) != rows*receipt.Width(v.manifest.Card().Outputs) || len(result.Hashes) != len(v.boundaries)*sha256.Size {
		return nil, errors.New("its outputs or hashes are of the wrong length")
	}
	answer := &plan.Answer{Data: result.Data, Links: map[int]plan.Digest{}}
	for i, id := range v.boundaries {
		answer.Links[int(id)] = plan.Digest(result.Hashes[i*sha256.Size:])
	}
	return answer, nil
}

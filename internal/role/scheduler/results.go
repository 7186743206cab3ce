package scheduler

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/receipt"
)

// verifiers hold a token for each check in progress, by lane. Ordinary checks leave a quarter of the threads to all else.
type verifiers [service.Lanes]chan struct{}

func newVerifiers() verifiers {
	threads := min(runtime.GOMAXPROCS(0), 8)
	return verifiers{service.InLine: make(chan struct{}, threads), service.Ordinary: make(chan struct{}, max(1, threads*3/4))}
}

// result takes an attempt's one answer.
func (t *term) result(ctx context.Context, from pki.Identity, result *proverapi.Result) (*proverapi.None, error) {
	var a *command.Attempt
	var b *batch
	var trusted bool
	t.stepIn(callInfoOf(ctx).lane, func(p *plan.Planner, now time.Time) {
		a, trusted = p.Deliver(now, from.Name, callInfoOf(ctx).ref.Attempt)
		if a != nil {
			b = contents(a.Batch)
			// An unchecked answer is kept in memory, so it must be no longer than a real proof.
			trusted = trusted && len(result.Data) <= b.version.longest
		}
	})
	if a == nil {
		t.metrics.dropped.Inc()
		return nil, errNotWanted
	}
	go t.conclude(a, b, result, trusted)
	return &proverapi.None{}, nil
}

// conclude checks a result, outside the lock, and tells the planner what came of it.
func (t *term) conclude(a *command.Attempt, b *batch, result *proverapi.Result, trusted bool) {
	checked := command.Result{Failure: clip(result.Error)}
	switch {
	case result.Error != "":
	case result.Dispute != nil:
		checked.Disputed = result.Dispute
	default:
		if a.Kind == shape.Stack && b.Lane == service.InLine && len(result.Data) > 0 {
			defer t.sealEarly(result.Data)()
		}
		t.verifying[b.Lane] <- struct{}{}
		start := time.Now()
		var err error
		if a.Kind == shape.Stack {
			checked, err = checkStack(a, result)
		} else {
			checked.Answer, err = b.check(a, result, trusted)
		}
		t.metrics.checked(a, time.Since(start))
		<-t.verifying[b.Lane]
		if err != nil {
			checked = command.Result{Invalid: clip(err.Error())}
		}
	}
	t.stepIn(b.Lane, func(p *plan.Planner, now time.Time) {
		if checked.Answer != nil && a.Kind != shape.Stack {
			b.version.longest = max(b.version.longest, len(checked.Answer.Data))
			b.proving.note(a.Kind, now)
		}
		p.Conclude(now, a, checked)
	})
}

// recheck verifies a slice's proof that was passed on unchecked.
func (t *term) recheck(b *batch, c command.Check, data []byte) {
	t.verifying[b.Lane] <- struct{}{}
	_, err := b.check(&command.Attempt{Task: shape.Task{Kind: shape.Slice, Index: c.Node}, Pass: c.Pass}, &proverapi.Result{Data: data}, false)
	<-t.verifying[b.Lane]
	t.metrics.rechecked.Inc()
	why := ""
	if err != nil {
		why = clip(err.Error())
	}
	t.stepIn(b.Lane, func(p *plan.Planner, now time.Time) { p.Checked(now, c, why) })
}

// check verifies a proof for the statement that the scheduler ordered, or if it is
// trusted only reads it. Nothing that the prover says has any part in choosing the statement.
func (b *batch) check(a *command.Attempt, result *proverapi.Result, trusted bool) (answer *dispute.Answer, err error) {
	if slice, isLeg := b.Leg(a.Task); isLeg {
		return b.legAnswer(slice, result)
	} else if a.Kind == shape.Run {
		return b.runAnswer(a.Index, result)
	}
	defer invalidOnPanic(&err)
	open := b.version.manifest.Verify
	if trusted {
		open = b.version.manifest.ReadLinks
	}
	links, err := open(proof.Task{Rows: b.Rows, Slices: b.Cut, BatchRoot: b.withOutputs(a.Pass).root, Node: a.Index}, result.Data)
	if err != nil {
		return nil, err
	}
	answer = &dispute.Answer{Data: result.Data, Links: map[int]shape.Digest{}, Unchecked: trusted, HadMemo: result.HadMemo}
	for id, commitment := range links {
		answer.Links[int(id)] = commitment
	}
	for _, chunk := range result.Recomputed[:min(len(result.Recomputed), len(b.Chunks))] {
		answer.Recomputed = append(answer.Recomputed, int(chunk))
	}
	return answer, nil
}

// checkStack verifies a stack. The proof itself shows which of the ordered members it holds.
func checkStack(a *command.Attempt, result *proverapi.Result) (_ command.Result, err error) {
	defer invalidOnPanic(&err)
	held, err := proof.VerifyStack(membersOf(a), result.Data)
	return command.Result{Answer: &dispute.Answer{Data: result.Data}, Held: held, Failure: clip(result.LeftOut)}, err
}

// invalidOnPanic must be deferred. The verifier is not meant to panic, but if a prover's answer makes it, the scheduler must survive.
func invalidOnPanic(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("the verifier panicked: %v", p)
	}
}

// runAnswer can check only a run's shape.
func (b *batch) runAnswer(chunk int, result *proverapi.Result) (*dispute.Answer, error) {
	parts, err := parseRun(result, b.Chunks[chunk:][:1], b.boundaries, receipt.Width(b.version.manifest.Card().Outputs))
	if err != nil {
		return nil, err
	}
	parts[0].Witnesses = result.Witnesses
	return parts[0], nil
}

// legAnswer can check only a leg's shape. The scheduler, and not the prover, says which tensors the leg names.
func (b *batch) legAnswer(slice int, result *proverapi.Result) (*dispute.Answer, error) {
	manifest, width := b.version.manifest, 0
	if slice == b.Slices-1 {
		width = receipt.Width(manifest.Card().Outputs)
	}
	parts, err := parseRun(result, b.Chunks, manifest.Made(b.Cut, slice), width)
	return &dispute.Answer{Parts: parts, Witnesses: result.Witnesses}, err
}

// parseRun cuts a result into an answer for each chunk, which has the hashes of some tensors, and so many bytes of outputs for each row.
func parseRun(result *proverapi.Result, chunks []shape.Chunk, tensors []model.TensorID, width int) (parts []*dispute.Answer, _ error) {
	data, hashes := result.Data, result.Hashes
	if len(data) != (chunks[len(chunks)-1].Hi-chunks[0].Lo)*width || len(hashes) != len(chunks)*len(tensors)*sha256.Size {
		return nil, errors.New("its outputs or hashes are of the wrong length")
	}
	for _, chunk := range chunks {
		part := &dispute.Answer{Data: data[:(chunk.Hi-chunk.Lo)*width], Links: map[int]shape.Digest{}}
		for _, id := range tensors {
			part.Links[int(id)], hashes = shape.Digest(hashes), hashes[sha256.Size:]
		}
		parts, data = append(parts, part), data[len(part.Data):]
	}
	return parts, nil
}

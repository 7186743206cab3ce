package scheduler_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// newInLineRig returns a rig whose requests are in line, and whose prover has loaded their version.
func newInLineRig(t *testing.T) *rig {
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	r.check(r.gateway.Trial(t.Context(), r.commitment))
	r.within, r.lane = time.Second, service.InLine
	return r
}

func TestAnInLineRequestNeedsNothingThatOrdinaryWorkCanHold(t *testing.T) {
	t.Parallel()
	r := newInLineRig(t)
	r.results(r.accept(1))
	unblock := r.candidates["scheduler-1"].BlockOrdinary("prover-1")
	job := r.acceptJob(2) // whose news comes first
	r.results(r.accept(1))
	if must(r.store.Job(t.Context(), job)).Done > 0 {
		t.Error("the job was not held up")
	}
	unblock()
	r.jobEnds(job)
}

// Every stack is spoiled until the sealer has refused one, which it can only if stacks are sealed while they are verified.
func TestAFalseInLineStackReachesTheSealerAndIsBlamedOnItsProver(t *testing.T) {
	t.Parallel()
	r := newInLineRig(t)
	var refused atomic.Int32
	r.impersonateSealer(func(ctx context.Context, task *proof.SealTask) (*proof.Sealed, error) {
		sealed, err := task.Seal(context.WithoutCancel(ctx))
		if err != nil && service.LaneOf(ctx) == service.InLine {
			refused.Add(1)
		}
		return sealed, err
	})
	c := r.candidates["scheduler-1"]
	r.tamper.Store(new(func(call *http.Request) {
		var ref proverapi.Ref
		fmt.Sscanf(call.URL.RawQuery, proverapi.RefFormat, &ref.Term, &ref.Attempt)
		if call.URL.Path == proverapi.ResultCall.Path && refused.Load() == 0 && c.IsStack("prover-1", ref) {
			if body, err := io.ReadAll(call.Body); err == nil {
				body[len(body)/2] ^= 1
				call.Body = io.NopCloser(bytes.NewReader(body))
			}
		}
	}))
	r.results(r.accept(1))
	r.eventually("the prover is blamed", func() bool { return r.log.count("prover cheated", "stack ") > 0 })
	if r.log.count("a sealer failed", "sealing the stack") > 0 {
		t.Error("the sealer is blamed")
	}
}

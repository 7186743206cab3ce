package scheduler_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// impersonate runs a prover whose every answer comes from a function. It serves
// no boundaries.
func (r *rig) impersonate(name string, answer func(proverapi.Order, *proverapi.Input) *proverapi.Result) {
	credentials, to := r.Credentials(name), r.Config("scheduler-1").Self()
	poll := proverapi.Poll{Offer: fleet.Offer{
		Addr: "127.0.0.1:1", Slots: math.MaxInt, Memory: math.MaxInt64, HostMemory: math.MaxInt64, Share: math.Inf(-1),
		Host: strings.Repeat("x", 10_000), Loaded: []shape.Digest{r.commitment},
	}, Kept: []duty.TaskID{{Index: -1}}}
	r.start(name, func(ctx context.Context, _ *slog.Logger) error {
		for ctx.Err() == nil {
			orders, err := proverapi.PollCall.Call(ctx, credentials, to, &poll)
			if err != nil {
				continue
			}
			poll.Term, poll.Revision = orders.Term, orders.Revision
			for _, order := range orders.Tasks {
				ref := proverapi.Ref{Term: orders.Term, Attempt: order.Attempt}
				proverapi.ClaimsCall.Call(ctx, credentials, to, &proverapi.ChunkRef{Ref: ref, Chunk: -1})
				if in, err := proverapi.InputCall.Call(ctx, credentials, to, &ref); err == nil {
					proverapi.ResultOf(ref).Call(ctx, credentials, to, answer(order, in))
				}
			}
		}
		return nil
	})
}

func (r *rig) scrape(name string) string {
	response := must(http.Get("http://" + r.Config(name).MetricsListen + "/metrics"))
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func TestLostBoundariesAreRecomputed(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.impersonate("prover-1", func(order proverapi.Order, in *proverapi.Input) *proverapi.Result {
		if !order.Task.Run {
			return &proverapi.Result{Error: "only runs"}
		}
		result, _ := proverapi.RunResult(demo().model.Forward(in.Claims, demo().manifest.Boundaries(in.Task.Slices)))
		return result
	})
	requests := r.accept(5)
	r.startCandidate("scheduler-2")
	r.eventually("the forward pass is done", func() bool { return r.task("run").State == "done" })
	r.startProver("prover-2", "")
	r.results(requests)
	if r.log.count("prover cheated") > 0 {
		t.Error("a prover was blamed")
	}
}

func TestJunkCostsOnlyTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	junk := []*proverapi.Result{
		{},
		{Data: make([]byte, 1<<20), Recomputed: bytes.Repeat([]byte{255}, 1000)},
		{Data: bytes.Repeat([]byte{255}, 24*1000)},
		{Dispute: new(math.MinInt)},
		{Dispute: new(0)},
		{Error: strings.Repeat("a forged line\n", 100_000)},
		{Data: make([]byte, proverapi.ResultCall.MaxRequest)},
	}
	sent := 0
	r.impersonate("prover-1", func(order proverapi.Order, in *proverapi.Input) *proverapi.Result {
		if order.Task.Run && sent > 0 {
			// A well-formed invention, whose boundaries nobody has.
			return &proverapi.Result{Data: make([]byte, len(in.Claims)), Hashes: make([]byte, 32*len(demo().manifest.Boundaries(in.Task.Slices)))}
		}
		sent++
		return junk[sent%len(junk)]
	})
	requests := r.accept(5)
	r.eventually("it has had its say", func() bool { return r.log.count("prover=prover-1", "a forged line") > 0 })
	r.startProver("prover-2", "")
	r.results(requests)
	if r.log.count("prover cheated", "prover=prover-2") > 0 || r.metric("refereed_chunks_total") == 0 {
		t.Error("the referee should have cleared the honest prover")
	}
}

func TestAForgedSliceOfATrustedProverIsFoundByItsJoin(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "corrupt=0.1")
	r.startProver("prover-2", "")
	// Each scheduler starts with no record of anyone, so a prover that was caught too
	// early to be trusted gets another chance.
	r.eventually("a slice is verified after all", func() bool {
		r.results(r.accept(3))
		if r.metric("rechecked_slices_total") == 0 && r.log.count("prover cheated") > 0 {
			r.stop("scheduler-1")
			if r.log.count("prover cheated") != r.log.count("prover cheated", "prover=prover-1") {
				t.Error("an honest prover was blamed")
			}
			r.log.Lock()
			r.log.Reset()
			r.log.Unlock()
			r.startCandidate("scheduler-1")
		}
		return r.metric("rechecked_slices_total") > 0
	})
	if cheats := r.log.count("prover cheated"); cheats == 0 || cheats != r.log.count("prover cheated", "prover=prover-1") {
		t.Error("just the forger should have been blamed")
	}
}

func TestProverMayMakeOnlyProversCalls(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	credentials, to := r.Credentials("prover-1"), r.Config("scheduler-1").Self()
	for path, want := range map[string]int{
		"grant": http.StatusForbidden, "trial": http.StatusForbidden, "snapshot": http.StatusForbidden, "offer": http.StatusForbidden,
		"result": http.StatusGone, "result?term=1&attempt=1": http.StatusGone,
		"poll": http.StatusUnprocessableEntity, "input": http.StatusUnprocessableEntity,
	} {
		response := must(credentials.Client(to).Post("https://"+to.Addr+"/scheduler/"+path, "", bytes.NewReader(codec.Marshal("junk"))))
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s: %s", path, response.Status)
		}
	}
	if _, err := proverapi.FileCall.Call(t.Context(), credentials, to, &proverapi.FileRef{Model: [32]byte{1}}); err == nil {
		t.Error("it was served a version that it was not told to load")
	}
}

func TestAProverPaysForTheSizeOfItsPolls(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	credentials, to := r.Credentials("prover-1"), r.Config("scheduler-1").Self()
	// Each byte is decoded into a duty.TaskID. A slow machine can only help this test pass.
	bloated := codec.Marshal(map[string]any{"Kept": make([]struct{}, 130_000)})
	start := time.Now()
	for range 16 {
		must(credentials.Client(to).Post("https://"+to.Addr+proverapi.PollCall.Path, "", bytes.NewReader(bloated))).Body.Close()
	}
	if took := time.Since(start); took < 3*time.Second {
		t.Errorf("it had 2 MB decoded in %v", took)
	}
}

// Only a sealer's commitment is ground for blaming a slice's prover. If that were wrong, it would blame the honest ones.
func TestTheSchedulerConvictsTheProverOfAFalseSlice(t *testing.T) {
	t.Parallel()
	convictALiar(newRig(t, roomy))
}

func TestTheSchedulerConvictsALiarWhoseLinksAreInTheClear(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.publish("fraud", uncut())
	r.commitment = uncut().manifest.Card().Commitment()
	convictALiar(r)
}

// convictALiar starts the liar alone. Beside others it might get no slice, since a lone task goes to the prover that has been quickest.
func convictALiar(r *rig) {
	r.startProver("prover-1", "forge=1")
	accepted := r.accept(3)
	r.eventually("it is convicted", func() bool { return r.log.count("prover cheated", "other activations") >= 10 })
	r.startProver("prover-2", "")
	r.startProver("prover-3", "")
	r.results(accepted)
	// A dispute settles a batch's first false slice. So the next is found only beside an honest prover's proof of the first.
	if r.models["fraud"].manifest.Card().Slices > 1 {
		r.eventually("its other slice is found", func() bool { return r.log.count("prover cheated", "slice 1 of", "other activations") > 0 })
	}
	if r.log.count("prover cheated") != r.log.count("prover cheated", "prover=prover-1") {
		r.Error("an honest prover was blamed")
	}
}

func TestNoBatchIsCutWhoseBoundariesTheSchedulerCannotCheck(t *testing.T) {
	t.Parallel()
	m := demo().manifest
	need := func(rows, cut int) int64 { return slices.Max(slices.Collect(maps.Values(m.LinkMemory(rows, cut)))) }
	bytes := need(256, m.Cuts()[0])
	classes, err := scheduler.Classes(m, bytes)
	if err != nil || len(classes) == 0 || len(classes) == len(m.Card().Classes) {
		t.Errorf("%d classes of %d are used: %v", len(classes), len(m.Card().Classes), err)
	}
	for _, c := range classes {
		if need(c.Rows, c.Cut.Slices) > bytes {
			t.Errorf("batches of %d in %d slices are used", c.Rows, c.Cut.Slices)
		}
	}
	// Such a version is refused, but requests that were accepted for it must still be proved.
	if classes, err := scheduler.Classes(m, 1); err == nil || len(classes) != 1 {
		t.Errorf("with no class that can be checked, %d are used: %v", len(classes), err)
	}
}

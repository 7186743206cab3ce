package scheduler_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

// impersonateSealer replaces the first sealer with one whose every seal comes from a function. The schedulers that are cut off can't call it.
func (r *rig) impersonateSealer(seal func(context.Context, *proof.SealTask) (*proof.Sealed, error), cutOff ...string) (calls *atomic.Int32) {
	r.stop("sealer-1")
	config, credentials, mux := r.Config("sealer-1"), r.Credentials("sealer-1"), http.NewServeMux()
	calls = new(atomic.Int32)
	sealerapi.SealCall.Handle(mux, func(ctx context.Context, _ pki.Identity, task *proof.SealTask) (*proof.Sealed, error) {
		calls.Add(1)
		return seal(ctx, task)
	})
	listener := must(net.Listen("tcp", config.Listen))
	r.start("sealer-1", func(ctx context.Context, _ *slog.Logger) error {
		go proverapi.Greet(ctx, credentials.Schedulers, func(ctx context.Context, to cluster.Peer) {
			offer := sealerapi.Offer{Addr: config.Addr, Slots: 4}
			if slices.Contains(cutOff, to.Name) {
				offer.Addr = r.Config("sealer-2").Addr
			}
			sealerapi.OfferCall.Call(ctx, credentials, to, &offer)
		})
		return credentials.Serve(ctx, listener, mux)
	})
	return calls
}

func TestABadSealerCostsOnlyTime(t *testing.T) {
	for name, seal := range map[string]func(context.Context, *proof.SealTask) (*proof.Sealed, error){
		"it hangs": func(ctx context.Context, _ *proof.SealTask) (*proof.Sealed, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"it fails": func(context.Context, *proof.SealTask) (*proof.Sealed, error) { return nil, errors.New("no") },
		"it returns the stack": func(_ context.Context, task *proof.SealTask) (*proof.Sealed, error) {
			return &proof.Sealed{Seal: task.Stack}, nil
		},
		"a bit is flipped": func(ctx context.Context, task *proof.SealTask) (*proof.Sealed, error) {
			data, err := task.Seal(ctx)
			if err == nil {
				data.Seal[len(data.Seal)/2] ^= 1
			}
			return data, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, roomy)
			calls := r.impersonateSealer(seal)
			r.startProver("prover-1", "")
			requests := r.accept(2)
			r.eventually("it has been tried", func() bool { return calls.Load() > 0 && (name == "it hangs" || calls.Load() > 1) })
			r.startSealer("sealer-2")
			r.results(requests)
		})
	}
}

func TestWithNoSealerTheAnswerIsBusyAndAcceptedWorkWaits(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	r.check(r.gateway.Trial(t.Context(), r.commitment))
	r.stop("sealer-1")
	requests := r.accept(1)
	r.eventually("it is busy, and says why", func() bool {
		permit, _ := r.gateway.Admit(t.Context(), service.Ask{Tenant: "insurer-1", Model: r.commitment, Count: 1})
		s := r.gateway.Status()
		return permit == nil && len(s.Sealers) == 0 && len(s.Waiting) == 1 && strings.Contains(s.Waiting[0].For, "a sealer")
	})
	r.startSealer("sealer-2")
	r.results(requests)
}

// To the first scheduler the sealer gives an address at which no sealer answers.
func TestASchedulerThatCannotCallTheSealerGivesWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.impersonateSealer(func(ctx context.Context, task *proof.SealTask) (*proof.Sealed, error) { return task.Seal(ctx) }, "scheduler-1")
	r.eventually("it counts no sealer", func() bool { return r.log.count("can't be called") > 0 && len(r.gateway.Status().Sealers) == 0 })
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.results(r.accept(1))
}

func TestAnUploadThatStallsDoesNotKeepItsSealer(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.eventually("the sealer is up", func() bool { return len(r.gateway.Status().Sealers) > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	upload := func(onnx io.Reader) error {
		_, err := sealerapi.Import(ctx, r.Credentials("gateway-1"), r.Config("sealer-1").Self(), demo().manifest.Card().Bytes(), onnx)
		return err
	}
	stalled, sender := io.Pipe()
	defer sender.Close()
	go upload(stalled)
	sender.Write(make([]byte, 16<<20)) // more than is buffered, so its turn has come
	if err := upload(strings.NewReader("junk")); !errors.Is(err, sealerapi.ErrBadModel) {
		t.Error("the next upload should have been looked at:", err)
	}
}

func TestAProverCanNeitherCallASealerNorBeOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	prover, sealer := r.Credentials("prover-1"), r.Config("sealer-1").Self()
	r.eventually("the sealer is up", func() bool { return len(r.gateway.Status().Sealers) > 0 })
	_, sealing := sealerapi.SealCall.Call(t.Context(), prover, sealer, &proof.SealTask{})
	_, refereeing := sealerapi.RefereeCall.Call(t.Context(), prover, sealer, &sealerapi.Dispute{})
	_, importing := sealerapi.Import(t.Context(), prover, sealer, nil, strings.NewReader(""))
	_, offering := sealerapi.OfferCall.Call(t.Context(), prover, r.Config("scheduler-1").Self(), &sealerapi.Offer{Slots: 1})
	for i, err := range []error{sealing, refereeing, importing, offering} {
		if !errors.Is(err, rpc.ErrForbidden) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}

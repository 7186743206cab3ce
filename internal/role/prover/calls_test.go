package prover

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// inputs is a scheduler that answers a call for an input once hold has returned.
func inputs(hold func(context.Context, *proverapi.Ref)) http.Handler {
	mux := http.NewServeMux()
	proverapi.InputCall.Handle(mux, func(ctx context.Context, _ pki.Identity, ref *proverapi.Ref) (*proverapi.Input, error) {
		hold(ctx, ref)
		return new(proverapi.Input), nil
	})
	return mux
}

func TestAnInLineTaskCallsWhileOtherCallsHang(t *testing.T) {
	const hanging, inLine = 1, 2
	arrived := make(chan struct{}, 2*proverapi.MaxBulkCalls)
	n := newNode(t, inputs(func(ctx context.Context, ref *proverapi.Ref) {
		if ref.Attempt == hanging {
			arrived <- struct{}{}
			<-ctx.Done()
		}
	}))
	n.tryLimit = time.Hour
	for range cap(arrived) {
		n.running.Go(func() { call(t.Context(), n, proverapi.InputCall, &proverapi.Ref{Attempt: hanging}) })
	}
	for range proverapi.MaxBulkCalls - proverapi.InLineCalls {
		<-arrived
	}
	must(call(service.WithLane(t.Context(), service.InLine), n, proverapi.InputCall, &proverapi.Ref{Attempt: inLine}))
}

func TestACallThatHangsIsTriedAgain(t *testing.T) {
	var tries atomic.Int32
	n := newNode(t, inputs(func(ctx context.Context, _ *proverapi.Ref) {
		if tries.Add(1) == 1 {
			<-ctx.Done()
		}
	}))
	n.tryLimit = time.Millisecond // The limit doubles until a try has time enough.
	if must(call(t.Context(), n, proverapi.InputCall, new(proverapi.Ref))); tries.Load() < 2 {
		t.Error("the first try was answered")
	}
}

func TestNoTaskWaitsToRecomputeBehindALessUrgentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(node)
		n.boundaries.init(0)
		for _, order := range []proverapi.Order{{Yields: true}, {}, {Lane: service.InLine}} {
			a := &attempt{node: n, Order: order}
			must(a.awaitRecomputing(service.WithLane(t.Context(), order.Lane)))
		}
	})
}

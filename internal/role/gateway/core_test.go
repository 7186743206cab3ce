package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A plainBody comes by a protocol whose handler charges nothing and checks nothing.
type plainBody string

func (b plainBody) ReadBody(quota.Priority) ([]byte, error) { return []byte(b), nil }
func (plainBody) DiscardBody()                              {}

func TestAHandlerThatChecksNothingIsBoundByTheCore(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	shared := g.handlers.requests.Core
	submit := func(resources *caller.Resources, who, id string) (*core.Lone, error) {
		c := caller.New(t.Context(), resources, func() string { return who }, plainBody(claim("1")))
		defer c.Release()
		r, err := shared.Submit(c, id, receipt.ParseRequest)
		if err != nil {
			return nil, err
		}
		return r, shared.Await(c, r)
	}
	refused := func(resources *caller.Resources, who string, want problem.Kind) *problem.Problem {
		t.Helper()
		_, err := submit(resources, who, "refused")
		p, ok := errors.AsType[*problem.Problem](err)
		if !ok || p.Kind != want || h.status("refused").Known() {
			t.Fatalf("%q got %v, want %s and nothing recorded", who, err, want)
		}
		return p
	}

	if r, err := submit(g.resources, alice, "a"); err != nil || r.Outcome.Status != api.Pending || r.Outcome.Acceptance == "" {
		t.Fatalf("%+v, %v", r, err)
	}
	h.finish(card, nil, "a")
	if r, err := submit(g.resources, alice, "a"); err != nil || r.Outcome.Status != api.Done || r.Outcome.Outputs[0].Data[0] != 2 {
		t.Fatalf("%+v, %v", r, err)
	}

	refused(g.resources, "", problem.NoToken)
	refused(g.resources, tokens.Unsure, problem.Unavailable)
	refused(g.resources, tokens.Admin, problem.Forbidden)

	cutOff := caller.NewResources()
	cutOff.Lease = func(context.Context) error { return problem.New(problem.Unavailable, "no lease") }
	refused(cutOff, alice, problem.Unavailable)

	all := g.exhaust(alice, quota.Brief)
	refused(g.resources, alice, problem.Unavailable)
	all.Release()

	h.network.busy.Store(true)
	if p := refused(g.resources, alice, problem.NoRoom); p.Code != "busy" || p.RetryAfter != 2500*time.Millisecond {
		t.Errorf("%+v", p)
	}
	h.network.busy.Store(false)

	h.change(store.Tokens{Limits: map[string]store.Limits{alice: {Serial: 1, Rate: 1}}})
	until(func() bool { return g.tokens.Limits(alice).Serial == 1 })
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		_, err = submit(g.resources, alice, fmt.Sprint("fast-", i))
	}
	if err == nil || problem.Explain(err).Kind != problem.NoRoom {
		t.Errorf("beyond her rate: %v", err)
	}
}

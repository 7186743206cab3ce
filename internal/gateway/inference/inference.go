// Package inference answers the calls of the Open Inference Protocol, and reads and writes its tensors.
// A model's version, in that protocol, is its commitment.
//
// It promises that each row of a call is a request like any other, with its own ID and receipt.
// It may import call, intake, results and catalog, but no other handlers.
package inference

import (
	"context"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/results"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Handler answers the protocol's calls.
type Handler struct {
	Intake  *intake.Intake
	Results *results.Reader
	Catalog *catalog.Catalog
	Limits  func(tenant string) store.Limits
	Ready   func(context.Context) bool
}

// ServerMetadata names the server and its extensions.
func (h *Handler) ServerMetadata(c *call.Call) error {
	return c.SendJSON(http.StatusOK, map[string]any{
		"name": "sliceproof", "version": api.Release, "extensions": []string{"binary_tensor_data"},
	})
}

// ServerLive always succeeds.
func (h *Handler) ServerLive(c *call.Call) error {
	return c.SendJSON(http.StatusOK, map[string]bool{"live": true})
}

// ServerReady succeeds if a request could be accepted and proved.
func (h *Handler) ServerReady(c *call.Call) error {
	if err := h.ready(c); err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, map[string]bool{"ready": true})
}

func (h *Handler) ready(c *call.Call) error {
	if !h.Ready(c.R.Context()) {
		return problem.New(problem.Unavailable,
			"not ready: it takes a majority of the stores, a scheduler, a sealer, a prover and a right clock")
	}
	return nil
}

// ModelReady succeeds if the server is ready and the version is active.
func (h *Handler) ModelReady(c *call.Call) error {
	card, err := h.activeCard(c)
	if err != nil {
		return err
	}
	if p := checkVersion(c, card); p != nil {
		return p
	}
	if err := card.Provable(); err != nil {
		return problem.New(problem.Unavailable, "not ready: %v", err)
	}
	if err := h.ready(c); err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, map[string]any{"name": c.R.PathValue("name"), "ready": true})
}

// ModelMetadata describes the active version's inputs and outputs.
func (h *Handler) ModelMetadata(c *call.Call) error {
	card, err := h.activeCard(c)
	if err != nil {
		return err
	}
	if p := checkVersion(c, card); p != nil {
		return p
	}
	describe := func(ports []receipt.Port) (tensors []wireTensor) {
		for _, p := range ports {
			tensors = append(tensors, wireTensor{Name: p.Name, Datatype: p.Datatype, Shape: p.Shape})
		}
		return tensors
	}
	return c.SendJSON(http.StatusOK, map[string]any{
		"name": c.R.PathValue("name"), "versions": []receipt.Digest{card.Commitment()}, "platform": "onnx_onnxv1",
		"inputs": describe(card.Inputs), "outputs": describe(card.Outputs),
	})
}

func (h *Handler) activeCard(c *call.Call) (*receipt.Card, error) {
	ctx, cancel := c.StoreContext()
	defer cancel()
	catalog, err := h.Catalog.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	version, ok := catalog.Active[c.R.PathValue("name")]
	if !ok || !h.Limits(c.Tenant).Allow(c.R.PathValue("name")) {
		return nil, intake.NoModel(c.R.PathValue("name"))
	}
	return h.Catalog.Card(ctx, version.Model)
}

// checkVersion refuses a path that names a version other than the active one.
func checkVersion(c *call.Call, active *receipt.Card) *problem.Problem {
	if v := c.R.PathValue("version"); v != "" && v != active.Commitment().String() {
		return problem.New(problem.NotFound, "version: the active one is %v", active.Commitment())
	}
	return nil
}

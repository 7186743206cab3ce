package gateway

// This file is the Open Inference Protocol's calls for health and metadata. A model's version, in
// that protocol, is its commitment.

import (
	"net/http"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/receipt"
)

func (g *gateway) serverMetadata(c *call) error {
	return c.sendJSON(http.StatusOK, map[string]any{
		"name": "sliceproof", "version": api.Release, "extensions": []string{"binary_tensor_data"},
	})
}

func (g *gateway) serverLive(c *call) error {
	return c.sendJSON(http.StatusOK, map[string]bool{"live": true})
}

func (g *gateway) serverReady(c *call) error {
	if err := g.ready(c); err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, map[string]bool{"ready": true})
}

func (g *gateway) ready(c *call) error {
	status, err := g.status(c.r.Context())
	if err == nil && !status.Ready {
		return problem.New(http.StatusServiceUnavailable,
			"not ready: it takes a majority of the stores, a scheduler, a prover and a right clock")
	}
	return err
}

func (g *gateway) modelReady(c *call) error {
	card, err := g.activeCard(c)
	if err != nil {
		return err
	}
	if p := c.checkVersion(card); p != nil {
		return p
	}
	if err := g.ready(c); err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, map[string]any{"name": c.r.PathValue("name"), "ready": true})
}

func (g *gateway) modelMetadata(c *call) error {
	card, err := g.activeCard(c)
	if err != nil {
		return err
	}
	if p := c.checkVersion(card); p != nil {
		return p
	}
	describe := func(ports []receipt.Port) (tensors []wireTensor) {
		for _, p := range ports {
			tensors = append(tensors, wireTensor{Name: p.Name, Datatype: p.Datatype, Shape: p.Shape})
		}
		return tensors
	}
	return c.sendJSON(http.StatusOK, map[string]any{
		"name": c.r.PathValue("name"), "versions": []receipt.Digest{card.Commitment()}, "platform": "onnx_onnxv1",
		"inputs": describe(card.Inputs), "outputs": describe(card.Outputs),
	})
}

func (g *gateway) activeCard(c *call) (*receipt.Card, error) {
	ctx, cancel := c.storeContext()
	defer cancel()
	catalog, err := g.catalog.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	version, ok := catalog.Active[c.r.PathValue("name")]
	if !ok || !g.tokens.Limits(c.tenant).Allow(c.r.PathValue("name")) {
		return nil, intake.NoModel(c.r.PathValue("name"))
	}
	return g.catalog.Card(ctx, version.Model)
}

// checkVersion refuses a path that names a version other than the active one.
func (c *call) checkVersion(active *receipt.Card) *problem.Problem {
	if v := c.r.PathValue("version"); v != "" && v != active.Commitment().String() {
		return problem.New(http.StatusNotFound, "version: the active one is %v", active.Commitment())
	}
	return nil
}

package gateway

// This file is the Open Inference Protocol's calls. A model's version, in that
// protocol, is its commitment.

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"runtime/debug"
	"slices"

	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func (g *gateway) serverMetadata(c *call) error {
	version := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
	}
	return c.sendJSON(http.StatusOK, map[string]any{
		"name": "sliceproof", "version": version, "extensions": []string{"binary_tensor_data"},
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

// infer submits a request and waits for its verified result.
func (g *gateway) infer(c *call) error {
	var inference *inference
	parse := func(body []byte) (request *receipt.Request, err error) {
		if request, inference, err = parseInference(body, c.r.Header.Get(headerLength)); err != nil {
			return nil, problem.Malformed(err)
		}
		if request.Model = c.r.PathValue("name"); request.ID == "" {
			request.ID = rand.Text()
		}
		if err := receipt.CheckID(request.ID); err != nil {
			return nil, problem.Malformed(err)
		}
		return request, nil
	}
	s, err := c.readSubmission(parse)
	if err != nil {
		return err
	}
	if !c.charge.Grow(inference.size(), quota.Submission) {
		return errCrowded
	}
	s.Crowded = s.Crowded || c.wait == 0 // there is no room to wait for its result
	s.Check = func(card *receipt.Card) *problem.Problem {
		return cmp.Or(c.checkVersion(card), inference.checkOutputs(card))
	}
	status, err := g.submit(c, s)
	if err != nil {
		return err
	}

	if err := g.checkAccepted(c, inference, status.Header); err != nil {
		return err
	}
	key := status.Header.Key
	if status.State == store.Open {
		status, err = g.results.Wait(c.r.Context(), key, c.wait)
	}
	if err != nil || status.State != store.Decided {
		return problem.New(http.StatusServiceUnavailable,
			"request %s was accepted and has no outcome yet; send it again with that id", key.ID)
	}
	if status.Failure != "" {
		return requestFailed(status)
	}
	outcome, err := g.outcome(c, status)
	if err != nil {
		return err
	}
	inference.answer(c, status.Header.ModelName, outcome, c.saturated)
	return nil
}

// checkAccepted holds the call to the version that its request has. For a known ID that may not be the active one.
func (g *gateway) checkAccepted(c *call, in *inference, h store.Header) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	card, err := g.catalog.Card(ctx, h.Model)
	if err != nil {
		return err
	}
	if c.checkVersion(card) != nil {
		return problem.New(http.StatusConflict,
			"version: that ID was accepted for %v; the first request stands", card.Commitment())
	}
	if p := in.checkOutputs(card); p != nil {
		return p
	}
	return nil
}

// checkOutputs refuses a call that asks for an output which the model lacks.
func (in *inference) checkOutputs(card *receipt.Card) *problem.Problem {
	for _, asked := range in.Outputs {
		if !slices.ContainsFunc(card.Outputs, func(p receipt.Port) bool { return p.Name == asked.Name }) {
			return problem.New(http.StatusBadRequest, "outputs: the model has none named %q", asked.Name)
		}
	}
	return nil
}

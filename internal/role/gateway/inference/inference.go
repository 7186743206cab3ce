// Package inference answers the calls of the Open Inference Protocol, and reads and writes its tensors.
// A model's version, in that protocol, is its commitment.
//
// It promises that each row of a call is a request like any other, with its own ID and receipt.
// It may import call and core, but no other handlers.
package inference

import (
	"context"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/receipt"
)

const serverName, platform = "sliceproof", "onnx_onnxv1"

// A Handler answers the protocol's calls over HTTP.
type Handler struct {
	Core  *core.Core
	Ready func(context.Context) bool
	// Leased reports whether the gateway has its lease. It never waits.
	Leased func() bool
	// Starved reports whether it is short of processor time.
	Starved func() bool
}

// ServerMetadata names the server and its extensions.
func (h *Handler) ServerMetadata(c *call.Call) error {
	return c.SendJSON(http.StatusOK, map[string]any{
		"name": serverName, "version": release.Current, "extensions": []string{"binary_tensor_data"},
	})
}

// ServerLive always succeeds.
func (h *Handler) ServerLive(c *call.Call) error {
	return c.SendJSON(http.StatusOK, map[string]bool{"live": true})
}

// Pulse succeeds if the gateway has its lease. Clients call it ten times a second, so it asks no other node.
func (h *Handler) Pulse(c *call.Call) error {
	if !h.Leased() {
		return problem.New(problem.Unavailable, "this gateway has no lease")
	}
	if h.Starved() {
		c.W.Header().Set(api.HeaderStarved, "true")
	}
	return h.ServerLive(c)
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
	return c.SendJSON(http.StatusOK, map[string]any{
		"name": c.R.PathValue("name"), "versions": []receipt.Digest{card.Commitment()}, "platform": platform,
		"inputs": describePorts(card, card.Inputs), "outputs": describePorts(card, card.Outputs),
	})
}

// describePorts writes a dimension that may vary as -1, as the protocol does.
func describePorts(card *receipt.Card, ports []receipt.Port) (tensors []wireTensor) {
	for _, p := range ports {
		if core.TakesRows(card) && batchIsFirst(p.Shape) {
			p.Shape = append([]int{-1}, p.Shape[1:]...)
		}
		tensors = append(tensors, wireTensor{Name: p.Name, Datatype: p.Datatype, Shape: p.Shape})
	}
	return tensors
}

func (h *Handler) activeCard(c *call.Call) (*receipt.Card, error) {
	return h.Core.ActiveCard(c.Caller, c.R.PathValue("name"), core.Pins{Version: c.R.PathValue("version")})
}

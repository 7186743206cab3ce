package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/results"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// key is the request that the path names. The tenant comes from the token alone,
// so no call can name another tenant's request.
func (c *call) key() (store.Key, error) {
	id := c.r.PathValue("id")
	if err := receipt.CheckID(id); err != nil {
		return store.Key{}, problem.Malformed(err)
	}
	return store.Key{Tenant: c.tenant, ID: id}, nil
}

// find returns the status of the accepted request that the path names.
func (g *gateway) find(c *call) (store.Status, error) {
	key, err := c.key()
	if err != nil {
		return store.Status{}, err
	}
	if status, ok := g.results.Released(key); ok {
		return status, nil
	}
	status, err := g.results.Wait(c.r.Context(), key, time.Now().Add(c.wait))
	if err == nil && status.State == store.Absent {
		err = errNoRequest
	}
	return status, cmp.Or(err, g.recheck(c))
}

func (g *gateway) getRequest(c *call) error {
	status, err := g.find(c)
	if err != nil {
		return err
	}
	return g.sendOutcome(c, status)
}

func (g *gateway) sendOutcome(c *call, status store.Status) error {
	outcome, err := g.outcome(c, status)
	if err != nil {
		return err
	}
	if outcome.Status == api.Pending {
		return c.sendJSON(http.StatusAccepted, outcome)
	}
	return c.sendJSON(http.StatusOK, outcome)
}

// getReceipt sends a receipt. With ?proof=omit it stops short of the seal,
// which ends the receipt, is nearly all of it, and is the same for a whole batch.
func (g *gateway) getReceipt(c *call) error {
	omit := c.r.URL.Query().Get("proof")
	if omit != "" && omit != "omit" {
		return problem.New(http.StatusBadRequest, "proof: can only be \"omit\"")
	}
	return g.sendResult(c, func(b *results.Batch, row int) [][]byte {
		// Encoded without it, so that a slow reader holds no proof of its own.
		head := b.Head(row)
		if omit != "" {
			return [][]byte{head}
		}
		return [][]byte{head, b.Proof}
	})
}

func (g *gateway) getProof(c *call) error {
	return g.sendResult(c, func(b *results.Batch, _ int) [][]byte { return [][]byte{b.Proof} })
}

// sendResult sends the given parts of a request's receipt, if it has one.
func (g *gateway) sendResult(c *call, parts func(b *results.Batch, row int) [][]byte) error {
	status, err := g.find(c)
	switch {
	case err != nil:
		return err
	case status.State == store.Open:
		return g.sendOutcome(c, status)
	case status.Failure != "":
		return requestFailed(status)
	}
	ctx, cancel := c.storeContext()
	defer cancel()
	b, err := g.results.Batch(ctx, status)
	if err != nil {
		return err
	}
	c.w.Header().Set(api.HeaderProof, b.ProofHash.String())
	c.send(http.StatusOK, "application/octet-stream", parts(b, status.Row)...)
	return nil
}

func requestFailed(status store.Status) *problem.Problem {
	return problem.New(http.StatusGone, "request %s failed: %s", status.Header.Key.ID, status.Failure)
}

// outcome describes an accepted request. For a decided one it depends on nothing
// but the committed log, so every gateway gives the same bytes for good.
func (g *gateway) outcome(c *call, status store.Status) (api.Outcome, error) {
	h := status.Header
	o := api.Outcome{ID: h.Key.ID, ModelCommitment: h.Model, InputCommitment: h.InputCommitment}
	switch {
	case status.State == store.Open:
		o.Status = api.Pending
	case status.Failure != "":
		o.Status, o.Error = api.Failed, status.Failure
	default:
		ctx, cancel := c.storeContext()
		defer cancel()
		b, err := g.results.Batch(ctx, status)
		if err != nil {
			return api.Outcome{}, err
		}
		o.Status, o.Outputs = api.Done, b.Card.Dequantize(b.Entries[status.Row].Output)
	}
	return o, nil
}

// Package requests answers the calls that submit a request, and those that fetch its outcome and its receipt.
//
// It promises that a tenant can name only its own requests, and that every result which it sends comes from a
// batch that package results has verified. It may import call, intake and results, but no other handlers.
package requests

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/results"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

var errNoRequest = problem.New(problem.NotFound, "you have no request with that ID").WithCode("no_such_request")

// A Handler answers the calls about requests.
type Handler struct {
	Intake  *intake.Intake
	Results *results.Reader
	// Acceptance returns the signed note that a request was accepted.
	Acceptance func(context.Context, store.Status) ([]byte, error)
	// Warn logs, but not so often that a caller could fill the log.
	Warn func(message string, args ...any)
}

// pathKey is the request that the path names. The tenant comes from the token alone,
// so no call can name another tenant's request.
func pathKey(c *call.Call) (store.Key, error) {
	id := c.R.PathValue("id")
	if err := receipt.CheckID(id); err != nil {
		return store.Key{}, problem.Malformed(err)
	}
	return store.Key{Tenant: c.Tenant, ID: id}, nil
}

// find returns the status of the accepted request that the path names.
func (h *Handler) find(c *call.Call) (store.Status, error) {
	key, err := pathKey(c)
	if err != nil {
		return store.Status{}, err
	}
	if status, ok := h.Results.Released(key); ok {
		return status, nil
	}
	status, err := h.Results.Wait(c.R.Context(), key, time.Now().Add(c.Wait))
	if err == nil && status.State == store.Absent {
		err = errNoRequest
	}
	return status, cmp.Or(err, c.CheckToken())
}

// Get sends a request's outcome, or says that it is still open.
func (h *Handler) Get(c *call.Call) error {
	status, err := h.find(c)
	if err != nil {
		return err
	}
	return h.sendOutcome(c, status)
}

// OnceDecided returns a handler that leaves a decided request to answer, and treats any other as Get does.
func (h *Handler) OnceDecided(answer func(*call.Call, store.Status) error) func(*call.Call) error {
	return func(c *call.Call) error {
		status, err := h.find(c)
		switch {
		case err != nil:
			return err
		case status.State == store.Open:
			return h.sendOutcome(c, status)
		}
		return answer(c, status)
	}
}

func (h *Handler) sendOutcome(c *call.Call, status store.Status) error {
	size, err := h.Results.OutcomeBytes(c.R.Context(), status)
	if err := cmp.Or(err, c.Hold(size)); err != nil {
		return err
	}
	outcome, err := h.Results.Outcome(c.R.Context(), status)
	if err != nil {
		return err
	}
	if outcome.Status == api.Pending {
		return c.SendJSON(http.StatusAccepted, outcome)
	}
	return c.SendJSON(http.StatusOK, outcome)
}

// Receipt sends a receipt. With ?proof=omit it stops short of the seal,
// which ends the receipt, is nearly all of it, and is the same for a whole batch.
// With ?card=omit it begins after the card, which is the same for a whole version.
func (h *Handler) Receipt(c *call.Call) error {
	withProof, badProof := wants(c, "proof")
	withCard, badCard := wants(c, "card")
	if err := cmp.Or(badProof, badCard); err != nil {
		return err
	}
	return h.sendResult(c, withCard, func(b *results.Batch, row int) [][]byte {
		// Encoded without it, so that a slow reader holds no proof of its own.
		head := b.Head(row, withCard)
		if !withProof {
			return [][]byte{head}
		}
		return [][]byte{head, b.Proof}
	})
}

// wants reports whether the query leaves a part of a receipt in.
func wants(c *call.Call, part string) (bool, error) {
	value := c.R.URL.Query().Get(part)
	if value != "" && value != "omit" {
		return false, problem.New(problem.Invalid, "%s: can only be \"omit\"", part)
	}
	return value == "", nil
}

// Proof sends the seal that ends a request's receipt.
func (h *Handler) Proof(c *call.Call) error {
	return h.sendResult(c, false, func(b *results.Batch, _ int) [][]byte { return [][]byte{b.Proof} })
}

// sendResult sends the given parts of a request's receipt, if it has one.
func (h *Handler) sendResult(c *call.Call, withCard bool, parts func(b *results.Batch, row int) [][]byte) error {
	status, err := h.find(c)
	switch {
	case err != nil:
		return err
	case status.State == store.Open:
		return h.sendOutcome(c, status)
	case status.Failure != "":
		return problem.Failed(status)
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	b, err := h.Results.Batch(ctx, status)
	if err != nil {
		return err
	}
	if err := c.Hold(2 * b.HeadBytes(withCard)); err != nil {
		return err
	}
	c.W.Header().Set(api.HeaderProof, b.ProofHash.String())
	return c.Send(http.StatusOK, "application/octet-stream", parts(b, status.Row)...)
}

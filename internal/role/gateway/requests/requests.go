// Package requests answers the calls that submit a request, and those that fetch its outcome and its receipt.
//
// It promises that every result which it sends comes from a batch that package results has verified.
// It may import call, core, results and translog, but no other handlers.
package requests

import (
	"cmp"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
)

// A Handler answers the calls about requests.
type Handler struct {
	Core    *core.Core
	Results *results.Reader
	Log     *translog.Log
	// Warn logs, but not so often that a caller could fill the log.
	Warn func(message string, args ...any)

	hashing quota.TenantLock
	sent    sentSeals
}

// Get sends a request's outcome, or says that it is still open.
func (h *Handler) Get(c *call.Call) error { return h.OnceDecided(h.sendStatus)(c) }

// find finds the lone request that the path names, or the line of a job.
func (h *Handler) find(c *call.Call) (store.Status, error) {
	if job := c.R.PathValue("job"); job != "" {
		return h.Core.FindLine(c.Caller, job, c.R.PathValue("id"))
	}
	return h.Core.Find(c.Caller, c.R.PathValue("id"))
}

// OnceDecided returns a handler that leaves a decided request to answer, and says of any other that it is open.
func (h *Handler) OnceDecided(answer func(*call.Call, store.Status) error) func(*call.Call) error {
	return func(c *call.Call) error {
		status, err := h.find(c)
		switch {
		case err != nil:
			return err
		case status.State == store.Open:
			return h.sendStatus(c, status)
		}
		return answer(c, status)
	}
}

func (h *Handler) sendStatus(c *call.Call, status store.Status) error {
	outcome, err := h.Core.Outcome(c.Caller, status)
	if err != nil {
		return err
	}
	return sendOutcome(c, outcome)
}

func sendOutcome(c *call.Call, outcome api.Outcome) error {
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
	return h.sendResult(c, withCard, func(b *results.Result) [][]byte {
		// Encoded without it, so that a slow reader holds no proof of its own.
		head := b.Head(withCard)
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
	return h.sendResult(c, false, func(b *results.Result) [][]byte { return [][]byte{b.Proof} })
}

// sendResult sends the given parts of a request's receipt, if it has one.
func (h *Handler) sendResult(c *call.Call, withCard bool, parts func(b *results.Result) [][]byte) error {
	status, err := h.find(c)
	switch {
	case err != nil:
		return err
	case status.State == store.Open:
		return h.sendStatus(c, status)
	case status.Failure != "":
		return problem.Failed(status)
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	b, err := h.Results.Result(ctx, status)
	if err != nil {
		return err
	}
	if err := c.Hold(2 * b.HeadBytes(withCard)); err != nil {
		return err
	}
	c.W.Header().Set(api.HeaderProof, b.ProofHash.String())
	return c.Send(http.StatusOK, "application/octet-stream", parts(b)...)
}

package requests

import (
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/receipt"
)

// Put submits a request and, if the caller asked to, waits for its outcome.
func (h *Handler) Put(c *call.Call) error {
	id := c.R.PathValue("id")
	if err := c.CheckTenant(); err != nil && receipt.CheckID(id) == nil {
		return err
	}
	sooner, err := c.Flag("sooner")
	if err != nil {
		return err
	}
	c.Sooner = sooner
	r, err := h.Core.Submit(c.Caller, id, func(body []byte) (*receipt.Request, error) { return parseRequest(body, id) })
	if err != nil {
		return err
	}
	c.NoteSaturated(r.Saturated)
	if r.Salt != nil {
		c.W.Header().Set(api.HeaderSalt, hex.EncodeToString(r.Salt))
	}
	err = h.Core.Await(c.Caller, r)
	if r.Outcome.Status == api.Pending {
		c.W.Header().Set(api.HeaderAfter, strconv.FormatUint(r.After, 10))
		if r.Lane == service.InLine {
			c.W.Header().Set(api.HeaderInLine, "true")
		}
	}
	if err != nil {
		return err
	}
	return sendOutcome(c, r.Outcome)
}

// SaltKey sends the key of the salts that the gateways add, as a client's file has it.
func (h *Handler) SaltKey(c *call.Call) error {
	key, err := h.Core.SaltKey(c.Caller)
	if err != nil {
		return err
	}
	return c.Send(http.StatusOK, "text/plain; charset=utf-8", append(hex.AppendEncode(nil, key[:]), '\n'))
}

func parseRequest(body []byte, id string) (*receipt.Request, error) {
	request, err := call.ParseRequest(body)
	switch {
	case err != nil:
		return nil, err
	case request.ID != "" && request.ID != id:
		return nil, problem.New(problem.Invalid, "id: the body says %q and the path %q", request.ID, id)
	case request.Model == "":
		return nil, problem.New(problem.Invalid, "model: missing")
	}
	return request, nil
}

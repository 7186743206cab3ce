package requests

import (
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Put submits a request and, if the caller asked to, waits for its outcome.
func (h *Handler) Put(c *call.Call) error {
	key, err := pathKey(c)
	if err != nil {
		return err
	}
	if meant := c.R.Header.Get(api.HeaderTenant); meant != "" && meant != url.QueryEscape(c.Tenant) {
		return problem.New(problem.Forbidden, "the token belongs to the tenant %q, and the client was told another name, so nothing was recorded", c.Tenant)
	}
	// The cursor is taken before the request is found to be open, so that no outcome falls in between.
	after, known := h.Results.Cursor()
	until := time.Now().Add(c.Wait)

	status, saturated, err := h.submit(c, key.ID)
	if errors.Is(err, call.ErrCrowded) {
		return h.Intake.RefuseUnread(c.R.Context(), key, err)
	}
	if err != nil {
		return err
	}
	c.NoteSaturated(saturated)
	// A wait goes on from the cursor, and zero would make it search the whole log.
	// Reading the head needs a quorum, so it is done only for a request that is open.
	if status.State == store.Open && !known {
		after, status, err = h.Results.Locate(c.R.Context(), key)
	}
	if err == nil {
		status, err = h.Results.Await(c.R.Context(), status, after, until)
	}
	if err == nil && c.Wait > 0 {
		err = c.CheckToken()
	}
	if err != nil {
		return err
	}
	if status.State != store.Open {
		return h.sendOutcome(c, status)
	}
	c.W.Header().Set(api.HeaderAfter, strconv.FormatUint(after, 10))
	return h.sendAccepted(c, status, saturated)
}

// submit returns ErrCrowded if the gateway has no room to read the body, or no time.
func (h *Handler) submit(c *call.Call, id string) (store.Status, receipt.Saturations, error) {
	done, err := c.CountPut()
	if err != nil {
		return store.Status{}, nil, err
	}
	defer done()
	var s *intake.Submission
	err = c.ParseSubmission(func(body []byte) error {
		request, err := parseRequest(body, id)
		if err == nil {
			s = intake.NewSubmission(c.Tenant, request, &c.BodyCharge)
		}
		return err
	})
	if err != nil {
		return store.Status{}, nil, err
	}
	return h.Intake.Submit(c.R.Context(), s)
}

func parseRequest(body []byte, id string) (*receipt.Request, error) {
	if err := call.CheckObjects(body); err != nil {
		return nil, problem.Malformed(err)
	}
	request, err := receipt.ParseRequest(body)
	switch {
	case err != nil:
		return nil, problem.Malformed(err)
	case request.ID != "" && request.ID != id:
		return nil, problem.New(problem.Invalid, "id: the body says %q and the path %q", request.ID, id)
	case request.Model == "":
		return nil, problem.New(problem.Invalid, "model: missing")
	}
	request.ID = id
	return request, nil
}

// sendAccepted answers a submission that is open, with its signed acceptance.
func (h *Handler) sendAccepted(c *call.Call, status store.Status, saturated receipt.Saturations) error {
	outcome, err := h.Results.Outcome(c.R.Context(), status)
	if err != nil {
		return err
	}
	acceptance, err := h.Acceptance(c.R.Context(), status)
	if err != nil {
		return err
	}
	outcome.Saturated, outcome.Acceptance = saturated, string(acceptance)
	return c.SendJSON(http.StatusAccepted, outcome)
}

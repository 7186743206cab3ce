package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// putRequest submits a request and, if the caller asked to, waits for its outcome.
func (g *gateway) putRequest(c *call) error {
	key, err := c.key()
	if err != nil {
		return err
	}
	// A cluster has only one scheduler, so spare its gateway: ask the client to use another.
	if len(g.gateways) > 2 && g.network.Status().Scheduler == g.name {
		c.w.Header().Set(api.HeaderElsewhere, "scheduling")
	}
	// The cursor is taken before the request is found to be open, so that no outcome falls in between.
	after, known := g.results.Cursor()
	until := time.Now().Add(c.wait)

	s, err := c.readSubmission(func(body []byte) (*receipt.Request, error) { return parseRequest(body, key.ID) })
	if errors.Is(err, errCrowded) {
		return g.refuseUnread(c, key)
	}
	if err != nil {
		return err
	}
	status, saturated, err := g.submit(c, s)
	if err != nil {
		return err
	}
	c.noteSaturated(saturated)
	// A wait goes on from the cursor, and zero would make it search the whole log.
	// Reading the head needs a quorum, so it is done only for a request that is open.
	if status.State == store.Open && !known {
		after, status, err = g.results.Locate(c.r.Context(), key)
	}
	if err == nil {
		status, err = g.results.Await(c.r.Context(), status, after, until)
	}
	if err != nil {
		return err
	}
	if status.State != store.Open {
		return g.sendOutcome(c, status)
	}
	c.w.Header().Set(api.HeaderAfter, strconv.FormatUint(after, 10))
	return g.sendAccepted(c, status, saturated)
}

// readSubmission reads and parses the call's body. A kilobyte of gzip can take a core a quarter
// of a second and become megabytes of values, so a tenant's bodies are parsed one at a time,
// and it is charged for what they become.
func (c *call) readSubmission(parse func(body []byte) (*receipt.Request, error)) (*intake.Submission, error) {
	body, err := c.readBody(quota.Submission)
	if err != nil {
		return nil, err
	}
	var s *intake.Submission
	err = c.limits.parsing.Do(c.r.Context(), c.tenant, func() error {
		// A tenant that can't be charged for the parsing queues for room that all share.
		size := len(body) * limit.ParsedPerByte
		if !c.bodyCharge.Resize(size, quota.Submission) {
			if err := c.limits.parseRoom.Acquire(c.r.Context(), int64(size)); err != nil {
				return err
			}
			defer c.limits.parseRoom.Release(int64(size))
		}
		r, err := parse(body)
		if err != nil {
			return err
		}
		s = intake.NewSubmission(c.tenant, r, &c.bodyCharge)
		return nil
	})
	return s, err
}

func parseRequest(body []byte, id string) (*receipt.Request, error) {
	if err := checkObjects(body); err != nil {
		return nil, problem.Malformed(err)
	}
	request, err := receipt.ParseRequest(body)
	switch {
	case err != nil:
		return nil, problem.Malformed(err)
	case request.ID != "" && request.ID != id:
		return nil, problem.New(http.StatusBadRequest, "id: the body says %q and the path %q", request.ID, id)
	case request.Model == "":
		return nil, problem.New(http.StatusBadRequest, "model: missing")
	}
	request.ID = id
	return request, nil
}

// checkObjects keeps a body of "{},{},…" from taking forty times its size to parse.
func checkObjects(json []byte) error {
	const most = 4096
	if bytes.Count(json, []byte("{")) > most {
		return fmt.Errorf("body: more than %d JSON objects", most)
	}
	return nil
}

// submit records s, or finds that it was recorded before. The call then holds nothing of s's values.
func (g *gateway) submit(c *call, s *intake.Submission) (store.Status, receipt.Saturations, error) {
	ctx, cancel := c.storeContext()
	defer cancel()
	status, saturated, err := g.intake.Submit(ctx, s)
	g.metrics.observeSubmission(ctx, c.tenant, status, err)
	return status, saturated, err
}

func (c *call) noteSaturated(saturated receipt.Saturations) {
	if len(saturated) > 0 {
		c.w.Header().Set(api.HeaderSaturated, saturated.String())
	}
}

// refuseUnread answers a PUT whose body there was no room to read. Without the body,
// a resubmission can't be told from a conflict, so a known ID is asked to come again.
func (g *gateway) refuseUnread(c *call, key store.Key) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	err := cmp.Or[error](g.intake.RefuseUnread(ctx, key), errCrowded)
	g.metrics.observeSubmission(ctx, c.tenant, store.Status{}, err)
	return err
}

// sendAccepted answers a submission that is open, with its signed acceptance.
func (g *gateway) sendAccepted(c *call, status store.Status, saturated receipt.Saturations) error {
	outcome, err := g.outcome(c, status)
	if err != nil {
		return err
	}
	acceptance, err := g.translog.Acceptance(c.r.Context(), status)
	if err != nil {
		return err
	}
	outcome.Saturated, outcome.Acceptance = saturated, string(acceptance)
	return c.sendJSON(http.StatusAccepted, outcome)
}

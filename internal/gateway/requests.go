package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// key is the request that the path names. The tenant comes from the token alone,
// so no call can name another tenant's request.
func (c *call) key() (store.Key, error) {
	id := c.r.PathValue("id")
	if err := receipt.CheckID(id); err != nil {
		return store.Key{}, malformed(err)
	}
	return store.Key{Tenant: c.tenant, ID: id}, nil
}

func (g *gateway) putRequest(c *call) error {
	key, err := c.key()
	if err != nil {
		return err
	}
	placed := g.asked.Load()
	after := g.head.Load() // now, since the request is found to be open only later
	status, err := g.await(c, key, func() (store.Status, error) {
		s, err := c.readSubmission(func(body []byte) (*receipt.Request, error) { return parseRequest(body, key.ID) })
		if errors.Is(err, errCrowded) {
			return store.Status{}, g.refuseUnread(c, key)
		}
		if err != nil {
			return store.Status{}, err
		}
		return g.submit(c, s)
	})
	// A place of 0 would have the caller, and all who wait with it, search the whole log.
	// It is asked for only now, since an outcome must be given even with no quorum.
	if err == nil && status.State == store.Open && !placed {
		after, status, err = g.place(c, key)
	}
	if err != nil {
		return err
	}
	if status.State != store.Open {
		return g.sendOutcome(c, status)
	}
	// The scheduler is the one thing that a cluster can't have more of.
	if len(g.gateways) > 2 && g.network.Status().Scheduler == g.name {
		c.w.Header().Set(api.HeaderElsewhere, "scheduling")
	}
	c.w.Header().Set(api.HeaderAfter, strconv.FormatUint(after, 10))
	return g.sendAccepted(c, status)
}

// sendAccepted answers a submission that is open, with the operator's signed word for it.
func (g *gateway) sendAccepted(c *call, status store.Status) error {
	outcome, err := g.outcome(c, status)
	if err != nil {
		return err
	}
	acceptance, err := g.translog.Acceptance(c.r.Context(), status)
	if err != nil {
		return err
	}
	outcome.Saturated, outcome.Acceptance = c.saturated, string(acceptance)
	return c.sendJSON(http.StatusAccepted, outcome)
}

// place returns the log's length, and a request's status since then.
func (g *gateway) place(c *call, key store.Key) (uint64, store.Status, error) {
	if err := g.askHead(c); err != nil {
		return 0, store.Status{}, err
	}
	ctx, cancel := c.storeContext()
	defer cancel()
	head := g.head.Load()
	status, err := g.stores.Read(ctx, key)
	return head, status, err
}

func parseRequest(body []byte, id string) (*receipt.Request, error) {
	if err := checkObjects(body); err != nil {
		return nil, malformed(err)
	}
	request, err := receipt.ParseRequest(body)
	switch {
	case err != nil:
		return nil, malformed(err)
	case request.ID != "" && request.ID != id:
		return nil, problemf(http.StatusBadRequest, "id: the body says %q and the path %q", request.ID, id)
	case request.Model == "":
		return nil, problemf(http.StatusBadRequest, "model: missing")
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

// find returns the status of the accepted request that the path names.
func (g *gateway) find(c *call) (store.Status, error) {
	key, err := c.key()
	if err != nil {
		return store.Status{}, err
	}
	if status, ok := g.released.find(key); ok {
		return status, nil
	}
	status, err := g.await(c, key, nil)
	if err == nil && status.State == store.Absent {
		err = errNoRequest
	}
	return status, err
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
		return problemf(http.StatusBadRequest, "proof: can only be \"omit\"")
	}
	return g.sendResult(c, func(b *batch, row int) [][]byte {
		// Encoded without it, so that a slow reader holds no proof of its own.
		head := b.head(row)
		if omit != "" {
			return [][]byte{head}
		}
		return [][]byte{head, b.Proof}
	})
}

func (g *gateway) getProof(c *call) error {
	return g.sendResult(c, func(b *batch, _ int) [][]byte { return [][]byte{b.Proof} })
}

// sendResult sends the given parts of a request's receipt, if it has one.
func (g *gateway) sendResult(c *call, parts func(b *batch, row int) [][]byte) error {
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
	b, err := g.batch(ctx, status)
	if err != nil {
		return err
	}
	c.w.Header().Set(api.HeaderProof, b.proofHash.String())
	c.send(http.StatusOK, "application/octet-stream", parts(b, status.Row)...)
	return nil
}

func requestFailed(status store.Status) *problem {
	return problemf(http.StatusGone, "request %s failed: %s", status.Header.Key.ID, status.Failure)
}

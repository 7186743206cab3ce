package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
)

// pollTime is the length of one wait at a gateway.
const pollTime = 2 * time.Minute

// A Result is what a verified receipt proves.
type Result struct {
	receipt.Result
	head, proof []byte // the proof is shared with the rest of the batch
}

// Receipt returns the receipt's bytes, which anyone can verify offline.
func (r *Result) Receipt() []byte { return slices.Concat(r.head, r.proof) }

// Wait returns an accepted request's verified result, or ErrFailed if the network
// has given it up for good.
func (c *Client) Wait(ctx context.Context, t Ticket) (*Result, error) {
	if err := c.checkPinned(t.Model); err != nil {
		return nil, err
	}
	if err := receipt.CheckID(t.ID); err != nil {
		return nil, err
	}
	path := fmt.Sprintf("/v1/requests/%s/receipt?proof=omit&wait=%.0f", t.ID, pollTime.Seconds())
	for {
		asked := time.Now()
		a, err := c.call(ctx, call{method: http.MethodGet, path: path, extraTime: pollTime})
		if err != nil {
			return nil, err
		}
		if a.status == http.StatusOK {
			return c.verify(ctx, t, a)
		}
		// A gateway that is stopping or crowded doesn't wait, and must not be hammered.
		if !sleep(ctx, jitter(time.Second)-time.Since(asked)) {
			return nil, ctx.Err()
		}
	}
}

// verify completes a receipt that came without its root proof, and checks it.
func (c *Client) verify(ctx context.Context, t Ticket, a *answer) (*Result, error) {
	hash, err := receipt.ParseDigest(a.header.Get(api.HeaderProof))
	if err != nil {
		return nil, fmt.Errorf("%w: the gateway names no proof", ErrUnverified)
	}
	proof, err := c.proofs.Get(ctx, hash, func(ctx context.Context) ([]byte, int, error) {
		a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/requests/" + t.ID + "/proof"})
		if err != nil {
			return nil, 0, err
		}
		if sha256.Sum256(a.body) != hash {
			return nil, 0, fmt.Errorf("%w: the gateway sent another proof than it named", ErrUnverified)
		}
		return a.body, len(a.body), nil
	})
	if err != nil {
		return nil, err
	}

	c.verifying <- struct{}{}
	defer func() { <-c.verifying }()
	r := &Result{head: a.body, proof: proof}
	proved, err := c.verifier.Verify(r.Receipt(), receipt.Expect{
		Model: t.Model, Tenant: c.tenant, ID: t.ID, InputCommitment: &t.InputCommitment,
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	r.Result = *proved
	return r, nil
}

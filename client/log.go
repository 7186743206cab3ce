package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// An Accepted is what a Submission keeps of a 202. The rest of that is not signed, and may say which of the claim's values
// were out of range.
type Accepted struct {
	// These say which request was sent, as the client knows it.
	Tenant      string         `json:"tenant"`
	ID          string         `json:"id"`
	ModelName   string         `json:"model"`
	Fingerprint receipt.Digest `json:"fingerprint"`
	// Acceptance is the signed note.
	Acceptance string `json:"acceptance"`
}

// checkAcceptance checks that a 202 carries a signed acceptance of this request, and returns it as an Accepted in JSON.
func (c *Client) checkAcceptance(s Submission, signed string) ([]byte, error) {
	a, err := c.log.key.OpenAcceptance([]byte(signed))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	if !c.isFor(s, a.Tenant, a.ID, a.Model, a.InputCommitment) {
		return nil, fmt.Errorf("%w: the acceptance is for another request", ErrUnverified)
	}
	return json.Marshal(Accepted{a.Tenant, s.ID, s.ModelName, s.Fingerprint, signed})
}

// include fetches a request's inclusion file. It returns the file if verify accepts it and its checkpoint is
// consistent with those that the client has seen.
func (c *Client) include(ctx context.Context, id string, verify func(*logproof.Proved) error) (proved *logproof.Proved, _ error) {
	c.log.fetching <- struct{}{} // no need to watch ctx: the calls that hold the slots all time out
	defer func() { <-c.log.fetching }()
	check := func(a *answer) (err error) {
		if proved, err = c.log.key.Open(a.body); err == nil {
			err = verify(proved)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnverified, err)
		}
		return nil
	}
	if _, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/requests/" + id + "/inclusion", about: id, owed: true, decided: true, check: check}); err != nil {
		return nil, err
	}
	return proved, c.accept(ctx, proved, growth{})
}

// includeResult checks that the log holds a receipt. It makes no call for the inclusion file if the one that came with the receipt will do.
func (c *Client) includeResult(ctx context.Context, s Submission, own []byte, seal receipt.Digest, n news) (*logproof.Proved, error) {
	verify := func(p *logproof.Proved) error { return p.Result(s.Model, own, seal, &s.Fingerprint) }
	if n.segment != nil {
		if given, err := n.segment.Sibling(n.decision.Leaf); err == nil && verify(given) == nil {
			return given, c.accept(ctx, given, n.growth)
		}
	}
	return c.include(ctx, s.ID, verify)
}

// includeFailure checks that the log holds a request's failure. Otherwise an operator could tell
// a tenant that its request failed, and show a regulator a result. The failure may be signed, and yet not be shown
// to be in the client's history.
func (c *Client) includeFailure(ctx context.Context, s Submission) (signed bool, _ error) {
	proved, err := c.include(ctx, s.ID, func(p *logproof.Proved) error {
		f, err := p.FailureOf(s.version.card)
		if err != nil {
			return err
		}
		return c.checkFailure(s, f)
	})
	return proved != nil, err
}

func (c *Client) checkFailure(s Submission, f logproof.Failure) error {
	if !c.isFor(s, f.Tenant, f.ID, f.Model, f.InputCommitment) || f.Fingerprint != s.Fingerprint {
		return errors.New("the failure in the log is another request's")
	}
	return nil
}

// isFor reports whether something that the operator signed is about a submission's request.
func (c *Client) isFor(s Submission, tenant, id string, model, input receipt.Digest) bool {
	return id == s.ID && model == s.Model && input == s.InputCommitment && (c.tenant == "" || tenant == c.tenant)
}

package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Submission says what an accepted request's receipt must prove. It can be kept in
// place of the request, and outlives the Client.
type Submission struct {
	ID string
	// ModelName is the model that was asked for, and Model the version that accepted.
	ModelName string
	Model     receipt.Digest
	// InputCommitment was computed by the client, from the request and the card.
	InputCommitment receipt.Digest
	// Fingerprint is the request's, which the log must have with its result.
	Fingerprint receipt.Digest
	// Accepted is the body of the 202, with its signed acceptance, for an audit's --acceptances. It is nil
	// if the request had an outcome already, or the client has no LogKey.
	Accepted []byte
	// Saturated lists the values that the model clamps. The result repeats it.
	Saturated receipt.Saturations
	// Salt is the one that was sent. Whoever is to tie the receipt to the claim needs it.
	Salt []byte

	// The outcome comes later than the position after in the log of outcomes. A gateway said so at the time said.
	after uint64
	said  time.Time
}

// Score submits a request and waits for its verified result.
func (c *Client) Score(ctx context.Context, r *receipt.Request) (*Result, error) {
	submission, err := c.Submit(ctx, r)
	if err != nil {
		return nil, err
	}
	return c.Wait(ctx, submission)
}

// Submit returns once r is durably accepted, now or by an earlier call. While the
// network is busy it backs off and tries again, until ctx ends or Config.OnBusy says to stop.
func (c *Client) Submit(ctx context.Context, r *receipt.Request) (Submission, error) {
	for delay := time.Second; ; delay = min(2*delay, 16*time.Second) {
		// Callers queue here, so that a bulk upload is not made busy by its own submissions.
		if err := c.uploading.Acquire(ctx, 1); err != nil {
			return Submission{}, fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
		submission, err := c.TrySubmit(ctx, r)
		c.uploading.Release(1)
		refusal, ok := errors.AsType[*Error](err)
		if !ok || !refusal.Is(ErrBusy) {
			return submission, err
		}
		if c.onBusy != nil {
			if err := c.onBusy(refusal); err != nil {
				return Submission{}, err
			}
		}
		if !process.Sleep(ctx, jitter(max(delay, refusal.RetryAfter))) {
			return submission, err
		}
	}
}

// TrySubmit is Submit, but returns ErrBusy rather than wait for room. It also does so, without sending r,
// if the gateways are a second behind with this client's earlier submissions.
func (c *Client) TrySubmit(ctx context.Context, r *receipt.Request) (Submission, error) {
	r, err := c.complete(r)
	if err != nil {
		return Submission{}, err
	}
	body, err := r.MarshalJSON()
	if err != nil {
		return Submission{}, err
	}
	a, err := c.call(ctx, call{method: http.MethodPut, path: "/v1/requests/" + r.ID, body: body, submission: true})
	if errors.Is(err, &Error{Status: http.StatusPreconditionFailed}) {
		return Submission{}, fmt.Errorf("%w: %w", ErrOtherVersion, err)
	}
	if err != nil {
		return Submission{}, err
	}
	var accepted api.Outcome
	if err := a.decode(&accepted); err != nil {
		return Submission{}, err
	}
	s := Submission{
		ID: r.ID, ModelName: r.Model, Salt: r.Salt,
		Model: accepted.ModelCommitment, InputCommitment: accepted.InputCommitment,
	}
	if err := c.checkPinned(s); err != nil {
		return Submission{}, err
	}
	card, err := c.Card(ctx, accepted.ModelCommitment)
	if err != nil {
		return Submission{}, err
	}
	claim, err := card.Quantize(r)
	if err != nil || claim.Commitment() != accepted.InputCommitment {
		return Submission{}, fmt.Errorf("%w: the gateway recorded another input than was sent", ErrUnverified)
	}
	s.Saturated, s.Fingerprint = claim.Saturated, r.Fingerprint()
	if c.log != nil && a.status == http.StatusAccepted {
		if err := c.checkAcceptance(s, accepted.Acceptance); err != nil {
			return Submission{}, err
		}
		s.Accepted = a.body
	}
	if s.after, err = strconv.ParseUint(a.header.Get(api.HeaderAfter), 10, 64); err == nil {
		s.said = time.Now()
	}
	return s, nil
}

// complete returns the request as it is sent. It has a salt, and lists the pinned
// versions so that its ID can't be spent on another.
func (c *Client) complete(r *receipt.Request) (*receipt.Request, error) {
	if err := receipt.CheckID(r.ID); err != nil {
		return nil, err
	}
	if len(r.Commitments) > 0 {
		return nil, errors.New("commitments: leave them out of the request, and pin them in the client")
	}
	sent := *r
	sent.Commitments = c.pinned[r.Model]
	if len(sent.Commitments) == 0 {
		return nil, fmt.Errorf("no version of %q is pinned, so no result could be verified", r.Model)
	}
	if len(sent.Salt) == 0 {
		key, err := c.saltKey()
		if err != nil {
			return nil, err
		}
		if key != nil {
			sent.Salt = key.Salt(c.tenant, r.ID)
		}
	}
	return &sent, nil
}

func (c *Client) checkPinned(s Submission) error {
	if err := c.pinned.Check(s.ModelName, s.Model); err != nil {
		return fmt.Errorf("%w: the ID was accepted for %w", ErrUnverified, err)
	}
	return nil
}

// Card returns the card whose hash is commitment.
func (c *Client) Card(ctx context.Context, commitment receipt.Digest) (*receipt.Card, error) {
	return c.cards.Get(ctx, commitment, func(ctx context.Context) (*receipt.Card, int, error) {
		a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/models/" + commitment.String() + "/card"})
		if err != nil {
			return nil, 0, err
		}
		card, err := receipt.ParseCard(a.body)
		if err != nil || card.Commitment() != commitment {
			return nil, 0, fmt.Errorf("%w: the gateway sent another card than %v", ErrUnverified, commitment)
		}
		return card, len(a.body), nil
	})
}

func (c *Client) call(ctx context.Context, call call) (*answer, error) {
	call.token = c.token
	return c.gateways.do(ctx, call)
}

func (c *Client) callJSON(ctx context.Context, call call, reply any) error {
	a, err := c.call(ctx, call)
	if err != nil {
		return err
	}
	return a.decode(reply)
}

func (a *answer) decode(reply any) error {
	if err := json.Unmarshal(a.body, reply); err != nil {
		return fmt.Errorf("the gateway's answer is malformed: %w", err)
	}
	return nil
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"go.opentelemetry.io/otel/trace"
	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// pollTime is the length of one wait at a gateway.
const pollTime = 2 * time.Minute

// A Result is what a verified receipt proves.
type Result struct {
	receipt.Result
	// Inclusion is the file that shows the receipt to be in the log, and Logged is what it proves.
	// Both are nil if the client has no LogKey.
	Inclusion []byte
	Logged    *logproof.Logged

	parts    receipt.Parts
	included *logproof.Proved
}

// Receipt returns the receipt's bytes, which anyone can verify offline.
func (r *Result) Receipt() []byte { return r.parts.Bytes() }

// Parts is the receipt without a copy of what it shares with others.
func (r *Result) Parts() receipt.Parts { return r.parts }

// Included is Inclusion as it was verified, or nil.
func (r *Result) Included() *logproof.Proved { return r.included }

func (r *Result) include(p *logproof.Proved) {
	r.Inclusion, r.Logged, r.included = p.Bytes(), p.Logged(), p
}

// Wait returns an accepted request's verified result, or ErrFailed if the network
// has given it up for good. With a LogKey, either is shown to be in the log, as is a notice for ErrLost. ErrExpired is not.
func (c *Client) Wait(ctx context.Context, s Submission) (*Result, error) {
	if err := c.checkPinned(s); err != nil {
		return nil, err
	}
	if err := receipt.CheckID(s.ID); err != nil {
		return nil, err
	}
	if s.outcome != nil {
		return s.outcome()
	}
	return c.outcome(ctx, s)
}

// outcome returns ErrFailed only if that was the answer to a wait, and no other refusal at all.
func (c *Client) outcome(ctx context.Context, s Submission) (_ *Result, err error) {
	defer func() { err = c.weighLoss(ctx, s.Time, err) }()
	if s.version == nil {
		if s.version, err = c.version(ctx, s.Model, "request", s.ID); err != nil {
			return nil, denied(err)
		}
	}
	r, err := c.wait(ctx, s)
	switch {
	case saysLost(err) && c.log != nil:
		return nil, errSaidLost
	case saysLost(err):
		return nil, resultless{errSaidLost}
	case errors.Is(err, ErrFailed) && c.log != nil:
		_, unlogged := c.includeFailure(ctx, s)
		return nil, cmp.Or(expiredOrDenied(s.Time, unlogged), err)
	case errors.Is(err, ErrFailed):
		return nil, err
	}
	return r, expiredOrDenied(s.Time, err)
}

// wait returns the request's verified result. It has not verified a failure.
func (c *Client) wait(ctx context.Context, s Submission) (*Result, error) {
	defer c.sharedPolls.count(-1)
	n := c.poll(ctx, s, c.sharedPolls.count(1) > fewWaits)
	if n.err != nil {
		return nil, n.err
	}
	if d := n.decision; d != nil && (d.Proof != nil || d.Error != "") {
		r, err := c.checking().decided(service.WithLane(ctx, s.lane), s, n)
		// That is one gateway's word, and another may have a better answer.
		if adverse := errors.Is(err, ErrUnverified) || errors.Is(err, ErrFailed) || errors.Is(err, errUndecided); !adverse || len(c.gateways.all) == 1 {
			return r, err
		}
	}
	return c.waitAlone(ctx, s)
}

// poll waits together with other requests, if that is worth while.
func (c *Client) poll(ctx context.Context, s Submission, crowded bool) (n news) {
	if s.lane == service.InLine && time.Since(s.said) < recentTime {
		c.cores.keepForInLine()
		if n = c.waitInLine(ctx, s); n.decision != nil || n.err != nil {
			return n
		}
	}
	if crowded && time.Since(s.said) < recentTime {
		return c.waitTogether(ctx, s)
	}
	return news{}
}

func (c *Client) decided(ctx context.Context, s Submission, n news) (*Result, error) {
	if n.decision.Proof == nil {
		return nil, failure(s.ID, n.decision.Error)
	}
	return c.verify(ctx, s, n.decision.Receipt, *n.decision.Proof, n)
}

func failure(id, reason string) error {
	return &Error{Status: ErrFailed.Status, Detail: fmt.Sprintf("request %s failed: %s", id, printable(reason))}
}

func (c *Client) waitAlone(ctx context.Context, s Submission) (r *Result, _ error) {
	poll := call{method: http.MethodGet, about: s.ID, owed: true, expected: ErrFailed, decided: s.Decided}
	if !s.Decided {
		poll.extraTime, poll.unheld = pollTime, "/v1/requests/"+s.ID+"/receipt?card=omit&proof=omit&wait=0"
	}
	poll.path = fmt.Sprintf("/v1/requests/%s/receipt?card=omit&proof=omit&wait=%.0f", s.ID, poll.extraTime.Seconds())
	poll.check = func(a *answer) error {
		if a.status != http.StatusOK {
			return nil
		}
		proof, err := receipt.ParseDigest(a.header.Get(api.HeaderProof))
		if err != nil {
			return fmt.Errorf("%w: the gateway names no proof", ErrUnverified)
		}
		head := a.body
		a.body = nil // a batch brings thousands at once
		r, err = c.checking().verify(ctx, s, head, proof, news{})
		return err
	}
	for ; ; poll.turn++ {
		asked := time.Now()
		a, err := c.call(ctx, poll)
		if err == nil && a.overruled != nil {
			err = c.weighFailure(ctx, s, a.overruled, r != nil)
		}
		if err != nil {
			return nil, err
		}
		if r != nil {
			return r, nil
		}
		// A gateway that is stopping or crowded doesn't wait, and must not be hammered.
		if !process.Sleep(ctx, jitter(time.Second)-time.Since(asked)) {
			return nil, ctx.Err()
		}
	}
}

// weighFailure returns nil if one gateway's word that a request has failed can be set aside for another's, who says
// that it is pending or has given its result. A failure that the operator has signed is never set aside.
func (c *Client) weighFailure(ctx context.Context, s Submission, failure error, hasResult bool) error {
	if c.log != nil {
		switch signed, err := c.checking().includeFailure(ctx, s); {
		case !signed:
			return nil
		case err != nil:
			return expiredOrDenied(s.Time, err)
		case hasResult:
			return fmt.Errorf("%w: it has both a result and a failure for request %s", ErrFork, s.ID)
		}
	}
	if hasResult {
		return nil
	}
	return failure
}

// verify completes a receipt with its seal, and checks it. Meanwhile it finds the receipt in the log, which can take as
// long. It returns no refusal but that of the token. n is empty unless a poll has brought the receipt.
func (c *Client) verify(ctx context.Context, s Submission, head []byte, hash receipt.Digest, n news) (*Result, error) {
	span := trace.SpanFromContext(ctx)
	span.AddEvent("answered")
	own, err := s.version.own(head)
	if err != nil {
		return nil, err
	}
	looking, stop := context.WithCancel(ctx)
	defer stop()
	defer c.backlog.collect(1)()
	var included *logproof.Proved
	var logged errgroup.Group
	if c.log != nil {
		logged.Go(func() (err error) {
			included, err = c.includeResult(looking, s, own, hash, n)
			return expiredOrDenied(s.Time, err)
		})
	}
	if n.decision != nil && n.decision.SealSent {
		c.seals.await(ctx, hash)
	}
	seal, err := c.seal(ctx, s.ID, hash)
	if err != nil {
		return nil, expiredOrDenied(s.Time, err)
	}
	span.AddEvent("downloaded")
	expect := receipt.Expect{Model: s.Model, ID: s.ID, InputCommitment: &s.InputCommitment}
	r, err := c.verifyParts(receipt.Parts{Start: s.version.start, Own: own, Seal: seal}, expect, s.Saturated)
	if span.AddEvent("verified"); err != nil || c.log == nil {
		return r, err
	}
	if err := logged.Wait(); err != nil {
		return nil, err
	}
	r.include(included)
	return r, nil
}

func (c *Client) verifyParts(parts receipt.Parts, expect receipt.Expect, saturated receipt.Saturations) (*Result, error) {
	expect.Tenant = c.tenant
	proved, err := c.verifier.VerifyParts(parts, expect)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnverified, err)
	}
	r := &Result{Result: *proved, parts: parts}
	r.Saturated = slices.Concat(saturated, proved.Saturated)
	return r, nil
}

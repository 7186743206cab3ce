package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// maxUploading bounds the bytes of the bodies that Submit sends at once, unless there is only one. They share the
// uplink, so below about a megabit a second they can all time out together. Each is then sent again alone.
// Of that, keptUploading is for live requests.
const maxUploading, keptUploading = 2 << 20, 512 << 10

// uploadWeight is how much of maxUploading a body takes. The least weight bounds the number of submissions too.
func uploadWeight(body []byte) int64 {
	return int64(min(max(len(body), maxUploading/maxSubmitting), maxUploading))
}

// unseenBytes is how much of a body may be on its way when the client has no more to send: a gateway's window.
const unseenBytes = 256 << 10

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
	// Accepted has the signed acceptance, as a line for an audit's --acceptances. It is nil if the client
	// has no LogKey, or if the request had an outcome already, which was then shown to be in the log.
	Accepted []byte
	// Time is that of the acceptance. It is zero if the request had an outcome already.
	Time time.Time
	// Decided says that the request had an outcome already.
	Decided bool
	// Saturated lists the values that the model clamps. The result repeats it, and may add receipt.Activation.
	Saturated receipt.Saturations
	// Salt is the one that was sent. Whoever is to tie the receipt to the claim needs it.
	Salt []byte

	// The outcome comes later than the position after in the log of outcomes. A gateway said so at the time said.
	after uint64
	said  time.Time
	// lane is the one to which the gateway said that the request was admitted.
	lane service.Lane

	version *version
	// outcome is what Wait returns, if the submission itself has had to verify that.
	outcome func() (*Result, error)
}

// Score submits a request and waits for its verified result.
func (c *Client) Score(ctx context.Context, r *receipt.Request) (*Result, error) {
	submission, err := c.Submit(ctx, r)
	if err != nil {
		return nil, err
	}
	return c.Wait(ctx, submission)
}

// Submit returns once r is durably accepted, now or by an earlier call. With a LogKey, the operator has then signed
// an acceptance, or the log is shown to hold r's outcome. While the network is busy it backs off and tries again,
// until ctx ends or Config.OnBusy says to stop. A standard request also waits while the client is seconds behind with verifying results.
func (c *Client) Submit(ctx context.Context, r *receipt.Request) (s Submission, _ error) {
	r, body, err := c.encode(r)
	if err != nil {
		return Submission{}, err
	}
	ctx = inLaneOf(ctx, r)
	sending := call{body: body, sharing: true, uploadWeight: uploadWeight(body)}
	err = c.untilRoom(ctx, func() (err error) {
		// Callers queue here, so that a bulk upload is not made busy by its own submissions.
		release, err := c.uploading.Take(ctx, int(sending.uploadWeight))
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
		}
		s, err = c.put(ctx, r, sending)
		if release(); err == errSlow {
			sending = call{body: body, uploadWeight: maxUploading, extraTime: answerTime * time.Duration(min(len(body), unseenBytes)/progressBytes)}
		}
		return err
	})
	return s, err
}

// untilRoom repeats a submission while the network is busy.
func (c *Client) untilRoom(ctx context.Context, submit func() error) error {
	inDoubt := false
	for delay := time.Second; ; delay = min(2*delay, maxPause) {
		if err := c.backlog.await(ctx); err != nil {
			return err
		}
		err := submit()
		if err == errSlow {
			inDoubt = true
			continue
		}
		if !errors.Is(err, ErrBusy) && !errors.Is(err, ErrTryLater) {
			return err
		}
		if inDoubt = inDoubt || errors.Is(err, ErrTryLater); inDoubt {
			err = tryLater(err)
		}
		refusal, _ := errors.AsType[*Error](err)
		if c.onBusy != nil {
			if err := c.onBusy(refusal); err != nil {
				return err
			}
		}
		if !process.Sleep(ctx, jitter(max(delay, refusal.RetryAfter))) {
			return err
		}
	}
}

// TrySubmit is Submit, but returns ErrBusy or ErrTryLater rather than wait for room. It returns the
// second, without sending r, if the gateways are a second behind with this client's earlier submissions,
// or if r is standard and the client is seconds behind with verifying results.
func (c *Client) TrySubmit(ctx context.Context, r *receipt.Request) (Submission, error) {
	r, body, err := c.encode(r)
	if err != nil {
		return Submission{}, err
	}
	if ctx = inLaneOf(ctx, r); c.backlog.holdsBack(ctx) {
		return Submission{}, errBehind
	}
	return c.put(ctx, r, call{body: body})
}

// inLaneOf takes every live request to be in line, since only admission can tell.
func inLaneOf(ctx context.Context, r *receipt.Request) context.Context {
	if r.ServiceClass != "" && r.ServiceClass != service.Live.String() {
		return ctx
	}
	return service.WithLane(ctx, service.InLine)
}

func (c *Client) put(ctx context.Context, r *receipt.Request, sending call) (s Submission, _ error) {
	sending.path, sending.check = "/v1/requests/"+r.ID, func(a *answer) (err error) {
		s, err = c.checking().confirm(ctx, r, a)
		return err
	}
	if service.LaneOf(ctx) == service.Ordinary {
		sending.class = service.Standard.String()
	}
	if c.sooner {
		sending.path += "?sooner=true"
	}
	err := c.send(ctx, sending)
	return s, err
}

// send puts a request or a job. It is the only call whose refusals can be that one's own ending.
func (c *Client) send(ctx context.Context, sending call) error {
	sending.method, sending.submission, sending.tenant = http.MethodPut, true, c.tenant
	_, err := c.call(ctx, sending)
	switch {
	case errors.Is(err, &Error{Status: http.StatusPreconditionFailed}):
		return fmt.Errorf("%w: %w", ErrOtherVersion, err)
	case saysLost(err) || errors.Is(err, ErrLost):
		return c.weighLoss(ctx, time.Time{}, errSaidLost)
	case errors.Is(err, ErrFailed): // which only Wait may return, since only it asks the log
		return fmt.Errorf("%w: no gateway answers a submission with %v", ErrUnverified, err)
	}
	return err
}

// confirm checks a gateway's word that it has accepted r.
func (c *Client) confirm(ctx context.Context, r *receipt.Request, a *answer) (Submission, error) {
	var accepted struct { // the part of an api.Outcome that can be checked
		Model           receipt.Digest `json:"model_commitment"`
		InputCommitment receipt.Digest `json:"input_commitment"`
		Acceptance      string         `json:"acceptance"`
	}
	err := a.withoutOutputs().decode(&accepted)
	if err != nil {
		return Submission{}, err
	}
	if added, _ := hex.DecodeString(a.header.Get(api.HeaderSalt)); len(added) == sha256.Size && len(r.Salt) == 0 { // another program sent it first
		r = new(*r)
		r.Salt = added
	}
	s := Submission{
		ID: r.ID, ModelName: r.Model, Salt: r.Salt, Fingerprint: r.Fingerprint(),
		Model: accepted.Model, InputCommitment: accepted.InputCommitment, Decided: a.status != http.StatusAccepted,
	}
	if said, err := logproof.ReadAcceptance([]byte(accepted.Acceptance)); err == nil && !s.Decided {
		s.Time = said.Time
	}
	after, noAfter := strconv.ParseUint(a.header.Get(api.HeaderAfter), 10, 64)
	if c.log != nil && !s.Decided {
		if s.Accepted, err = c.checkAcceptance(s, accepted.Acceptance); err != nil {
			return Submission{}, err
		}
		if c.onAccepted != nil {
			c.onAccepted(s)
		}
	}
	// With a key, an answer that has no acceptance is believed only once the log is shown to hold the
	// outcome. That goes for the version that it names, too.
	unsigned := c.log != nil && s.Decided
	if err := c.checkPinned(s); err != nil && !unsigned {
		return Submission{}, err
	}
	if s.version, err = c.version(ctx, s.Model, "request", s.ID); err != nil {
		return Submission{}, c.weighLoss(ctx, s.Time, denied(err))
	}
	claim, err := s.version.card.Quantize(r)
	if err != nil || claim.Commitment() != s.InputCommitment {
		return Submission{}, fmt.Errorf("%w: the gateway recorded another input than was sent", ErrUnverified)
	}
	s.Saturated = claim.Saturated
	if noAfter == nil && !s.Decided {
		s.after, s.said = after, time.Now()
	}
	if a.header.Get(api.HeaderInLine) == "true" {
		s.lane = service.InLine
	}
	if unsigned {
		result, err := c.outcome(ctx, s)
		if err != nil && !errors.Is(err, ErrFailed) {
			return Submission{}, err
		}
		if err := c.checkPinned(s); err != nil {
			return Submission{}, err
		}
		s.outcome = func() (*Result, error) { return result, err }
	}
	return s, nil
}

// denied keeps a refusal of what the network owes an accepted request from passing for that request's ending.
func denied(err error) error {
	if saysLost(err) {
		return errSaidLost
	}
	if _, refused := errors.AsType[*Error](err); refused && !errors.Is(err, errToken) {
		return fmt.Errorf("%w: the request was accepted, and the network now says: %v", ErrUnverified, err)
	}
	return err
}

// skew is how far the clocks may differ that date an acceptance and the log.
const skew = 4 * time.Second

// expiredOrDenied is denied for the outcome of something that was accepted at a given time.
func expiredOrDenied(accepted time.Time, err error) error {
	refusal, _ := errors.AsType[*Error](err)
	if refusal == nil || !refusal.Is(ErrNotFound) || refusal.expiredUntil.IsZero() || accepted.Sub(refusal.expiredUntil) > skew {
		return denied(err)
	}
	return fmt.Errorf("%w: the network says that its retention has deleted the outcomes up to %s, which an audit can check; send it again",
		ErrExpired, refusal.expiredUntil.UTC().Format(time.RFC3339))
}

// Known reports whether the network says that it has accepted a request with this ID. Nothing proves the answer.
func (c *Client) Known(ctx context.Context, id string) (bool, error) {
	if err := receipt.CheckID(id); err != nil {
		return false, err
	}
	check := func(a *answer) error {
		var o struct{ ID string }
		if err := a.withoutOutputs().decode(&o); err != nil || o.ID == id {
			return err
		}
		return errUnasked
	}
	_, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/requests/" + id, owed: true, expected: ErrNotFound, check: check})
	if errors.Is(err, ErrNotFound) || saysLost(err) {
		return saysLost(err), nil
	}
	return err == nil, err
}

// KnownAmong is Known for many IDs. It returns those that have been accepted.
func (c *Client) KnownAmong(ctx context.Context, ids []string) ([]string, error) {
	pages := slices.Collect(slices.Chunk(ids, api.MaxWanted))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(4)
	for i, page := range pages {
		asking.Go(func() error {
			body, err := json.Marshal(api.Known{IDs: page})
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			known, err := callJSON(ctx, c, call{method: http.MethodPost, path: "/v1/known", about: page[0], body: body, owed: true}, func(k api.Known) bool { return k.IDs != nil })
			pages[i] = slices.DeleteFunc(known.IDs, func(id string) bool { return !slices.Contains(page, id) })
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(pages...), nil
}

func (c *Client) encode(r *receipt.Request) (sent *receipt.Request, body []byte, err error) {
	if sent, err = c.complete(r, r.ID); err == nil {
		body, err = encode(*sent)
	}
	return sent, body, err
}

// complete returns the request as it is sent. It has a salt, and lists the pinned
// versions so that its ID can't be spent on another.
func (c *Client) complete(r *receipt.Request, resultID string) (*receipt.Request, error) {
	if err := receipt.CheckID(r.ID); err != nil {
		return nil, err
	}
	if len(r.Commitments) > 0 {
		return nil, errors.New("commitments: leave them out of the request, and pin them in the client")
	}
	sent := *r
	sent.Commitments, sent.LeastLength = c.pinned[r.Model], cmp.Or(r.LeastLength, c.leastLength)
	if len(sent.Commitments) == 0 {
		return nil, fmt.Errorf("no version of %q is pinned, so no result could be verified", r.Model)
	}
	if len(sent.Salt) == 0 {
		key, err := c.saltKey()
		if err != nil {
			return nil, err
		}
		if key != nil {
			sent.Salt = key.Salt(c.tenant, resultID)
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

// A version is a card, and the bytes with which all of its receipts start. Those hold the card again.
type version struct {
	card  *receipt.Card
	start *receipt.Shared
}

// own returns a copy of what follows the start in a receipt without its seal. The gateway was asked to leave the start out.
func (v *version) own(head []byte) ([]byte, error) {
	const others = 4 << 10 // is room for the tenant, the ID and the path
	own := bytes.TrimPrefix(head, v.start.Bytes())
	if len(own) > receipt.Width(v.card.Outputs)+others {
		return nil, fmt.Errorf("%w: the gateway sent no receipt of the version %v", ErrUnverified, v.card.Commitment())
	}
	return bytes.Clone(own), nil
}

// Card returns the card whose hash is commitment.
func (c *Client) Card(ctx context.Context, commitment receipt.Digest) (*receipt.Card, error) {
	return c.card(ctx, commitment, "")
}

// JobCard is Card for an accepted job's version, which its tenant gets even if it may no longer use the model.
func (c *Client) JobCard(ctx context.Context, s *JobSubmission) (*receipt.Card, error) {
	return c.card(ctx, s.Model, "?job="+url.QueryEscape(s.ID))
}

func (c *Client) card(ctx context.Context, commitment receipt.Digest, query string) (*receipt.Card, error) {
	v, err := c.loadVersion(ctx, commitment, query, ErrNotFound)
	if err != nil {
		return nil, err
	}
	return v.card, nil
}

// version names the "request" or the "job" that has it, since the tenant may no longer be allowed the model.
func (c *Client) version(ctx context.Context, commitment receipt.Digest, kind, id string) (*version, error) {
	return c.loadVersion(ctx, commitment, "?"+kind+"="+url.QueryEscape(id), nil)
}

// loadVersion does not wait for the gateways that are down if the others give the expected refusal, which may be nil.
func (c *Client) loadVersion(ctx context.Context, commitment receipt.Digest, query string, expected *Error) (*version, error) {
	by := asker{token: c.token, nested: c.nested}
	if expected != nil {
		by.id = expected.Detail // so that a caller to whom the card is owed does not share the refusal
	}
	return load(ctx, c.cards, commitment, by, func(ctx context.Context) (*version, int, error) {
		var card *receipt.Card
		check := func(a *answer) (err error) {
			if card, err = receipt.ParseCard(a.body); err != nil || card.Commitment() != commitment {
				return fmt.Errorf("%w: the gateway sent another card than %v", ErrUnverified, commitment)
			}
			return nil
		}
		a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/models/" + commitment.String() + "/card" + query, owed: true, expected: expected, check: check})
		if err != nil {
			return nil, 0, err
		}
		empty := receipt.Receipt{Card: card}
		return &version{card, receipt.Share(bytes.TrimSuffix(empty.Bytes(), empty.Own()))}, len(a.body), nil
	})
}

func (c *Client) call(ctx context.Context, call call) (*answer, error) {
	call.token, call.nested = c.token, c.nested
	return c.gateways.do(ctx, call)
}

var errUnasked = fmt.Errorf("%w: the answer is not to what was asked", ErrUnverified)

// callJSON returns an answer that fits the call. A proxy's page may be JSON too.
func callJSON[T any](ctx context.Context, c *Client, call call, fits func(T) bool) (reply T, _ error) {
	call.check = func(a *answer) error {
		var got T
		if err := a.decode(&got); err != nil {
			return err
		}
		if !fits(got) {
			return errUnasked
		}
		reply = got
		return nil
	}
	_, err := c.call(ctx, call)
	return reply, err
}

// withoutOutputs ends an api.Outcome before its outputs, which may have been cut off at maxAnswer. Only a receipt's are believed.
func (a *answer) withoutOutputs() *answer {
	if head, _, found := bytes.Cut(a.body, []byte(`,"outputs":`)); found {
		return &answer{body: append(bytes.Clone(head), '}')}
	}
	return a
}

func (a *answer) decode(reply any) error {
	if err := json.Unmarshal(a.body, reply); err != nil {
		return fmt.Errorf("%w: the gateway's answer is malformed: %w", ErrUnverified, err)
	}
	return nil
}

package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

var (
	// ErrFork means that the network has signed a checkpoint that is inconsistent with one that the client saw
	// before, or denies the earlier one. It is logproof.ErrFork. The error's text has both checkpoints.
	ErrFork = logproof.ErrFork
	// ErrNewIncarnation means that the network has been restored from a backup since the client's checkpoint, and
	// may have lost outcomes. To continue, make a client without that checkpoint.
	ErrNewIncarnation = errors.New("the log is of a new incarnation of the cluster")
)

// A logView is one history of the log. Every checkpoint that it has accepted is a prefix of its latest.
type logView struct {
	key *logproof.Key // the present one alone
	// fetching bounds the calls for inclusion files, since a batch ends thousands of waits at once.
	fetching chan struct{}
	// checking is held while a new checkpoint is compared with the latest. Only its holder changes what follows.
	checking chan struct{}

	mu     sync.Mutex
	latest logproof.Checkpoint
	signed []byte                       // nil until there is a latest
	known  map[logproof.Checkpoint]bool // some of those accepted
}

// newLogView returns nil if there is no key.
func newLogView(config Config) (*logView, error) {
	if config.LogKey == "" {
		return nil, nil
	}
	key, err := logproof.ParseKey(config.LogKey)
	if err != nil {
		return nil, err
	}
	v := &logView{key: key.Present(), fetching: make(chan struct{}, 64), checking: make(chan struct{}, 1), known: map[logproof.Checkpoint]bool{}}
	v.signed = bytes.Clone(config.Checkpoint)
	if v.signed != nil {
		v.latest, err = key.OpenCheckpoint(v.signed)
	}
	return v, err
}

// Checkpoint returns the largest checkpoint that the client has accepted, or nil. Keep it, and give
// it to the next client as Config.Checkpoint.
func (c *Client) Checkpoint() []byte {
	if c.log == nil {
		return nil
	}
	c.log.mu.Lock()
	defer c.log.mu.Unlock()
	return bytes.Clone(c.log.signed)
}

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
	return proved, c.accept(ctx, proved)
}

// includeResult checks that the log holds a receipt. It makes no call for the inclusion file if the one that came with the receipt will do.
func (c *Client) includeResult(ctx context.Context, s Submission, own []byte, seal receipt.Digest, given *logproof.Proved) (*logproof.Proved, error) {
	verify := func(p *logproof.Proved) error { return p.Result(s.Model, own, seal, &s.Fingerprint) }
	if given != nil && verify(given) == nil {
		return given, c.accept(ctx, given)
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

// accept returns nil only once a checkpoint is proved consistent with the client's latest. A missing proof counts
// as a failed one, since a cheating operator would simply withhold it.
func (c *Client) accept(ctx context.Context, proved *logproof.Proved) error {
	v, checkpoint, signed := c.log, proved.Logged().Checkpoint, proved.Checkpoint()
	if v.knows(checkpoint) {
		return nil
	}
	select {
	case v.checking <- struct{}{}:
		defer func() { <-v.checking }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if v.knows(checkpoint) {
		return nil
	}
	if v.signed != nil {
		if err := c.checkConsistent(ctx, v.latest, checkpoint); err != nil {
			return fmt.Errorf("%w\nThe client's checkpoint:\n%s\nThe network's:\n%s", err, v.signed, signed)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.signed == nil || checkpoint.Size > v.latest.Size {
		v.latest, v.signed = checkpoint, signed
	}
	const remembered = 1024
	if len(v.known) == remembered {
		clear(v.known)
	}
	v.known[checkpoint] = true
	return nil
}

func (v *logView) knows(checkpoint logproof.Checkpoint) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.known[checkpoint]
}

func (c *Client) checkConsistent(ctx context.Context, older, newer logproof.Checkpoint) error {
	if older.Origin != newer.Origin {
		return ErrNewIncarnation
	}
	if older.Size > newer.Size {
		older, newer = newer, older
	}
	if older.Size == newer.Size {
		return newer.Extends(older, nil)
	}
	path := fmt.Sprintf("/v1/consistency?from=%d&to=%d", older.Size, newer.Size)
	tooLarge := &Error{Status: http.StatusBadRequest}
	var mismatch error
	// The call is never nested, since the checkpoint is signed, and no other gateway's answer may take its place.
	_, err := c.gateways.do(ctx, call{method: http.MethodGet, path: path, token: c.token, owed: true, expected: tooLarge, alarming: true, few: true, check: func(a *answer) error {
		if err := newer.Extends(older, a.body); err != nil {
			mismatch = err
			return ErrUnverified
		}
		return nil
	}})
	// Neither of these is ErrUnverified. That would send the caller to a gateway with another checkpoint, and hide the fork.
	switch {
	case errors.Is(err, tooLarge):
		return fmt.Errorf("%w: it denies a size that it has signed: %v", ErrFork, err)
	case errors.Is(err, ErrUnverified):
		return mismatch
	}
	return err
}

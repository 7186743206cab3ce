// Package client submits requests to a sliceproof network and returns their results. It promises to
// return no result that it has not verified itself.
//
// It trusts no gateway: a result is checked against a model commitment that the
// caller has pinned, and against the request as the caller made it. Every call
// may be repeated safely, because a request is named by its ID.
//
// # Gateways
//
// A client gets its results as long as one of its gateways works.
//
//   - A gateway that has failed is asked last, until a submission shows that it works again. Each time that a wait
//     ends in "pending", the next goes to another gateway.
//   - A gateway that says that it is short of processor time is asked after the others. A live call that is overdue is made
//     at a second gateway too. If the first loses that race by far, live calls leave it for ten seconds.
//   - A refusal, a failure or an answer that does not verify stands only once the other gateways have been asked. A 401,
//     an answer that does not verify, and a refusal of an accepted request also wait for those that are down.
//   - A proxy's own page counts as a failed gateway. If it is a 429, or the proxy passes other calls on, it counts as
//     a refusal of that call instead, which stands only once every gateway has refused.
//   - Redirects are not followed, and a pause that a gateway asks for is cut to 16 seconds.
//   - At most 2 MiB of requests are on their way at once. A larger one goes alone, as does one that has timed out, so
//     a slow uplink only costs time.
//   - No call times out while the link is busy with its gateway's answers. One that is unfinished after five minutes
//     is made again at the next gateway, and is given twice as long.
//
// # Live work
//
// Live requests wait behind no standard request or job of the same client: they have windows and connections of their own, and a
// quarter of the cores. A client that is seconds behind with verifying its results sends only live requests.
//
// Of the project it imports only receipt, logproof, api and a few small tools: none of any node's code.
package client

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/receipt"
)

// Config says which network to call, as whom, and what to accept from it.
type Config struct {
	// Gateways are URLs such as "https://gateway-1.example:8440". Any of them can
	// answer any call. Plain HTTP is allowed only on loopback.
	Gateways []string
	// RootCAs signs the gateways' certificates. Nil means the system's roots.
	RootCAs *x509.CertPool

	Token string
	// Tenant, if set, must be the tenant named in each receipt. A gateway refuses a submission if the token is another's.
	Tenant string
	// Pinned gives the acceptable versions of each model that will be asked for.
	Pinned Pins

	// SaltKey gives a salt to each request that has none. If it is nil, the key is in
	// DefaultSaltKeyFile, which is made when it is first needed. Back the key up: without
	// it a request can be neither sent again nor tied to its receipt.
	SaltKey *SaltKey
	// Unsalted sends such requests as they are.
	// There is then no key to back up; any gain in speed was not measured. It is off because a receipt then confirms a guess of its
	// claim. Turn it on for claims that are public. See journal/clients.md, "Salts".
	Unsalted bool
	// LeastLength is that of each request which has none. A receipt shows its batch's class of length, and this keeps it from showing a lesser one.
	LeastLength int
	// Sooner leaves the caller 15% of a name's own target latency, if that is at most 2 s. It is off because batches then close earlier,
	// and cost up to half as much again. Turn it on if the caller is far away, or starts a process for each call. See journal/convoys.md.
	Sooner bool

	// LogKey is the cluster's log_key. With it, the client checks each acceptance's signature, and believes a
	// result or a failure only once it is shown to be in the transparency log. Retired keys may
	// follow, each after a comma. They are used only to verify Checkpoint.
	LogKey string
	// Checkpoint, if not nil, is what an earlier client's Checkpoint returned. Every checkpoint that the network
	// sends must be consistent with it.
	Checkpoint []byte
	// OnAccepted, if not nil, is given each submission as soon as its signed acceptance has been checked, so that
	// Accepted can be saved whatever happens next. It may be called from several goroutines.
	OnAccepted func(Submission)

	// Patience is how long a call goes on while no gateway answers it or any other, up to ten times as long in all.
	// Zero means a minute. If all were silent, the link may be the cause, so each is first given at least 15 seconds more.
	Patience time.Duration
	// OnBusy, if not nil, is called whenever Submit finds every gateway busy. If it returns an
	// error, Submit returns that rather than try again. It may be called from several goroutines.
	OnBusy func(refusal *Error) error
}

// Pins maps a model's name to the commitments whose results are acceptable for it.
// A receipt names only a commitment, so this is all that ties a result to the name.
// Pin both versions for the time of a rollout.
type Pins map[string][]receipt.Digest

// Check returns ErrOtherVersion unless version is pinned under that name.
func (p Pins) Check(name string, version receipt.Digest) error {
	if !slices.Contains(p[name], version) {
		return fmt.Errorf("%w: %v is not pinned for %q", ErrOtherVersion, version, name)
	}
	return nil
}

// A Client is safe for concurrent use. Use one for many requests: it downloads
// and verifies a batch's shared proof once, and waits for many in one call.
type Client struct {
	tenant, token string
	nested        bool // as are all its calls
	*shared
}

// checking returns the client with which to check an answer.
func (c *Client) checking() *Client {
	return &Client{tenant: c.tenant, token: c.token, nested: true, shared: c.shared}
}

type shared struct {
	leastLength int
	sooner      bool
	gateways    *gateways
	pinned      Pins
	onBusy      func(*Error) error
	onAccepted  func(Submission)
	uploading   *turns.Tokens // counts the bytes that Submit is sending
	saltKey     func() (*SaltKey, error)
	sharedPolls sharedPolls
	inLinePolls inLinePolls
	reader      string // see api.Wanted.Reader
	backlog     backlog
	cores       *cores
	log         *logView // nil without a key

	cards    *cache.Cache[receipt.Digest, *version]
	seals    *seals
	verifier receipt.Verifier
}

// New returns a client. It makes no call.
func New(config Config) (*Client, error) {
	gateways, err := newGateways(config)
	if err != nil {
		return nil, err
	}
	log, err := newLogView(config)
	if err != nil {
		return nil, err
	}
	pinned := Pins{}
	for name, versions := range config.Pinned {
		pinned[name] = slices.Clone(versions)
	}
	return &Client{tenant: config.Tenant, token: config.Token, shared: &shared{
		leastLength: config.LeastLength,
		sooner:      config.Sooner,
		gateways:    gateways,
		sharedPolls: sharedPolls{open: map[string]*sharedPoll{}},
		inLinePolls: inLinePolls{tenants: map[string]*tenantPolls{}},
		reader:      rand.Text(),
		cores:       newCores(),
		pinned:      pinned,
		onBusy:      config.OnBusy,
		onAccepted:  config.OnAccepted,
		uploading:   turns.NewTokens(maxUploading-keptUploading, keptUploading),
		log:         log,
		saltKey:     sync.OnceValues(func() (*SaltKey, error) { return saltKey(config) }),
		cards:       cache.New[receipt.Digest, *version](16<<20, 0),
		seals:       newSeals(),
	}}, nil
}

// As returns a client for another tenant that shares c's connections and caches.
func (c *Client) As(tenant, token string) *Client {
	return &Client{tenant: tenant, token: token, shared: c.shared}
}

// Traffic returns the bytes of the bodies sent and received so far, by c and by
// the clients that share its connections.
func (c *Client) Traffic() (sent, received int64) {
	for _, g := range c.gateways.all {
		received += g.downlink.bytes.Load()
	}
	return c.gateways.sent.Load(), received
}

// Close closes the connections that are not in use.
func (c *Client) Close() { c.gateways.close() }

var (
	// ErrUnreachable means that no gateway could answer. Whatever was asked may have
	// happened, or may yet: ask again.
	ErrUnreachable = errors.New("the cluster could not be reached")
	// ErrUnverified means that a gateway's answer was not proved, or was not about
	// this request and a pinned model. So is any refusal of a request that was accepted, but for a bad token, an expiry and a loss.
	ErrUnverified = errors.New("not verified")
	// ErrExpired means that the network no longer has a request or a job, and says that its retention has deleted outcomes as
	// new as that one's may be. Only an audit can check that. The ID is then free again.
	ErrExpired = errors.New("it was not fetched in time")
	// ErrLost means that the network says that its operator has given up the outcome, after a loss of storage. With a LogKey, the log has the
	// notice of a loss since the acceptance. Only an audit can check what that covers. The claim needs another ID. With no LogKey, Wait's error matches ErrFailed too.
	ErrLost = errors.New("the network has lost its outcome")
	// ErrOtherVersion means that a version that is not pinned is active, or has already
	// accepted the request. In the first case nothing was recorded, and the ID is still
	// free. In the second the error matches ErrUnverified too.
	ErrOtherVersion = errors.New("another version of the model")

	// These match an *Error under errors.Is.
	ErrNotFound = &Error{Status: 404, Detail: "not found"}
	ErrConflict = &Error{Status: 409, Detail: "the ID was accepted for another request"}
	ErrFailed   = &Error{Status: 410, Detail: "the request was accepted, and failed"}
	ErrBusy     = &Error{Status: 429, Detail: "busy"}
	// ErrTryLater means that no gateway had room for a submission. Unlike ErrBusy it does not show that the ID
	// is free, because no gateway was asked, or one that was has not answered. Send it again under the same ID.
	ErrTryLater = &Error{Detail: "no gateway had room"}
)

// An Error is a gateway's refusal.
type Error struct {
	Status int // of HTTP, and zero in ErrTryLater
	// Detail is one line with no control characters, so it is safe to print.
	Detail string
	// RetryAfter is at most 16 seconds, whatever the gateway asked for.
	RetryAfter time.Duration

	// byProxy says that the refusal is that of a proxy before one gateway, and so says nothing of the others.
	byProxy bool
	// byClient says that the client did not send the submission, since its own queues were full.
	byClient bool
	// These are an api.Problem's.
	expiredUntil time.Time
	expiredLines int
	lostLines    int
	// lost says that the code is api.OutcomeLost.
	lost bool
}

func (e *Error) Error() string {
	if e.Status == 0 {
		return e.Detail
	}
	return fmt.Sprintf("%s (HTTP %d)", e.Detail, e.Status)
}

// ByProxy reports whether the refusal is not a gateway's, but that of a proxy before it. It then says nothing of the request.
func (e *Error) ByProxy() bool { return e.byProxy }

// ByClient reports whether the refusal is not a gateway's, but the client's own, because it is behind with its earlier work.
func (e *Error) ByClient() bool { return e.byClient }

// Is reports whether target is an *Error with the same status.
func (e *Error) Is(target error) bool {
	t, ok := target.(*Error)
	return ok && t.Status == e.Status
}

// Package lease lets a gateway answer only while a majority of the stores have lately confirmed it.
//
// It promises that a call which passes Check began before store.LeaseEnd had passed since any revocation that the tokens
// lack, and before any gateway had answered from a later incarnation. Clocks may be wrong, but must run at about the
// right rate. A gateway that is cut off refuses at once, so that its callers can try another. It may import tokens, limit and retention.
package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const (
	// renewEvery leaves room for two renewals to fail. They overlap, so that one which hangs holds up no other.
	renewEvery    = store.LeaseTime * 3 / 10
	usualPatience = 2 * time.Second
)

// Config is what a Holder needs.
type Config struct {
	Node        *cluster.Config
	Credentials *rpc.Credentials
	Stores      store.Store
	// Direct is Stores with no wrapper, or nil if the node is to call no roll.
	Direct store.Store
	Log    *slog.Logger
	// Slack, if it is not nil, returns how much longer than usual the stores may take.
	Slack func() time.Duration
	// OnTokens, if it is not nil, is called when the tokens have changed.
	OnTokens func()
	// OnLosses, if it is not nil, is given each lease's LossSerial before that lease holds, by one goroutine at a time.
	OnLosses func(serial uint64)
}

// A Holder keeps a node's lease, and the tokens that come with it. It is safe for concurrent use.
type Holder struct {
	Config
	Tokens *tokens.Table

	isGuard atomic.Bool // the node is a rollback guard; see rollcall.go

	taking sync.Mutex // held while a lease's tokens are put into force
	heard  bool       // whether any has been
	// lost are the tokens that the node remembered, and that the stores lacked when it first heard from them.
	lost []grant.Grant

	mu   sync.Mutex
	mark store.Mark  // the latest state that has been seen, by this process or before it
	met  time.Time   // when the first renewal in this incarnation ended
	held store.Lease // as of the last renewal
	// whole is when the last renewal that was not Partial began.
	whole time.Time
	term
}

// A term is what a call needs to know of the lease.
type term struct {
	began   time.Time     // when the renewal that granted it did
	silent  time.Time     // since when the renewals have gone unanswered, or zero
	failure error         // of the last renewal
	renewed chan struct{} // closed when there is a later term
}

// New returns a Holder that has no lease yet, and knows what the node has saved.
func New(config Config) *Holder {
	h := &Holder{Config: config, Tokens: tokens.New(config.Node, config.Credentials.Keys)}
	h.renewed = make(chan struct{})
	h.load()
	h.Credentials.HearOfRetired(h.Tokens.All().RetiredKeys(), false)
	h.Credentials.Hear(h.Tokens.All().Roster())
	return h
}

// Run renews the lease until ctx ends.
func (h *Holder) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { h.keepSaving(ctx) })
	running.Go(func() { h.keepGivingBack(ctx) })
	running.Go(func() { h.keepCallingRoll(ctx) })
	for ok := true; ok; ok = process.Sleep(ctx, renewEvery) {
		running.Go(func() { h.Renew(ctx) })
	}
}

// Renew makes one attempt.
func (h *Holder) Renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime+h.slack())
	defer cancel()
	h.mu.Lock()
	began, seen, taken := time.Now(), h.mark, h.held.Sum
	if h.silent.IsZero() {
		h.silent = began
	}
	h.mu.Unlock()

	lease, err := h.Stores.Confirm(ctx, seen)
	if err == nil && (lease.Sum == 0 || lease.Sum != taken) {
		h.take(lease.Tokens, lease.Pending)
	} else if err == nil {
		h.take(store.Tokens{}, store.Tokens{}) // since keys.json may have news
	}
	// A database can't tell one gateway from another, so one that is revoked must stop by itself.
	if h.Credentials.Roster().Bars(h.Node.Name, h.Node.Role) {
		err = errors.New("this node has been revoked")
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure = err; err != nil {
		return err
	}
	if h.silent, h.held = (time.Time{}), *lease; h.OnLosses != nil {
		h.OnLosses(lease.LossSerial)
	}
	// Another gateway may still have a lease from the incarnation before. The first has none before it, and one
	// that is in the saved mark has been waited out already.
	if in := lease.Mark.Incarnation; in != h.mark.Incarnation && in.Counter > 1 {
		if h.met.IsZero() {
			h.met = time.Now()
		}
		if time.Since(h.met) < store.LeaseEnd {
			return errors.New("the leases of an earlier incarnation may not have ended")
		}
	}
	h.mark = h.mark.Later(lease.Mark)
	if !lease.Partial && began.After(h.whole) {
		h.whole = began
	}
	if began.After(h.began) {
		close(h.renewed)
		h.began, h.renewed = began, make(chan struct{})
	}
	return nil
}

// take returns once the changes are in force, and the keys that they retire are out of use.
func (h *Holder) take(committed, pending store.Tokens) {
	h.taking.Lock()
	defer h.taking.Unlock()
	h.revokeLost(committed)
	if !h.Tokens.Merge(committed, pending) && h.heard {
		return
	}
	h.heard = true
	h.Credentials.HearOfRetired(h.Tokens.All().RetiredKeys(), true)
	h.Credentials.Hear(h.Tokens.All().Roster())
	h.Log.Info("read the tokens", "holders", h.Tokens.Holders())
	if h.OnTokens != nil {
		h.OnTokens()
	}
}

func (h *Holder) current() term {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.term
}

// covers reports whether the term began less than length before an instant. Both clocks must say so, since the monotonic
// one may stand still while a machine is suspended.
func (t term) covers(instant time.Time, length time.Duration) bool {
	return t.began.After(instant) || instant.Sub(t.began) < length && instant.Round(0).Sub(t.began.Round(0)) < length
}

func (t term) silence() time.Duration {
	if t.silent.IsZero() {
		return 0
	}
	return time.Since(t.silent)
}

// patience is how long the renewals may go unanswered before calls stop waiting for one.
func (h *Holder) patience() time.Duration { return usualPatience + h.slack() }

func (h *Holder) slack() time.Duration {
	if h.Slack == nil {
		return 0
	}
	return h.Slack()
}

// Check returns nil if the lease covers the start of the call. On slow stores every lease is over by the time that it
// comes, so Check waits for a renewal that began late enough.
func (h *Holder) Check(ctx context.Context) error {
	for start := time.Now(); ; {
		t := h.current()
		if t.covers(start, store.LeaseTime) {
			return nil
		}
		left := h.patience() - max(time.Since(start), t.silence())
		if left <= 0 {
			return errors.Join(fmt.Errorf("%w, so this gateway has no lease", store.ErrUnavailable), t.failure)
		}
		select {
		case <-t.renewed:
		case <-time.After(left):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Held reports whether Check would pass at once. It never waits.
func (h *Holder) Held() bool { return h.current().covers(time.Now(), store.LeaseTime) }

// EverHeld reports whether there has been a lease. It never waits.
func (h *Holder) EverHeld() bool { return !h.current().began.IsZero() }

// Revoked reports whether the node has been. The built-in stores tell it nothing more, and only refuse it.
func (h *Holder) Revoked() bool {
	return h.Credentials.Roster().Bars(h.Node.Name, h.Node.Role) || errors.Is(h.current().failure, rpc.ErrForbidden)
}

// Lost reports whether there has been no lease yet, or Check has stopped waiting for the next. It never waits.
func (h *Holder) Lost() bool {
	t := h.current()
	return t.began.IsZero() || t.silence() >= h.patience()
}

// MayLackTokens reports whether a token that the node has never heard of could have been issued. A node that has just been
// resumed is not Lost, and nor is one whose majority has a store with an old disk. It never waits.
func (h *Holder) MayLackTokens() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !term{began: h.whole}.covers(time.Now(), store.NewTokenTime)
}

// Met returns the highest counter of an incarnation that the node has seen.
func (h *Holder) Met() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.mark.Incarnation.Counter, h.Stores.LastMet())
}

// UnlessRevoked lets a prover or a sealer reach next only under a lease that shows it not to be revoked.
func (h *Holder) UnlessRevoked(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch from := rpc.Caller(r); {
		case from.Role.UsesStores():
			next.ServeHTTP(w, r)
		case !h.current().covers(time.Now(), store.ProverLeaseTime):
			w.WriteHeader(http.StatusServiceUnavailable)
		case h.Credentials.Revoked(from):
			w.WriteHeader(http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

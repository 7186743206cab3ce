// Package vault encrypts all that a cluster stores, above either kind of storage (docs/design/archive.md).
//
// It promises that the store below it keeps no request's ID, input or output and no weight in the clear, and that its callers see
// the store.Store that they would without it. It imports body, keyring, store, wallclock, rpc and pki.
package vault

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Vault is a store.Store, for one incarnation. Its Segment returns what is stored: Body reads that.
type Vault struct {
	store.Store
	*Keys
	// Bodies is where it reads a decided request's status. Whoever has a cache of them may set it, before any call.
	Bodies func(ctx context.Context, tenant string, segment uint64) (*body.Body, error)
	// Clock may be set too, and Retention must be if the cluster has one.
	Clock     Clock
	Retention time.Duration

	expired  atomic.Pointer[store.Position] // the latest that is known
	started  atomic.Int64                   // the latest time at which the Clock has had the process start
	unhashed sync.Map                       // the store.Keys of the open requests of release 0.1.0 that Follow has met

	lastFinish atomic.Int64 // how long it took
	// lossesHeard is the latest LossSerial of a lease. lossesRead is the latest that the known ring covers.
	lossesHeard, lossesRead atomic.Uint64
}

// A Clock is a wallclock.Clock.
type Clock interface {
	Now(context.Context) (time.Time, error)
}

// New makes no call.
func New(below store.Store, masters Masters) *Vault {
	v := &Vault{Store: below, Keys: NewKeys(below, masters)}
	v.expired.Store(new(store.Position))
	v.Bodies = func(ctx context.Context, _ string, segment uint64) (*body.Body, error) { return v.Body(ctx, segment) }
	return v
}

// Body reads a segment that the caller knows to exist.
func (v *Vault) Body(ctx context.Context, number uint64) (*body.Body, error) {
	s, err := v.Segment(ctx, number)
	if err == nil {
		err = v.CheckKept(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	return v.Open(ctx, s)
}

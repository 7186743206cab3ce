package node

import (
	"context"
	"errors"
	"sync"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/openset"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

var errLoading = errors.New("this store is still reading the open requests")

// A view is the open requests as etcd had them at some revision, kept in memory by
// replay.go. It lasts as long as one run of etcd.
type view struct {
	keeper *keeper

	mu       sync.RWMutex
	set      *openset.Set
	revision int64         // all up to this is in the set, and perhaps more; 0 at first
	head     store.Head    // the last segment whose requests have left the set
	changed  chan struct{} // closed when the revision moves
}

func newView(k *keeper) *view {
	return &view{keeper: k, set: openset.New(), changed: make(chan struct{})}
}

// until waits for a condition, which is tested under the view's lock.
func (v *view) until(ctx context.Context, holds func() bool) error {
	for {
		v.mu.RLock()
		loaded, done, changed := v.revision > 0, holds(), v.changed
		v.mu.RUnlock()
		switch {
		case !loaded:
			return errLoading
		case done:
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (v *view) await(ctx context.Context, revision int64) error {
	return v.until(ctx, func() bool { return v.revision >= revision })
}

// sync waits until the view has all that was committed before the call.
func (v *view) sync(ctx context.Context, s *replica.Server) error {
	now, err := s.Get(ctx, headKey)
	if err != nil {
		return err
	}
	return v.await(ctx, now.Header.Revision)
}

// lookup returns the requests' statuses at a revision or later. Those that are
// Absent had no outcome in the segments up to checked.
func (v *view) lookup(ctx context.Context, keys []store.Key, revision int64) (statuses []store.Status, checked uint64, err error) {
	if err := v.await(ctx, revision); err != nil {
		return nil, 0, err
	}
	statuses = make([]store.Status, len(keys))
	var others []store.Key
	v.mu.RLock()
	head := v.head
	for i, key := range keys {
		if statuses[i] = v.set.Status(key); statuses[i].State != store.Open {
			others = append(others, key)
		}
	}
	v.mu.RUnlock()
	if len(others) == 0 {
		return statuses, head.Number, nil
	}
	// A request that has left the set is in a segment up to that head.
	outcomes, head, err := v.keeper.lookup(ctx, others, head)
	if err != nil {
		return nil, 0, err
	}
	for i := range statuses {
		if statuses[i].State != store.Open {
			statuses[i], outcomes = outcomes[0], outcomes[1:]
		}
	}
	return statuses, head.Number, nil
}

// after returns the bundles that are later than a revision.
func (v *view) after(revision int64) []openset.Bundle {
	bundles, _, _ := v.news(revision)
	return bundles
}

// news is after, with the view's head and its count of open requests at that same moment.
func (v *view) news(revision int64) (_ []openset.Bundle, _ store.Head, open int) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.set.After(revision), v.head, v.set.Len()
}

// openIn reads a bundle's open requests, inputs and all.
func (v *view) openIn(ctx context.Context, s *replica.Server, b openset.Bundle) (bundle[store.Request], error) {
	if b.Spent() {
		return bundle[store.Request]{}, nil
	}
	kvs, err := localGet(ctx, s, b.Name) // if it is gone, it was spent
	if err != nil {
		return bundle[store.Request]{}, err
	}
	content, _, err := decode[bundle[store.Request]](kvs...)
	v.mu.RLock()
	defer v.mu.RUnlock()
	content.Requests = v.set.OpenIn(b, content.Requests)
	return content, err
}

// encodeOpen is openIn, encoded, or nil if none is open. A bundle that was wholly
// open when b was listed is given as etcd has it, unless it has been thinned: a late
// thinning can bring back records that an earlier one took out.
func (v *view) encodeOpen(ctx context.Context, s *replica.Server, b openset.Bundle) ([]byte, error) {
	if b.Open == b.Size {
		kvs, err := localGet(ctx, s, b.Name)
		if err != nil || len(kvs) == 0 {
			return nil, err
		}
		if kv := kvs[0]; kv.ModRevision == kv.CreateRevision {
			return kv.Value, nil
		}
	}
	content, err := v.openIn(ctx, s, b)
	if err != nil || len(content.Requests) == 0 {
		return nil, err
	}
	return cluster.Marshal(content), nil
}

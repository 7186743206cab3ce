package results

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Wait waits for a segment later than after that decides any of the IDs. It returns how far it
// searched, and what that segment decides. It ends early if it is too far behind to catch up.
func (q Query) Wait(ctx context.Context, after uint64, until time.Time) (_ uint64, statuses []store.Status, err error) {
	r := q.reader
	after, err = r.waitFor(ctx, q.interest, r.deciding(q.tenant, q.ids, &statuses), after, until)
	if err != nil {
		if passed, later, ok := q.passUnread(ctx, after); ok {
			return passed, later, nil
		}
	}
	return after, statuses, err
}

// Every wait is a waitFor. Those that a segment concerns share one reading of it, so a wait costs the stores nothing, however long it lasts.
func (r *Reader) waitFor(ctx context.Context, in interest, sought match, after uint64, until time.Time) (_ uint64, err error) {
	r.waits.Add(1)
	defer r.waits.Add(-1)
	w := r.watches.begin(in.subjects)
	defer r.watches.end(w)
	timeout := time.After(time.Until(until))
	for {
		unforeseen := r.unforeseen.Load()
		head := r.head.Load() // a segment that comes later will ring the watch, or end unforeseen
		searching, cancel := context.WithTimeout(ctx, limit.StoreTime)
		from, found := after, false
		after, found, err = r.search(searching, in, sought, from, from+MaxSearch)
		cancel()
		if err != nil && after == from {
			after = r.beforeNext(ctx, in.tenant, after)
		}
		if err != nil && after > from {
			return after, nil // an error would have the caller search the same segments again
		}
		if err != nil || found || after < head {
			return after, err
		}
		over := true
		select {
		case <-w.rung:
			over = false
		case <-unforeseen.done:
			if over = false; unforeseen.lost {
				err = r.AskHead(ctx)
			}
		case <-timeout:
		case <-r.stopping(ctx):
		case <-limit.Callers(ctx).Done():
		case <-ctx.Done():
		}
		if after = r.watches.pass(w, after); over || err != nil {
			return after, err
		}
	}
}

// Wait reads a request's status and, if it is open, waits for its outcome.
func (r *Reader) Wait(ctx context.Context, key store.Key, until time.Time) (store.Status, error) {
	after, known := r.Cursor()
	status, err := r.read(ctx, key)
	if err == nil && status.State == store.Open && !known && r.mayWait(ctx, until) {
		after, status, err = r.Locate(ctx, key)
	}
	if err != nil {
		return status, err
	}
	return r.Await(ctx, status, after, until)
}

// WaitingOut returns a context for the waits of a caller that can't go on at another gateway. They last while this one drains.
func WaitingOut(ctx context.Context) context.Context {
	return context.WithValue(ctx, waitingOut{}, true)
}

type waitingOut struct{}

func (r *Reader) stopping(ctx context.Context) <-chan struct{} {
	if ctx.Value(waitingOut{}) != nil {
		return r.Stopped
	}
	return r.Stopping
}

// Await takes a status that was read once the log had reached after. If that is open, it waits for the outcome.
func (r *Reader) Await(ctx context.Context, status store.Status, after uint64, until time.Time) (store.Status, error) {
	key := status.Header.Key
	for status.State == store.Open && r.mayWait(ctx, until) {
		_, found, err := r.Query(key.Tenant, []string{key.ID}).Wait(ctx, after, until)
		if len(found) > 0 && isPlaceOnly(found[0]) {
			return r.read(ctx, key)
		} else if len(found) > 0 {
			return found[0], nil
		}
		// The wait ended early, so the cursor is of no more use.
		if err == nil && r.mayWait(ctx, until) {
			after, status, err = r.Locate(ctx, key)
		}
		if err != nil {
			return status, err
		}
	}
	return status, nil
}

// mayWait reports whether there is time left, the caller is still there, and the gateway is not stopping.
func (r *Reader) mayWait(ctx context.Context, until time.Time) bool {
	select {
	case <-r.stopping(ctx):
		return false
	case <-limit.Callers(ctx).Done():
		return false
	default:
		return ctx.Err() == nil && time.Now().Before(until)
	}
}

// beforeNext returns the segment before a tenant's next after some number, so that one which can't be read holds up no other
// tenant. If the stores know of no next, it returns that number, since they may only be behind.
func (r *Reader) beforeNext(ctx context.Context, tenant string, after uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime/4)
	defer cancel()
	var last store.Heading
	err := ctx.Err()
	if err == nil && after > 0 {
		last, err = store.HeadingOf(ctx, r.Stores, after)
	}
	if err != nil {
		return after
	}
	next, err := r.Stores.Positions(ctx, tenant, store.PositionAt(last.Time, after+1), 1)
	if err != nil || len(next) == 0 {
		return after
	}
	return max(after, next[0].Segment-1)
}

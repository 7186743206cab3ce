package builtin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/marknote"
)

// IncarnationHeader carries the incarnation of the store that makes or answers a call. Its value
// is the incarnation's counter, and its ID in hex.
const IncarnationHeader = "Sliceproof-Incarnation"

// LastMetHeader is sent by a client. Its value is the incarnation that the node last met, which may be the zero one.
// A store of any other answers only if the other stores confirm that its own is the cluster's.
const LastMetHeader = "Sliceproof-Last-Met"

// Stamp is an incarnation as the value of a header.
func Stamp(i store.Incarnation) string { return fmt.Sprintf("%d %016x", i.Counter, i.ID) }

// ParseStamp is the inverse of Stamp.
func ParseStamp(stamp string) (i store.Incarnation, err error) {
	_, err = fmt.Sscanf(stamp, "%d %x", &i.Counter, &i.ID)
	return i, err
}

// These are in a gateway's data folder.
const lastMetFile, lastMarkFile = "last-incarnation", "last-mark"

// UntilNewIncarnation binds the client to the first incarnation that it meets. When it meets a later
// one, the returned context ends with ErrNewIncarnation, and the client takes no answer from that one.
// It is for a caller that caches what it reads. The incarnation is kept in the node's data folder, so that after a
// restart an earlier one is believed only if all the stores are in it.
func (c *Client) UntilNewIncarnation(ctx context.Context) context.Context {
	c.fence.mu.Lock()
	defer c.fence.mu.Unlock()
	ctx, c.fence.end = context.WithCancelCause(ctx)
	if c.data != "" {
		c.fence.path = filepath.Join(c.data, lastMetFile)
		stamp, _ := os.ReadFile(c.fence.path) // if it is lost or damaged, a majority must confirm the incarnation
		c.fence.saved, _ = ParseStamp(string(stamp))
		c.fence.note = &marknote.Note{Path: filepath.Join(c.data, lastMarkFile)}
		if seen := c.fence.note.Read(); seen.Incarnation == c.fence.saved {
			c.fence.seen = c.fence.seen.Later(seen)
		}
	}
	return ctx
}

// MetCall asks a gateway for the highest counter that it has met, which a go-on's or a restore's should exceed.
// A restore may have only a store's keys.
var MetCall = rpc.Method[None, uint64]{Path: "/gateway/met", Callers: []cluster.Role{cluster.Admin, cluster.Store}}

// LastMet implements store.Store.
func (c *Client) LastMet() uint64 {
	met, _ := c.fence.lastMet()
	return met.Counter
}

// Incarnation implements store.Store.
func (c *Client) Incarnation(ctx context.Context) (store.Incarnation, error) {
	if known := c.fence.current(); known.Counter > 0 {
		return known, nil
	}
	_, err := c.Head(ctx)
	return c.fence.current(), err
}

// A fence drops answers from an earlier incarnation. A store that was left out of a restore or a go-on may not
// know that yet, and would answer from the abandoned history. Its counter proves nothing, since whoever began the new
// incarnation may not have known of it. So every answer must be from the incarnation that was last met, or from one
// that the stores confirm at the time.
type fence struct {
	dialer rpc.Dialer

	mu     sync.Mutex
	newest store.Incarnation // of those that have answered
	end    context.CancelCauseFunc
	path   string            // where the last incarnation that was met is saved, if anywhere
	saved  store.Incarnation // the last that was met, by this client or before it started

	// seen is the latest state that a store has reported, among those that have reached the one before. From the
	// first Confirm on, each call carries it, as shown.
	seen  store.Mark
	shown string
	note  *marknote.Note // nil unless the node keeps one
}

func (f *fence) Client(to cluster.Peer) *http.Client {
	client := f.dialer.Client(to)
	client.Transport = fenced{client.Transport, f}
	return client
}

func (f *fence) current() store.Incarnation {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.newest
}

func (f *fence) lastMet() (_ store.Incarnation, shown string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saved, f.shown
}

// save needs f.mu. On a full disk it is enough that no earlier incarnation is left there.
func (f *fence) save(met store.Incarnation) error {
	if f.path == "" || met == f.saved {
		f.saved = met
		return nil
	}
	if err := durable.WriteFile(f.path, []byte(Stamp(met))); err != nil && f.saved.Counter > 0 {
		if removing := os.Remove(f.path); removing != nil && !os.IsNotExist(removing) {
			return fmt.Errorf("the stores' new incarnation can't be saved: %w", err)
		}
		durable.SyncDir(filepath.Dir(f.path))
	}
	f.saved = met
	return nil
}

// admit judges the answer to a call that was sent with lastMet.
func (f *fence) admit(from, lastMet store.Incarnation) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if from != f.saved && lastMet != f.saved {
		return errors.New("the answer is from an incarnation that the client has left since it called")
	}
	return f.enter(from)
}

// enter needs f.mu.
func (f *fence) enter(from store.Incarnation) error {
	if from.Counter < f.newest.Counter {
		return fmt.Errorf("the answer is from incarnation %d, and the cluster is in %d", from.Counter, f.newest.Counter)
	}
	if err := f.save(from); err != nil {
		return err
	}
	if from != f.newest && f.newest.Counter > 0 && f.end != nil {
		f.end(store.ErrNewIncarnation)
		return store.ErrNewIncarnation
	}
	f.newest, f.seen = from, f.seen.Later(store.Mark{Incarnation: from})
	return nil
}

type fenced struct {
	next  http.RoundTripper
	fence *fence
}

func (f fenced) RoundTrip(r *http.Request) (*http.Response, error) {
	lastMet, shown := f.fence.lastMet()
	r = r.Clone(r.Context())
	if shown != "" {
		r.Header.Set(MarkHeader, shown)
	}
	r.Header.Set(LastMetHeader, Stamp(lastMet))
	response, err := f.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	from, err := ParseStamp(response.Header.Get(IncarnationHeader))
	if err != nil {
		return response, nil // a refusal, or a report of health
	}
	if err := f.fence.admit(from, lastMet); err != nil {
		response.Body.Close()
		return nil, err
	}
	if reached, err := ParseMark(response.Header.Get(MarkHeader)); err == nil {
		f.fence.see(reached)
	}
	return response, nil
}

package copies

// Suppose that a bulk segment took its place in the chain, and then sent its megabytes to another region. Every in-line segment after it would
// wait for that. So a large body is sent ahead, into the other stores' memory, and only the header follows once the segment has a place.
//
// A body in memory is no copy, and counts for nothing. A store answers the header only when it has staged the whole segment on its disk,
// as for any other. A store that no longer has the body says so, and is sent all of the segment.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

// AheadCall gives a store a segment's body.
var AheadCall = rpc.Method[[]byte, builtin.None]{Path: "/peer/ahead", Callers: peers.StoresOnly, MaxRequest: maxItem}

var errNoBody error = &rpc.Error{Code: "no-body", Message: "this store lacks the body that was sent ahead"}

const (
	// A body of up to smallBody bytes takes a link for less time than its own round trip would, so it is not sent ahead.
	smallBody = 256 << 10
	// aheadBytes bounds the bodies that wait for their headers, but for the newest.
	aheadBytes = 64 << 20
)

// A Body is that of a segment which this store is storing.
type Body struct {
	syncer *Syncer
	data   []byte
	// sent has a channel for each store, which is closed when that store's AheadCall has ended. It is nil unless the body was sent ahead.
	sent []chan struct{}
}

// SendAhead returns once a majority have a large body of the ordinary lane. For any other body it returns at once.
func (s *Syncer) SendAhead(ctx context.Context, data []byte) (*Body, error) {
	b := &Body{syncer: s, data: data}
	if len(data) <= smallBody || service.LaneOf(ctx) == service.InLine {
		return b, nil
	}
	for range s.peers.Count {
		b.sent = append(b.sent, make(chan struct{}))
	}
	call := AheadCall.Prepare(&data)
	return b, s.callAll(ctx, len(data), func(ctx context.Context, i int, peer cluster.Peer) (err error) {
		defer close(b.sent[i])
		if i != s.peers.Self {
			_, err = call(ctx, s.peers, peer)
		}
		return err
	})
}

// StageOnMajority is that of the Syncer, for the segment that the body makes with a header. Its calls are in line, whatever the
// segment's own lane, since all later segments wait for them.
func (b *Body) StageOnMajority(ctx context.Context, number uint64, header []byte) error {
	s, whole := b.syncer, Staging{Number: number, Data: slices.Concat(header, b.data)}
	ctx = service.WithLane(ctx, service.InLine)
	if b.sent == nil {
		return s.StageOnMajority(ctx, whole)
	}
	return s.callAll(ctx, len(whole.Data), func(ctx context.Context, i int, peer cluster.Peer) (err error) {
		if <-b.sent[i]; i == s.peers.Self {
			_, err = s.Stage(ctx, whole)
		} else if _, err = StageCall.Call(ctx, s.peers, peer, &Staging{Number: number, Data: header, BodyAhead: true}); errors.Is(err, errNoBody) {
			_, err = StageCall.Call(service.WithLane(ctx, service.Ordinary), s.peers, peer, &whole)
		}
		return err
	})
}

// Ahead keeps a body until its header comes, or newer bodies need the room.
func (s *Syncer) Ahead(_ context.Context, body []byte) (builtin.None, error) {
	s.ahead.add(store.BodyHash(body), body)
	return builtin.None{}, nil
}

// waitingBodies are those that other stores have sent ahead, oldest first.
type waitingBodies struct {
	mu     sync.Mutex
	bodies []waitingBody
	bytes  int
}

type waitingBody struct {
	hash store.Digest
	data []byte
}

func (w *waitingBodies) add(hash store.Digest, data []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.bytes+len(data) > aheadBytes && len(w.bodies) > 0 {
		w.remove(0)
	}
	w.bodies, w.bytes = append(w.bodies, waitingBody{hash, data}), w.bytes+len(data)
}

func (w *waitingBodies) take(hash store.Digest) (data []byte, kept bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.IndexFunc(w.bodies, func(b waitingBody) bool { return b.hash == hash }); i >= 0 {
		return w.remove(i), true
	}
	return nil, false
}

// remove needs w.mu.
func (w *waitingBodies) remove(i int) []byte {
	data := w.bodies[i].data
	w.bodies, w.bytes = slices.Delete(w.bodies, i, i+1), w.bytes-len(data)
	return data
}

package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

// The calls by which stores copy segments and blobs to each other. Each is answered by the method
// whose name it has. FetchCall and FindCall need no common incarnation, since they ask by hash, and nor does ListedCall.
var (
	StageCall     = rpc.Method[Staging, builtin.None]{Path: "/peer/stage", Callers: peers.StoresOnly, MaxRequest: maxItem}
	HoldCall      = rpc.Method[[]store.Digest, builtin.None]{Path: "/peer/hold", Callers: peers.StoresOnly}
	FetchCall     = rpc.Method[archive.Item, archive.Held]{Path: "/peer/fetch", Callers: peers.StoresOnly, MaxReply: maxItem}
	CommittedCall = rpc.Method[uint64, archive.Held]{Path: "/peer/committed", Callers: peers.StoresOnly, MaxReply: maxItem}
	ListedCall    = rpc.Method[store.ModelKey, []store.Digest]{Path: "/peer/listed", Callers: peers.StoresOnly}
	FindCall      = rpc.Method[FindRequest, store.Head]{Path: "/peer/find", Callers: peers.StoresOnly}
)

const (
	maxItem  = store.MaxSegment + 1<<10
	callTime = time.Minute
)

// A Staging is a segment that may yet be committed or, with Number zero, a blob.
type Staging struct {
	Number uint64
	Data   []byte
	// BodyAhead says that Data is only the segment's header, since its body has been sent ahead (ahead.go).
	BodyAhead bool `cbor:",omitempty"`
}

// A FindRequest asks which segment has a number, on the chain that leads to a head.
type FindRequest struct {
	Chain  store.Head
	Number uint64
}

func (s *Syncer) Stage(ctx context.Context, staging Staging) (builtin.None, error) {
	if staging.BodyAhead {
		hash, _ := store.BodyOf(staging.Data)
		body, kept := s.ahead.take(hash)
		if !kept {
			return builtin.None{}, errNoBody
		}
		staging.Data = slices.Concat(staging.Data, body)
	}
	if staging.Number == 0 {
		return s.write(ctx, len(staging.Data), func() error { return s.archive.Put(0, staging.Data) })
	}
	defer s.announce() // since a majority of the others may have committed the segment already
	return s.write(ctx, len(staging.Data), func() error { return s.archive.StageNew(staging.Number, staging.Data) })
}

// write lets a call wait only until its caller gives up, so that a disk which hangs does not keep all that the store is sent.
func (s *Syncer) write(ctx context.Context, bytes int, f func() error) (none builtin.None, _ error) {
	weight := int64(min(bytes, maxItem))
	if err := s.writing.Acquire(ctx, weight); err != nil {
		return none, err
	}
	defer s.writing.Release(weight)
	return none, f()
}

// Hold returns once this store has sound copies of the blobs.
func (s *Syncer) Hold(ctx context.Context, blobs []store.Digest) (none builtin.None, _ error) {
	for _, hash := range blobs {
		if _, err := s.archive.Blob(hash); err != nil {
			if err := s.restore(ctx, archive.Item{Hash: hash}); err != nil {
				return none, err
			}
		}
	}
	if len(blobs) == 0 {
		return none, nil
	}
	return none, s.archive.SyncBlobs()
}

func (s *Syncer) Fetch(_ context.Context, item archive.Item) (archive.Held, error) {
	return s.archive.Get(item)
}

func (s *Syncer) Committed(_ context.Context, number uint64) (archive.Held, error) {
	return s.archive.Committed(number)
}

func (s *Syncer) Find(_ context.Context, r FindRequest) (store.Head, error) {
	if head, err := s.archive.Find(r.Chain.Number); err != nil || head != r.Chain {
		return store.Head{}, fmt.Errorf("a store that was asked does not have segment %d yet", r.Chain.Number)
	}
	return s.archive.Find(r.Number)
}

// Listed returns a file's blobs as the archive's own list has them, or none. That list outlasts a state that is lost.
func (s *Syncer) Listed(_ context.Context, file store.ModelKey) ([]store.Digest, error) {
	for _, list := range s.archive.Files() {
		if list.File == file {
			return list.Blobs, nil
		}
	}
	return nil, nil
}

// StageOnMajority returns once a majority have a copy on disk. See state.Barrier for when those count.
func (s *Syncer) StageOnMajority(ctx context.Context, staging Staging) error {
	return onMajority(ctx, s, StageCall, s.Stage, staging, len(staging.Data))
}

// HoldOnMajority returns once a majority have sound copies of the blobs.
func (s *Syncer) HoldOnMajority(ctx context.Context, blobs []store.Digest) error {
	return onMajority(ctx, s, HoldCall, s.Hold, blobs, 0)
}

// onMajority is callAll with one request for every store.
func onMajority[Request any](
	ctx context.Context, s *Syncer, m rpc.Method[Request, builtin.None],
	local func(context.Context, Request) (builtin.None, error), request Request, bytes int,
) error {
	call := m.Prepare(&request)
	return s.callAll(ctx, bytes, func(ctx context.Context, i int, peer cluster.Peer) (err error) {
		if i == s.peers.Self {
			_, err = local(ctx, request)
		} else {
			_, err = call(ctx, s.peers, peer)
		}
		return err
	})
}

// callAll makes a call for every store, this one too, and returns once a majority have done it. The slower stores are left to finish,
// or they would have to fetch it again. bytes is how much data the calls hold.
func (s *Syncer) callAll(ctx context.Context, bytes int, call func(context.Context, int, cluster.Peer) error) error {
	calling, stop := context.WithTimeout(service.WithLane(s.life, service.LaneOf(ctx)), callTime)
	var calls sync.WaitGroup
	defer func() {
		ended := s.stragglers.add(bytes, stop)
		go func() { calls.Wait(); ended() }()
	}()
	done := make(chan error, s.peers.Count)
	for i, peer := range s.peers.Stores() {
		calls.Go(func() { done <- call(calling, i, peer) })
	}
	var failures []error
	for copies := 0; copies < s.peers.Majority(); {
		select {
		case err := <-done:
			if err == nil {
				copies++
				continue
			}
			failures = append(failures, err)
			if len(failures) > s.peers.Count-s.peers.Majority() {
				return fmt.Errorf("too few stores took a copy: %v", errors.Join(failures...))
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// restore puts another store's copy of a committed segment or a blob in the archive.
func (s *Syncer) restore(ctx context.Context, item archive.Item) error {
	held, err := s.fromPeers(ctx, item)
	if err != nil {
		return err
	}
	if held.Stubs != nil {
		return s.archive.PutStubs(held.Stubs)
	}
	return s.archive.Put(item.Number, held.Data)
}

// fromPeers asks the other stores in turn for an item, not waiting long for one
// that is silent. With no hash, it asks for the committed segment of that number. A hash must be known to be
// committed, since its segment is last looked for among those that this store has set aside, and in the cold bucket.
//
// A segment comes in the keyring's form. One that is too thin is the last resort, since this store's keyring may only be behind.
// Just before that come stubs that this store can't follow, so that it catches up without the bucket.
func (s *Syncer) fromPeers(ctx context.Context, item archive.Item) (archive.Held, error) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	get := func(peer cluster.Peer) *archive.Held {
		if item.Hash == (store.Digest{}) {
			held, _ := CommittedCall.Call(ctx, s.peers, peer, &item.Number)
			return held
		}
		if held, err := FetchCall.Call(ctx, s.peers, peer, &item); err == nil && held.Is(item) {
			return held
		}
		return nil
	}
	var unfollowed, tooThin *archive.Held
	lastResort := func() archive.Held {
		held := cmp.Or(unfollowed, tooThin)
		if s.fetched.Add(held.Size()); held.Stubs != nil {
			s.archive.Doubt(ctx, held.Stubs)
		}
		return *held
	}
	isRight := func(held *archive.Held) bool {
		if held == nil || item.Number == 0 {
			return held != nil
		}
		d := s.Wanted().Keyring.Disposal
		if held.Data, _ = d.Thin(held.Data); held.TooThin(d) {
			tooThin = held
			return false
		}
		if !s.archive.CanFollow(ctx, held.Stubs) {
			unfollowed = held
			return false
		}
		return held.Size() > 0 && !d.Stale(held.Data)
	}
	others := s.peers.Answering(int(item.Number))
	done := make(chan *archive.Held, len(others))
	for asked, failed := 0, 0; failed < len(others); {
		if asked < len(others) {
			go func(peer cluster.Peer) { done <- get(peer) }(others[asked])
			asked++
		}
		select {
		case held := <-done:
			if isRight(held) {
				s.fetched.Add(held.Size())
				return *held, nil
			}
			failed++
		case <-time.After(time.Second):
			if cmp.Or(unfollowed, tooThin) != nil && len(s.peers.Answering(0)) <= failed {
				return lastResort(), nil
			}
		}
	}
	if item.Number > 0 && item.Hash != (store.Digest{}) && unfollowed == nil {
		if held := (archive.Held{Data: s.archive.FindAside(item)}); isRight(&held) {
			return held, nil
		}
		if held := (archive.Held{Data: s.archive.FindCold(ctx, item)}); isRight(&held) {
			return held, nil
		}
	}
	if cmp.Or(unfollowed, tooThin) != nil {
		return lastResort(), nil
	}
	return archive.Held{}, errNotAtHand(item)
}

func errNotAtHand(item archive.Item) error {
	return fmt.Errorf("no store that answers has item %d %x: put it back, or see `store give-up`", item.Number, item.Hash)
}

// allCopies returns the other stores' copies of a segment. It also fails, unless each of them has answered.
func (s *Syncer) allCopies(ctx context.Context, segment archive.Item) (copies []archive.Held, unheard error) {
	others := s.peers.Answering(0)
	if len(others) < s.peers.Count-1 {
		unheard = errNotAtHand(segment)
	}
	for _, peer := range others {
		if held, err := callPeer(ctx, s, FetchCall, peer, segment); err == nil && held.Is(segment) {
			copies = append(copies, held)
		} else if !errors.Is(err, archive.ErrMissing) {
			unheard = errNotAtHand(segment)
		}
	}
	return copies, unheard
}

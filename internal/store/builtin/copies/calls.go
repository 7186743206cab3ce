package copies

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/peers"
)

// The calls by which stores copy segments and blobs to each other. Each is answered by the method
// whose name it has. FetchCall and FindCall need no common incarnation, since they ask by hash.
var (
	StageCall = rpc.Method[Staging, builtin.None]{Path: "/peer/stage", Callers: peers.StoresOnly, MaxRequest: maxItem}
	HoldCall  = rpc.Method[[]store.Digest, builtin.None]{Path: "/peer/hold", Callers: peers.StoresOnly}
	FetchCall = rpc.Method[archive.Item, []byte]{Path: "/peer/fetch", Callers: peers.StoresOnly, MaxReply: maxItem}
	FindCall  = rpc.Method[FindRequest, store.Head]{Path: "/peer/find", Callers: peers.StoresOnly}
)

const (
	maxItem  = store.MaxSegment + 1<<10
	callTime = time.Minute
)

// A Staging is a segment that may yet be committed or, with Number zero, a blob.
type Staging struct {
	Number uint64
	Data   []byte
}

// A FindRequest asks which segment has a number, on the chain that leads to a head.
type FindRequest struct {
	Chain  store.Head
	Number uint64
}

func (s *Syncer) Stage(_ context.Context, staging Staging) (builtin.None, error) {
	return builtin.None{}, s.archive.Stage(staging.Number, staging.Data)
}

// Hold returns once this store has sound copies of the blobs.
func (s *Syncer) Hold(ctx context.Context, blobs []store.Digest) (none builtin.None, _ error) {
	for _, hash := range blobs {
		if _, err := s.archive.Get(archive.Item{Hash: hash}); err != nil {
			if err := s.restore(ctx, archive.Item{Hash: hash}); err != nil {
				return none, err
			}
		}
	}
	return none, nil
}

func (s *Syncer) Fetch(_ context.Context, item archive.Item) ([]byte, error) {
	return s.archive.Get(item)
}

func (s *Syncer) Find(_ context.Context, r FindRequest) (store.Head, error) {
	if head, err := s.archive.Find(r.Chain.Number); err != nil || head != r.Chain {
		return store.Head{}, fmt.Errorf("a store that was asked does not have segment %d yet", r.Chain.Number)
	}
	return s.archive.Find(r.Number)
}

// StageOnMajority returns once a majority have a copy on disk. See state.Barrier for when those count.
func (s *Syncer) StageOnMajority(ctx context.Context, staging Staging) error {
	return onMajority(ctx, s, StageCall, s.Stage, staging)
}

// HoldOnMajority returns once a majority have sound copies of the blobs.
func (s *Syncer) HoldOnMajority(ctx context.Context, blobs []store.Digest) error {
	return onMajority(ctx, s, HoldCall, s.Hold, blobs)
}

// onMajority makes a call on every store, and returns once a majority have done it.
func onMajority[Request any](
	ctx context.Context, s *Syncer, m rpc.Method[Request, builtin.None],
	local func(context.Context, Request) (builtin.None, error), request Request,
) error {
	done, call := make(chan error, s.peers.Count), m.Prepare(&request)
	for i, peer := range s.peers.Stores() {
		go func() {
			// The slower stores are left to finish, or they would have to fetch it again.
			ctx, cancel := context.WithTimeout(s.life, callTime)
			defer cancel()
			var err error
			if i == s.peers.Self {
				_, err = local(ctx, request)
			} else {
				_, err = call(ctx, s.peers, peer)
			}
			done <- err
		}()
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
	data, err := s.fromPeers(ctx, item)
	if err != nil {
		return err
	}
	return s.archive.Put(item.Number, data)
}

// fromPeers asks the other stores in turn for an item, not waiting long for one
// that is silent. With no hash, it asks for the committed segment of that number.
func (s *Syncer) fromPeers(ctx context.Context, item archive.Item) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	get := func(peer cluster.Peer) *[]byte {
		if item.Hash == (store.Digest{}) {
			data, _ := builtin.SegmentCall.Call(ctx, s.peers, peer, &item.Number)
			return data
		}
		if data, err := FetchCall.Call(ctx, s.peers, peer, &item); err == nil && sha256.Sum256(*data) == item.Hash {
			return data
		}
		return nil
	}
	others := s.peers.Answering(int(item.Number))
	done := make(chan *[]byte, len(others))
	for asked, failed := 0, 0; failed < len(others); {
		if asked < len(others) {
			go func(peer cluster.Peer) { done <- get(peer) }(others[asked])
			asked++
		}
		select {
		case data := <-done:
			if data != nil {
				s.fetched.Add(int64(len(*data)))
				return *data, nil
			}
			failed++
		case <-time.After(time.Second):
		}
	}
	return nil, errNotAtHand(item)
}

func errNotAtHand(item archive.Item) error {
	return fmt.Errorf("no store that answers has item %d %x", item.Number, item.Hash)
}

// ErrLost means that a majority of the stores say that they lack something, and no other gives it. For something
// that was committed, this happens only if a majority of the disks have been lost.
var ErrLost = errors.New("a majority of the stores lack it")

// SecureChain keeps copies of the segments after start, up to head, or returns ErrLost.
func (s *Syncer) SecureChain(ctx context.Context, head, start store.Head) error {
	_, err := s.secureBack(ctx, head, start.Number)
	return err
}

// ErrUnlinked means that no chain of hashes leads from a segment back to the ones that are known to be committed.
var ErrUnlinked = errors.New("put back what is missing, or move aside the files that are of another history")

// Link is SecureChain for a head that nothing vouches for, which must not be wanted until this has succeeded.
// It returns ErrUnlinked if a segment of the chain is lost, or the chain does not lead to start.
func (s *Syncer) Link(ctx context.Context, head, start store.Head) error {
	switch reached, err := s.secureBack(ctx, head, start.Number); {
	case errors.Is(err, ErrLost), err == nil && reached != start:
		return fmt.Errorf("the file of segment %d follows a segment %d that no store gives: %w", reached.Number+1, reached.Number, ErrUnlinked)
	default:
		return err
	}
}

// secureBack follows a chain back to a number, and returns how far it got.
func (s *Syncer) secureBack(ctx context.Context, head store.Head, number uint64) (store.Head, error) {
	for head.Number > number {
		data, err := s.secure(ctx, head)
		if err != nil {
			return head, err
		}
		if head, err = parentOf(head, data); err != nil {
			return head, err
		}
	}
	return head, nil
}

// SecureBlobs keeps copies of some blobs, or returns ErrLost.
func (s *Syncer) SecureBlobs(ctx context.Context, blobs []store.Digest) error {
	for _, hash := range blobs {
		if !s.archive.HasBlob(hash) {
			if _, err := s.secure(ctx, archive.Item{Hash: hash}); err != nil {
				return err
			}
		}
	}
	return nil
}

// silentTime is how long secure waits for a store that did not answer the last survey.
const silentTime = 3 * time.Second

func (s *Syncer) secure(ctx context.Context, item archive.Item) ([]byte, error) {
	if data, err := s.archive.Get(item); err == nil {
		return data, nil
	}
	// The last survey may be from before a store started. So if those that answered it leave a doubt, the rest are asked too.
	asking := s.peers.Answering(0)
	answered := len(asking)
	for i, peer := range s.peers.Stores() {
		if i != s.peers.Self && !slices.ContainsFunc(asking, func(p cluster.Peer) bool { return p.Name == peer.Name }) {
			asking = append(asking, peer)
		}
	}
	lacking := 1
	for i, peer := range asking {
		ctx := ctx
		if i >= answered {
			if lacking >= s.peers.Majority() {
				break
			}
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, silentTime)
			defer cancel()
		}
		data, err := FetchCall.Call(ctx, s.peers, peer, &item)
		if err == nil {
			return *data, s.archive.Stage(item.Number, *data)
		}
		if errors.Is(err, archive.ErrMissing) {
			lacking++
		}
	}
	if lacking < s.peers.Majority() {
		return nil, errNotAtHand(item)
	}
	return nil, ErrLost
}

// OnChain returns how many of this store's segments are on the chain that leads to a peer's head.
func (s *Syncer) OnChain(ctx context.Context, peer cluster.Peer, chain store.Head) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	head, _ := s.archive.Head()
	var failure error
	count := sort.Search(int(min(head.Number, chain.Number)), func(i int) bool {
		number := uint64(i + 1)
		own, err := s.archive.Find(number)
		theirs, peerErr := FindCall.Call(ctx, s.peers, peer, &FindRequest{chain, number})
		failure = errors.Join(failure, err, peerErr)
		return failure != nil || own != *theirs
	})
	return uint64(count), failure
}

func parentOf(head store.Head, data []byte) (store.Head, error) {
	parent, err := store.ParseParent(data)
	return store.Head{Number: head.Number - 1, Hash: parent}, err
}

package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
)

// ErrLost means that a majority of the stores say that they lack something, and no other answers. For something
// that was committed, this happens only if a majority of the disks have been lost.
var ErrLost = errors.New("a majority of the stores lack it")

// A Search tells what is lost from what has yet to be copied. It is for one attempt.
type Search struct {
	*Syncer
	// MustAnswer says, by their indexes, which stores must have answered before anything counts as lost.
	MustAnswer []bool
	answering  func() []cluster.Peer
}

// NewSearch returns a search that finds out for itself which stores answer, when it first needs them. The last survey
// won't do, since it may be from before a store started.
func (s *Syncer) NewSearch(ctx context.Context) Search {
	return Search{Syncer: s, answering: sync.OnceValue(func() []cluster.Peer { return s.peers.AnsweringNow(ctx) })}
}

// NewSearchOfAll is NewSearch, for which nothing is lost while any store is silent.
func (s *Syncer) NewSearchOfAll(ctx context.Context) Search {
	search := s.NewSearch(ctx)
	search.MustAnswer = slices.Repeat([]bool{true}, s.peers.Count)
	return search
}

// Lost is the part of an inventory of which ErrLost holds.
type Lost struct {
	Segment bool
	Files   []store.ModelKey
	Pieces  []store.Digest
}

// Secure keeps copies of all that an inventory names, but for the segments up to start, and returns what it could not.
func (s Search) Secure(ctx context.Context, inventory archive.Inventory, start store.Head) (lost Lost, failure error) {
	isLost := func(_ any, err error) bool {
		if !errors.Is(err, ErrLost) {
			failure = cmp.Or(failure, err)
		}
		return errors.Is(err, ErrLost)
	}
	lost.Segment = isLost(s.secureBack(ctx, inventory.Head, start.Number))
	for _, file := range inventory.Files {
		for _, hash := range file.Blobs {
			if failure == nil && !s.archive.HasBlob(hash) && isLost(s.secure(ctx, archive.Item{Hash: hash})) {
				lost.Files = append(lost.Files, file.File)
			}
		}
	}
	for _, hash := range inventory.Pieces {
		if failure == nil && !s.archive.HasPiece(hash) && isLost(s.find(ctx, archive.Item{Hash: hash}, s.archive.PutPiece)) {
			lost.Pieces = append(lost.Pieces, hash)
		}
	}
	lost.Files = slices.Compact(lost.Files)
	return lost, failure
}

// LostBlobs returns those of some blobs or pieces that every store says it lacks.
func (s *Syncer) LostBlobs(ctx context.Context, hashes []store.Digest) (lost []store.Digest, _ error) {
	search, damage := s.NewSearchOfAll(ctx), s.archive.Damage()
	for _, hash := range hashes {
		if item := (archive.Item{Hash: hash}); !s.archive.HasBlob(hash) && !s.archive.HasPiece(hash) || slices.Contains(damage, item) {
			if _, err := search.find(ctx, item, func([]byte) error { return nil }); errors.Is(err, ErrLost) {
				lost = append(lost, hash)
			}
		}
	}
	return lost, nil
}

// Recover finds a file that the state lacks in the archives' lists, and returns once a majority hold its blobs. It is only for a
// file that is the same in every history. It returns ErrLost if no store that answers has it.
func (s Search) Recover(ctx context.Context, file store.ModelKey) (store.FileBlobs, error) {
	list := store.FileBlobs{File: file}
	list.Blobs, _ = s.Listed(ctx, file)
	for others := s.answering(); len(list.Blobs) == 0; others = others[1:] {
		if len(others) == 0 {
			return list, ErrLost
		}
		var err error
		if list.Blobs, err = callPeer(ctx, s.Syncer, ListedCall, others[0], file); err != nil {
			return list, err
		}
	}
	for _, hash := range list.Blobs {
		if _, err := s.secure(ctx, archive.Item{Hash: hash}); err != nil {
			return list, err
		}
	}
	return list, s.HoldOnMajority(ctx, list.Blobs)
}

// await returns once the syncer has fetched all that lacking lists. It returns ErrLost if that holds of all that are left.
func (s Search) await(ctx context.Context, lacking func() []archive.Item) error {
	mayCome := func(item archive.Item) bool {
		_, err := s.find(ctx, item, func([]byte) error { return nil })
		return !errors.Is(err, ErrLost)
	}
	for {
		left, pause := lacking(), 20*time.Millisecond
		if len(left) == 0 {
			return nil
		}
		if s.Obstacle() != "" { // or else they are on their way
			if pause = 200 * time.Millisecond; !slices.ContainsFunc(left, mayCome) && len(lacking()) > 0 {
				return ErrLost
			}
		}
		if !process.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// AwaitRepairs returns once the scrub has had its first turn, and all that is known to be damaged has been replaced or is lost.
func (s Search) AwaitRepairs(ctx context.Context) error {
	for !s.scrubbed.Load() {
		if !process.Sleep(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
	return UnlessLost(s.await(ctx, s.archive.Damage))
}

// UnlessLost is for a caller that does without what is lost, since waiting would not bring it back.
func UnlessLost(err error) error {
	if errors.Is(err, ErrLost) {
		return nil
	}
	return err
}

// ErrUnlinked means that no chain of hashes leads from a segment back to the ones that are known to be committed.
var ErrUnlinked error = &rpc.Error{Code: "unlinked", Message: "put back what is missing, or move aside the files that are of another history"}

// Link secures the chain of a head that nothing vouches for, which must not be wanted until this has succeeded.
// It returns ErrUnlinked if a segment of the chain is lost, or the chain does not lead to start.
func (s Search) Link(ctx context.Context, head, start store.Head) error {
	switch reached, err := s.secureBack(ctx, head, start.Number); {
	case errors.Is(err, ErrLost), err == nil && reached != start:
		return fmt.Errorf("the file of segment %d follows a segment %d that no store gives: %w", reached.Number+1, reached.Number, ErrUnlinked)
	default:
		return err
	}
}

// secureBack follows a chain back to a number, and returns how far it got.
func (s Search) secureBack(ctx context.Context, head store.Head, number uint64) (store.Head, error) {
	for head.Number > number {
		held, err := s.secure(ctx, head)
		if err != nil {
			return head, err
		}
		if head, err = held.Parent(head); err != nil {
			return head, err
		}
	}
	return head, nil
}

func (s Search) secure(ctx context.Context, item archive.Item) (archive.Held, error) {
	return s.find(ctx, item, func(data []byte) error { return s.archive.Stage(item.Number, data) })
}

// find gives keep what it has from a peer, unless that is in the cold bucket, which no store takes with it.
// It returns ErrLost only on definite answers. A store that fails in any other way may have the last copy.
func (s Search) find(ctx context.Context, item archive.Item, keep func([]byte) error) (archive.Held, error) {
	held, doubt := s.archive.Get(item)
	if doubt == nil {
		return held, nil
	}
	if errors.Is(doubt, archive.ErrMissing) {
		doubt = nil
	}
	for _, peer := range s.answering() {
		fetched, err := FetchCall.Call(ctx, s.peers, peer, &item)
		if err == nil && fetched.Stubs != nil {
			return *fetched, nil
		} else if err == nil {
			return *fetched, keep(fetched.Data)
		}
		if !errors.Is(err, archive.ErrMissing) {
			doubt = fmt.Errorf("%s may have the last copy of a file: %w", peer.Name, err)
		}
	}
	for i, peer := range s.peers.Stores() {
		answers := i == s.peers.Self || slices.ContainsFunc(s.answering(), func(p cluster.Peer) bool { return p.Name == peer.Name })
		if !answers && i < len(s.MustAnswer) && s.MustAnswer[i] {
			doubt = fmt.Errorf("%s may have the last copy of a file, and does not answer: start it, or go on again without it", peer.Name)
		}
	}
	if 1+len(s.answering()) < s.peers.Majority() {
		return held, errNotAtHand(item)
	}
	return held, cmp.Or(doubt, ctx.Err(), ErrLost)
}

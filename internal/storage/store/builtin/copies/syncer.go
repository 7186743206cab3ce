// Package copies keeps a store's archive whole, by copying segments and blobs between the stores.
//
// It promises that the archive comes to hold all that it has been told is committed, that segments enter it in
// order, and that damage is repaired from a peer. It works whether or not the store votes. It imports packages
// archive, peers, incarnation, builtin, store, rpc and cluster.
package copies

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

var (
	errDiverged = errors.New("this store's archive holds outcomes that the cluster does not have: " +
		"move its data folder aside, and keep it")
	errMoved = errors.New("the store has entered another incarnation")
)

// A Syncer is safe for concurrent use.
type Syncer struct {
	archive *archive.Archive
	peers   *peers.Set
	log     *slog.Logger
	life    context.Context // work that outlasts its call belongs to it

	// The log and the loose files, which are the blobs and pieces, each have a loop. So a file that is missing holds up no segment.
	logLoop, looseLoop loop

	replayed chan struct{} // closed once the archive has read what it had on disk
	leapt    time.Time     // when leap last ended. It needs logLoop.working

	savingKeyring sync.Mutex
	stragglers    stragglers
	ahead         waitingBodies
	writing       *semaphore.Weighted // the bytes that are being staged

	scrubbed, diverged atomic.Bool
	filesSuspect       atomic.Bool // asks for the saved list of model files to be read again
	fetched            atomic.Int64

	mu     sync.Mutex
	target archive.Inventory
}

// New returns a syncer. Run starts its background work, and the end of life stops all of its work.
func New(life context.Context, a *archive.Archive, others *peers.Set, log *slog.Logger) *Syncer {
	return &Syncer{
		archive: a, peers: others, log: log, life: life, writing: semaphore.NewWeighted(maxItem),
		logLoop: loop{wake: make(chan struct{}, 1)}, looseLoop: loop{wake: make(chan struct{}, 1)},
		replayed: make(chan struct{}), target: archive.Inventory{Files: a.Files(), Keyring: a.Keyring()},
	}
}

// Wanted returns all that is known to be committed.
func (s *Syncer) Wanted() archive.Inventory {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.target
}

// Want tells the syncer of something that was committed in an incarnation.
func (s *Syncer) Want(in incarnation.Record, inventory archive.Inventory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in != s.peers.Incarnation() {
		return
	}
	if inventory.Head.Number > s.target.Head.Number {
		s.target.Head = inventory.Head
		s.archive.Announce(inventory.Head)
	}
	if inventory.Revision > s.target.Revision {
		s.target.Files, s.target.Pieces, s.target.Revision = inventory.Files, inventory.Pieces, inventory.Revision
		s.looseLoop.signal()
	}
	if inventory.Keyring.Serial > 0 && !s.target.Keyring.Replaces(inventory.Keyring) {
		s.target.Keyring = inventory.Keyring
	}
	s.logLoop.signal()
}

func (s *Syncer) announce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.archive.Announce(s.target.Head)
}

// Head returns the end of the archive, once that has read what it had on disk.
func (s *Syncer) Head(ctx context.Context) (store.Head, error) {
	select {
	case <-s.replayed:
		head, _ := s.archive.Head()
		return head, nil
	case <-ctx.Done():
		return store.Head{}, ctx.Err()
	}
}

// Last is Head, or the last sound segment if that lies beyond a gap. Call Head first.
func (s *Syncer) Last() (store.Head, error) { return s.archive.Last() }

// LastCommitted returns the last segment beyond a gap that this incarnation has committed, as archive.LastOf does.
func (s *Syncer) LastCommitted() store.Head {
	in := s.peers.Incarnation()
	return s.archive.LastOf(in.Public(), in.Start.Number)
}

// Obstacle says why the last attempt to complete the archive failed, if it did.
func (s *Syncer) Obstacle() string {
	return strings.TrimSpace(s.logLoop.lastFailure() + "\n" + s.looseLoop.lastFailure())
}

// Reach returns the end of the archive, once it has a segment that is wanted.
func (s *Syncer) Reach(ctx context.Context, number uint64) (store.Head, error) {
	return await(ctx, s.archive.Head, number)
}

// AwaitAnnounced is Reach for a caller that needs the segments, and not the index. It returns the last one's number.
func (s *Syncer) AwaitAnnounced(ctx context.Context, number uint64) (uint64, error) {
	head, err := await(ctx, s.archive.AnnouncedHead, number)
	return head.Number, err
}

func await(ctx context.Context, latest func() (store.Head, <-chan struct{}), number uint64) (store.Head, error) {
	for {
		head, grown := latest()
		if head.Number >= number {
			return head, nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return head, ctx.Err()
		}
	}
}

// Announced returns that of the archive, once the segment has been announced.
func (s *Syncer) Announced(ctx context.Context, number uint64) (archive.Decided, error) {
	if _, err := s.AwaitAnnounced(ctx, number); err != nil {
		return archive.Decided{}, err
	}
	return s.archive.Announced(ctx, number)
}

// Decided returns that of a segment that is wanted, once the archive has it.
func (s *Syncer) Decided(ctx context.Context, number uint64) (archive.Decided, error) {
	if _, err := s.Reach(ctx, number); err != nil {
		return archive.Decided{}, err
	}
	return s.archive.Decided(ctx, number)
}

// Heading is Decided for the heading alone.
func (s *Syncer) Heading(ctx context.Context, number uint64) (store.Heading, error) {
	if _, err := s.Reach(ctx, number); err != nil {
		return store.Heading{}, err
	}
	headings, err := s.archive.Headings(number, 1)
	if err != nil {
		return store.Heading{}, err
	}
	return headings[0], nil
}

// Lookup returns each key's outcome. Those that are Absent have none in the segments up to
// checked, which is at least atLeast.
func (s *Syncer) Lookup(ctx context.Context, keys []store.Key, atLeast uint64) (_ []store.Status, checked uint64, _ error) {
	for {
		if _, err := s.Reach(ctx, atLeast); err != nil {
			return nil, 0, err
		}
		// The index may have been thrown away in between.
		statuses, head, err := s.archive.Lookup(keys)
		if err != nil || head.Number >= atLeast {
			return statuses, head.Number, err
		}
	}
}

// AwaitAll returns once the archive holds all of an inventory that was committed in an incarnation, and is still wanted.
// It returns ErrLost once the archive lacks only blobs and pieces that no store has.
func (s *Syncer) AwaitAll(ctx context.Context, in incarnation.Record, inventory archive.Inventory) error {
	s.Want(in, inventory)
	if _, err := s.Reach(ctx, inventory.Head.Number); err != nil {
		return err
	}
	own, err := s.archive.Find(inventory.Head.Number)
	switch {
	case err != nil:
		return err
	case in != s.peers.Incarnation():
		return errMoved
	case own != inventory.Head:
		return s.Diverge()
	}
	left := append(inventory.Blobs(), inventory.Pieces...)
	return s.NewSearchOfAll(ctx).await(ctx, func() (lacking []archive.Item) {
		left = slices.DeleteFunc(left, func(hash store.Digest) bool { return s.archive.HasPiece(hash) || s.archive.HasBlob(hash) })
		now, wanted := s.Wanted(), map[store.Digest]bool{}
		for _, hash := range append(now.Blobs(), now.Pieces...) {
			wanted[hash] = true
		}
		for _, hash := range left {
			if wanted[hash] {
				lacking = append(lacking, archive.Item{Hash: hash})
			}
		}
		return lacking
	})
}

// Diverge records that the archive has segments that are not in its incarnation's log. That happens only if a
// majority of the stores were rolled back unnoticed, and only an operator can decide what to keep.
func (s *Syncer) Diverge() error {
	if !s.diverged.Swap(true) {
		s.log.Error(errDiverged.Error())
	}
	return errDiverged
}

// Diverged returns an error after Diverge. The store must then answer nothing.
func (s *Syncer) Diverged() error {
	if s.diverged.Load() {
		return errDiverged
	}
	return nil
}

// Sound reports whether the scrub has had its first turn, and the archive has no known damage.
func (s *Syncer) Sound() bool { return s.scrubbed.Load() && s.archive.Sound() }

// FarBehind reports whether the archive lacks more of the committed segments than one round of fetching brings.
func (s *Syncer) FarBehind() bool {
	announced, _ := s.archive.AnnouncedHead()
	return s.Wanted().Head.Number > announced.Number+fetchAtOnce
}

// Fetched returns the bytes that have come from other archives, to catch up or to repair.
func (s *Syncer) Fetched() int64 { return s.fetched.Load() }

package copies

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
)

// Run catches up, repairs, scrubs, thins and moves, until the syncer's life ends.
func (s *Syncer) Run() {
	ctx := s.life
	for more := true; more && ctx.Err() == nil; {
		more, _ = s.archive.Advance()
	}
	s.archive.EnterReturned(ctx, nil) // or else enterReturned does
	close(s.replayed)
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { s.scrub(ctx) })
	background.Go(func() { s.age(ctx) })
	background.Go(func() { s.replaceLost(ctx) })
	background.Go(func() { s.enterReturned(ctx) })
	background.Go(func() { watchBackups(ctx) })
	if s.archive.Tier() != nil {
		background.Go(func() { s.watchCold(ctx) })
	}

	var saved []builtin.FileBlobs
	background.Go(func() { s.looseLoop.run(ctx, s.log, func() error { return s.fetchLoose(ctx, &saved) }) })
	s.logLoop.run(ctx, s.log, func() error { return s.extendLog(ctx) })
}

// extendLog makes one attempt at all the segments that are wanted, and at the keyring, which comes first.
func (s *Syncer) extendLog(ctx context.Context) error {
	// An index that is rebuilt must come back as far as it was, even with no quorum.
	head, _ := s.archive.Head()
	s.Want(s.peers.Incarnation(), archive.Inventory{Head: head})
	<-s.logLoop.wake
	target := s.Wanted()
	err := s.archive.Mend()
	if err != nil || s.Diverged() != nil {
		return err
	}
	unsaved := s.saveKeyring()
	if err = s.convert(ctx, target.Keyring.Disposal); err == nil && s.Diverged() == nil {
		err = errors.Join(s.catchUp(ctx, target.Head), s.repairSegments(ctx, target.Head))
		s.archive.DropStaged()
	}
	return errors.Join(unsaved, err)
}

// fetchAtOnce is how many segments are fetched at once, by a store that is further behind than it has staged.
const fetchAtOnce = 16

func (s *Syncer) catchUp(ctx context.Context, target store.Head) error {
	for fetchedAt := ^uint64(0); ctx.Err() == nil; {
		head, _ := s.archive.Head()
		if head.Number >= target.Number {
			return nil
		}
		if s.worthLeaping(head, target) && time.Since(s.leapt) > time.Minute {
			err := s.leap(ctx, head, target)
			s.log.Info("tried to copy a peer's index", "had_segments", head.Number, "error", err)
			s.leapt = time.Now()
			continue
		}
		advanced, err := s.archive.Advance()
		switch {
		case err != nil:
			return err
		case advanced:
		case target.Number-head.Number > fetchAtOnce && fetchedAt != head.Number:
			fetchedAt = head.Number
			s.fetchAfter(ctx, head.Number)
		default:
			if err := s.walkBack(ctx, target, head); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// fetchAfter gets the next segments by their numbers, up to the first that no peer has. A peer serves a segment by
// its number only if it is committed.
func (s *Syncer) fetchAfter(ctx context.Context, head uint64) {
	var items [fetchAtOnce]archive.Item
	fetch := func(i int) {
		number := head + 1 + uint64(i)
		if held, err := s.fromPeers(ctx, archive.Item{Number: number}); held.Stubs != nil {
			s.archive.PutStubs(held.Stubs) // if that fails, so does walkBack
		} else if err == nil && s.archive.Stage(number, held.Data) == nil {
			items[i] = store.BlobOf(number, held.Data)
		}
	}
	var wg sync.WaitGroup
	fetch(0) // which brings up to a hundred, if they are cold
	for i := 1; i < len(items) && items[0].Number > 0; i++ {
		wg.Go(func() { fetch(i) })
	}
	wg.Wait()
	for _, item := range items {
		if item.Number == 0 || s.archive.Promote(item) != nil {
			return
		}
	}
}

// walkBack gets the segments after head by following parent hashes back from target. Asking by hash also finds a
// segment that is only staged, which the newest may be on every store. If one is not to be had, the later ones are
// served all the same. The earlier ones are served only if its damaged file still vouches for them.
func (s *Syncer) walkBack(ctx context.Context, target, head store.Head) error {
	var chain []store.Head
	for target.Number > head.Number {
		held, err := s.archive.Get(target)
		if err != nil {
			if held, err = s.fromPeers(ctx, target); err != nil {
				damaged := slices.Contains(s.archive.Damage(), target)
				for _, later := range chain {
					if damaged { // the gap may be for good, and the notice that gives it up comes after it
						s.archive.Promote(later) // which fails unless it is staged
					}
					err = cmp.Or(s.archive.IndexBeyond(later), err)
				}
				return cmp.Or(s.archive.IndexBefore(target), err)
			}
			if held.Stubs != nil {
				err = s.archive.PutStubs(held.Stubs)
			} else {
				err = s.archive.Stage(target.Number, held.Data)
			}
			if err != nil {
				return err
			}
		}
		chain = append(chain, target)
		if target, err = held.Parent(target); err != nil {
			return err
		}
	}
	if target != head {
		return s.Diverge()
	}
	for _, segment := range slices.Backward(chain) {
		// One that is not staged is in its place already.
		if err := s.archive.Promote(segment); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// repairSegments fetches those that are damaged. It stops early if the log has grown, since calls may be waiting for the index.
func (s *Syncer) repairSegments(ctx context.Context, target store.Head) (failure error) {
	for _, item := range s.archive.Damage() {
		if item.Number == 0 {
			continue
		}
		if failure = cmp.Or(s.restore(ctx, item), failure); s.Wanted().Head != target {
			break
		}
	}
	return failure
}

// fetchLoose makes one attempt at the blobs and the pieces, and at the list of model files, of which saved is the last that was written.
func (s *Syncer) fetchLoose(ctx context.Context, saved *[]builtin.FileBlobs) error {
	target := s.Wanted()
	if s.filesSuspect.Swap(false) {
		*saved = s.archive.Files()
	}
	// With no revision the list is only what could be read at the start, and an empty one is no news.
	if known := target.Revision > 0 || target.Files != nil; known && !reflect.DeepEqual(*saved, target.Files) && s.archive.SaveFiles(target.Files) == nil {
		*saved = target.Files
	}
	if s.Diverged() != nil {
		return nil
	}
	return errors.Join(s.repairBlobs(ctx, target), s.fetchPieces(ctx, target))
}

// repairBlobs fetches those that are damaged or missing.
func (s *Syncer) repairBlobs(ctx context.Context, target archive.Inventory) (failure error) {
	items := slices.DeleteFunc(s.archive.Damage(), func(item archive.Item) bool { return item.Number > 0 })
	for _, hash := range target.Blobs() {
		if !s.archive.HasBlob(hash) {
			items = append(items, archive.Item{Hash: hash})
		}
	}
	for _, item := range items {
		err := s.restore(ctx, item)
		if now := s.Wanted(); err != nil && now.Revision > 0 && !slices.Contains(now.Blobs(), item.Hash) {
			err = s.archive.SetAside(item) // nothing names it, so no other store need have it
		}
		failure = cmp.Or(err, failure)
	}
	return failure
}

// scrub takes half of the time until it has read all of the archive, and from then on 1%, or up to 10% if that is slow.
func (s *Syncer) scrub(ctx context.Context) {
	for {
		var read int64
		took := process.Time(func() { read = s.archive.Scrub(ctx) })
		s.scrubbed.Store(true)
		s.filesSuspect.Store(true)
		s.logLoop.signal()
		s.looseLoop.signal()
		pause := took
		if s.archive.Checked() {
			pause = scrubPause(took, read)
		}
		if !process.Sleep(ctx, pause) {
			return
		}
	}
}

// scrubPause is at most a second for each 4 MB, so that a scrub that met a busy moment does not put off the next one a hundredfold.
// It is never under ten times the scrub's own time, for a disk that is always slow.
func scrubPause(took time.Duration, read int64) time.Duration {
	return max(5*time.Second, 10*took, min(100*took, time.Duration(read/4e6)*time.Second))
}

package copies

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
)

// Run catches up, repairs and scrubs, until the syncer's life ends.
func (k *Syncer) Run() {
	ctx := k.life
	for more := true; more && ctx.Err() == nil; {
		more, _ = k.archive.Advance()
	}
	close(k.replayed)
	var scrubbing sync.WaitGroup
	defer scrubbing.Wait()
	scrubbing.Go(func() { k.scrub(ctx) })

	var saved []builtin.PartList
	var complaint string
	for ctx.Err() == nil {
		target, err := k.work(ctx)
		if k.partsSuspect.Swap(false) {
			saved = k.archive.Parts()
		}
		if !reflect.DeepEqual(saved, target.Parts) && k.archive.SaveParts(target.Parts) == nil {
			saved = target.Parts
		}
		if err != nil {
			if err.Error() != complaint && ctx.Err() == nil {
				complaint = err.Error()
				k.log.Warn("the archive is incomplete", "error", err)
			}
			process.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		complaint = ""
		select {
		case <-k.wake:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

// work makes one attempt at all that is wanted, and returns what that was.
func (k *Syncer) work(ctx context.Context) (archive.Inventory, error) {
	k.working.Lock()
	defer k.working.Unlock()
	// An index that is rebuilt must come back as far as it was, even with no quorum.
	head, _ := k.archive.Head()
	k.Want(k.peers.Incarnation(), archive.Inventory{Head: head})
	<-k.wake
	target := k.Wanted()
	err := k.archive.Mend()
	if err == nil && k.Diverged() == nil {
		err = errors.Join(k.catchUp(ctx, target.Head), k.repair(ctx, target))
		k.archive.DropStaged()
	}
	return target, err
}

// fetchAtOnce is how many segments are fetched at once, by a store that is further behind than it has staged.
const fetchAtOnce = 16

func (k *Syncer) catchUp(ctx context.Context, target store.Head) error {
	for fetchedAt := ^uint64(0); ctx.Err() == nil; {
		head, _ := k.archive.Head()
		if head.Number >= target.Number {
			return nil
		}
		advanced, err := k.archive.Advance()
		switch {
		case err != nil:
			return err
		case advanced:
		case target.Number-head.Number > fetchAtOnce && fetchedAt != head.Number:
			fetchedAt = head.Number
			k.fetchAfter(ctx, head.Number)
		default:
			if err := k.walkBack(ctx, target, head); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// fetchAfter gets the next segments by their numbers, up to the first that no peer has. A peer serves a segment by
// its number only if it is committed.
func (k *Syncer) fetchAfter(ctx context.Context, head uint64) {
	var items [fetchAtOnce]archive.Item
	var wg sync.WaitGroup
	for i := range items {
		wg.Go(func() {
			number := head + 1 + uint64(i)
			data, err := k.fromPeers(ctx, archive.Item{Number: number})
			if err == nil && k.archive.Stage(number, data) == nil {
				items[i] = archive.Item{Number: number, Hash: sha256.Sum256(data)}
			}
		})
	}
	wg.Wait()
	for _, item := range items {
		if item.Number == 0 || k.archive.Promote(item) != nil {
			return
		}
	}
}

// walkBack gets the segments after head by following parent hashes back from target. Asking by hash also finds a
// segment that is only staged, which the newest may be on every store.
func (k *Syncer) walkBack(ctx context.Context, target, head store.Head) error {
	var chain []store.Head
	for target.Number > head.Number {
		data, err := k.archive.Get(target)
		if err != nil {
			if data, err = k.fromPeers(ctx, target); err != nil {
				return err
			}
			if err := k.archive.Stage(target.Number, data); err != nil {
				return err
			}
		}
		chain = append(chain, target)
		if target, err = parentOf(target, data); err != nil {
			return err
		}
	}
	if target != head {
		return k.Diverge()
	}
	for _, segment := range slices.Backward(chain) {
		// One that is not staged is in its place already.
		if err := k.archive.Promote(segment); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// repair fetches what is damaged, and the chunks that are missing. It stops early
// if the log has grown, since calls may be waiting for that.
func (k *Syncer) repair(ctx context.Context, target archive.Inventory) (failure error) {
	items := k.archive.Damage()
	for _, hash := range target.Chunks() {
		if !k.archive.HasChunk(hash) {
			items = append(items, archive.Item{Hash: hash})
		}
	}
	for _, item := range items {
		if err := k.restore(ctx, item); err != nil {
			failure = err
		}
		if k.Wanted().Head != target.Head {
			break
		}
	}
	return failure
}

// scrub reads the whole archive at the start, and from then on about 1% of the time.
func (k *Syncer) scrub(ctx context.Context) {
	for {
		start := time.Now()
		k.archive.Scrub(ctx)
		k.scrubbed.Store(true)
		k.partsSuspect.Store(true)
		k.rouse()
		if !process.Sleep(ctx, max(5*time.Second, 100*time.Since(start))) {
			return
		}
	}
}

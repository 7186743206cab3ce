package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
)

var errDiverged = errors.New("this store's archive holds outcomes that the cluster went on without: " +
	"move its data folder aside, and keep it")

// A keeper brings the archive up to all that is known to be committed, and repairs
// it. It works whether or not etcd is on.
type keeper struct {
	n    *node
	wake chan struct{}
	// replayed is closed once the archive has read what it had on disk.
	replayed chan struct{}
	scrubbed atomic.Bool
	// partsSuspect asks for the saved list of parts to be read again.
	partsSuspect atomic.Bool

	// working is held while the archive's log is changed.
	working sync.Mutex

	mu     sync.Mutex
	target archive.Inventory
}

func newKeeper(n *node) *keeper {
	return &keeper{n: n, wake: make(chan struct{}, 1), replayed: make(chan struct{}), target: archive.Inventory{Parts: n.archive.Parts()}}
}

func (k *keeper) wanted() archive.Inventory {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.target
}

// want tells the keeper of something that was committed in an incarnation.
func (k *keeper) want(in incarnation.Record, inventory archive.Inventory) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if in != k.n.incarnation() {
		return
	}
	if inventory.Head.Number > k.target.Head.Number {
		k.target.Head = inventory.Head
	}
	if inventory.Revision > k.target.Revision {
		k.target.Parts, k.target.Revision = inventory.Parts, inventory.Revision
	}
	k.rouse()
}

func (k *keeper) rouse() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// rewind sets aside the segments after number keep, calls enter to change the store's incarnation, and
// forgets what the old one had committed. It returns how many segments it moved.
func (k *keeper) rewind(keep uint64, aside string, enter func() error) (int, error) {
	k.working.Lock()
	defer k.working.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.target = archive.Inventory{}
	moved, err := k.n.archive.Rewind(keep, aside)
	for more := err == nil; more; {
		more, err = k.n.archive.Advance()
	}
	if err != nil {
		return moved, err
	}
	return moved, enter()
}

// await returns once the archive holds the log up to a committed head.
func (k *keeper) await(ctx context.Context, head store.Head) error {
	return k.awaitIn(ctx, k.n.incarnation(), head)
}

func (k *keeper) awaitIn(ctx context.Context, in incarnation.Record, head store.Head) error {
	for {
		have, grown := k.n.archive.Head()
		if have == head {
			return nil
		}
		if have.Number >= head.Number {
			then, err := k.n.archive.Find(head.Number)
			if in != k.n.incarnation() {
				return errOvertaken
			}
			if err == nil && then != head {
				return k.diverge()
			}
			return err
		}
		k.want(in, archive.Inventory{Head: head})
		select {
		case <-grown:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// lookup is the archive's Lookup, complete at least to a committed head.
func (k *keeper) lookup(ctx context.Context, keys []store.Key, head store.Head) ([]store.Status, store.Head, error) {
	for {
		if err := k.await(ctx, head); err != nil {
			return nil, store.Head{}, err
		}
		// The index may have been thrown away in between.
		if statuses, checked, err := k.n.archive.Lookup(keys); err != nil || checked.Number >= head.Number {
			return statuses, checked, err
		}
	}
}

// awaitAll returns once the archive holds all of an inventory.
func (k *keeper) awaitAll(ctx context.Context, inventory committed) error {
	k.want(inventory.Incarnation, inventory.Inventory)
	if err := k.awaitIn(ctx, inventory.Incarnation, inventory.Head); err != nil {
		return err
	}
	for _, hash := range inventory.Chunks() {
		for !k.n.archive.HasChunk(hash) {
			if !cluster.Sleep(ctx, 20*time.Millisecond) {
				return ctx.Err()
			}
		}
	}
	return nil
}

func (k *keeper) diverge() error {
	if !k.n.diverged.Swap(true) {
		k.n.log.Error(errDiverged.Error())
	}
	return errDiverged
}

func (k *keeper) run(ctx context.Context) {
	a := k.n.archive
	for more := true; more && ctx.Err() == nil; {
		more, _ = a.Advance()
	}
	close(k.replayed)
	var saved []builtin.PartList
	var complaint string
	for ctx.Err() == nil {
		target, err := k.work(ctx)
		if k.partsSuspect.Swap(false) {
			saved = a.Parts()
		}
		if !reflect.DeepEqual(saved, target.Parts) && a.SaveParts(target.Parts) == nil {
			saved = target.Parts
		}
		if err == nil {
			complaint = ""
		} else if err.Error() != complaint && ctx.Err() == nil {
			complaint = err.Error()
			k.n.log.Warn("the archive is incomplete", "error", err)
		}
		if err != nil {
			cluster.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		select {
		case <-k.wake:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

// work makes one attempt at all that is wanted, and returns what that was.
func (k *keeper) work(ctx context.Context) (archive.Inventory, error) {
	k.working.Lock()
	defer k.working.Unlock()
	a := k.n.archive
	// An index that is rebuilt must come back as far as it was, even with no quorum.
	head, _ := a.Head()
	k.want(k.n.incarnation(), archive.Inventory{Head: head})
	<-k.wake
	target := k.wanted()
	err := a.Mend()
	if err == nil && !k.n.diverged.Load() {
		err = errors.Join(k.catchUp(ctx, target.Head), k.repair(ctx, target))
		a.DropStaged()
	}
	return target, err
}

// window is how many segments are fetched at once.
const window = 16

func (k *keeper) catchUp(ctx context.Context, target store.Head) error {
	for fetchedAt := ^uint64(0); ctx.Err() == nil; {
		head, _ := k.n.archive.Head()
		if head.Number >= target.Number {
			return nil
		}
		advanced, err := k.n.archive.Advance()
		switch {
		case err != nil:
			return err
		case advanced:
		case target.Number-head.Number > 2 && fetchedAt != head.Number:
			// Whatever the others serve by number is committed.
			fetchedAt = head.Number
			k.fetchWindow(ctx, head.Number+1, min(head.Number+window, target.Number))
		default:
			if err := k.walkBack(ctx, target, head); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// Segments enter the archive in order, so that a store that is stopped at any moment has no gap in its log.

// fetchWindow gets the committed segments from first to last, as far as they can be had.
func (k *keeper) fetchWindow(ctx context.Context, first, last uint64) {
	items := make([]archive.Item, last-first+1)
	var wg sync.WaitGroup
	for i := range items {
		wg.Go(func() {
			number := first + uint64(i)
			if data, err := k.n.fromPeers(ctx, archive.Item{Number: number}); err == nil && k.n.archive.Stage(number, data) == nil {
				items[i] = archive.Item{Number: number, Hash: sha256.Sum256(data)}
			}
		})
	}
	wg.Wait()
	for _, item := range items {
		if item.Number == 0 || k.n.archive.Promote(item) != nil {
			return
		}
	}
}

// walkBack gets the segments after head by following hashes down from target.
// That finds them even where they are only staged, as the newest may be everywhere.
func (k *keeper) walkBack(ctx context.Context, target, head store.Head) error {
	a := k.n.archive
	var chain []store.Head
	for target.Number > head.Number {
		data, err := a.Get(target)
		if err != nil {
			if data, err = k.n.fromPeers(ctx, target); err != nil {
				return err
			}
			if err := a.Stage(target.Number, data); err != nil {
				return err
			}
		}
		chain = append(chain, target)
		if target, err = parentOf(target, data); err != nil {
			return err
		}
	}
	if target != head {
		return k.diverge()
	}
	for _, segment := range slices.Backward(chain) {
		// One that is not staged is in its place already.
		if err := a.Promote(segment); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// repair fetches what is damaged, and the chunks that are missing. It stops early
// if the log has grown, since calls may be waiting for that.
func (k *keeper) repair(ctx context.Context, target archive.Inventory) (err error) {
	items := k.n.archive.Damage()
	for _, hash := range target.Chunks() {
		if !k.n.archive.HasChunk(hash) {
			items = append(items, archive.Item{Hash: hash})
		}
	}
	for _, item := range items {
		if e := k.n.restore(ctx, item); e != nil {
			err = e
		}
		if k.wanted().Head != target.Head {
			break
		}
	}
	return err
}

// scrub reads the whole archive at the start, and from then on about 1% of the time.
func (k *keeper) scrub(ctx context.Context) {
	<-k.replayed
	for {
		start := time.Now()
		k.n.archive.Scrub(ctx)
		k.scrubbed.Store(true)
		k.partsSuspect.Store(true)
		k.rouse()
		if !cluster.Sleep(ctx, max(scrubEvery, 100*time.Since(start))) {
			return
		}
	}
}

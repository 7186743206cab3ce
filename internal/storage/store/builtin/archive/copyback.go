package archive

// A restore from a locked backup gives a store only the stubs and the index, so that it can serve at once. Those stubs lead to the
// backup's packs. This file copies the segments back from there, newest first, while the store serves. They become files, or packs
// in the cluster's own cold bucket.
//
// A stub has the backup's whole address. So a peer that is given the stub can follow it, and recovery knows nothing of all this.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/diskspace"
)

// inBackupFile has the last segment whose stub may lead to a backup. If the file is lost, the scrub finds that segment again.
const inBackupFile = "in-backup"

// copyingBack is how far CopyBack has come.
type copyingBack struct {
	mu sync.Mutex
	// last is what inBackupFile has, or 0.
	last uint64
	// next is the segment in whose hundred CopyBack goes on. It passes over what it can't copy, and begins again from last.
	next uint64
	// trouble is why the last attempt failed.
	trouble error
}

// InBackup returns the last segment that may still be only in a backup, or 0, and why that has not been copied, if an attempt has failed.
func (a *Archive) InBackup() (last uint64, trouble error) {
	a.back.mu.Lock()
	defer a.back.mu.Unlock()
	return a.back.last, a.back.trouble
}

// noteInBackup is for a stub that is on disk. It ignores a failure to save, since the scrub comes by after each start.
func (a *Archive) noteInBackup(s *Stub) {
	a.back.mu.Lock()
	defer a.back.mu.Unlock()
	if s.Backup != nil && s.Number > a.back.last {
		a.back.last = s.Number
		checksummed.Save(a.dir.join(inBackupFile), a.back.last)
	}
}

var errNoRoom = errors.New("the disk has too little room left: give the cluster a cold tier, or larger disks")

// CopyBack copies one hundred, and reports whether there is more to do at once. copies returns the other stores' copies of a segment,
// which serve if the backup does not. CopyBack belongs to the goroutine that calls Move.
func (a *Archive) CopyBack(ctx context.Context, copies func(Item) []Held) (more bool) {
	b := &a.back
	b.mu.Lock()
	last, at := b.last, cmp.Or(b.next, b.last)
	b.mu.Unlock()
	if last == 0 {
		return false
	}
	err := errNoRoom
	if diskspace.Roomy(a.Dir()) {
		err = a.copyHundredBack(ctx, at, copies)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	before := max(at-at%cold.Hundred, 1) - 1
	switch {
	case err == nil && at == b.last:
		b.last, b.next, b.trouble = before, 0, nil
		if before == 0 {
			os.Remove(a.dir.join(inBackupFile))
		} else {
			checksummed.Save(a.dir.join(inBackupFile), before)
		}
	case err == nil:
		b.next = before
	case errors.Is(err, store.ErrColdLost): // which says nothing of the earlier packs
		b.next, b.trouble = before, err
	default:
		b.trouble = err
		return false
	}
	return before > 0
}

func (a *Archive) copyHundredBack(ctx context.Context, number uint64, copies func(Item) []Held) (failure error) {
	stubs, err := a.dir.stubs(number)
	if err != nil {
		return err
	}
	stubs = slices.DeleteFunc(stubs, func(s Stub) bool { return s.Backup == nil || a.dir.hasFile(s.Number) })
	for len(stubs) > 0 {
		count := 1
		for count < len(stubs) && stubs[count].leadsLike(&stubs[0]) {
			count++
		}
		segments, err := a.readWholePack(ctx, &stubs[0])
		if err == nil {
			err = a.checkNotThinner(stubs[:count], segments)
		}
		if err == nil {
			err = a.takePack(ctx, stubs[:count], segments)
		} else {
			err = a.takeFromPeers(ctx, stubs[:count], err, copies)
		}
		if err != nil && !errors.Is(err, store.ErrColdLost) {
			return err
		}
		stubs, failure = stubs[count:], cmp.Or(failure, err)
	}
	defer a.beginFiling()()
	return cmp.Or(a.dir.dropStubs(number, func(s Stub) bool { return s.Backup != nil && a.dir.hasFile(s.Number) }), failure)
}

// checkNotThinner refuses a later version of a pack that lacks rows which the restore brought back, as when the old cluster has gone on updating
// its backup. That version still serves its other rows, and a peer may have them all.
func (a *Archive) checkNotThinner(stubs []Stub, segments [][]byte) error {
	d := a.Keyring().Disposal
	for i, s := range stubs {
		deleted := store.Deleted(segments[s.Number-s.Pack.First])
		if !d.Covers(deleted) && !(kept{Heading: s.Heading, stub: &stubs[i]}).deleted().Covers(deleted) {
			return fmt.Errorf("%w rows of %s, which an update of the backup has deleted", store.ErrColdLost, s.Pack)
		}
	}
	return nil
}

// takePack takes some stubs of one pack, and all of that pack's segments. If those are due, they go straight to the cold bucket. Every
// store was restored with the same packs, so the first writes each, and the others only read it back.
func (a *Archive) takePack(ctx context.Context, stubs []Stub, segments [][]byte) error {
	a.aging.Lock()
	defer a.aging.Unlock()
	d, pack := a.Keyring().Disposal, stubs[0].Pack
	var own []kept
	var expired []expiry
	for i, s := range stubs {
		data, _ := d.Thin(segments[s.Number-pack.First])
		if own = append(own, kept{Heading: s.Heading, data: data}); !d.Expires(s.SegmentHeader) {
			continue
		}
		e, err := kept{stub: &stubs[i]}.entries()
		if err != nil {
			return err
		} else if !e.Expired {
			expired = append(expired, expiry{s.Heading, e})
		}
	}
	if err := a.forget(ctx, expired); err != nil { // first, since only the stubs say which entries are theirs
		return err
	}
	last := own[len(own)-1]
	if a.tier != nil {
		if err := refillOthers(ctx, a.tier, d, cold.Pack{First: pack.First, Last: store.Head{Number: last.Number}}, own); err != nil {
			return err
		}
		if len(own) == len(segments) && !a.tier.Due(last.Time).After(time.Now()) {
			return a.move(ctx, own)
		}
	}
	defer a.mayMove(pack.First)
	return a.replace(last.Head(), func() error {
		var writing errgroup.Group
		writing.SetLimit(copyWindow)
		for _, k := range own {
			writing.Go(func() error { return a.dir.writeSegment(k.Head(), k.data) })
		}
		return writing.Wait()
	})
}

// takeFromPeers is for the stubs of a pack that could not be read. It returns why not, unless each has another copy, or has been given up.
func (a *Archive) takeFromPeers(ctx context.Context, stubs []Stub, unread error, copies func(Item) []Held) (failure error) {
	for _, s := range stubs {
		switch isLost := errors.Is(unread, store.ErrColdLost); {
		case a.takeFullest(ctx, &s, a.otherCopies(ctx, &s, copies)) == nil:
		case !isLost:
			return unread
		case a.Keyring().GivenUp.Has(s.Number):
			failure = cmp.Or(failure, a.replace(s.Head(), func() error { return a.dir.bury(&s) }))
		default:
			failure = cmp.Or(failure, unread)
		}
	}
	return failure
}

// readWholePack does not wait for a backup that is silent.
func (a *Archive) readWholePack(ctx context.Context, s *Stub) ([][]byte, error) {
	tier, err := s.tier(nil)
	if err != nil {
		return nil, err
	} else if tier.Silent() {
		return nil, errSilent
	}
	segments, err := tier.ReadPack(ctx, s.Pack)
	if a.trouble.noteRead(ctx, s, err); err != nil {
		return nil, err
	}
	return segments, nil
}

// bury makes a segment's stub lead nowhere.
func (f folder) bury(s *Stub) error {
	e, unread := kept{stub: s}.entries()
	old, err := f.stubs(s.Number)
	if err := errors.Join(unread, err); err != nil {
		return err
	}
	return f.saveStubs(old, []Stub{lostStub(s.Heading, e)})
}

// A Restorer writes what a store needs of a locked backup's log into an archive's folder. It is safe for concurrent use.
type Restorer struct{ Dir string }

// PutStubs takes all of one hundred's.
func (r Restorer) PutStubs(stubs []Stub) error { return folder(r.Dir).saveStubs(nil, stubs) }

// Index is the folder for the files of an Indexer.
func (r Restorer) Index() string { return folder(r.Dir).join("index") }

// Finish follows the last PutStubs. A locked backup has no segment of format 1.
func (r Restorer) Finish(want Inventory) error {
	f := folder(r.Dir)
	if want.Keyring.Disposal.Converted > 0 {
		if err := durable.WriteFile(f.join(convertedFile), nil); err != nil {
			return err
		}
	}
	if want.Head.Number == 0 {
		return nil
	}
	if _, err := f.walk().readExactly(want.Head); err != nil {
		return err
	}
	return checksummed.Save(f.join(inBackupFile), want.Head.Number)
}

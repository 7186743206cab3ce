package archive

// A restore from a locked backup gives a store only the stubs and the index, so that it can serve at once. Those stubs lead to the
// backup's packs. This file copies the segments back from there, newest first, while the store serves. It makes files of them, and Move
// then treats those as any others.
//
// A stub has the backup's whole address. So a peer that is given the stub can follow it, and recovery knows nothing of all this.

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"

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
	var pack cold.Pack
	var segments [][]byte
	var unread error
	var copied []kept
	for _, s := range stubs {
		if s.Backup == nil || a.dir.hasFile(s.Number) {
			continue
		}
		if s.Pack != pack {
			pack = s.Pack
			segments, unread = a.readWholePack(ctx, &s)
		}
		var data []byte
		if unread == nil {
			data = segments[s.Number-pack.First]
			err = a.takeFullest(ctx, &s, [][]byte{data})
		} else if err = a.takeFullest(ctx, &s, a.otherCopies(ctx, &s, copies)); err != nil {
			err = unread
		}
		if errors.Is(err, store.ErrColdLost) && a.Keyring().GivenUp.Has(s.Number) {
			err = a.replace(s.Head(), func() error { return a.dir.bury(&s) })
		}
		if failure = cmp.Or(failure, err); err != nil && !errors.Is(err, store.ErrColdLost) {
			return err
		} else if err == nil && data != nil && a.tier != nil {
			copied = append(copied, kept{Heading: s.Heading, data: data})
		}
	}
	if len(copied) > 0 {
		span := cold.Pack{First: copied[0].Number, Last: store.Head{Number: copied[len(copied)-1].Number}}
		a.aging.Lock()
		err := refillOthers(ctx, a.tier, a.Keyring().Disposal, span, copied)
		if a.aging.Unlock(); err != nil {
			return err
		}
	}
	defer a.beginFiling()()
	return cmp.Or(a.dir.dropStubs(number, func(s Stub) bool { return s.Backup != nil && a.dir.hasFile(s.Number) }), failure)
}

// readWholePack first makes a small call if the backup has been silent, since only that shows the readers that it is back.
func (a *Archive) readWholePack(ctx context.Context, s *Stub) ([][]byte, error) {
	tier, err := s.tier(nil)
	if err == nil && tier.Silent() {
		_, err = tier.Read(ctx, s.Pack, s.Head())
	}
	if err != nil {
		return nil, err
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

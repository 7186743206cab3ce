package archive

// This file deletes the bytes that the keyring can no longer read, from files and from packs. Every store thins by itself. A cursor
// makes that prompt, and whatever it has missed is met by the scrub. Each step is harmless to repeat.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// A thinned says how far the archive has been thinned.
type thinned struct {
	// Expired is the last segment that has been passed for its age.
	Expired store.Head
	// An erasure needs a pass over the whole log. The one for the first Erasures tenants goes on at Next, or is over if that is 0.
	Erasures int
	Next     uint64
}

const thinnedFile = "thinned"

// A thinning applies a disposal to the segments up to the last.
type thinning struct {
	store.Disposal
	archive *Archive
	last    uint64
	// again has it read the packs, whatever their stubs say.
	again bool
}

type expiry struct {
	store.Heading
	entries
}

// Thin takes one step, and reports whether there may be another. It belongs to the goroutine that calls Move. It goes by the
// saved keyring, so that this accounts for all that the archive lacks. committed is a keyring and a head of one instant.
func (a *Archive) Thin(ctx context.Context, committed Inventory) (more bool, err error) {
	a.aging.Lock()
	defer a.aging.Unlock()
	head, _ := a.Head() // which falls back while the index is rebuilt
	ring := a.Keyring()
	if head.Number < committed.Head.Number || ring.Serial != committed.Keyring.Serial || (store.Disposal{}).Covers(ring.Disposal) {
		return false, nil
	}
	t := thinning{Disposal: ring.Disposal, archive: a, last: head.Number}
	if more, err = t.step(ctx); more || err != nil {
		return more, err
	}
	first := a.wrong.takeFull()
	if t.again = first > 0; !t.again {
		t.thinStaged()
		return t.thinStray(ctx)
	}
	if err = t.thin(ctx, first, t.stepEnd(first)); err != nil {
		a.thinAgain(first)
	}
	return true, err
}

// step goes no further than the end of a hundred.
func (t thinning) step(ctx context.Context) (more bool, err error) {
	var was thinned
	dir := t.archive.dir
	checksummed.Load(dir.join(thinnedFile), &was)
	at := was
	if k, err := dir.walk().read(at.Expired.Number); errors.Is(err, fs.ErrNotExist) || err == nil && k.Hash != at.Expired.Hash {
		at.Expired = store.Head{} // the log has been rewound
	}
	if at.Erasures != len(t.Erased) {
		at.Erasures, at.Next = len(t.Erased), at.Expired.Number+1
	}
	first := at.Expired.Number + 1
	if expired := t.lastExpired(first); expired.Number >= first {
		at.Expired, err = expired, t.thin(ctx, first, expired.Number)
	} else if at.Next > t.last {
		at.Next = 0
	} else if at.Next > 0 {
		at.Next, err = t.stepEnd(at.Next)+1, t.thin(ctx, at.Next, t.stepEnd(at.Next))
	}
	if err != nil || at == was {
		return false, err
	}
	return true, checksummed.Save(dir.join(thinnedFile), at)
}

func (t thinning) stepEnd(first uint64) uint64 {
	return min(first-first%cold.Hundred+cold.Hundred-1, t.last)
}

// lastExpired passes over segments that have no keys, and those that are damaged.
func (t thinning) lastExpired(first uint64) (last store.Head) {
	for w, number := t.archive.dir.walk(), first; t.Before > 0 && number <= t.stepEnd(first); number++ {
		switch k, err := w.read(number); {
		case err != nil && last.Number == 0:
			first = number + 1
		case err != nil:
		case k.Period.Time > 0 && !t.Expires(k.SegmentHeader), k.Format1:
			return last
		default:
			last = k.Head()
		}
	}
	return last
}

// thin begins with the index, since the segments say which entries are theirs.
func (t thinning) thin(ctx context.Context, first, last uint64) error {
	var expired []expiry
	var files []store.Head
	var lost []kept
	a, packs := t.archive, map[cold.Pack][]Stub{}
	for w, number := a.dir.walk(), first; number <= last; number++ {
		k, unread := w.read(number)
		e, err := k.entries()
		if unreadable(unread) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), unread)
		} else if unread != nil || err != nil { // and its repair brings a thin copy
			continue
		}
		if t.Expires(k.SegmentHeader) {
			expired = append(expired, expiry{k.Heading, e})
		}
		unlisted := len(k.Overtaken) > 0 && !e.Expired // a stub does not say whose those rows are
		if k.stub == nil {
			files = append(files, k.Head())
		} else if k.stub.Lost || t.Expires(k.SegmentHeader) && a.Keyring().GivenUp.Has(number) && a.lacksPack(ctx, k.stub) {
			lost = append(lost, k)
		} else if k.stub.Backup == nil && (t.again || unlisted || k.tooFull(t.Disposal)) { // CopyBack thins the others
			packs[k.stub.Pack] = append(packs[k.stub.Pack], *k.stub)
		}
	}
	if err := a.forget(ctx, expired); err != nil {
		return err
	}
	for _, file := range files {
		if err := a.dir.thinFile(t.Disposal, file, a.rewrite); err != nil {
			return err
		}
	}
	for _, k := range slices.DeleteFunc(lost, func(k kept) bool { return !k.tooFull(t.Disposal) }) {
		if err := a.replace(k.Head(), func() error { return a.dir.spend(k) }); err != nil {
			return err
		}
	}
	if len(packs) == 0 {
		return nil
	}
	return t.thinPacks(ctx, last, packs)
}

// thinStaged is for the segments of a chain that was never committed. Those stay staged until the log has passed their numbers, which on
// an idle cluster may be never. It spares the reading of the files that are about to be committed. What fails is left for the next step.
func (t thinning) thinStaged() {
	const abandonedAfter = 5 * time.Second
	for _, path := range t.archive.dir.allStaged() {
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()).Abs() < abandonedAfter {
			continue
		}
		if data, hash, err := segmentFile.Read(path); err == nil {
			if thinner, changed := t.Thin(data); changed {
				checksummed.Write(path, thinner, hash)
			}
		}
	}
}

func (f folder) thinFile(d store.Disposal, segment store.Head, write func(store.Head, []byte) error) error {
	data, err := readExactly(f.segment(segment.Number), segment)
	if thinner, changed := d.Thin(data); changed {
		return write(segment, thinner)
	}
	return err
}

// thinPacks begins with the hundred's other packs of this log, to which no store's stubs may lead any more.
func (t thinning) thinPacks(ctx context.Context, hundred uint64, packs map[cold.Pack][]Stub) error {
	if t.archive.tier == nil {
		return errNoTier
	}
	listed, err := t.archive.tier.List(ctx, hundred)
	for _, p := range listed {
		if own, _ := t.archive.Find(p.Last.Number); err == nil && own == p.Last && packs[p] == nil {
			_, err = t.thinPack(ctx, p, nil)
		}
	}
	for p, stubs := range packs {
		if err == nil {
			_, err = t.thinPack(ctx, p, stubs)
		}
	}
	return err
}

// thinPack writes a pack over itself, unless another store has, and then makes some of its stubs again. It returns the segments as it found them.
func (t thinning) thinPack(ctx context.Context, p cold.Pack, stubs []Stub) ([][]byte, error) {
	a := t.archive
	segments, err := a.tier.ReadPack(ctx, p)
	if errors.Is(err, store.ErrColdLost) { // which Probe reports. The stubs stay too full, so the scrub comes back to them
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	thinner := make([][]byte, len(segments))
	for i := range segments {
		thinner[i], _ = t.Thin(segments[i])
	}
	if !slices.EqualFunc(segments, thinner, bytes.Equal) {
		err = a.tier.Write(ctx, p, thinner)
	}
	if errors.Is(err, store.ErrColdLost) { // so these are the last copies. They go back on the disk, and are moved again
		for i, data := range thinner {
			a.rewrite(store.BlobOf(p.First+uint64(i), data), data)
		}
	}
	// A stub keeps its IDs until this store's own keyring says that they have expired.
	stubs = slices.DeleteFunc(stubs, func(s Stub) bool { return t.FormOf(thinner[s.Number-p.First]).TooThin })
	for i := 0; i < len(stubs) && err == nil; i++ {
		stubs[i], err = newStub(thinner[stubs[i].Number-p.First], p)
	}
	if err != nil || len(stubs) == 0 {
		return segments, err
	}
	return segments, a.replace(stubs[len(stubs)-1].Head(), func() error { return a.dir.leave(stubs) })
}

func (a *Archive) forget(ctx context.Context, expired []expiry) error {
	if len(expired) == 0 {
		return nil
	}
	for _, s := range expired {
		if err := a.withIndex(func(x *index) error { return x.forget(s) }); err != nil {
			return err
		}
	}
	return a.flush(ctx)
}

package locked

// This file finds the objects that a backup has lost. Ten years are 10 million packs and 30 TB, so a check can't read them all. It looks
// for every object in listings, at one call for a thousand, and reads a GiB from a random place on. So a small backup is read whole.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// A check reads sampleBytes, and counts each object as leastBytes at least, for its call. Tests lower the first.
var sampleBytes int64 = 1 << 30

const leastBytes = 64 << 10

// Findings are the result of Check.
type Findings struct {
	// With Problems nothing can be restored. Losses cost a restore only what they name. Flaws cost it time, or are among the LostBlobs.
	Problems, Losses, Flaws []string
	// LostBlobs are the models' blobs and the jobs' pieces that the ledger names, and the backup lacks.
	LostBlobs []store.Digest
	// Encrypted says that some segment needs the keyring.
	Encrypted bool
	// Read counts the segments that were read, and Cost the bytes that the check has fetched, with something for each call.
	Read uint64
	Cost int64
	// Unanswered is why some object, which the bucket lists, could not be read.
	Unanswered error

	backup *Backup
	ledger *store.Contents
	// hundreds have lost their stubs, or a pack.
	hundreds []int
}

// Mendable reports whether the bucket has lost something that an update would write again.
func (f *Findings) Mendable() bool {
	for range f.backup.gone.tags.Range {
		return true
	}
	return false
}

type checker struct {
	*Backup
	all  bool
	each func(segment []byte)
	cost atomic.Int64

	mu sync.Mutex // for the Findings, and for each
	f  *Findings
}

// Check takes the backup's ledger, or nil if that is lost. With all it reads every object. It gives each segment that it reads to a function, one at a time.
func (b *Backup) Check(ctx context.Context, ledger *store.Contents, all bool, each func(segment []byte)) (*Findings, error) {
	f := &Findings{backup: b, ledger: ledger}
	c := checker{Backup: b, all: all, each: each, f: f}
	objects := slices.Concat(slices.Collect(maps.Values(b.blobs)), b.index.parts())
	if err := c.lookForObjects(ctx, objects); err != nil {
		return nil, err
	}
	pages := (len(b.hundreds) + pageHundreds - 1) / pageHundreds
	if err := inParallel(ctx, pages, atOnce, c.lookForPacks); err != nil {
		return nil, err
	}
	listings := c.cost.Swap(0)
	if err := c.sample(ctx, objects); err != nil {
		return nil, err
	}
	f.Cost = listings + c.cost.Load() + int64(len(b.snapshot))
	c.judge()
	return f, nil
}

// listed returns the versions whose names begin with a prefix.
func (c *checker) listed(ctx context.Context, prefix string) (map[tag]bool, error) {
	tags := map[tag]bool{}
	for v, err := range c.objects.Versions(ctx, prefix) {
		if err != nil {
			return nil, store.Unavailable(err)
		}
		tags[tagOf(v.Name, v.ID)] = true
	}
	c.cost.Add(int64(len(tags)) * 400) // about the bytes of an entry
	return tags, nil
}

// lookForObjects reads each that is not listed, since only that shows a loss.
func (c *checker) lookForObjects(ctx context.Context, objects []ref) error {
	listed, err := c.listed(ctx, objectFolder)
	if err != nil {
		return err
	}
	unlisted := slices.Clone(objects)
	for _, h := range c.hundreds {
		if unlisted = append(unlisted, h.Stubs); !h.isKnown() {
			c.gone.add(h.Stubs.tag())
		}
	}
	unlisted = slices.DeleteFunc(unlisted, func(object ref) bool { return listed[object.tag()] || c.gone.hasAny(object) })
	return inParallel(ctx, len(unlisted), atOnce, func(ctx context.Context, i int) error { return c.readObject(ctx, unlisted[i]) })
}

func (c *checker) readObject(ctx context.Context, object ref) error {
	data, err := c.get(ctx, object)
	c.cost.Add(max(int64(len(data)), leastBytes))
	return unlessGone(err)
}

// lookForPacks takes one page's. It reads the stubs of a hundred only if the tags do not show that all its packs are there.
func (c *checker) lookForPacks(ctx context.Context, page int) error {
	listed, err := c.listed(ctx, fmt.Sprintf("%s%07d", cold.PackFolder, page))
	if err != nil {
		return err
	}
	first := page * pageHundreds
	return inParallel(ctx, min(pageHundreds, len(c.hundreds)-first), hundredsAtOnce, func(ctx context.Context, i int) error {
		if h := c.hundreds[first+i]; h.Tagged && !slices.ContainsFunc(h.Packs, func(t tag) bool { return !listed[t] }) {
			return nil
		}
		return c.readHundred(ctx, first+i, func(pack tag) bool { return !listed[pack] })
	})
}

// readHundred reads its stubs, and those of its packs that are wanted.
func (c *checker) readHundred(ctx context.Context, i int, wanted func(pack tag) bool) error {
	if c.gone.hasAny(c.hundreds[i].Stubs) {
		return nil
	}
	stubs, err := c.stubs(ctx, c.hundreds[i])
	if err != nil {
		return unlessGone(err)
	}
	c.cost.Add(max(8*int64(c.hundreds[i].Entries), leastBytes))
	packs := packsOf(stubs)
	return inParallel(ctx, len(packs), atOnce/hundredsAtOnce, func(ctx context.Context, j int) error {
		if pack := packTag(packs[j]); !wanted(pack) {
			return nil
		}
		return c.readPack(ctx, i, packs[j])
	})
}

func (c *checker) readPack(ctx context.Context, hundred int, s archive.Stub) error {
	segments, err := s.Backup.ReadExactly(ctx, s.Pack)
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Is(err, store.ErrColdLost) {
		c.gone.add(packTag(s))
		c.f.hundreds = append(c.f.hundreds, hundred)
		c.f.Losses = append(c.f.Losses, fmt.Sprintf("the backup has lost segments %d to %d, in %s", s.Pack.First, s.Pack.Last.Number, s.Pack))
	} else if err != nil {
		return store.Unavailable(err)
	}
	size := 0
	for _, data := range segments {
		c.each(data)
		size, c.f.Read = size+len(data), c.f.Read+1
	}
	c.cost.Add(max(int64(size), leastBytes))
	return nil
}

// sample ends at the first object that gets no answer.
func (c *checker) sample(ctx context.Context, objects []ref) error {
	count := len(objects) + len(c.hundreds)
	start := rand.N(max(count, 1))
	hasRoom := func(tag) bool { return c.all || c.cost.Load() < sampleBytes }
	c.f.Unanswered = inParallel(ctx, count, hundredsAtOnce, func(ctx context.Context, i int) error {
		if i = (start + i) % count; !hasRoom(0) {
			return nil
		} else if i < len(objects) {
			return c.readObject(ctx, objects[i])
		}
		return c.readHundred(ctx, i-len(objects), hasRoom)
	})
	return ctx.Err()
}

// judge says what the objects that are gone cost.
func (c *checker) judge() {
	f := c.f
	note := func(kind *[]string, what string, objects ...ref) {
		if i := slices.IndexFunc(objects, func(object ref) bool { return c.gone.hasAny(object) }); i >= 0 {
			*kind = append(*kind, fmt.Sprintf("the backup has lost %s, in %s", what, objects[i].name()))
		}
	}
	note(&f.Problems, "its ledger", c.State...)
	note(&f.Problems, "a list of its segments", c.Pages...)
	note(&f.Losses, "the list of its models' blobs", c.Blobs...)
	note(&f.Losses, "the tenants' first tokens", c.FirstTokens...)
	note(&f.Flaws, "its index", slices.Concat(c.Index, c.index.parts())...)
	note(&f.Flaws, "a blob of a model or a job", slices.Collect(maps.Values(c.blobs))...)
	for i, h := range c.hundreds {
		if f.Encrypted = f.Encrypted || h.Oldest > 0; c.gone.hasAny(h.Stubs) {
			f.hundreds = append(f.hundreds, i)
			note(&f.Problems, fmt.Sprintf("the stubs of the segments up to %d", h.Last.Number), h.Stubs)
		}
	}
	slices.Sort(f.Losses)
	f.Losses = slices.Compact(f.Losses) // a pack that is not listed may be in the sample too
	if lacks := c.Lacks(); lacks != "" {
		f.Losses = append(f.Losses, lacks)
	}
	if !c.damagedHeir.IsZero() {
		f.Losses = append(f.Losses, fmt.Sprintf("a later manifest, of %s, is damaged", stamp(c.damagedHeir)))
	}
	want := archive.InventoryOf(cmp.Or(f.ledger, new(store.Contents)))
	for _, hash := range slices.Concat(want.Pieces, want.Blobs()) {
		if blob, has := c.blobs[hash]; !has || c.gone.hasAny(blob) {
			f.LostBlobs = append(f.LostBlobs, hash)
		}
	}
}

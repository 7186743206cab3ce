package translog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A gateway keeps no hashes on disk, and can't read years of segments when it starts. So whoever first computes the hash of a
// subtree of 2^cachedLevel entries or more leaves it in the stores' cache. Any hash then takes one read, or
// one call's headings. A hash that is lost is only computed again. A lower level would make the ledger grow faster.
const cachedLevel = 8

// A subtree is the 2^level entries from index·2^level on.
type subtree struct {
	level int
	index int64
}

// reader reads the log's hashes, all of which must be of committed segments.
func (l *Log) reader(ctx context.Context) tlog.HashReaderFunc {
	return func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			level, index := tlog.SplitStoredHashIndex(i)
			h, err := l.hash(ctx, subtree{level, index})
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, h)
		}
		return hashes, nil
	}
}

func (l *Log) known(s subtree) *lru.Cache[subtree, tlog.Hash] {
	if s.level >= cachedLevel {
		return l.largeHashes
	}
	return l.hashes
}

func (l *Log) hash(ctx context.Context, s subtree) (h tlog.Hash, err error) {
	known := l.known(s)
	h, ok := known.Get(s)
	switch {
	case ok:
		return h, nil
	case s.level == 0:
		h, err = l.entryHash(ctx, uint64(s.index+1))
	case s.level < cachedLevel:
		h, err = l.hashHalves(ctx, s)
	default:
		h, err = l.cachedHash(ctx, s)
	}
	if err == nil {
		known.Add(s, h)
	}
	return h, err
}

// Learn takes the heading of a segment that has just been committed, and computes the hashes that it completes. The segment's
// inclusion files then need no call to the stores, and none of them waits while a large subtree's hash is stored.
func (l *Log) Learn(h store.Heading) {
	if h.Format1 {
		return
	}
	b := blockOf(h.SegmentHeader)
	l.blocks.Put(h.Number, b, b.size())
	s, hash := subtree{0, int64(h.Number - 1)}, b.Hash()
	for l.known(s).Add(s, hash); s.index%2 == 1; l.known(s).Add(s, hash) {
		left, ok := l.known(s).Get(subtree{s.level, s.index - 1})
		if !ok {
			return
		}
		if s, hash = (subtree{s.level + 1, s.index / 2}), tlog.NodeHash(left, hash); s.level >= cachedLevel {
			go l.putCached(context.Background(), cachedName(s.level, h.Hash), hash)
		}
	}
}

// putCached may fail. The next gateway to need the hash then tries again.
func (l *Log) putCached(ctx context.Context, name string, h tlog.Hash) {
	l.writing.try(ctx, func(ctx context.Context) error { return l.stores.PutCached(ctx, store.Digest{}, name, h[:]) })
}

// LeafHashes returns those of the entries after one size of the log, up to another, if it has them all in memory. Otherwise it returns nil.
func (l *Log) LeafHashes(from, to uint64) []byte {
	hashes := make([]byte, 0, (to-from)*tlog.HashSize)
	for index := from; index < to; index++ {
		h, ok := l.hashes.Peek(subtree{0, int64(index)})
		if !ok {
			return nil
		}
		hashes = append(hashes, h[:]...)
	}
	return hashes
}

func (l *Log) entryHash(ctx context.Context, segment uint64) (tlog.Hash, error) {
	if kept, err := l.summary(ctx, segment); err != nil || kept.Leaf != (store.Digest{}) {
		return tlog.Hash(kept.Leaf), err
	}
	b, err := l.block(ctx, segment)
	if err != nil {
		return tlog.Hash{}, err
	}
	return b.Hash(), nil
}

// summary returns the zero Summary if none was kept. It also learns the leaves around that segment's, which are wanted next.
func (l *Log) summary(ctx context.Context, segment uint64) (store.Summary, error) {
	if l.kept == nil {
		return store.Summary{}, nil
	}
	before := (segment - 1) >> cachedLevel << cachedLevel
	found, err := l.kept.Summaries(ctx, before+1, before+1<<cachedLevel)
	for number, kept := range found {
		if kept.Leaf != (store.Digest{}) {
			l.hashes.Add(subtree{0, int64(number - 1)}, tlog.Hash(kept.Leaf))
		}
	}
	return found[segment], err
}

func (l *Log) segmentHash(ctx context.Context, segment uint64) (store.Digest, error) {
	if kept, err := l.summary(ctx, segment); err != nil || kept.Hash != (store.Digest{}) {
		return kept.Hash, err
	}
	h, err := store.HeadingOf(ctx, l.stores, segment)
	return h.Hash, err
}

// learnLeaves reads those of a small subtree in one call, unless they are at hand.
func (l *Log) learnLeaves(ctx context.Context, s subtree) error {
	first := s.index << s.level
	if l.kept != nil || 1<<s.level > store.MaxHeadings || l.hashes.Contains(subtree{0, first}) || l.hashes.Contains(subtree{s.level - 1, 2 * s.index}) {
		return nil
	}
	headings, err := l.stores.Headings(ctx, uint64(first+1), 1<<s.level)
	for i := 0; i < len(headings) && err == nil; i++ {
		if !headings[i].Format1 {
			l.hashes.Add(subtree{0, first + int64(i)}, blockOf(headings[i].SegmentHeader).Hash())
		}
	}
	return err
}

func (l *Log) hashHalves(ctx context.Context, s subtree) (tlog.Hash, error) {
	if err := l.learnLeaves(ctx, s); err != nil {
		return tlog.Hash{}, err
	}
	left, err := l.hash(ctx, subtree{s.level - 1, 2 * s.index})
	if err != nil {
		return tlog.Hash{}, err
	}
	right, err := l.hash(ctx, subtree{s.level - 1, 2*s.index + 1})
	return tlog.NodeHash(left, right), err
}

// cachedHash names its value by the hash of the subtree's last segment, which fixes all those before
// it. So a value from a history that was abandoned in a restore is never read.
func (l *Log) cachedHash(ctx context.Context, s subtree) (tlog.Hash, error) {
	last, err := l.segmentHash(ctx, uint64(s.index+1)<<s.level)
	if err != nil {
		return tlog.Hash{}, err
	}
	name := cachedName(s.level, last)
	var cached []byte
	l.reading.try(ctx, func(ctx context.Context) (err error) {
		cached, err = l.stores.Cached(ctx, store.Digest{}, name)
		return err
	})
	if len(cached) == tlog.HashSize {
		return tlog.Hash(cached), nil
	}
	h, err := l.hashHalves(ctx, s)
	if err == nil {
		l.putCached(ctx, name, h)
	}
	return h, err
}

// The cache may need a quorum, and the segments need none. So a call to it that fails within cachePatience, or outlasts
// that, is done without, and so are the others of its kind for cacheRest.
const cachePatience, cacheRest = 2 * time.Second, 10 * time.Second

// An optional is a kind of call that the log can do without.
type optional struct{ failed atomic.Pointer[time.Time] }

func (o *optional) try(ctx context.Context, call func(context.Context) error) {
	if failed := o.failed.Load(); failed != nil && time.Since(*failed) < cacheRest {
		return
	}
	soon, cancel := context.WithTimeout(ctx, cachePatience)
	defer cancel()
	if err := call(soon); err != nil && !errors.Is(err, store.ErrNotFound) && ctx.Err() == nil {
		o.failed.Store(new(time.Now()))
	}
}

func cachedName(level int, last store.Digest) string { return fmt.Sprintf("log-%d-%x", level, last) }

// Subtrees fills the cache of a store that is being rebuilt, so that its first checkpoint need not wait for the whole log to be
// hashed. The function that it returns takes the segments of one history in order, and gives the values that each
// completes, by name. It leaves out a subtree of which it was not given every leaf.
func Subtrees() func(head store.Head, leaf store.Digest) map[string][]byte {
	left := map[subtree]tlog.Hash{} // the halves that wait for their right ones
	return func(head store.Head, leaf store.Digest) map[string][]byte {
		values := map[string][]byte{}
		s, h := subtree{0, int64(head.Number - 1)}, tlog.Hash(leaf)
		for s.index%2 == 1 {
			sibling := subtree{s.level, s.index - 1}
			first, ok := left[sibling]
			if !ok {
				return values
			}
			delete(left, sibling)
			if s, h = (subtree{s.level + 1, s.index / 2}), tlog.NodeHash(first, h); s.level >= cachedLevel {
				values[cachedName(s.level, head.Hash)] = slices.Clone(h[:])
			}
		}
		left[s] = h
		return values
	}
}

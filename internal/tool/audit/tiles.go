package audit

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A treeSource has the transparency log's tree.
type treeSource interface {
	// latest is all that an audit believes. Every tile is tied to it.
	latest(context.Context) (tlog.Tree, error)
	tile(context.Context, tlog.Tile) ([]byte, error)
	// incarnation is that of the next segment.
	incarnation(context.Context) (uint64, error)
}

// A storedTree is computed from the stores, as a gateway computes it.
type storedTree struct {
	stores Stores
	log    *translog.Log
}

// treeTime is how long the stores have for one root or tile, which may take many calls.
const treeTime = 4 * readTime

func (s storedTree) latest(ctx context.Context) (tree tlog.Tree, _ error) {
	ctx, cancel := context.WithTimeout(ctx, treeTime)
	defer cancel()
	size, err := s.stores.Head(ctx)
	if tree.N = int64(size); err == nil {
		tree.Hash, err = s.log.Root(ctx, size)
	}
	return tree, err
}

func (s storedTree) incarnation(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	now, err := s.stores.Incarnation(ctx)
	return now.Counter, err
}

func (s storedTree) tile(ctx context.Context, t tlog.Tile) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, treeTime)
	defer cancel()
	return s.log.Tile(ctx, t)
}

// tiles gives the entries of a checkpoint's tree, and none that it has not tied to the root. It is a tlog.TileReader, for one goroutine.
type tiles struct {
	tree    tlog.Tree
	fetch   func(tlog.Tile) ([]byte, error)
	hashes  *lru.Cache[tlog.Tile, []byte]
	bundles *lru.Cache[tlog.Tile, []logproof.Entry]
}

func newTiles(ctx context.Context, from treeSource, tree tlog.Tree) *tiles {
	t := &tiles{tree: tree, fetch: func(t tlog.Tile) ([]byte, error) { return from.tile(ctx, t) }}
	t.hashes, _ = lru.New[tlog.Tile, []byte](64) // fails only for a size below one
	t.bundles, _ = lru.New[tlog.Tile, []logproof.Entry](64)
	return t
}

func (t *tiles) Height() int { return logproof.TileHeight }

func (t *tiles) ReadTiles(wanted []tlog.Tile) (data [][]byte, err error) {
	data = make([][]byte, len(wanted))
	for i := 0; i < len(wanted) && err == nil; i++ {
		if data[i], _ = t.hashes.Get(wanted[i]); data[i] == nil {
			data[i], err = t.fetch(wanted[i])
		}
	}
	return data, err
}

func (t *tiles) SaveTiles(verified []tlog.Tile, data [][]byte) {
	for i, tile := range verified {
		t.hashes.Add(tile, data[i])
	}
}

// extends returns logproof.ErrFork unless the tree begins with another.
func (t *tiles) extends(old tlog.Tree) error {
	if old.N > t.tree.N {
		return fmt.Errorf("%w: it has only %d of the %d segments of a checkpoint", logproof.ErrFork, t.tree.N, old.N)
	}
	root, err := tlog.TreeHash(old.N, tlog.TileHashReader(t.tree, t))
	if err == nil && old.N > 0 && root != old.Hash {
		err = fmt.Errorf("%w: it does not extend the checkpoint of size %d", logproof.ErrFork, old.N)
	}
	return err
}

// entry returns that of a segment, which the tree must have.
func (t *tiles) entry(segment uint64) (logproof.Entry, error) {
	const full = 1 << logproof.TileHeight
	n := int64(segment-1) / full
	bundle := tlog.Tile{H: logproof.TileHeight, L: -1, N: n, W: int(min(full, t.tree.N-n*full))}
	entries, known := t.bundles.Get(bundle)
	if !known {
		var err error
		if entries, err = t.readBundle(bundle); err != nil {
			return logproof.Entry{}, fmt.Errorf("%s: %w", logproof.TilePath(bundle), err)
		}
		t.bundles.Add(bundle, entries)
	}
	return entries[(segment-1)%full], nil
}

var errOtherEntries = errors.New("its entries are not those of the checkpoint")

func (t *tiles) readBundle(bundle tlog.Tile) ([]logproof.Entry, error) {
	data, err := t.fetch(bundle)
	if err != nil {
		return nil, err
	}
	entries, err := logproof.ParseBundle(data)
	if err != nil || len(entries) != bundle.W {
		return nil, errOtherEntries
	}
	indexes := make([]int64, len(entries))
	for i := range indexes {
		indexes[i] = tlog.StoredHashIndex(0, bundle.N<<logproof.TileHeight+int64(i))
	}
	hashes, err := tlog.TileHashReader(t.tree, t).ReadHashes(indexes)
	for i, hash := range hashes {
		if hash != tlog.RecordHash(entries[i].Record()) {
			return nil, errOtherEntries
		}
	}
	return entries, err
}

// before counts the segments that are dated before a time, as an audit did when the log had some size. It tries the same places at any
// size, so several searches share their tiles.
func (t *tiles) before(at time.Time, size int64) (count uint64, _ error) {
	for step := uint64(1) << bits.Len64(uint64(size)); step > 0; step /= 2 {
		if count+step > uint64(size) {
			continue
		}
		e, err := t.entry(count + step)
		if err != nil {
			return 0, err
		}
		if e.Time.Before(at) {
			count += step
		}
	}
	return count, nil
}

package translog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Stores is what a Log needs of a store.Store.
type Stores interface {
	Incarnation(ctx context.Context) (store.Incarnation, error)
	Segment(ctx context.Context, number uint64) (*store.Segment, error)
	store.Headings
	Cached(ctx context.Context, model store.Digest, name string) ([]byte, error)
	PutCached(ctx context.Context, model store.Digest, name string, data []byte) error
}

// Bodies reads a segment for a tenant.
type Bodies func(ctx context.Context, tenant string, segment uint64) (*body.Body, error)

// Summaries is a store that keeps a summary of each segment apart from it, and so can lose one without the other.
type Summaries interface {
	Summaries(ctx context.Context, first, last uint64) (map[uint64]store.Summary, error)
}

// A Log holds at most 32 MiB.
const (
	blockCacheBytes = 28 << 20
	keptHashes      = 1 << 14
	blockTime       = 30 * time.Second // to read a segment and its card
)

// ErrNoLeaf means that a segment does not hold the outcome that it is said to.
var ErrNoLeaf = errors.New("the segment has no leaf for that request")

// A Log signs checkpoints and acceptances, and makes proofs. It is safe for concurrent use, and is for
// one incarnation of the stores. Every size and segment that it is given must have been committed.
type Log struct {
	stores  Stores
	bodies  Bodies
	cards   Cards
	signers func() []note.Signer
	kept    Summaries // or nil

	blocks *cache.Cache[uint64, *Block]
	// The large subtrees' hashes are kept apart, so that a long computation does not push out its own progress.
	hashes, largeHashes *lru.Cache[subtree, tlog.Hash]
	reading, writing    optional                              // of the stores' cache
	signed              [256]atomic.Pointer[signedCheckpoint] // by size
}

// New returns a log that signs each note with all of the keys that signers then returns. They have one name.
func New(stores Stores, bodies Bodies, cards Cards, signers func() []note.Signer) *Log {
	hashes, _ := lru.New[subtree, tlog.Hash](keptHashes) // fails only for a size below one
	large, _ := lru.New[subtree, tlog.Hash](keptHashes / 4)
	return &Log{
		stores: stores, bodies: bodies, cards: cards, signers: signers,
		blocks: cache.New[uint64, *Block](blockCacheBytes, blockTime), hashes: hashes, largeHashes: large,
	}
}

// Consult has the log compute its hashes from summaries, where there are any. Call it before any other method.
func (l *Log) Consult(kept Summaries) { l.kept = kept }

// origin is the key's name, as C2SP has it, until a restore begins another history. A log that release 0.1.0 began keeps its own.
func (l *Log) origin(ctx context.Context) (string, error) {
	incarnation, err := l.stores.Incarnation(ctx)
	name := l.signers()[0].Name()
	if incarnation.Counter == 1 && strings.HasPrefix(name, cluster.LogPrefix) {
		return name, err
	}
	return fmt.Sprintf("%s/%d-%016x", name, incarnation.Counter, incarnation.ID), err
}

func (l *Log) block(ctx context.Context, segment uint64) (*Block, error) {
	return l.blocks.Get(ctx, segment, func(ctx context.Context) (*Block, int, error) {
		if h, err := store.HeadingOf(ctx, l.stores, segment); err != nil || !h.Format1 {
			b := blockOf(h.SegmentHeader)
			return b, b.size(), err
		}
		s, err := l.stores.Segment(ctx, segment)
		if err != nil {
			return nil, 0, err
		}
		b, err := NewBlock(ctx, s, l.cards)
		if err != nil {
			return nil, 0, err
		}
		return b, b.size(), nil
	})
}

// Cached says whether a segment's inclusion files are likely to need no call to the stores.
func (l *Log) Cached(segment uint64) bool { return l.blocks.Has(segment) }

// Has reports whether a segment can be read, which shows that it was committed. It alone may be given any number.
func (l *Log) Has(ctx context.Context, segment uint64) bool {
	if l.blocks.Touch(segment) > 0 {
		return true
	}
	if _, err := store.HeadingOf(ctx, l.stores, segment); err != nil { // not through the cache, whose reads outlast their callers
		return false
	}
	_, err := l.stores.Incarnation(ctx) // a bucket alone does not say whose hashes would be cached
	return err == nil
}

// Root returns that of the first so many segments. It and Tile need no bodies or signers.
func (l *Log) Root(ctx context.Context, size uint64) (tlog.Hash, error) {
	return tlog.TreeHash(int64(size), l.reader(ctx))
}

// Tree returns the checkpoint of the first so many segments.
func (l *Log) Tree(ctx context.Context, size uint64) (c logproof.Checkpoint, err error) {
	c.Size = int64(size)
	if c.Origin, err = l.origin(ctx); err == nil {
		c.Root, err = l.Root(ctx, size)
	}
	return c, err
}

// Checkpoint is Tree, signed. The caller may append to it, but must not change it.
func (l *Log) Checkpoint(ctx context.Context, size uint64) ([]byte, error) {
	c, err := l.Tree(ctx, size)
	if err != nil {
		return nil, err
	}
	signers, slot := l.signers(), &l.signed[size%uint64(len(l.signed))]
	if last := slot.Load(); last != nil && last.Checkpoint == c && slices.Equal(last.by, signers) {
		return last.note, nil
	}
	signed, err := c.Sign(signers...)
	if signed = slices.Clip(signed); err == nil {
		slot.Store(&signedCheckpoint{c, signers, signed})
	}
	return signed, err
}

// A signedCheckpoint is kept, since each tenant of a segment asks for the same one.
type signedCheckpoint struct {
	logproof.Checkpoint
	by   []note.Signer
	note []byte
}

// Consistency returns the proof that the tree of one size extends that of a smaller or equal one.
func (l *Log) Consistency(ctx context.Context, from, to uint64) ([]byte, error) {
	if from == 0 {
		return nil, nil
	}
	proof, err := tlog.ProveTree(int64(to), int64(from), l.reader(ctx))
	return logproof.FormatHashes(proof), err
}

// Inclusion returns the inclusion file of a request that a segment decides. Its checkpoint ends with
// that segment, so within an incarnation, and under the same keys, its bytes are always the same, and a segment's files share it.
func (l *Log) Inclusion(ctx context.Context, segment uint64, key store.Key) ([]byte, error) {
	leaf, err := l.LeafOf(ctx, segment, key)
	if err != nil {
		return nil, err
	}
	return l.InclusionOf(ctx, segment, leaf)
}

// LossInclusion returns the inclusion file of a segment's first notice of a loss.
func (l *Log) LossInclusion(ctx context.Context, segment uint64) ([]byte, error) {
	s, err := l.stores.Segment(ctx, segment)
	if err != nil {
		return nil, err
	}
	for i, record := range s.Notices {
		if _, is := logproof.ParseNotice(record).(logproof.Loss); is {
			leaf := logproof.Leaf{Record: record}
			leaf.Position, leaf.Path = s.Leaves().Prove(len(s.Outcomes) + i)
			return l.InclusionOf(ctx, segment, leaf)
		}
	}
	return nil, fmt.Errorf("segment %d has no notice of a loss", segment)
}

// InclusionOf is Inclusion for a caller that has the leaf.
func (l *Log) InclusionOf(ctx context.Context, segment uint64, leaf logproof.Leaf) ([]byte, error) {
	b, err := l.block(ctx, segment)
	if err != nil {
		return nil, err
	}
	in := logproof.Inclusion{Leaf: leaf, Entry: b.Entry, Index: int64(segment - 1)}
	in.Proof, err = tlog.ProveRecord(int64(segment), in.Index, l.reader(ctx))
	if err != nil {
		return nil, err
	}
	in.Checkpoint, err = l.Checkpoint(ctx, segment)
	if err != nil {
		return nil, err
	}
	return in.Bytes(), nil
}

// LeafOf returns the part of a request's inclusion file that differs from the others of its segment.
func (l *Log) LeafOf(ctx context.Context, segment uint64, key store.Key) (none logproof.Leaf, _ error) {
	b, err := l.bodies(ctx, key.Tenant, segment)
	if err != nil {
		return none, err
	}
	if b.Format1 {
		block, err := l.block(ctx, segment)
		if err != nil {
			return none, err
		}
		return block.leaf1(key)
	}
	row, err := b.Find(key)
	if row == nil {
		return none, cmp.Or(err, ErrNoLeaf)
	}
	var card *receipt.Card
	if row.Failure == "" {
		if card, err = l.cards(ctx, row.Header.Model); err != nil {
			return none, err
		}
	}
	return b.Leaf(row, card)
}

// Acceptance returns a signed note that says that an open request was accepted.
func (l *Log) Acceptance(ctx context.Context, open store.Status) ([]byte, error) {
	origin, err := l.origin(ctx)
	if err != nil {
		return nil, err
	}
	h := open.Header
	return logproof.Acceptance{
		Origin: origin, Time: open.Accepted, Tenant: h.Key.Tenant, ID: h.Key.ID, Model: h.Model, InputCommitment: h.InputCommitment,
	}.Sign(l.signers()...)
}

// JobAcceptance is Acceptance for a job whose lines have some logproof.LinesDigest.
func (l *Log) JobAcceptance(ctx context.Context, j *store.Job, lines store.Digest) ([]byte, error) {
	origin, err := l.origin(ctx)
	if err != nil {
		return nil, err
	}
	return logproof.JobAcceptance{
		Origin: origin, Time: j.Accepted, Tenant: j.Key.Tenant, Job: j.Key.ID, Model: j.Model, Digest: lines, Lines: j.Lines,
	}.Sign(l.signers()...)
}

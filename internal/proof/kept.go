package proof

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// maxMemos bounds the bytes of the memos. They never give way, since hashing a key costs several proofs.
	maxMemos = 256 << 20
	// KeepFor is how long a key counts as busy after a use. A gigabyte of whole keys saves a batch a fifth of a core-second,
	// so only live batches come often enough to earn it (journal/shared-memos.md).
	KeepFor = 10 * time.Second
	// keepInLineFor is KeepFor for a small key that an in-line task has used. Such tasks are spread over many provers, and a stack
	// that has to record a member's circuit again takes a third longer.
	keepInLineFor = 2 * time.Minute
)

// usesToKeep is how many uses in a row, each within KeepFor of the last, make a key of so many bytes whole. Two batches
// of a rare class often come close together, and would take a gigabyte for nothing.
func usesToKeep(bytes int64) int64 { return min(2+bytes>>26, 4) }

// kept is shared by all provers of a process, as its memory is.
var kept = newKeyCache()

// KeepKeys lets the process keep so many bytes of whole keys between proofs. It drops those that no longer fit, and
// those that have gone quiet. A dropped key's memory is free once no proof is using it. At first there is no room.
func KeepKeys(room int64) { kept.resize(room) }

// KeptKeys is the bytes of whole keys that the process has.
func KeptKeys() int64 {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	return kept.whole
}

// DropKeys drops the model's whole keys. Its memos stay, for a version that takes turns with another.
func (p *Prover) DropKeys() {
	model := hash.Reduce(p.manifest.card.Commitment())
	kept.mu.Lock()
	defer kept.mu.Unlock()
	kept.dropWhole(func(name key, _ *keptKey) bool { return name.model == model })
}

// A key is named by its model and by the root that the manifest gives for it. It has some trees, all of one height.
type key struct {
	model         hash.Digest
	root          receipt.Digest
	trees, height int
	honest        bool
}

func (c class) key(model hash.Digest, node int) key {
	k := c.Keys[node]
	switch c.Tree[node].Kind {
	case Slice:
		return key{model, k.Root, 1, k.KeyOpening.Height(), true}
	case LastJoin:
		return key{model, k.Root, c.units(), seal.Form().LogRows + seal.Form().LogRate, false}
	}
	return key{model, k.Root, 1, k.Opening.Height(), false}
}

func (k key) memoBytes() int64 { return int64(k.trees) * whir.MemoBytes(k.height, k.honest) }

// A keyCache has what is the same in every proof under a key. It changes no proof.
//
// Every recent key has a memo, which saves hashing it. A busy key is also kept whole if it fits in the free room, which
// saves laying it out and encoding it. It never displaces another busy key: the slices of a cut come in a cycle, so
// each would be gone before its next use.
type keyCache struct {
	mu          sync.Mutex
	entries     *simplelru.LRU[key, *keptKey]
	room, whole int64 // in bytes; whole ≤ room
	memoBytes   int64
}

type keptKey struct {
	memos  []whir.Memo // by tree
	used   time.Time   // by a proof
	uses   int64       // since it was last quiet
	whole  *wholeKey   // or nil
	inLine bool        // whether it is small, and its last use was in line
}

func (e *keptKey) quiet() bool {
	if e.inLine {
		return time.Since(e.used) >= keepInLineFor
	}
	return time.Since(e.used) >= KeepFor
}

// A wholeKey is built once, and its memory is given back when its last holder releases it.
type wholeKey struct {
	bytes   int64
	holders atomic.Int32 // the proofs that are using it, and the cache
	once    parallel.Once
	memory  *arena.Arena // nil until it is built
	value   any
	// begun says that it has been handed to the background, and built that value is set.
	begun, built atomic.Bool
}

// A large key takes longer to build than a small batch takes to prove, most of all in memory that was never touched. So no
// proof should wait for a key of largeKey bytes or more.
const largeKey = 64 << 20

type backgroundKey struct{}

// WithBackground returns a context for proofs that don't wait for a large key to be made whole. They call start, which must see
// to it that build is called, and go on without the whole key. build may panic if a proof under that key would.
func WithBackground(ctx context.Context, start func(build func())) context.Context {
	return context.WithValue(ctx, backgroundKey{}, start)
}

// ready is build, but leaves a large key to the context's background, if there is one. It returns nil until that has built it.
func (w *wholeKey) ready(ctx context.Context, f func(*arena.Arena) any) any {
	start, ok := ctx.Value(backgroundKey{}).(func(func()))
	if !ok || w == nil || w.bytes < largeKey || w.built.Load() {
		return w.build(f)
	}
	if !w.begun.Swap(true) {
		w.holders.Add(1)
		start(func() {
			defer w.release()
			w.build(f)
		})
	}
	return nil
}

// build returns the key, which the first caller makes with f. It returns nil if there is no whole key, or making it panicked.
func (w *wholeKey) build(f func(*arena.Arena) any) any {
	if w == nil {
		return nil
	}
	w.once.Do(func() {
		w.memory = arena.Sized(w.bytes)
		w.value = f(w.memory)
		w.built.Store(true)
	})
	return w.value
}

func (w *wholeKey) release() {
	if w != nil && w.holders.Add(-1) == 0 && w.memory != nil {
		w.memory.Release()
	}
}

func newKeyCache() *keyCache {
	c := new(keyCache)
	c.entries, _ = simplelru.NewLRU[key, *keptKey](math.MaxInt, nil) // fails only for a size below one
	return c
}

// memos returns a key's memos, and does not count as a use.
func (c *keyCache) memos(name key) []whir.Memo {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entry(name).memos
}

// hold counts a use of a key in the lane of ctx. The key would take so many bytes whole. It returns the key's memos, and the whole key or nil.
// The caller must build and release that.
func (c *keyCache) hold(ctx context.Context, name key, bytes int64) ([]whir.Memo, *wholeKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, bytes := c.entry(name), arena.Pages(bytes)
	if e.quiet() {
		e.uses = 0
	}
	e.uses, e.inLine = e.uses+1, service.LaneOf(ctx) == service.InLine && bytes < largeKey
	if busy := e.inLine || e.uses >= usesToKeep(bytes); busy && e.whole == nil && c.whole+bytes <= c.room {
		e.whole, c.whole = &wholeKey{bytes: bytes}, c.whole+bytes
		e.whole.holders.Store(1)
	}
	if e.used = time.Now(); e.whole != nil {
		e.whole.holders.Add(1)
	}
	return e.memos, e.whole
}

func (c *keyCache) resize(room int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = max(room, 0)
	c.dropWhole(func(_ key, e *keptKey) bool { return c.whole > c.room || e.quiet() })
}

// entry finds or adds the entry of a key. It needs the lock, as do the methods below.
func (c *keyCache) entry(name key) *keptKey {
	e, ok := c.entries.Get(name)
	if !ok {
		for c.memoBytes += name.memoBytes(); c.memoBytes > maxMemos; {
			oldest, entry, _ := c.entries.RemoveOldest()
			c.memoBytes -= oldest.memoBytes()
			c.drop(entry)
		}
		e = &keptKey{memos: make([]whir.Memo, name.trees)}
		c.entries.Add(name, e)
	}
	return e
}

// dropWhole leaves some keys only their memos. It asks about the least recently used first.
func (c *keyCache) dropWhole(which func(key, *keptKey) bool) {
	for _, name := range c.entries.Keys() {
		if e, _ := c.entries.Peek(name); e.whole != nil && which(name, e) {
			c.drop(e)
		}
	}
}

func (c *keyCache) drop(e *keptKey) {
	if e.whole != nil {
		c.whole -= e.whole.bytes
		e.whole.release()
		e.whole = nil
	}
}

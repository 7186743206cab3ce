package proof

import (
	"bytes"
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/receipt"
)

func numbered(i int) key {
	return key{root: receipt.Digest{byte(i), byte(i >> 8)}, trees: 1, height: 20}
}

// used reports whether a use of key i, of so many pages, finds it whole.
func (c *keyCache) used(i int, pages int64) bool {
	_, whole := c.hold(context.Background(), numbered(i), pages*page)
	defer whole.release()
	return whole.build(func(*arena.Arena) any { return i }) == i
}

var page = arena.Pages(1)

func lentBytes() int64 {
	lent, _ := arena.Trim(math.MaxInt64)
	return lent
}

func TestADroppedKeyLastsUntilItsProofEnds(t *testing.T) {
	c, before := newKeyCache(), lentBytes()
	c.resize(10 * page)
	c.used(0, 4)
	c.used(0, 4)
	_, whole := c.hold(t.Context(), numbered(0), 4*page)
	if c.resize(0); lentBytes() != before+4*page {
		t.Error("a key's pages were given back while a proof held it")
	}
	if whole.release(); lentBytes() != before {
		t.Error("a dropped key's pages were not given back")
	}
}

func TestOnlyBusyKeysAreKeptWhole(t *testing.T) {
	c := newKeyCache()
	if c.used(0, 1); c.used(0, 1) {
		t.Error("a key was kept with no room")
	}
	c.resize(10 * page)
	c.memos(numbered(1))
	if c.used(1, 4) || !c.used(1, 4) {
		t.Error("a key should be kept from its second proof on")
	}
	for _, e := range c.entries.Values() {
		e.used = e.used.Add(-KeepFor)
	}
	if c.resize(10 * page); c.whole != 0 || c.used(1, 4) {
		t.Error("a quiet key was kept")
	}
}

func TestTheKeyOfAStandardBatchIsNotKeptWhole(t *testing.T) {
	c := newKeyCache()
	c.resize(1 << 30)
	defer c.resize(0)
	large := 256 << 20 / page
	for range 3 {
		if first, second := c.used(0, large), c.used(0, large); first || second {
			t.Fatal("a large key was kept for two uses every 15 s")
		}
		for _, e := range c.entries.Values() {
			e.used = e.used.Add(-15 * time.Second)
		}
	}
	for range 3 {
		c.used(0, large)
	}
	if !c.used(0, large) {
		t.Error("it was not kept for a fourth use in a row")
	}
}

func TestKeysThatComeInACycleDoNotDisplaceEachOther(t *testing.T) {
	c := newKeyCache()
	c.resize(10 * page)
	for round := range 4 {
		for i := range 3 {
			if c.used(i, 4) != (round > 0 && i < 2) {
				t.Errorf("round %d, key %d", round, i)
			}
		}
	}
	first := &c.memos(numbered(0))[0]
	if c.resize(7 * page); c.used(1, 4) || !c.used(0, 4) {
		t.Error("the key that was least recently used should have given way")
	}
	if c.resize(-1); c.whole != 0 || &c.memos(numbered(0))[0] != first {
		t.Error("with no room a key should keep just its memo")
	}
}

func TestAnyNumberOfKeysStaysWithinTheRoom(t *testing.T) {
	const room, each = 100 << 20, 2
	maxKeys := int(maxMemos / numbered(0).memoBytes())
	c := newKeyCache()
	c.resize(room)
	defer c.resize(0)
	for i := range 4 * maxKeys {
		c.used(i, each)
		c.used(i, each)
		whole := int64(0)
		for _, e := range c.entries.Values() {
			if e.whole != nil {
				whole += e.whole.bytes
			}
		}
		if whole != c.whole || whole > room || c.entries.Len() > maxKeys {
			t.Fatalf("after %d keys, %d have memos and %d bytes are whole, counted as %d", i, c.entries.Len(), whole, c.whole)
		}
	}
}

// The model is large enough for a key's tree to be more than its memo.
func TestKeptKeysChangeNoProofAndTakeWhatTheyAreCharged(t *testing.T) {
	p := newProver(generate(synth.Sized(1_000_000, 3)), 2, 4)
	batch, claims := newBatch(p, 3, 4, 1)
	tensors, rows := p.fill(batch, claims)
	root, tree := batch.Tree(p.manifest.card).Root(), p.manifest.Tree(batch.Slices)
	want := make([][]byte, len(tree))
	prove := func(node int) []byte {
		task := Task{4, batch.Slices, root, node}
		if children := tree[node].Children; children != nil {
			return must(p.join(t.Context(), task, want[children[0]:][:len(children)]))
		}
		return must(p.prove(t.Context(), task, tensors, rows, want))
	}
	for node := range tree {
		want[node] = prove(node)
	}
	KeepKeys(1 << 30)
	defer KeepKeys(0)
	for node, n := range tree {
		before, charged := lentBytes(), KeptKeys()
		var proving sync.WaitGroup
		for range 3 {
			proving.Go(func() {
				if !bytes.Equal(prove(node), want[node]) {
					t.Errorf("the proof of %v %d has changed", n.Kind, node)
				}
			})
		}
		proving.Wait()
		held := lentBytes() - before
		if charged = KeptKeys() - charged; charged == 0 || held != charged {
			t.Errorf("%v %d is charged %d bytes, and holds %d", n.Kind, node, charged, held)
		}
	}
	before, charged := lentBytes(), KeptKeys()
	if p.DropKeys(); KeptKeys() != 0 || before-lentBytes() != charged {
		t.Error("a dropped version's keys are still held")
	}
}

func TestNoProofWaitsForALargeKeyToBeMadeWhole(t *testing.T) {
	c, before := newKeyCache(), lentBytes()
	c.resize(1 << 30)
	var builds []func()
	ctx := WithBackground(t.Context(), func(build func()) { builds = append(builds, build) })
	findsWhole := func(i int, bytes int64) bool {
		_, whole := c.hold(ctx, numbered(i), bytes)
		defer whole.release()
		return whole.ready(ctx, func(*arena.Arena) any { return i }) == i
	}
	if findsWhole(0, page); !findsWhole(0, page) || len(builds) > 0 {
		t.Error("a proof should build a small key itself")
	}
	for range 10 {
		if findsWhole(1, largeKey) || findsWhole(2, largeKey) {
			t.Fatal("a proof built a large key")
		}
	}
	if len(builds) != 2 {
		t.Fatalf("two large keys were handed to the background %d times", len(builds))
	}
	if builds[0](); !findsWhole(1, largeKey) {
		t.Error("the key that was built is not used")
	}
	c.resize(0)
	if builds[1](); lentBytes() != before {
		t.Error("a key that was dropped before it was built keeps its pages")
	}
}

func TestASmallKeyOfInLineTasksIsKeptAtOnceAndForLonger(t *testing.T) {
	c := newKeyCache()
	c.resize(1 << 30)
	for i, bytes := range []int64{page, largeKey} {
		_, whole := c.hold(service.WithLane(t.Context(), service.InLine), numbered(i), bytes)
		whole.release()
	}
	keptAfter := func(idle time.Duration) int64 {
		for _, e := range c.entries.Values() {
			e.used = e.used.Add(-idle)
		}
		c.resize(1 << 30)
		return c.whole
	}
	if keptAfter(0) != page || keptAfter(KeepFor) != page || keptAfter(keepInLineFor) != 0 {
		t.Error("only the small key should be whole, until keepInLineFor has passed")
	}
}

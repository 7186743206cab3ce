package body

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSizeBoundsTheLiveHeap(t *testing.T) {
	for _, c := range []struct{ rows, results, outputs int }{{4096, 4096, 1}, {512, 512, 16000}, {256, 256, 32<<10 + 1}, {16384, 10, 1}} {
		before := liveHeap()
		b, card := func() (*Body, *receipt.Card) {
			requests := make([]*store.Request, c.results)
			for i := range requests {
				requests[i] = request("acme", fmt.Sprint("claim-", i), 0)
			}
			m := member(c.rows, c.outputs, random(150<<10), requests...)
			return must(Open(must(store.ParseSegment(stored(Draft{Members: []Member{m}}))), ring)), m.Card
		}()
		must(b.Leaf(&must(b.Rows("acme"))[0], card))
		if live := liveHeap() - before; live > b.Size()*21/20 || live < b.Size()/2 {
			t.Errorf("%+v: it takes %d bytes, and its size is %d", c, live, b.Size())
		}
	}
}

package arena

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

func TestBuffersDoNotOverlap(t *testing.T) {
	var a Arena
	defer a.Release()
	// The large ones end a span and exceed one. Only their ends are touched.
	sizes := []int{1, 63, 64, 65, 4097, leastSpan - 4096, 7, leastSpan + 1, regionSize + 1, 9}
	buffers := make([][]byte, len(sizes))
	var wg sync.WaitGroup
	for i, n := range sizes {
		wg.Go(func() {
			b := Make[byte](&a, n)
			b[0], b[n-1], buffers[i] = byte(i), byte(i), b
		})
	}
	wg.Wait()
	for i, b := range buffers {
		if len(b) != sizes[i] || cap(b) != len(b) || b[0] != byte(i) || b[len(b)-1] != byte(i) {
			t.Errorf("the buffer of %d bytes is not its own", sizes[i])
		}
	}
}

func TestZerosClearsWhatWasReleased(t *testing.T) {
	var a Arena
	defer a.Release()
	for range 3 {
		b := Zeros[uint32](&a, 1000)
		if slices.Max(b) != 0 {
			t.Fatal("an earlier buffer shows through")
		}
		b[0], b[999] = 1, 1
		a.Release()
	}
}

func TestTrimSparesWhatIsInUse(t *testing.T) {
	var p pagePool
	growths := 0
	p.beforeGrowth = func() { growths++ }
	idle, kept := p.get(3*pageSize), p.get(2*pageSize)
	idle.bytes()[2*pageSize], kept.bytes()[0] = 1, 1
	p.put([]span{idle})
	expect := func(keep, inUse, resident int64) {
		t.Helper()
		if a, b := p.trim(keep * pageSize); a != inUse*pageSize || b != resident*pageSize {
			t.Fatalf("trimmed to %d pages, it has %d in use of %d", keep, a/pageSize, b/pageSize)
		}
	}
	expect(9, 2, 5)
	expect(4, 2, 4)
	if p.get(2 * pageSize); growths != 2 {
		t.Error("the pages that it kept are not the first that it hands out")
	}
	expect(-1, 4, 4)
	if kept.bytes()[0] != 1 || runtime.GOOS == "linux" && idle.bytes()[2*pageSize] != 0 {
		t.Error("the wrong pages were given back")
	}
}

func TestColumnsWasteLittle(t *testing.T) {
	for _, size := range []int{leastSpan / 4, leastSpan / 2, leastSpan} {
		var a Arena
		const total = 100 << 20
		for range total / size {
			Make[byte](&a, size)
		}
		if inUse, _ := Trim(math.MaxInt64); inUse > total+leastSpan+pageSize {
			t.Errorf("%d MiB in columns of %d take %d", total>>20, size>>20, inUse>>20)
		}
		a.Release()
	}
}

func TestPatientWorkLeavesOtherWorkThePagesThatItHasTouched(t *testing.T) {
	var p pagePool
	p.put([]span{p.get(3 * pageSize)})
	(&parallel.Limit{Patient: true}).Do(func() { p.get(5 * pageSize) })
	p.beforeGrowth = func() { t.Error("work that is in a hurry was handed fresh pages") }
	p.get(3 * pageSize)
}

func TestStalePagesAreTrimmedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pagePool
		patient := &parallel.Limit{Patient: true}
		p.put([]span{p.get(pageSize)})
		time.Sleep(staleAfter)
		patient.Do(func() {
			p.put([]span{p.get(pageSize)})
			p.trim(pageSize)
			p.beforeGrowth = func() { t.Error("the page that is in use again and again was trimmed") }
			p.get(pageSize)
		})
	})
}

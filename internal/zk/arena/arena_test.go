package arena

import (
	"slices"
	"sync"
	"testing"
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

//go:build goexperiment.simd && amd64

package poseidon2

import (
	"fmt"
	"testing"
	"time"
)

func TestZZ(t *testing.T) {
	f, w := newAligned[batchSpace](), newAligned[batchSpace]()
	fb, wb, w8 := aligned[floats](f[:]), aligned[words16](w[:]), aligned[words](w[:])
	best := func(n string, g func()) {
		b := 1e9
		for range 300 {
			s := time.Now()
			for range 50 {
				g()
			}
			b = min(b, float64(time.Since(s))/50/batchRows)
		}
		fmt.Printf("%s %.1f; ", n, b)
	}
	best("floats", func() { fb.permute(narrowFloats, nil) })
	best("partial", func() { fb.partialRounds(narrowFloats, nil) })
	best("w16", func() { wb.permute(narrowWords16, nil) })
	best("partial", func() { wb.partialRounds(narrowWords16, nil) })
	best("w8", func() { w8.permute(narrowWords, nil) })
	best("wide floats", func() { fb.permute(wideFloats, nil) })
	best("wide w16", func() { wb.permute(wideWords16, nil) })
}

package field

import (
	"testing"
	"time"

	quartic "github.com/sliceproof/sliceproof/internal/zk/field"
)

// BenchmarkDegrees times each kernel of both extensions, on a block of the sums of fractions.
func BenchmarkDegrees(b *testing.B) {
	const packs = 16
	const n = packs * Lanes
	x, y, z, long := make(Vec, packs), make(Vec, packs), make(Vec, packs), make(Vec, 2*packs)
	u, v, w, wide := make(quartic.Vec, packs), make(quartic.Vec, packs), make(quartic.Vec, packs), make(quartic.Vec, 2*packs)
	var columns [][]Elem
	for range 16 {
		columns = append(columns, make([]Elem, n))
	}
	sixes, fours := make([]Ext, 16), make([]quartic.Ext, 16)
	for _, k := range []struct {
		name      string
		four, six func()
	}{
		{"Mul", func() { quartic.Mul(u, v, w) }, func() { Mul(x, y, z) }},
		{"MulSum", func() { quartic.MulSum(u, v, w, v, w) }, func() { MulSum(x, y, z, y, z) }},
		{"AddScaled", func() { quartic.AddScaled(u, v, w, fours[0]) }, func() { AddScaled(x, y, z, sixes[0]) }},
		{"Fold", func() { quartic.Fold(u, wide, fours[0]) }, func() { Fold(x, long, sixes[0]) }},
		{"Dot", func() { quartic.Dot(u, v) }, func() { Dot(x, y) }},
		{"Split", func() { quartic.Split(u, v, wide) }, func() { Split(x, y, long) }},
		{"DotBase", func() { quartic.DotBase(u, columns[0]) }, func() { DotBase(x, columns[0]) }},
		{"Combine16", func() { quartic.Combine(u, columns, 0, fours) }, func() { Combine(x, columns, 0, sixes) }},
	} {
		// Turn and turn about, so that both meet the same noise.
		b.Run(k.name, func(b *testing.B) {
			const calls = 200
			var spent [2]time.Duration
			for b.Loop() {
				for i, run := range []func(){k.four, k.six} {
					start := time.Now()
					for range calls {
						run()
					}
					spent[i] += time.Since(start)
				}
			}
			b.ReportMetric(float64(spent[0])/float64(b.N*calls*n), "quartic-ns")
			b.ReportMetric(float64(spent[1])/float64(b.N*calls*n), "sextic-ns")
		})
	}
}

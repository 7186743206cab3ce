//go:build goexperiment.simd && amd64

package field_test

import (
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// The inputs are as large as AddFloats allows. The coefficients are near P/2, where high is largest, or near an odd multiple of
// P/2^20, where low is. A fifth of the results are made zero, so that their fractions wrap around.
func TestAMapInFloatsAtItsBounds(t *testing.T) {
	if !cpu.AVX512 {
		t.Skip("needs AVX-512")
	}
	defer func(slow bool) { cpu.SlowWideProducts = slow }(cpu.SlowWideProducts)
	cpu.SlowWideProducts = true
	random, k := rand.New(rand.NewPCG(3, 4)), field.NewAligned[field.Map]()
	for round := range 5000 {
		var coefs [4]ext
		var inputs [4][field.Lanes]float64
		var words [4][field.Lanes]elem
		for j := range coefs {
			for limb := range coefs[j] {
				odd := []int64{1<<19 - 1, 1<<19 + 1, 2*random.Int64N(1<<19) + 1}[round%3]
				coefs[j][limb] = field.FromInt(odd*field.P>>20 + random.Int64N(3) - 1)
			}
			for lane := range field.Lanes {
				x := (1<<32 - random.Int64N(4)) * int64(1-lane>>j&1*2)
				if round%5 == 0 && j%2 == 1 {
					coefs[j], x = coefs[j-1], -int64(inputs[j-1][lane])
					x -= x / field.P * field.P
				}
				inputs[j][lane], words[j][lane] = float64(x), elem((x%field.P+field.P)%field.P)
			}
		}
		k.SetColumns(&coefs)
		got, start := make(vec, 1), make(vec, 1)
		start.Fill(ext{0, field.P - 1, 1, field.P / 2})
		k.AddFloats(&got[0], &start[0], &inputs)
		expect(t, "AddFloats", got, func(lane int) ext {
			sum := start.At(lane)
			for j, c := range coefs {
				sum = sum.Add(c.Scale(words[j][lane]))
			}
			return sum
		})
	}
}

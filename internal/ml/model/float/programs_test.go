package float

// Each operation has shortcuts for what it knows of its operands, so these tests draw the operands from other operations, and the weights from the edges.

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
)

func TestExactOperationsStayExactWhenTheyAreComposed(t *testing.T) {
	t.Parallel()
	exact := slices.DeleteFunc(slices.Clone(functions), func(f function) bool { return f.units > 0 })
	r, requests := rand.New(rand.NewPCG(21, 22)), awkwardPairs(200)
	for range 25 {
		type step struct {
			function
			x, y int
		}
		constants, steps := []float32{awkward(r), []float32{0, 1, -1, 0x1p-149, 0x1p127, inf, notANumber}[r.IntN(7)]}, []step{}
		for known := 4; known < 10; known++ {
			steps = append(steps, step{exact[r.IntN(len(exact))], max(r.IntN(known), r.IntN(known)), r.IntN(known)})
		}
		results, _ := build(t, 1, func(b *Builder, x, y Float) Float {
			values := []Float{x, y, b.Like(x, constants[0]), b.Like(x, constants[1])}
			for _, s := range steps {
				values = append(values, s.got(b, values[s.x], values[s.y]))
			}
			return b.Move([]int{1, len(values)}, values, func(ids []model.TensorID) model.TensorID { return b.ops.Concat(1, ids...) })
		}).run(t, requests)
		for row, in := range requests {
			values := slices.Concat(in, constants)
			for i, s := range steps {
				values = append(values, s.want(values[s.x], values[s.y]))
				if got, want := results[row][4+i], values[4+i]; got != want && (got == got || want == want) {
					t.Fatalf("step %d of %v, with the constants %x: %s of %x and %x is %x, and not %x", i, steps, constants, s.name, values[s.x], values[s.y], got, want)
				}
			}
		}
	}
}

func TestNoScaleOfRowsAndColumnsLosesATermUnmarked(t *testing.T) {
	t.Parallel()
	const n, k = 3, 3
	r := rand.New(rand.NewPCG(23, 24))
	near := func(exponent, zeros int) float32 {
		return float32(math.Ldexp((1+r.Float64())*float64(1-2*r.IntN(2))*float64(bit(r.IntN(4) >= zeros)), min(exponent, 126)))
	}
	for range 25 {
		ofRow, spread, zeros, ofBias := r.Perm(40), 1+r.IntN(40), r.IntN(4)/3, r.IntN(260)-130
		weights, bias, requests := make([]float32, n*k), make([]float32, k), make([][]float32, 200)
		for j := range k {
			ofColumn, empty := r.IntN(250)-125, bit(r.IntN(4) == 0)
			for i := range n {
				weights[i*k+j] = near(ofColumn-ofRow[i]-r.IntN(spread), zeros+4*empty)
			}
			bias[j] = near([]int{ofColumn, -148}[empty]+ofBias-r.IntN(1+spread/4), 0)
		}
		for i := range requests {
			center, spread := r.IntN(280)-150, 1<<r.IntN(9)
			for range 2 * n {
				requests[i] = append(requests[i], near(center-r.IntN(spread), 1))
			}
		}
		results, flags := build(t, n, func(b *Builder, x, _ Float) Float { return b.MatMul(x, b.NewWeights(weights, n), bias) }).run(t, requests)
		for row, in := range requests {
			for j, got := range results[row] {
				if want, size := biased(in[:n], weights, bias, j); !flags[row] && !(math.Abs(float64(got)-want) <= (mostLimbs+2)*(n+2)*0x1p-24*size+0x1p-149) {
					t.Fatalf("%x by %x, plus %x, gives %x in column %d, and not %x", in[:n], weights, bias, got, j, want)
				}
			}
		}
	}
}

func TestAColumnWithNoWeightsGivesItsBias(t *testing.T) {
	bias := []float32{0x1.a66e96p-78, 0x1p-42}
	p := build(t, 1, func(b *Builder, x, _ Float) Float { return b.MatMul(x, b.NewWeights([]float32{0, 0x1p-112}, 1), bias) })
	if results, flags := p.run(t, [][]float32{{0x1p119, 0}}); results[0][0] != bias[0] || flags[0] {
		t.Errorf("it gives %x, with the flag %v", results[0][0], flags[0])
	}
}

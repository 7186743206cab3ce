package model

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomDense(r *rand.Rand, fanIn, width int) *Dense {
	weights := make([]int16, fanIn*width)
	extreme := r.IntN(4) == 0
	for i := range weights {
		weights[i] = int16(r.IntN(511) - 255)
		if extreme {
			weights[i] = int16(r.IntN(2)*510 - 255)
		}
	}
	bias, multipliers := make([]int32, width), make([]float32, width)
	for c := range bias {
		lo, hi := reach(weights[c*fanIn:][:fanIn], 0)
		bias[c] = int32(-(lo + hi) / 2)
		multipliers[c] = float32((0.5 + r.Float64()) / 200 / math.Sqrt(float64(fanIn)))
	}
	return NewDense(fanIn, weights, bias, multipliers, uint8(r.Uint32()))
}

func randomMatrix(r *rand.Rand, width, rows int) *Matrix {
	x := NewMatrix(width, rows)
	for i := range x.Codes {
		x.Codes[i] = uint8(min(255, max(0, r.IntN(300)-22)))
	}
	return x
}

func randomTables(r *rand.Rand, n int) [][256]uint8 {
	tables := make([][256]uint8, n)
	for i := range tables {
		for code := range tables[i] {
			tables[i][code] = uint8(r.IntN(3) * 100)
		}
	}
	return tables
}

// eachKernel runs f with every set of kernels that this processor has.
func eachKernel(f func()) {
	defer func(k kernels) { kernel = k }(kernel)
	for _, kernel = range append(vectorKernels(), plainKernels) {
		f()
	}
}

// FuzzDense holds every kernel to the definition of a layer.
func FuzzDense(f *testing.F) {
	for i, rows := range []uint16{0, 1, 4, 5, 15, 31, 32, 127, 128, 129, 300} {
		f.Add(uint64(i), uint16(0), uint16(0), rows)
		f.Add(uint64(i), uint16(42), uint16(16), rows)
		f.Add(uint64(i), uint16(399), uint16(258), rows)
	}
	f.Fuzz(func(t *testing.T, seed uint64, a, b, c uint16) {
		r := rand.New(rand.NewPCG(seed, 0))
		fanIn, width, rows := 1+int(a)%400, 1+int(b)%300, 1+int(c)%400
		d := randomDense(r, fanIn, width)
		d.after.Tables = randomTables(r, []int{0, 0, 1, width}[r.IntN(4)])
		d.multipliers[0] = []float32{0, 0.5, 1, math.MaxFloat32}[r.IntN(4)]
		x, split := randomMatrix(r, fanIn, rows), r.IntN(fanIn)
		in := []*Matrix{{split, rows, x.Codes[:split*rows]}, {fanIn - split, rows, x.Codes[split*rows:]}}

		want, wantAcc := NewMatrix(width, rows), make([]int32, width*rows)
		for i := range wantAcc {
			c, row := i/rows, i%rows
			wantAcc[i] = d.Bias[c]
			for k, w := range d.row(c) {
				wantAcc[i] += int32(w) * int32(x.Codes[k*rows+row])
			}
			want.Codes[i] = d.after.table(c)[requantize(wantAcc[i], d.multipliers[c], d.zero)]
		}
		eachKernel(func() {
			got, gotAcc := NewMatrix(width, rows), make([]int32, width*rows)
			(&Op{Dense: d}).Run(in, got, gotAcc)
			if !slices.Equal(gotAcc, wantAcc) || !bytes.Equal(got.Codes, want.Codes) {
				t.Errorf("%s kernels differ from the definition at %d x %d x %d", kernel.name, fanIn, width, rows)
			}
		})
	})
}

// FuzzSteps checks both ends of every step, which is enough: requantize is
// monotone.
func FuzzSteps(f *testing.F) {
	for i, m := range []float32{0, 1e-45, 1e-9, 6e-8, 1e-7, 1e-6, 0.001, 0.125, 0.5, 1, 1.5, 77, math.MaxFloat32} {
		for _, bias := range []int32{0, -1 << 20, 1 << 30, -2e9} {
			f.Add(uint64(i), m, bias)
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64, multiplier float32, bias int32) {
		r := rand.New(rand.NewPCG(seed, 0))
		d := randomDense(r, 1+r.IntN(1000), 1)
		d.multipliers[0], d.Bias[0] = multiplier, bias
		lo, hi := reach(d.Weights, int64(bias))
		if !(multiplier >= 0 && multiplier <= math.MaxFloat32) || max(-lo, hi) > MaxAccumulator {
			t.Skip()
		}
		steps := d.Steps(0)
		checkSteps(t, d, 0)
		d.after.Tables = randomTables(r, 1)
		var want []Step
		for _, s := range steps {
			want = appendStep(want, Step{s.Lo, s.Hi, d.after.Tables[0][s.Code]})
		}
		if !slices.Equal(d.Steps(0), want) {
			t.Error("the steps through a table are not the table of the steps")
		}
	})
}

// checkSteps checks what Steps promises, and that Run agrees with it.
func checkSteps(t testing.TB, d *Dense, channel int) {
	t.Helper()
	lo, hi := reach(d.row(channel), int64(d.Bias[channel]))
	if max(-lo, hi) > MaxAccumulator || hi-lo > MaxSpread {
		t.Fatalf("accumulators run from %d to %d", lo, hi)
	}
	steps := d.Steps(channel)
	for i, s := range steps {
		var got [2]uint8
		d.codes(channel, []int32{s.Lo, s.Hi}, got[:])
		if int64(s.Lo) != lo || s.Hi < s.Lo || got != [2]uint8{s.Code, s.Code} || i > 0 && steps[i-1].Code == s.Code {
			t.Fatalf("step %d is %v; it should start at %d, and its ends give %v", i, s, lo, got)
		}
		lo = int64(s.Hi) + 1
	}
	if lo != hi+1 {
		t.Fatalf("the steps end at %d, not %d", lo-1, hi)
	}
}

func TestForwardKeepsTensorsAndStackJoinsThem(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	sum := new([1 << 16]uint8)
	for i := range sum {
		sum[i] = uint8(i>>8 + 3*i)
	}
	m := &Model{
		Inputs:  []Port{{Tensor: 0}, {Tensor: 1}},
		Outputs: []Port{{Tensor: 5}, {Tensor: 3}},
		Widths:  []int{3, 4, 4, 4, 4, 1},
		Ops: []Op{
			{In: []TensorID{1, 0}, Out: 2, Dense: randomDense(r, 7, 4)},
			{In: []TensorID{2}, Out: 3, Unary: &Unary{randomTables(r, 4)}},
			{In: []TensorID{3, 1}, Out: 4, Binary: &Binary{sum}},
			{In: []TensorID{4}, Out: 5, Dense: randomDense(r, 4, 1)},
		},
	}
	inputs := make([][]byte, 150)
	for k := range inputs {
		inputs[k] = randomMatrix(r, 7, 1).Codes
	}
	all := []TensorID{0, 1, 2, 3, 4, 5}
	whole, outputs := m.Forward(inputs, all)
	head, _ := m.Forward(inputs[:1], all)
	tail, _ := m.Forward(inputs[1:], all)
	for _, id := range all {
		for c := range whole[id].Width {
			if !bytes.Equal(slices.Concat(head[id].Channel(c), tail[id].Channel(c)), whole[id].Channel(c)) {
				t.Errorf("channel %d of tensor %d depends on how the rows are split", c, id)
			}
		}
	}
	for k, got := range m.Run(inputs) {
		a, b := whole[3].Channel(2)[k], inputs[k][3+2]
		if !bytes.Equal(got, outputs[k]) || got[0] != whole[5].Codes[k] || got[1+2] != a || whole[4].Channel(2)[k] != a+3*b {
			t.Fatalf("request %d has the wrong output", k)
		}
	}
	if got := m.Run(nil); len(got) != 0 {
		t.Errorf("no requests gave %d outputs", len(got))
	}
}

// Run with -cpu 1 for the cost on one core.
func BenchmarkDense(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	op := Op{Dense: randomDense(r, 976, 976)}
	eachKernel(func() {
		for _, rows := range []int{1, 4, 16, 256, 8192} {
			in, out := []*Matrix{randomMatrix(r, 976, rows)}, NewMatrix(976, rows)
			b.Run(fmt.Sprintf("%s/rows=%d", kernel.name, rows), func(b *testing.B) {
				for b.Loop() {
					op.Run(in, out, nil)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(976*976*rows), "ns/multiply-add")
			})
		}
	})
}

func BenchmarkSteps(b *testing.B) {
	d := randomDense(rand.New(rand.NewPCG(1, 2)), 976, 976)
	for c := 0; b.Loop(); c = (c + 1) % 976 {
		d.Steps(c)
	}
}

package model_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

func TestValuesStayInTheirRanges(t *testing.T) {
	for seed := range uint64(300) {
		m := programs.Random(seed, 12)
		if err := m.CheckRanges(programs.Inputs(m, 40, seed)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestARequestsOutputDoesNotDependOnItsBatch(t *testing.T) {
	for seed := range uint64(100) {
		m := programs.Random(seed, 12)
		inputs := programs.Inputs(m, 37, seed)
		for k, output := range m.Run(inputs)[:5] {
			if alone := m.Run(inputs[k:][:1])[0]; !bytes.Equal(alone, output) {
				t.Fatalf("seed %d, request %d: %v alone, and %v in a batch", seed, k, alone, output)
			}
		}
	}
}

func TestBoundariesComeBackAsTheyLeft(t *testing.T) {
	for seed := range uint64(100) {
		m := programs.Random(seed, 12)
		inputs := programs.Inputs(m, 5, seed)
		arrays := model.Arrays{m.Input: m.Unpack(tensor.Heap, m.Input, model.MatrixOf(m.Width(m.Input), inputs))}
		for _, op := range m.Ops {
			a := m.RunOp(tensor.Heap, &op, len(inputs), arrays)
			arrays[op.Out] = m.Unpack(tensor.Heap, op.Out, m.Pack(op.Out, a))
			for i := range a.Len() {
				if got := arrays[op.Out].At(i); got != a.At(i) {
					t.Fatalf("seed %d: %d came back as %d", seed, a.At(i), got)
				}
			}
		}
	}
}

func TestListedStepsAreTheFunction(t *testing.T) {
	for _, multiplier := range []float32{0, 0.5, 3, 1.0 / 3, 0.0123, 1e-4} {
		r := &model.Requantize{Multipliers: []float32{multiplier}, Lo: -100, Hi: 155}
		inputs := tensor.Range{Lo: -2_000_000, Hi: 1_000_000}
		list := r.List(0, inputs)
		for x := int32(inputs.Lo); x <= int32(inputs.Hi); x++ {
			if got, want := list[model.FindStep(list, x)].Value, tensor.Rescale(x, multiplier, r.Lo, r.Hi); got != want {
				t.Fatalf("%d times %v is listed as %d, not %d", x, multiplier, got, want)
			}
		}
	}
}

func TestReshapeKeepsTheOrder(t *testing.T) {
	shapes := [][]int{{24}, {2, 12}, {1, 24, 1}, {3, 8}, {2, 3, 4}, {4, 1, 6}, {6, 2, 2}}
	for _, from := range shapes {
		for _, to := range shapes {
			b := programs.NewMaker(0)
			x := b.Input(from...)
			m := b.Finish([]model.TensorID{x}, b.Reshape(x, to...))
			if inputs := programs.Inputs(m, 2, 0); !slices.EqualFunc(m.Run(inputs), inputs, bytes.Equal) {
				t.Errorf("%v to %v moved elements", from, to)
			}
		}
	}
}

func TestTablesAreFoldedIntoTheOpBefore(t *testing.T) {
	build := func(keep bool) *model.Model {
		b := programs.NewMaker(1)
		x := b.Input(5)
		y := b.Dense(x, 4)
		z := b.ChannelTable(b.Table(y, func(x int32) int32 { return x * x >> 7 }), func(c int, x int32) int32 { return x + int32(c) })
		if keep {
			return b.Finish([]model.TensorID{x}, z, y)
		}
		return b.Finish([]model.TensorID{x}, z)
	}
	fused, apart := build(false), build(true)
	if len(fused.Ops) != 2 {
		t.Errorf("a layer and two tables took %d ops", len(fused.Ops))
	}
	inputs := programs.Inputs(fused, 50, 0)
	if !slices.EqualFunc(fused.Run(inputs), apart.Run(inputs), func(a, b []byte) bool { return bytes.Equal(a, b[:4]) }) {
		t.Error("folding changed the outputs")
	}
}

func TestWhatCouldOverflowIsRefused(t *testing.T) {
	for want, build := range map[string]func(b *programs.Maker, x model.TensorID){
		"32 bits": func(b *programs.Maker, x model.TensorID) { b.Linear(x, 1<<24, 0) },
		"2^28":    func(b *programs.Maker, x model.TensorID) { b.Narrow(b.Linear(x, 1<<21, 0), 1, tensor.Byte) },
		"2^29":    func(b *programs.Maker, x model.TensorID) { b.Divide(b.Linear(x, 1<<22, 0), 3) },
		"maximum": func(b *programs.Maker, x model.TensorID) { b.Max(b.Linear(x, 1<<21, 0), 0) },
		"rows": func(b *programs.Maker, x model.TensorID) {
			b.Table(b.Linear(x, 1<<14, 0), func(x int32) int32 { return 0 })
		},
		"indices": func(b *programs.Maker, x model.TensorID) { b.Gather(b.Weights(1, 2, 256), b.Linear(x, 1, -1)) },
	} {
		b := programs.NewMaker(0)
		build(b, b.Input(3))
		if err := b.Err(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", want, err)
		}
	}
}

func TestEveryLayerCanBeASlice(t *testing.T) {
	m := programs.Perceptron(0, 10, 8)
	for n, want := range map[int]int{1: 1, 3: 3, 8: 8, 20: 8} {
		cut := m.Cut(n)
		if len(cut) != want || cut[0].First != 0 || cut[want-1].End != len(m.Ops) {
			t.Errorf("a cut in %d is %v", n, cut)
		}
	}
}

func TestTheDigestCoversTheWeights(t *testing.T) {
	m := programs.Perceptron(0, 10, 3)
	before := m.Digest()
	for _, x := range m.Tensors {
		if x.Constant != nil {
			x.Constant.Array().Shorts[0]++
			if m.Digest() == before {
				t.Error("a weight changed, and the digest didn't")
			}
			x.Constant.Array().Shorts[0]--
		}
	}
}

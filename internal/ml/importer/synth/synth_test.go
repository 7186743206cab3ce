package synth

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

func load(tb testing.TB, s Spec) *model.Model {
	tb.Helper()
	m, err := importer.Import(Generate(s))
	if err != nil {
		tb.Fatal(err)
	}
	return m
}

func freshInputs(m *model.Model, n int) (inputs [][]byte) {
	port := m.Inputs[0]
	for _, claim := range Claims(n, port.Shape[1], 7) {
		codes := make([]byte, len(claim))
		for i, v := range claim {
			codes[i] = uint8(min(max(math.RoundToEven(float64(v/port.Scale))+float64(port.Zero), 0), 255))
		}
		inputs = append(inputs, codes)
	}
	return inputs
}

func TestActivationsAreAliveInEveryLayer(t *testing.T) {
	for _, s := range []Spec{Demo, Large, Sized(1e6, 16), {Inputs: 8, Width: 12, Layers: 64, Outputs: 3}, {Inputs: 5, Width: 1, Layers: 1, Outputs: 1}} {
		m := load(t, s)
		if got := len(m.Cut(1000)); got != s.Layers || m.Parameters != s.Parameters() {
			t.Errorf("%+v has %d layers and %d parameters, not %d", s, got, m.Parameters, s.Parameters())
		}
		var all []model.TensorID
		for _, op := range m.Ops {
			if m.Tensors[op.Out].Range().Len() <= 256 {
				all = append(all, op.Out)
			}
		}
		tensors, _ := m.Forward(freshInputs(m, 128), all)
		for id, x := range tensors {
			for c := range x.Width {
				if distinct := len(slices.Compact(slices.Sorted(slices.Values(x.Channel(c))))); distinct < 8 {
					t.Fatalf("%+v: channel %d of tensor %d takes only %d codes in 128 claims", s, c, id, distinct)
				}
			}
		}
	}
}

func TestLargeIsTheModelOfTheFigures(t *testing.T) {
	if n := Large.Parameters(); n < 60e6 || n > 62e6 || Large != Sized(60e6, 64) {
		t.Errorf("%+v has %d parameters", Large, n)
	}
}

// A change here changes model commitments that users may have written down.
func TestBytesAndDigestArePinned(t *testing.T) {
	got := fmt.Sprintf("%x %x", sha256.Sum256(Generate(Demo)), load(t, Demo).Digest())
	const want = "f1d6c52c8c9f04faa53af1fce5811befc9a94dc8b775960284c3b9dbdb1f4bf3 151beef821156cf60bf4e5648637abfcbd7d4638027eb8e74503a77b3c72dfd5"
	if got != want {
		t.Errorf("got %s", got)
	}
}

func TestSeedsGiveVersionsOfOneShape(t *testing.T) {
	next := Demo
	next.Seed++
	if a, b := load(t, Demo), load(t, next); a.Digest() == b.Digest() || !slices.EqualFunc(a.Tensors, b.Tensors, func(x, y model.Tensor) bool { return slices.Equal(x.Shape, y.Shape) }) {
		t.Error("another seed should change the weights and nothing else")
	}
}

func BenchmarkLarge(b *testing.B) {
	file, m := Generate(Large), load(b, Large)
	step := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
	step("Generate", func() { Generate(Large) })
	step("Import", func() { _, _ = importer.Import(file) })
	step("Digest", func() { m.Digest() })
	var compiled bytes.Buffer
	m.Encode(&compiled)
	b.Logf("the ONNX file has %d bytes, and the compiled model %d", len(file), compiled.Len())
	step("Decode", func() { _, _ = model.Decode(compiled.Bytes()) })
	for _, rows := range []int{1, 16, 1024} {
		inputs := freshInputs(m, rows)
		step(fmt.Sprintf("Run/rows=%d", rows), func() { m.Run(inputs) })
	}
}

package importer

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
)

// anyFloat returns a float32 of either sign, from 2^-20 to 2^7.
func anyFloat(r *rand.PCG) float64 {
	bits := r.Uint64()
	return float64(math.Float32frombits(uint32(bits)&0x807fffff | uint32(107+bits>>32%27)<<23))
}

func TestPortableFunctionsAreAccurate(t *testing.T) {
	type pair struct{ ours, theirs func(float64) float64 }
	for name, f := range map[string]pair{
		"exp": {portable.Exp, math.Exp}, "expm1": {portable.Expm1, math.Expm1}, "log": {portable.Log, math.Log}, "tanh": {portable.Tanh, math.Tanh},
		"erf": {portable.Erf, math.Erf}, "atan": {portable.Atan, math.Atan},
		"sin":      {func(x float64) float64 { return portable.Sine(x, 0) }, math.Sin},
		"cos":      {func(x float64) float64 { return portable.Sine(x, 1) }, math.Cos},
		"softplus": {softplus, func(x float64) float64 { return math.Log1p(math.Exp(x)) }},
		"x^-3":     {func(x float64) float64 { return portable.Pow(x, -3) }, func(x float64) float64 { return math.Pow(x, -3) }},
		"x^1.3":    {func(x float64) float64 { return portable.Pow(x, 1.3) }, func(x float64) float64 { return math.Pow(x, 1.3) }},
	} {
		r := rand.NewPCG(1, 2)
		xs := []float64{0, 1, -1, infinity, -infinity, nan}
		for range 100000 {
			xs = append(xs, anyFloat(r))
		}
		for _, x := range xs {
			got, want := f.ours(x), f.theirs(x)
			if name == "x^1.3" && math.IsInf(x, -1) {
				continue
			}
			if got != want && !(math.Abs(got-want) <= 1e-14*math.Abs(want)) && !(math.IsNaN(got) && math.IsNaN(want)) {
				t.Errorf("%s(%v) = %v, want %v", name, x, got, want)
				break
			}
		}
	}
}

// Every float64 bit is pinned, so a change shows here long before it would move
// a table.
func TestFunctionsGiveTheSameBitsEverywhere(t *testing.T) {
	h, r := sha256.New(), rand.NewPCG(1, 2)
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		for _, approximate := range []string{"none", "tanh"} {
			f := functions[name].make(&onnx.Node{Attributes: map[string]any{"approximate": approximate}})
			for range 5000 {
				if y := f.apply(arguments{anyFloat(r), anyFloat(r), anyFloat(r), anyFloat(r), anyFloat(r)}); !math.IsNaN(y) {
					h.Write(binary.LittleEndian.AppendUint64(nil, math.Float64bits(y)))
				}
			}
		}
	}
	if got := fmt.Sprintf("%x", h.Sum(nil)); got != "339e8e8a99d9af601ecc5e5b8e53504c2cbebc42a37b9bb1d252068e39cf8de7" {
		t.Errorf("got %s", got)
	}
}

// The compiler fuses a product with a sum wherever it may on arm64, so its
// output there shows every place that lacks a conversion.
func TestNoProductIsFused(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", ".", "./synth", "../model", "../model/float", "../model/portable", "../tensor", "../../../receipt")
	build.Env = append(os.Environ(), "GOARCH=arm64", "GOOS=linux")
	assembly, err := build.CombinedOutput()
	if err != nil || !bytes.Contains(assembly, []byte("\tFMULD\t")) {
		t.Fatalf("no assembly: %v\n%.1000s", err, assembly)
	}
	for _, line := range regexp.MustCompile(`\S+\tFN?M(ADD|SUB)[SD]\t`).FindAll(assembly, -1) {
		t.Errorf("%s", line)
	}
}

func FuzzFMA32(f *testing.F) {
	// The product is just under half of c's last place, and rounding the sum to
	// float64 first would make it a tie.
	f.Add(float32(1+0x1p-23), float32(0x1p-24-0x1p-47), float32(1+0x1p-23))
	f.Add(float32(255), float32(0.3), float32(-1e-30))
	f.Fuzz(func(t *testing.T, a, b, c float32) {
		if !isFinite(a) || !isFinite(b) || !isFinite(c) {
			t.Skip()
		}
		exact := new(big.Float).SetPrec(1000).SetFloat64(float64(a) * float64(b))
		if want, _ := exact.Add(exact, big.NewFloat(float64(c))).Float32(); fma32(a, b, c) != want {
			t.Errorf("got %x, want %x", fma32(a, b, c), want)
		}
	})
}

// Package synth generates quantized models and forests of any size, and claims for them,
// for demos, tests and benchmarks.
//
// A model is a real ONNX file in QOperator form, which ONNX Runtime runs to the same outputs. Its
// weights are random, but its scales and biases are calibrated so that every layer's activations vary
// with the claim. The package promises that a Spec gives the same bytes on every machine.
//
// Of the project, the package imports onnx, model with its portable, and tensor.
package synth

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// The names of every generated model's input and output, both FP32.
const (
	InputName  = "claim"
	OutputName = "score"
)

// A Spec describes a model. The seed decides its weights but not its shape, so
// two seeds give two versions of one model.
type Spec struct {
	Inputs  int
	Width   int // of a hidden layer, give or take a tenth
	Layers  int // dense ones, the last included
	Outputs int // scores between 0 and 1
	Seed    uint64
}

var (
	// Demo is shaped like a small fraud model.
	Demo = Spec{Inputs: 43, Width: 48, Layers: 4, Outputs: 1}

	// Large is the model that the project's figures are quoted for.
	Large = Spec{Inputs: 1000, Width: 968, Layers: 64, Outputs: 1}
)

// Sized returns a model of at least so many parameters, and not many more. It
// has one output, and 1,000 inputs unless it is much narrower than that. If there
// is no such model, the Spec fails Check.
func Sized(parameters, layers int) Spec {
	s := Spec{Layers: max(2, layers), Outputs: 1}
	for s.Width = 1; ; s.Width++ {
		if s.Inputs = min(1000, 2*s.Width); s.Parameters() >= parameters || s.Check() != nil {
			return s
		}
	}
}

// Check returns an error if Generate can't make the model.
func (s Spec) Check() error {
	const maxWidth, maxLayers = 16000, 4096
	switch {
	case min(s.Inputs, s.Width, s.Outputs) < 1 || max(s.Inputs, s.Width, s.Outputs) > maxWidth:
		return fmt.Errorf("the inputs, width and outputs must each be from 1 to %d", maxWidth)
	case s.Layers < 1 || s.Layers > maxLayers:
		return fmt.Errorf("the layers must be from 1 to %d", maxLayers)
	case s.Parameters() > 2e9:
		return fmt.Errorf("%d parameters don't fit in an ONNX file", s.Parameters())
	}
	return nil
}

// Parameters counts the weights and biases.
func (s Spec) Parameters() (n int) {
	fanIn := s.Inputs
	for _, l := range s.layers() {
		n += (fanIn + 1) * l.width
		fanIn = l.width
	}
	return n
}

type layer struct {
	width int
	role  role
}

type role int

const (
	trunk  role = iota // with Relu; it starts a stage of residual blocks
	opens              // a block, with Relu
	closes             // a block, and is added to the block's input
	scores             // with Sigmoid
)

// layers lays out stages of a trunk layer and up to three blocks.
func (s Spec) layers() (layers []layer) {
	random := rand.NewPCG(uint64(s.Width), uint64(s.Layers))
	uneven := func() int { return s.Width - s.Width/10 + int(random.Uint64()%uint64(s.Width/10*2+1)) }
	for hidden := s.Layers - 1; len(layers) < hidden; {
		width := uneven()
		layers = append(layers, layer{width, trunk})
		for range min(3, (hidden-len(layers))/2) {
			layers = append(layers, layer{uneven(), opens}, layer{width, closes})
		}
	}
	return append(layers, layer{s.Outputs, scores})
}

// Claims returns n inputs of the given width, like those that the models are
// calibrated on. Different seeds give different claims.
func Claims(n, inputs int, seed uint64) [][]float32 {
	random := rand.NewPCG(seed, math.MaxUint64)
	claims := make([][]float32, n)
	for k := range claims {
		claims[k] = make([]float32, inputs)
		for i := range claims[k] {
			claims[k][i] = normal(random)
		}
	}
	return claims
}

// normal returns a roughly standard normal value of three decimals. It sums
// uniform integers, since rand's own method depends on package math.
func normal(random *rand.PCG) float32 {
	bits, sum := random.Uint64(), 0
	for range 3 {
		sum += int(bits&(1<<21-1))*2001>>21 - 1000
		bits >>= 21
	}
	return float32(sum) / 1000
}

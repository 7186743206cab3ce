// Package model is a model as a straight-line program over integer tensors: building
// one, running it, and cutting it into slices.
//
// It promises that every op is a total function of its inputs, and that every tensor has a range that
// holds its values for every input. A Builder works those ranges out, and refuses a program in which a
// value could outgrow what the proof system can hold.
//
// The package knows nothing of ONNX, and holds no cryptography. It imports tensor, cpu,
// scratch, and receipt for the ports.
package model

import (
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// A TensorID is the place of a tensor in Model.Tensors.
type TensorID = tensor.ID

// A Model is a straight-line program, in which every op leads to the output.
type Model struct {
	// Inputs say how a request becomes the Input tensor, and Outputs what the Output tensor
	// stands for. Both tensors are bytes along one axis: the ports' codes, one port after another.
	Inputs, Outputs []receipt.Port
	Input, Output   TensorID

	Tensors []Tensor
	Ops     []Op // in the order of execution

	// Length is the most positions that the program takes, or 0 if the model's requests don't vary in length. Shorter then has the
	// programs of the model's other classes, by ascending length, which have the same ports.
	Length  int
	Shorter []*Model

	// Parameters counts the weights and biases, as the model's author would.
	Parameters int
	// Importer is the version of the importer that made the model, or 0 if none did.
	Importer int
	// Salt is the file's secret, if it has one. It blinds the digest and the keys.
	Salt []byte
}

// A Tensor is a constant, the input, or the result of one op. Its channels are the
// indices of its first axis.
type Tensor struct {
	Shape tensor.Shape
	// Ranges holds every value that the tensor can have. There is one for each channel, or one for all.
	Ranges   []tensor.Range
	Constant *Constant // nil unless it is one
}

// Range holds every value of every channel.
func (t *Tensor) Range() tensor.Range {
	r := t.Ranges[0]
	for _, other := range t.Ranges {
		r = r.Hull(other)
	}
	return r
}

// RangeOf holds every value of one of so many channels, which are either the tensor's own or just one.
func (t *Tensor) RangeOf(channel, channels int) tensor.Range {
	if channels == 1 {
		return t.Range()
	}
	return t.Ranges[channel%len(t.Ranges)]
}

// An Op computes one tensor.
type Op struct {
	Name string // for people: it decides nothing
	Out  TensorID
	Func Func
}

// A Func is what an op computes. Each has a lowering to statements, in package lower.
type Func interface {
	// inputs points at the names of the tensors that it reads.
	inputs() []*TensorID
	// run computes out, on every core.
	run(out *tensor.Array, array func(TensorID) *tensor.Array)
	// code writes or reads every field.
	code(c *coder)
	// cost is roughly what proving it takes.
	cost(m *Model, out *Tensor) Cost
}

// In lists the tensors that the op reads, constants and repeats included.
func (op *Op) In() []TensorID {
	var in []TensorID
	for _, id := range op.Func.inputs() {
		in = append(in, *id)
	}
	return in
}

// A Slice is the ops from First up to, but not including, End.
type Slice struct {
	First, End int
}

// Package model is a quantized network as exact integer arithmetic: importing
// it from ONNX, running it, and cutting it into slices.
//
// Every activation is a code, a byte: a uint8 value as it is, an int8 value
// plus 128. Scales and zero points are gone by the time a Model exists. They
// live on in tables and steps, which is all that a proof needs to know.
//
// The package holds no cryptography, and imports nothing of the project but
// internal/parallel and its own reader of ONNX files.
package model

// A TensorID names one vector of codes that each request has.
type TensorID int

// A Model is a straight-line program over tensors, each written once.
type Model struct {
	Inputs, Outputs []Port
	Widths          []int // by TensorID
	Ops             []Op  // in the order of execution

	parameters int // as counted in the ONNX file, if there was one
}

// A Port is a graph input or output as the ONNX file declares it.
type Port struct {
	Name     string
	Datatype string // FP32, INT8, UINT8 or INT64
	Shape    []int  // of one request: the first dimension is 1
	Tensor   TensorID

	// An FP32 port's value is (code - Zero) · Scale.
	Scale float32
	Zero  uint8

	// Values replaces that rule for an FP32 output that the graph computes in
	// floating point from its last codes, as with a final Sigmoid. The value is
	// Values[0][code] if there is one table, and otherwise Values[channel][code].
	Values [][256]float32

	// Readings replace it for an input that the graph cuts up, computes on before
	// quantizing, or uses as indices. The tensor has their codes, one after another.
	Readings []Reading

	// Stages replace it for an output that comes after a Softmax or an ArgMax. Its
	// values are what they make of the tensor's codes, of which there are Codes.
	Codes  int
	Stages []Stage
}

// A Reading takes some of an input's values through stages. It quantizes each, or
// if Rows is set, takes each for the number of a row in a table of that length.
type Reading struct {
	Columns []int // all of them, if nil
	Stages  []Stage
	Scale   float32
	Zero    uint8
	Rows    int
}

// A Stage is a float operation that is not proved, since whoever checks a receipt
// repeats it. Package receipt computes them.
type Stage struct {
	Op     string
	Values []float32
}

// An Op computes one tensor. Exactly one of Dense, Unary and Binary is set.
type Op struct {
	Name string // of the ONNX node
	In   []TensorID
	Out  TensorID

	Dense  *Dense
	Unary  *Unary
	Binary *Binary
}

// MaxSpread bounds the distance between the least and the greatest accumulator
// of a channel, and MaxAccumulator their magnitudes. Import refuses a model
// that could exceed either, so no accumulator wraps the proof system's field.
const (
	MaxSpread      = 1 << 28
	MaxAccumulator = 1<<31 - 1
)

// Dense is a matrix product followed by a step function for each channel:
//
//	acc[c] = Bias[c] + Σ Weights[c·FanIn + k] · x[k]
//
// where x is the codes of the op's inputs, one tensor after another.
type Dense struct {
	FanIn   int
	Weights []int16 // less their zero point
	Bias    []int32 // with the inputs' zero points folded in

	// Channel c's code is after.table(c)[requantize(acc, multipliers[c], zero)].
	multipliers []float32
	zero        uint8
	after       Unary

	// listed replaces all three when the graph applies a float function to the
	// product before it quantizes. It holds each channel's steps.
	listed [][]Step

	selector bool // whether it only looks up tables and picks channels
}

// Selects reports whether the layer only looks up embeddings or picks channels.
func (d *Dense) Selects() bool { return d.selector }

// A Step says that every accumulator from Lo to Hi, inclusive, becomes Code.
type Step struct {
	Lo, Hi int32
	Code   uint8
}

// Unary maps each code through a table: Tables[0] if there is only one, and
// otherwise that of the code's channel.
type Unary struct {
	Tables [][256]uint8
}

// Binary maps the codes a and b of two equally wide tensors to Table[a<<8|b].
type Binary struct {
	Table *[1 << 16]uint8
}

// A Matrix is one tensor's codes for many requests, channel by channel: request
// k's code in channel c is Codes[c·Rows + k].
type Matrix struct {
	Width, Rows int
	Codes       []uint8
}

// A Slice is the ops from First up to, but not including, End.
type Slice struct {
	First, End int
}

// Parameters counts the weights and biases, as the model's author would.
func (m *Model) Parameters() int {
	if m.parameters > 0 {
		return m.parameters
	}
	n := 0
	for _, op := range m.Ops {
		if op.Dense != nil {
			n += len(op.Dense.Weights) + len(op.Dense.Bias)
		}
	}
	return n
}

// identity is the table that changes nothing.
var identity = func() (t [256]uint8) {
	for i := range t {
		t[i] = uint8(i)
	}
	return t
}()

// table returns a channel's table. A Unary with no tables changes nothing.
func (u *Unary) table(channel int) *[256]uint8 {
	switch len(u.Tables) {
	case 0:
		return &identity
	case 1:
		return &u.Tables[0]
	}
	return &u.Tables[channel]
}

package exact

// This file is receipt.Card.Quantize. A value that the card refuses gets some code all the same, so that the other
// requests of its batch have their results.

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// batchAxis returns the axis along which the source has several requests where a port has one, or −1 if there is none.
func batchAxis(p receipt.Port, declared onnx.Value) int {
	if len(declared.Dims) != len(p.Shape) {
		return -1
	}
	for axis, size := range declared.Dims {
		if p.Shape[axis] == 1 && size != 1 {
			return axis
		}
	}
	return -1
}

// declare returns a value with a port's shape. Along an axis, unless that is −1, the value is as long as the source has declared.
func declare(p receipt.Port, typ onnx.Type, declared onnx.Value, axis int) onnx.Value {
	v := onnx.Value{Name: p.Name, Type: typ, Dims: append([]int{}, p.Shape...)}
	switch {
	case axis >= 0:
		v.Dims[axis], v.Symbols = declared.Dims[axis], declared.Symbols
	case declared.Dims != nil && len(declared.Dims) == 0 && p.Width() == 1: // a scalar, whose port may have the shape [1]
		v.Dims = []int{}
	}
	return v
}

// declareInputs also reports whether the graph takes several requests at once, which it does if every input has an axis for them.
func declareInputs(ports []receipt.Port, source []onnx.Value) (inputs []onnx.Value, isBatched bool) {
	source, isBatched = slices.Clone(source), true
	for i, p := range ports {
		if source[i].Dims == nil { // Trees take a matrix whose shape is not declared.
			source[i].Dims = []int{onnx.Symbolic, onnx.Symbolic}
		}
		isBatched = isBatched && batchAxis(p, source[i]) >= 0
	}
	for i, p := range ports {
		axis := -1
		if isBatched {
			axis = batchAxis(p, source[i])
		}
		inputs = append(inputs, withLength(declare(p, source[i].Type, source[i], axis), p))
	}
	return inputs, isBatched
}

// inputCodes returns the codes of all inputs, as a matrix of int64.
func (w *writer) inputCodes(ports []receipt.Port, inputs []onnx.Value) value {
	var codes, positions []value
	if receipt.Lengths(ports) != nil {
		positions = []value{w.positionCodes(ports, inputs)}
	}
	var joined []vector
	for i, p := range ports {
		if p.Varies() {
			continue
		}
		x := w.numbers(p, inputs[i])
		if w.requests == "" {
			w.requests = w.countRows(x)
		}
		if joined = append(joined, x); p.Joined {
			continue
		}
		for _, r := range p.AllReadings() {
			codes = append(codes, w.reading(r, w.join(joined)))
		}
		joined = nil
	}
	return w.concat(1, append(codes, positions...)...)
}

// countRows is the number of requests, computed from their values so that no optimizer can know it beforehand. Each of a stage's
// constants is repeated so many times, which hides it too. ONNX Runtime would otherwise drop a sum with the constant 0, which turns
// −0 into 0, and would make one quotient of 1/x and a product after it.
func (w *writer) countRows(x vector) value {
	ones := w.do("Where", w.isNumber(w.pick(x, []int32{0}).value), w.integer(1), w.integer(1))
	return w.doWith("ReduceSum", attributes{"keepdims": 0}, ones, w.list(0))
}

// numbers returns an input's values as its readings take them.
func (w *writer) numbers(p receipt.Port, input onnx.Value) vector {
	x := input.Name
	if axis := batchAxis(p, input); axis > 0 {
		x = w.moveFirst(x, axis, len(p.Shape))
	}
	x = w.reshape(x, p.Width())
	if input.Type == onnx.String {
		// The operator needs a key, so an empty vocabulary gets one, which has the default's value.
		keys := append(slices.Clone(p.Vocabulary), "")[:max(1, len(p.Vocabulary))]
		x = w.node(&onnx.Node{Op: "LabelEncoder", Domain: onnx.ML, In: []value{x}, Attributes: attributes{
			"keys_strings": keys, "values_int64s": tensor.Count(0, len(keys)), "default_int64": len(p.Vocabulary),
		}})
	}
	return vector{w.withoutNegativeZero(w.cast(x, onnx.Double)), p.Width(), input.Type == onnx.Float}
}

func (w *writer) withoutNegativeZero(x value) value {
	return w.do("Where", w.isZero(x), w.double(0), x)
}

func (w *writer) reading(r receipt.Reading, x vector) value {
	if len(r.Columns) > 0 {
		x = w.pick(x, each(r.Columns, func(c int) int32 { return int32(c) }))
	}
	x = w.stages(r.Stages, x)
	column := w.reshape(x.value, x.width, 1)
	digits, bitsEach := r.Digits()
	if r.Key > 0 {
		return w.reshape(w.orderKey(column, r.Key), x.width*digits)
	}
	return w.reshape(w.digits(w.numberOf(r, column), digits, bitsEach), x.width*digits)
}

// numberOf is receipt.Reading's number, for a reading that has no Key.
func (w *writer) numberOf(r receipt.Reading, x value) value {
	least := 0
	switch {
	case r.Rows > 0:
		least = -r.Rows
	case r.Scale > 0:
		x = w.do("Round", w.single(w.do("Div", w.single(x), w.double(float64(r.Scale)))))
	}
	x = w.do("Where", w.isNumber(x), w.do("Add", x, w.double(float64(r.Zero))), w.double(0))
	number := w.cast(w.do("Clip", x, w.double(float64(least)), w.double(float64(r.Greatest()))), onnx.Int64)
	if r.Rows > 0 {
		return w.do("Mod", number, w.integer(int64(r.Rows)))
	}
	return number
}

// digits writes integers that are not negative along their last axis, which has the length 1. The least digit comes first.
func (w *writer) digits(x value, digits, bitsEach int) value {
	if digits == 1 {
		return x
	}
	places := onnx.NewTensor(onnx.Int64, []int{digits}, func(i int) float64 { return math.Ldexp(1, i*bitsEach) })
	return w.do("Mod", w.do("Div", x, w.constant(places)), w.integer(1<<bitsEach))
}

// orderKey is the bytes of receipt.OrderKey.
func (w *writer) orderKey(x value, bytes int) value {
	fractionBits, bias := 52, 1023
	if bytes == 4 {
		x, fractionBits, bias = w.single(x), 23, 127
	}
	size := w.do("Abs", x)
	isFinite := w.do("LessOrEqual", size, w.double(math.MaxFloat64))
	m, e := w.split(w.do("Where", isFinite, size, w.double(math.MaxFloat64)), 1-bias, bias)
	m = w.do("Where", isFinite, m, w.double(2)) // An infinity has the bits of 2·2^bias.

	// The leading 1 of m carries into the exponent's field. A subnormal number has none, and its field stays 0.
	field := w.do("Mul", w.do("Add", e, w.integer(int64(bias-1))), w.integer(1<<fractionBits))
	bits := w.do("Add", field, w.cast(w.do("Mul", m, w.double(math.Ldexp(1, fractionBits))), onnx.Int64))
	key := w.do("Add", w.digits(bits, bytes, 8), w.list(append(make([]int, bytes-1), 128)...))
	key = w.do("Where", w.do("Less", x, w.double(0)), w.do("Sub", w.integer(255), key), key)
	return w.do("Where", w.isNumber(x), key, w.integer(0))
}

package exact

// This file is receipt.Stage.Apply, one operation after another in the same order.

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// A vector is a matrix of doubles, with a row for each request.
type vector struct {
	value    value
	width    int
	isSingle bool // whether float32 holds every element
}

func (w *writer) stages(stages []receipt.Stage, x vector) vector {
	vectors := []vector{x}
	for _, s := range stages {
		in := vectors[len(vectors)-1:]
		if len(s.In) > 0 {
			in = each(s.In, func(k int) vector { return vectors[k] })
		}
		vectors = append(vectors, w.rounded(s, w.stage(s, each(in, func(x vector) vector { return w.rounded(s, x) }))))
	}
	return vectors[len(stages)]
}

// single rounds doubles to float32, and leaves them doubles.
func (w *writer) single(x value) value { return w.cast(w.cast(x, onnx.Float), onnx.Double) }

// rounded returns x as a stage takes or gives it.
func (w *writer) rounded(s receipt.Stage, x vector) vector {
	if s.Double || x.isSingle {
		return x
	}
	return vector{w.single(x.value), x.width, true}
}

func (w *writer) stage(s receipt.Stage, in []vector) vector {
	x := in[0]
	switch s.Op {
	case "Softmax", "LogSoftmax", "ArgMax", "Sum":
		return w.groups(s, x)
	case "Constant":
		return w.constantVector(s.Values)
	case "Concat":
		if len(s.Values) > 0 {
			in = append(in, w.constantVector(s.Values))
		}
		return w.join(in)
	case "Pick":
		return w.pick(x, each(s.Values, func(at float64) int32 { return int32(at) }))
	case "Label":
		isListed := w.do("And", w.do("GreaterOrEqual", x.value, w.double(0)), w.do("Less", x.value, w.double(float64(len(s.Values)))))
		at := w.cast(w.do("Where", isListed, x.value, w.double(float64(len(s.Values)))), onnx.Int64)
		return vector{value: w.lookUp(w.doubles(append(slices.Clone(s.Values), 0)), at), width: x.width}
	case "Find":
		return vector{value: w.find(s.Values, x.value), width: x.width}
	}
	width := max(len(s.Values)*max(1, s.Group), slices.Max(each(in, func(x vector) int { return x.width })))
	args := each(in, func(x vector) value { return w.repeated(x, width) })
	if len(s.Values) > 0 {
		args = append(args, w.ownOperand(s, width))
	}
	return vector{value: w.elementwise(s.Op, args, width), width: width}
}

func (w *writer) constantVector(values []float64) vector {
	return vector{value: w.expand(w.doubles(values), len(values)), width: len(values)}
}

func (w *writer) join(parts []vector) vector {
	y := vector{w.concat(1, each(parts, func(x vector) value { return x.value })...), 0, true}
	for _, x := range parts {
		y.width, y.isSingle = y.width+x.width, y.isSingle && x.isSingle
	}
	return y
}

func (w *writer) pick(x vector, columns []int32) vector {
	return vector{w.take(x.value, 1, w.table(columns)), len(columns), x.isSingle}
}

// find returns the first place of each element among some ascending keys, or their number if it has none.
func (w *writer) find(keys []float64, x value) value {
	distinct := slices.Compact(slices.Clone(keys))
	places := each(distinct, func(key float64) float64 { at, _ := slices.BinarySearch(keys, key); return float64(at) })
	at := w.search(w.doubles(distinct), w.integer(0), len(distinct), x)
	isFound := w.do("Equal", x, w.lookUp(w.doubles(distinct), at))
	return w.do("Where", isFound, w.lookUp(w.doubles(places), at), w.double(float64(len(keys))))
}

func (w *writer) repeated(x vector, width int) value {
	if x.width == width {
		return x.value
	}
	return w.do("Tile", x.value, w.list(1, width/x.width))
}

// ownOperand returns an elementwise stage's Values, for each request.
func (w *writer) ownOperand(s receipt.Stage, width int) value {
	values, group := s.Values, max(1, s.Group)
	if !s.Double {
		values = each(values, func(v float64) float64 { return float64(float32(v)) })
	}
	if len(values) == 1 || len(values) == width {
		return w.expand(w.doubles(values), width)
	}
	return w.reshape(w.expand(w.reshape(w.doubles(values), 1), width/len(values)/group, len(values), group), width)
}

func (w *writer) elementwise(op string, in []value, width int) value {
	x, y := in[0], in[len(in)-1]
	switch op {
	case "Copy":
		return x
	case "Abs", "Round", "Floor", "Sqrt", "Add", "Sub", "Mul", "Div":
		return w.do(op, in...)
	case "Less", "Equal":
		return w.cast(w.do(op, in...), onnx.Double)
	case "Trunc":
		return w.choose(w.do("Less", x, w.double(0)), w.do("Ceil", x), w.do("Floor", x), width)
	case "Where":
		return w.choose(w.isZero(x), in[2], in[1], width)
	case "Max":
		return w.greater(x, y, width)
	case "Min":
		return w.do("Neg", w.greater(w.do("Neg", x), w.do("Neg", y), width))
	case "Exp":
		return w.exp(x)
	case "Log":
		return w.log(x)
	}
	panic(fmt.Sprintf("exact: the stage %s has no exact form", op))
}

func (w *writer) isZero(x value) value { return w.do("Equal", x, w.double(0)) }

func (w *writer) isNumber(x value) value { return w.do("Equal", x, x) }

// choose is Where for matrices of one width. ONNX Runtime's Where turns −0 into 0, and a later division would show that.
func (w *writer) choose(condition, yes, no value, width int) value {
	first := w.count(width, 1)
	return w.takeEach(w.concat(1, yes, no), w.do("Where", condition, first, w.do("Add", first, w.integer(int64(width)))))
}

// greater is Go's max, which keeps a NaN and puts 0 above −0. ONNX's Max promises neither, and a sum does both.
func (w *writer) greater(x, y value, width int) value {
	areOrdinary := w.do("And", w.do("And", w.isNumber(x), w.isNumber(y)), w.do("Not", w.do("And", w.isZero(x), w.isZero(y))))
	return w.choose(areOrdinary, w.choose(w.do("Less", x, y), y, x, width), w.do("Add", x, y), width)
}

// groups is a stage that takes neighbours together. Inside it, a matrix has a row for each group of each request.
func (w *writer) groups(s receipt.Stage, all vector) vector {
	n := s.Group
	if n == 0 {
		n = all.width
	}
	x, zeros := w.reshape(all.value, n), w.reshape(w.expand(w.double(0), all.width/n), 1)
	result := func(y value, width int) vector { return vector{value: w.reshape(y, width), width: width} }
	if s.Op == "Sum" {
		return result(w.addInOrder(zeros, x, n, !s.Double), all.width/n)
	}
	best := w.doWith("ArgMax", attributes{"axis": 1}, x)
	if s.Op == "ArgMax" {
		areNumbers := w.cast(w.do("ReduceMin", w.cast(w.isNumber(x), onnx.Int64), w.list(1)), onnx.Bool)
		return result(w.do("Where", areNumbers, w.cast(best, onnx.Double), w.double(-1)), all.width/n)
	}
	below := w.do("Sub", x, w.takeEach(x, best))
	powers := w.exp(below)
	sum := w.addInOrder(zeros, powers, n, false)
	if s.Op == "Softmax" {
		return result(w.do("Div", powers, sum), all.width)
	}
	return result(w.do("Sub", below, w.log(sum)), all.width)
}

// longestUnrolled is the most terms that get a node each. A longer sum is a Scan.
const longestUnrolled = 16

// addInOrder adds the n columns of x to a column of sums, from left to right.
func (w *writer) addInOrder(sum, x value, n int, inFloat32 bool) value {
	add := func(w *writer, sum, term value) value {
		if inFloat32 {
			return w.single(w.do("Add", sum, term))
		}
		return w.do("Add", sum, term)
	}
	if n <= longestUnrolled {
		for i := range n {
			sum = add(w, sum, w.take(x, 1, w.list(i)))
		}
		return sum
	}
	step := &writer{prefix: w.prefix + "step/", made: map[[sha256.Size]byte]value{}, room: math.MaxInt32}
	declare := func(name value) onnx.Value { return onnx.Value{Name: name, Type: onnx.Double} }
	in := []value{step.prefix + "sum", step.prefix + "term"}
	body := step.graph(each(in, declare), []onnx.Value{declare(add(step, in[0], in[1]))})
	return w.doWith("Scan", attributes{"body": body, "num_scan_inputs": 1}, sum, w.moveFirst(w.reshape(x, n, 1), 1, 3))
}

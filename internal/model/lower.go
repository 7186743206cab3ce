package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/parallel"
)

// This file turns an expression into an op, at the point where it is quantized.

type quantizedExpr struct {
	e *expr
	q quantization
}

// quantize emits the ops that compute an activation's codes.
func (im *importer) quantize(x *activation, q quantization, typ onnx.Type) (value, error) {
	if isIndex(x.typ) {
		return nil, fmt.Errorf("it quantizes %v values: cast them to float32 first", x.typ)
	}
	if x.ends() {
		return im.then(x, x.dims, typ, q.quantizing(codeOffset(typ))...)
	}
	y := &activation{dims: x.dims, typ: typ}
	for _, e := range x.parts {
		t, ok := im.quantized[quantizedExpr{e, q}]
		if !ok {
			var err error
			if t, err = im.lower(e, q); err != nil {
				return nil, err
			}
			im.quantized[quantizedExpr{e, q}] = t
		}
		y.parts = append(y.parts, im.integers(t, typ))
	}
	return y, nil
}

// lower emits the op that computes an expression's codes.
func (im *importer) lower(e *expr, q quantization) (TensorID, error) {
	p := compile(e)
	has := func(kind exprKind) bool {
		return slices.ContainsFunc(p.sources, func(s *expr) bool { return s.kind == kind })
	}
	switch {
	case has(rawInput):
		return im.lowerInput(e, q)
	case has(lookedUp) && len(p.sources) == 1:
		return im.lowerLookup(p, e.width, q)
	case has(lookedUp):
		return 0, errors.New("it combines an embedding that was not quantized with another activation: quantize the tables, as quantize_static does")
	case has(accumulated) && len(p.sources) == 1:
		return im.lowerLinear(e, q)
	case has(accumulated):
		return 0, errors.New("it combines a product that was not quantized with another activation: quantize the output of every Gemm and MatMul, as quantize_static does")
	case len(p.sources) == 1:
		return im.emitUnary(p.sources[0].tensor, tabulate(p, e.width, q)), nil
	case len(p.sources) > 2 || p.perChannel && e.width > 1:
		return 0, errors.New("it combines more than two tensors in floating point: quantize the result of each Add and Mul")
	}
	table := new([1 << 16]uint8)
	parallel.For(256, func(a int) {
		for b := range 256 {
			table[a<<8|b] = q.quantize(p.run(0, [2]int32{int32(a), int32(b)}))
		}
	})
	return im.emit(Op{In: []TensorID{p.sources[0].tensor, p.sources[1].tensor}, Binary: &Binary{table}}, e.width), nil
}

// tabulate lists the codes of a function of one tensor.
func tabulate(p *program, width int, q quantization) Unary {
	if !p.perChannel {
		width = 1
	}
	tables := make([][256]uint8, width)
	parallel.For(width, func(c int) {
		for code := range tables[c] {
			tables[c][code] = q.quantize(p.run(c, [2]int32{int32(code)}))
		}
	})
	return newUnary(tables)
}

func (im *importer) emitUnary(x TensorID, u Unary) TensorID {
	if u.isIdentity() {
		return x
	}
	return im.emit(Op{In: []TensorID{x}, Unary: &u}, im.model.Widths[x])
}

// splitClamps separates an expression from the Relu and Clip that end it.
// Quantizing is monotone, so those can wait until after it, as a table.
func splitClamps(e *expr, q quantization) (inner *expr, clamps Unary) {
	clamps = Unary{[][256]uint8{identity}}
	for e.kind == call && isClamp(e.function.name) {
		x, limit := e.args[0], e.args[len(e.args)-1]
		if x.kind == literal {
			x, limit = limit, x
		}
		code := q.zero
		if len(e.args) == 2 {
			if limit.kind != literal || len(limit.values) > 1 {
				break
			}
			code = q.quantize(limit.values[0])
		}
		var table [256]uint8
		for i := range table {
			if table[i] = max(uint8(i), code); e.function.name == "Min" {
				table[i] = min(uint8(i), code)
			}
		}
		e, clamps = x, compose(&Unary{[][256]uint8{table}}, &clamps)
	}
	return e, clamps
}

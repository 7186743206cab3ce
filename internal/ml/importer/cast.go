package importer

import (
	"errors"
	"fmt"
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

func (im *importer) cast(n *onnx.Node, in []value) (value, error) {
	n.Ignore("saturate", "round_mode") // they are for floats of 8 bits
	if n.Op == "CastLike" {
		return im.castTo(in[0], typeOf(in[1]))
	}
	return im.castTo(in[0], onnx.Type(onnx.Attribute(n, "to", 0)))
}

func (im *importer) castTo(v value, to onnx.Type) (value, error) {
	x, ok := v.(*activation)
	switch from := typeOf(v); {
	case from == to:
		return v, nil
	case !ok:
		return castConstant(v.(*constant).plain(), to)
	case from == onnx.String:
	case isIndex(to) && x.has(ending) && !x.endingWithin(limits[to]):
		return nil, errCastOverflows
	case to == onnx.Float && x.hasLargeLabels():
		return im.then(x, x.dims, to, stage("Copy"))
	case from == onnx.Float && isIndex(to):
		trunc := unary(math.Trunc)
		trunc.name = "Trunc"
		e, err := newCall(&trunc, x.expr)
		e.overflows = to == onnx.Int32 || x.kind != rawInput
		return &activation{x.dims, to, e}, err
	case from == onnx.Int64 && to == onnx.Int32:
		e := *x.expr
		e.overflows = !x.has(ending)
		return &activation{x.dims, to, &e}, nil
	case (to == onnx.Float || to == onnx.Bool) && x.mayOverflow():
		return nil, errCastOverflows
	case to == onnx.Bool && from != onnx.Double:
		nonzero := unary(func(x float64) float64 { return truth(x != 0) }, 0)
		nonzero.name = "Cast to bool"
		im.watchCastToBool(&nonzero, x.expr)
		e, err := newCall(&nonzero, x.expr)
		return &activation{x.dims, to, e}, err
	case to == onnx.Float && x.contains(func(e *expr) bool { return e.kind == call && e.function.integer }):
		return nil, errors.New("it makes floats of the result of integer arithmetic: cast first, and compute in float32")
	case from == onnx.Double && to == onnx.Float && x.hasDoubles() || from == onnx.Float && to == onnx.Double && x.isRequestsOwn():
		return x.rounded(to)
	case (isInteger(from) || from == onnx.Bool) && to == onnx.Double && x.kind == rawInput && !x.overflows:
		return &activation{x.dims, to, x.expr}, nil
	case from == onnx.Double && to == onnx.Float || from == onnx.Float && to == onnx.Double && !x.has(rawInput):
		return &activation{x.dims, to, x.expr}, nil // whatever reads an input rounds it to float32 first
	case to == onnx.Float && from != onnx.Double || isIndex(to) && !from.IsFloat():
		return &activation{x.dims, to, x.expr}, nil
	}
	return nil, castError(typeOf(v), to)
}

func castConstant(t *onnx.Tensor, to onnx.Type) (value, error) {
	if t.Type == onnx.String || to != onnx.Float && to != onnx.Double && to != onnx.Bool && !isQuantized(to) && !isIndex(to) {
		return nil, castError(t.Type, to)
	}
	exact := true
	result := onnx.NewTensor(to, t.Dims, func(i int) float64 {
		v := t.At(i)
		switch {
		case to == onnx.Bool:
			return truth(v != 0)
		case !to.IsFloat():
			v = math.Trunc(v)
		}
		// Between integers a cast wraps. From a float that is out of range, its result depends on the processor.
		exact = exact && (t.Type.IsFloat() && holds(to, v) || !t.Type.IsFloat() && holds(t.Type, v))
		return v
	})
	if !exact {
		return nil, errOverflow
	}
	return &constant{Tensor: result}, nil
}

var errCastOverflows = errors.New("it follows a cast to integers that may overflow: clip before the cast, and use its result only as an index")

func (e *expr) mayOverflow() bool { return e.contains(func(e *expr) bool { return e.overflows }) }

func castError(from, to onnx.Type) error {
	return fmt.Errorf("a cast from %v to %v is not supported: keep activations in float32, and use QuantizeLinear", from, to)
}

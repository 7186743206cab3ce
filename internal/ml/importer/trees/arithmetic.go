package trees

// This file is the operators that work element by element.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// A function computes one element from those of the inputs.
type function func(c calculator, x ...*scalar) *scalar

var arithmetic = map[string]operator{
	"Add": numeric(stage("Add")), "Sub": numeric(stage("Sub")), "Mul": numeric(stage("Mul")), "Div": numeric(stage("Div")),
	"Abs": numeric(stage("Abs")), "Floor": numeric(stage("Floor")), "Round": numeric(stage("Round")),
	"Sqrt": numeric(stage("Sqrt")), "Exp": numeric(func(c calculator, x ...*scalar) *scalar { return c.exp(x[0]) }), "Log": numeric(stage("Log")),

	"Sum": numeric(stage("Sum")),
	"Max": numeric(func(c calculator, x ...*scalar) *scalar { return c.fold("Max", x) }),
	"Min": numeric(func(c calculator, x ...*scalar) *scalar { return c.fold("Min", x) }),
	"Mean": numeric(func(c calculator, x ...*scalar) *scalar {
		return c.do("Mul", c.do("Sum", x...), c.with("Div", c.constant(1), float64(len(x))))
	}),

	"Neg":        numeric(func(c calculator, x ...*scalar) *scalar { return c.negate(x[0]) }),
	"Ceil":       numeric(func(c calculator, x ...*scalar) *scalar { return c.negate(c.do("Floor", c.negate(x[0]))) }),
	"Reciprocal": numeric(func(c calculator, x ...*scalar) *scalar { return c.do("Div", c.constant(1), x[0]) }),
	"Relu":       numeric(func(c calculator, x ...*scalar) *scalar { return c.with("Max", x[0], 0) }),
	"Sigmoid":    numeric(func(c calculator, x ...*scalar) *scalar { return c.sigmoid(x[0]) }),
	"Pow":        numeric(func(c calculator, x ...*scalar) *scalar { return c.pow(x[0], x[1]) }),

	"Less":           logical(stage("Less")),
	"Greater":        logical(func(c calculator, x ...*scalar) *scalar { return c.do("Less", x[1], x[0]) }),
	"LessOrEqual":    logical(func(c calculator, x ...*scalar) *scalar { return c.atMost(x[0], x[1]) }),
	"GreaterOrEqual": logical(func(c calculator, x ...*scalar) *scalar { return c.atMost(x[1], x[0]) }),
	"IsNaN":          logical(func(c calculator, x ...*scalar) *scalar { return c.isNaN(x[0]) }),
	"Not":            logical(func(c calculator, x ...*scalar) *scalar { return c.not(x[0]) }),
	"Xor":            logical(func(c calculator, x ...*scalar) *scalar { return c.not(c.do("Equal", x...)) }),
	"And":            logical(stage("Min")),
	"Or":             logical(stage("Max")),

	"Equal": one((*importer).equal),
	"Where": one((*importer).where),
	"Clip":  one((*importer).clip),
	"Cast": one(func(im *importer, n *onnx.Node, in []*value) (*value, error) {
		n.Ignore("saturate", "round_mode") // which are for floats of 8 bits
		return im.cast(in[0], onnx.Type(onnx.Attribute(n, "to", 0)))
	}),
	"CastLike": one(func(im *importer, _ *onnx.Node, in []*value) (*value, error) { return im.cast(in[0], in[1].typ) }),
}

func stage(op string) function {
	return func(c calculator, x ...*scalar) *scalar { return c.do(op, x...) }
}

func (c calculator) atMost(x, y *scalar) *scalar {
	return c.do("Max", c.do("Less", x, y), c.do("Equal", x, y))
}

// integerBits holds the integer types that can be computed with. An int64 is exact up to 2^53.
var integerBits = map[onnx.Type]int{onnx.Int32: 32, onnx.Int64: 64}

func checkNumeric(typ onnx.Type) error {
	if typ != onnx.Float && typ != onnx.Double && integerBits[typ] == 0 {
		return fmt.Errorf("it computes with %v, and only floats, doubles, int32 and int64 are supported", typ)
	}
	return nil
}

// wrap makes an integer of x overflow as its type does.
func (im *importer) wrap(x *scalar, typ onnx.Type) *scalar {
	if integerBits[typ] != 32 {
		return x
	}
	c := im.in(typ)
	turns := c.do("Floor", c.with("Div", c.with("Add", x, 1<<31), 1<<32))
	return c.do("Sub", x, c.with("Mul", turns, 1<<32))
}

// exactIntegers bounds the integers that a float64 holds exactly, and so those that can be computed with.
const exactIntegers = 1 << 53

var errHugeInteger = errors.New("it has or computes an integer that is beyond its type, or beyond 2^53")

func isHuge(v float64) bool { return math.Abs(v) >= exactIntegers }

// requireBelow refuses an integer result that reaches a magnitude at which ONNX Runtime's would be another. If the result
// is a constant or follows the trees it refuses the file, and otherwise the card refuses the request.
func (im *importer) requireBelow(limit float64, y *value) error {
	c := im.in(onnx.Double)
	for _, v := range y.at {
		reaches := c.not(c.with("Less", c.do("Abs", v), min(limit, exactIntegers)))
		if reaches.reads&fromInputs == 0 && im.bound(reaches).hi != 0 {
			return errHugeInteger
		}
		im.refuseIf(reaches)
	}
	return nil
}

// beyond is the least magnitude that overflows an integer type.
func beyond(typ onnx.Type) float64 { return math.Ldexp(1, integerBits[typ]-1) }

// numeric makes an operator whose result has the type of its first input.
func numeric(f function) operator {
	return one(func(im *importer, n *onnx.Node, in []*value) (*value, error) {
		typ := in[0].typ
		c := im.in(typ)
		if err := checkNumeric(typ); err != nil {
			return nil, err
		}
		y, err := im.broadcast(typ, in, func(x []*scalar) *scalar { return f(c, x...) })
		if err != nil || typ.IsFloat() {
			return y, err
		}
		switch n.Op {
		case "Div":
			y.at = each(y.at, func(v *scalar) *scalar { return c.do("Trunc", v) })
			fallthrough
		case "Add", "Sub", "Abs", "Neg": // A cast can give -2^63, which has no opposite.
			if typ == onnx.Int64 || n.Op == "Div" && !allConstant(in[1].at) { // a divisor can be 0
				err = im.requireBelow(exactIntegers, y)
			}
		case "Pow":
			if slices.ContainsFunc(in[1].at, func(s *scalar) bool { return !isSmallPower(s) }) {
				return nil, errors.New("an integer's exponent must be 0, 1, 2 or 3: cast it to a float first")
			}
			err = im.requireBelow(beyond(typ), y)
		case "Mul":
			err = im.requireBelow(exactIntegers, y)
		}
		y.at = each(y.at, func(v *scalar) *scalar { return im.wrap(v, typ) })
		return y, err
	})
}

// logical makes an operator whose result is a bool.
func logical(f function) operator {
	return one(func(im *importer, _ *onnx.Node, in []*value) (*value, error) {
		return im.broadcast(onnx.Bool, in, func(x []*scalar) *scalar { return f(im.in(in[0].typ), x...) })
	})
}

// broadcast applies f to each element of some values, with ONNX's broadcasting.
func (im *importer) broadcast(typ onnx.Type, in []*value, f func(x []*scalar) *scalar) (*value, error) {
	if slices.Contains(in, nil) {
		return nil, errors.New("an input is left out")
	}
	dims, err := onnx.Broadcast(each(in, func(v *value) []int { return v.dims })...)
	if err != nil {
		return nil, err
	}
	expanded := each(in, func(v *value) *value { return im.expand(v, dims) })
	return im.build(typ, dims, func(i int) *scalar {
		return f(each(expanded, func(v *value) *scalar { return v.at[i] }))
	}), nil
}

func (im *importer) equal(_ *onnx.Node, in []*value) (*value, error) {
	if in[0].typ == onnx.String && in[1].typ == onnx.String {
		texts0, inputs0 := im.textsIn(in[0].at)
		texts1, inputs1 := im.textsIn(in[1].at)
		if len(inputs0) > 0 && len(inputs1) > 0 {
			return nil, errors.New("it compares two strings of the request, and one must be a constant")
		}
		im.compare(in[0], texts1)
		im.compare(in[1], texts0)
	}
	return im.broadcast(onnx.Bool, in, func(x []*scalar) *scalar { return im.in(in[0].typ).do("Equal", x...) })
}

func (im *importer) where(_ *onnx.Node, in []*value) (*value, error) {
	return im.broadcast(in[1].typ, in, func(x []*scalar) *scalar { return im.in(in[1].typ).do("Where", x...) })
}

func (im *importer) clip(n *onnx.Node, in []*value) (*value, error) {
	x, c := in[0], im.in(in[0].typ)
	y := im.build(x.typ, x.dims, func(i int) *scalar { return x.at[i] })
	for k, side := range []struct{ name, op string }{{"min", "Max"}, {"max", "Min"}} {
		var limit *scalar
		if v, ok := onnx.Lookup[float32](n, side.name); ok {
			limit = c.constant(float64(v))
		}
		if v := optional(in, k+1); v != nil {
			if len(v.at) != 1 || !v.at[0].isConstant() {
				return nil, errors.New("its limits must be constants")
			}
			limit = v.at[0]
		}
		if limit != nil && !math.IsNaN(limit.values[0]) {
			y.at = each(y.at, func(v *scalar) *scalar { return c.do(side.op, v, limit) })
		}
	}
	return y, nil
}

func (im *importer) cast(x *value, to onnx.Type) (*value, error) {
	if x.typ == to {
		return x, nil
	}
	if x.typ == onnx.String || x.typ < 0 || to != onnx.Bool && checkNumeric(to) != nil {
		return nil, fmt.Errorf("a cast from %v to %v is not supported", x.typ, to)
	}
	c := im.in(onnx.Double)
	return im.build(to, x.dims, func(i int) *scalar {
		switch v := x.at[i]; {
		case to == onnx.Bool:
			return c.not(c.not(v))
		case to.IsFloat() && integerBits[x.typ] > 0: // which has no -0
			return im.in(to).with("Add", v, 0)
		case to == onnx.Float && x.typ != onnx.Bool:
			return im.apply("Copy", false, v)
		case to.IsFloat() || x.typ == onnx.Bool:
			return v
		case x.typ.IsFloat(): // What doesn't fit gives the least integer, as on x86.
			limit := beyond(to)
			return c.do("Where", c.with("Less", c.do("Abs", v), limit), c.do("Trunc", v), c.constant(-limit))
		default:
			return im.wrap(v, to)
		}
	}), nil
}

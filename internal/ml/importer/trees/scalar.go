package trees

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// A scalar is one element of a tensor, as an expression. A string is the number that the importer has given it.
type scalar struct {
	id int // greater than those of its arguments

	// A scalar is a constant, a variable, or one of a card's stages applied to arguments.
	op     string
	args   []*scalar
	values []float64 // a constant's one value, or a stage's table
	double bool

	place int   // of a column among all the inputs' values, or of a sum among the proved ones
	tree  *tree // whose leaf's number this is

	reads origin
	// choice is set if the scalar is a function of one other, which is a number below its choices: a leaf, a
	// string, or a category. That may be the scalar itself.
	choice  *scalar
	choices int
	// linear says that the scalar is a sum of constants and of functions of one leaf each, with constant weights.
	linear bool
}

// The ops that are not stages.
const (
	constantOp = "constant"
	columnOp   = "column"
	leafOp     = "leaf"
	provedOp   = "proved"
)

// An origin says what a scalar depends on.
type origin int

const (
	fromInputs origin = 1 << iota // other than through trees
	fromLeaves
)

func (s *scalar) isConstant() bool { return s.op == constantOp }

// An algebra makes scalars. It folds constants, and makes equal expressions only once.
type algebra struct {
	made  map[[sha256.Size]byte]*scalar
	count int
}

func (a *algebra) add(s scalar) *scalar {
	a.count++
	s.id = a.count
	return &s
}

func (a *algebra) intern(s scalar) *scalar {
	b := binary.AppendUvarint([]byte(s.op), uint64(len(s.args)))
	for _, arg := range s.args {
		b = binary.AppendUvarint(b, uint64(arg.id))
	}
	b, _ = binary.Append(b, binary.LittleEndian, s.double)
	b, _ = binary.Append(b, binary.LittleEndian, s.values)
	key := sha256.Sum256(b)
	if a.made[key] == nil {
		a.made[key] = a.add(s)
	}
	return a.made[key]
}

func (a *algebra) constant(v float64) *scalar {
	return a.intern(scalar{op: constantOp, values: []float64{v}, linear: true})
}

// apply is a stage of so many operands or, for Sum and ArgMax, of one group.
func (a *algebra) apply(op string, double bool, args ...*scalar) *scalar {
	switch {
	case op == "Where" && args[0].isConstant() && args[0].values[0] != 0:
		return args[1]
	case op == "Where" && args[0].isConstant():
		return args[2]
	}
	return a.stage(scalar{op: op, args: args, double: double})
}

// label is table[x], or 0 if there is no such entry.
func (a *algebra) label(x *scalar, table []float64) *scalar {
	if len(table) == 0 {
		return a.constant(0)
	}
	return a.stage(scalar{op: "Label", args: []*scalar{x}, values: table, double: true})
}

// find is the place of x among some ascending keys, or their number if it isn't there.
func (a *algebra) find(x *scalar, keys []float64) *scalar {
	if len(keys) == 0 {
		return a.constant(0)
	}
	s := a.stage(scalar{op: "Find", args: []*scalar{x}, values: keys, double: true})
	if s.choice == nil && s.reads == fromInputs {
		s.choice, s.choices = s, len(keys)+1
	}
	return s
}

func (a *algebra) stage(s scalar) *scalar {
	variables := slices.DeleteFunc(slices.Clone(s.args), (*scalar).isConstant)
	if len(variables) == 0 {
		return a.constant(s.run(func(arg *scalar) []float64 { return arg.values })[0])
	}
	s.choice = variables[0].choice
	for _, arg := range variables {
		s.reads |= arg.reads
		if arg.choice != s.choice {
			s.choice = nil
		}
	}
	switch s.op {
	case "Copy", "Add", "Sub", "Sum":
		s.linear = true
	case "Mul":
		s.linear = len(variables) == 1
	case "Div":
		s.linear = s.args[1].isConstant()
	}
	s.linear = s.linear && !slices.ContainsFunc(s.args, func(arg *scalar) bool { return !arg.linear })
	s.linear = s.linear || s.choice != nil && s.choice.op == leafOp
	return a.intern(s)
}

func (s *scalar) isGroup() bool { return s.op == "Sum" || s.op == "ArgMax" }

// run computes a stage for many cases at once. Each argument has a value for each case, or one for all.
func (s *scalar) run(valuesOf func(arg *scalar) []float64) []float64 {
	stage, in, cases := receipt.Stage{Op: s.op, Values: s.values, Double: s.double}, [][]float64{}, 1
	for _, arg := range s.args {
		in = append(in, valuesOf(arg))
		cases = max(cases, len(in[len(in)-1]))
	}
	if !s.isGroup() {
		return stage.Apply(in...)
	}
	groups := make([]float64, 0, cases*len(in))
	for i := range cases {
		for _, values := range in {
			groups = append(groups, values[i%len(values)])
		}
	}
	stage.Group = len(in)
	return stage.Apply(groups)
}

// below lists some scalars and all that they are made of, each after its arguments. It doesn't look
// inside those for which stop is true.
func below(roots []*scalar, stop func(*scalar) bool) []*scalar {
	var all []*scalar
	seen := map[*scalar]bool{}
	for pending := slices.Clone(roots); len(pending) > 0; {
		s := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if seen[s] {
			continue
		}
		seen[s], all = true, append(all, s)
		if stop == nil || !stop(s) {
			pending = append(pending, s.args...)
		}
	}
	slices.SortFunc(all, func(a, b *scalar) int { return a.id - b.id })
	return all
}

// tabulate returns a scalar's value for each value of its choice.
func (im *importer) tabulate(s *scalar) []float64 {
	tables := map[*scalar][]float64{}
	for _, part := range below([]*scalar{s}, func(part *scalar) bool { return part == s.choice }) {
		switch {
		case part == s.choice:
			tables[part] = make([]float64, part.choices)
			for i := range tables[part] {
				tables[part][i] = float64(i)
			}
		case part.isConstant():
			tables[part] = part.values
		default:
			im.spend(len(part.args) * s.choice.choices)
			tables[part] = part.run(func(arg *scalar) []float64 { return tables[arg] })
		}
	}
	return tables[s]
}

// A calculator does arithmetic in one precision.
type calculator struct {
	*algebra
	double bool
}

func (c calculator) do(op string, args ...*scalar) *scalar { return c.apply(op, c.double, args...) }

func (c calculator) with(op string, x *scalar, v float64) *scalar { return c.do(op, x, c.constant(v)) }

func (c calculator) not(x *scalar) *scalar { return c.with("Equal", x, 0) }

func (c calculator) isNaN(x *scalar) *scalar { return c.not(c.do("Equal", x, x)) }

func (c calculator) negate(x *scalar) *scalar { return c.with("Mul", x, -1) }

// fold combines values in pairs, so that few stages are needed. It is for ops that don't round.
func (c calculator) fold(op string, x []*scalar) *scalar {
	if len(x) == 1 {
		return x[0]
	}
	return c.do(op, c.fold(op, x[:len(x)/2]), c.fold(op, x[len(x)/2:]))
}

// chain combines values from left to right.
func (c calculator) chain(op string, x []*scalar) *scalar {
	y := x[0]
	for _, next := range x[1:] {
		y = c.do(op, y, next)
	}
	return y
}

// exp reaches all of a double's range, which the stage does not: it clamps its operand to ±200.
func (c calculator) exp(x *scalar) *scalar {
	if !c.double {
		return c.do("Exp", x)
	}
	square := func(v *scalar) *scalar { return c.do("Mul", v, v) }
	return square(square(c.do("Exp", c.with("Mul", x, 0.25))))
}

func (c calculator) sigmoid(x *scalar) *scalar {
	return c.do("Div", c.constant(1), c.with("Add", c.exp(c.negate(x)), 1))
}

// softmax leaves out the values that are nearly zero if skipZeros is set, as SOFTMAX_ZERO does.
func (c calculator) softmax(x []*scalar, skipZeros bool) []*scalar {
	greatest := c.fold("Max", x)
	powers := each(x, func(v *scalar) *scalar {
		power := c.exp(c.do("Sub", v, greatest))
		if skipZeros {
			return c.do("Where", c.do("Less", c.constant(1e-7), c.do("Abs", v)), power, c.constant(0))
		}
		return power
	})
	sum := c.do("Sum", powers...)
	return each(powers, func(power *scalar) *scalar { return c.do("Div", power, sum) })
}

func isSmallPower(y *scalar) bool {
	return y.isConstant() && slices.Contains([]float64{0, 1, 2, 3}, y.values[0])
}

func (c calculator) pow(x, y *scalar) *scalar {
	wide := calculator{c.algebra, true}
	if isSmallPower(y) {
		return c.chain("Mul", append([]*scalar{c.constant(1)}, slices.Repeat([]*scalar{x}, int(y.values[0]))...))
	}
	// The sign is NaN for a negative base unless the exponent is an integer, and then goes by its parity.
	half := wide.with("Mul", y, 0.5)
	sign := wide.do("Where", wide.do("Equal", half, wide.do("Floor", half)), c.constant(1), c.constant(-1))
	sign = wide.do("Where", wide.do("Equal", y, wide.do("Floor", y)), sign, c.constant(math.NaN()))
	sign = wide.do("Where", wide.with("Less", x, 0), sign, c.constant(1))
	log := wide.do("Log", wide.do("Abs", x))
	exponent := wide.do("Mul", y, log)
	if !y.isConstant() || math.IsNaN(y.values[0]) || math.IsInf(y.values[0], 0) { // 1 to the power of NaN or an infinity is 1
		exponent = wide.do("Where", wide.not(log), c.constant(0), exponent)
	}
	power := wide.do("Mul", wide.exp(exponent), sign)
	return c.do("Where", wide.not(y), c.constant(1), c.do("Copy", power))
}

func each[T, U any](list []T, f func(T) U) []U {
	mapped := make([]U, len(list))
	for i, v := range list {
		mapped[i] = f(v)
	}
	return mapped
}

package importer

// This file turns float arithmetic on one input, or on a model's last codes, into a card's stages.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

func stage(op string, values ...float32) receipt.Stage {
	s := receipt.Stage{Op: op}
	for _, v := range values {
		s.Values = append(s.Values, float64(v))
	}
	return s
}

// chain returns an expression as its only source and a list of stages, the source's own included. isRow says that
// the result is refused unless it is a row of a table.
func chain(e *expr, isRow bool) (source *expr, stages []receipt.Stage, err error) {
	p := compile(e)
	if len(p.sources) != 1 {
		return nil, nil, errors.New("another activation")
	}
	if len(p.terms)*e.size > maxStageTerms {
		return nil, nil, errors.New("more values than memory allows")
	}
	// The source's own stages come first, since a function of constants may precede the source among the terms.
	source = p.sources[0]
	list := &stageList{stages: source.ownStages()}
	own := len(list.stages)
	operands := make([]operand, len(p.terms))
	for i, t := range p.terms {
		switch {
		case t.kind == literal:
			operands[i].values = period(t.exactValues())
		case t.kind == call:
			operands[i] = list.call(t.function, picked(operands, t.operands))
		case len(t.stages) != len(source.stages) || len(t.stages) > 0 && &t.stages[0] != &source.stages[0]:
			return nil, nil, errors.New("another activation")
		default:
			operands[i].vector = own
		}
	}
	for i, t := range p.terms {
		if source.kind == rawInput && t.kind == call && t.function.name == "Trunc" && !t.overflows && !(isRow && t.expr == e) {
			list.requireInt64(operands[i])
		}
	}
	return source, list.stages, list.err
}

// An operand is some constants, or else the number of a vector.
type operand struct {
	values []float64
	vector int
}

func number(v float64) operand { return operand{values: []float64{v}} }

// A stageList is stages under construction, and the first reason why they can't be made.
type stageList struct {
	stages    []receipt.Stage
	inDoubles bool // whether the function that is being added rounds nothing
	err       error
}

// call adds the stages of one function.
func (l *stageList) call(f *function, in []operand) operand {
	l.inDoubles = f.double
	defer func() { l.inDoubles = false }()
	x, y := in[0], in[len(in)-1]
	switch f.name {
	case "Copy", "Abs", "Round", "Trunc", "Floor", "Sqrt", "Log", "Div", "Less", "Where":
		return l.add(f.name, in...)
	case "Exp":
		return l.exp(x)
	case "Add", "Mul", "Max", "Min", "Equal":
		if x.values != nil {
			x, y = y, x
		}
		return l.add(f.name, x, y)
	case "Sub":
		if x.values != nil {
			return l.add("Add", l.add("Mul", y, number(-1)), x)
		}
		return l.add("Sub", x, y)
	case "Relu":
		return l.add("Max", x, number(0))
	case "Neg":
		return l.add("Mul", x, number(-1))
	case "Reciprocal":
		return l.add("Div", number(1), x)
	case "Greater":
		return l.add("Less", y, x)
	case "Not":
		return l.add("Equal", x, number(0))
	case "IsNaN":
		return l.add("Equal", l.add("Equal", x, x), number(0))
	case "Cast to bool":
		return l.add("Equal", l.add("Equal", x, number(0)), number(0))
	case "Sigmoid":
		return l.add("Copy", l.double("Div", number(1), l.double("Add", l.wideExp(l.add("Mul", x, number(-1))), number(1))))
	case "Scaler":
		return l.add("Copy", l.double("Mul", l.double("Sub", x, in[1]), in[2]))
	case "Pow":
		if x.values == nil && len(y.values) == 1 && isFinite(float32(y.values[0])) {
			return l.power(x, l.round(y.values[0]))
		}
	case "LabelEncoder":
		l.add("Copy", x) // its stages take the latest vector
		l.stages = append(l.stages, f.stages...)
		return operand{vector: len(l.stages)}
	}
	l.fail(errors.New(f.name))
	return l.add("Copy", x)
}

// requireInt64 makes the result NaN, which a reading refuses, wherever x is NaN or 2^63 or more in size. ONNX Runtime casts
// those as the processor does. Times 2^65 they are not finite in float32, and any other number is.
func (l *stageList) requireInt64(x operand) {
	result := operand{vector: len(l.stages)}
	l.add("Add", result, l.add("Mul", l.add("Mul", x, number(0x1p65)), number(0)))
}

func (l *stageList) round(v float64) float64 {
	if l.inDoubles {
		return v
	}
	return float64(float32(v))
}

func (l *stageList) exp(x operand) operand {
	if l.inDoubles {
		return l.wideExp(x)
	}
	return l.add("Exp", x)
}

// wideExp does not round. The stage clamps its operand to ±200, which is enough for float32. A double's range needs four times that.
func (l *stageList) wideExp(x operand) operand {
	if !l.inDoubles {
		return l.double("Exp", x)
	}
	y := l.add("Exp", l.add("Mul", x, number(0.25)))
	y = l.add("Mul", y, y)
	return l.add("Mul", y, y)
}

func (l *stageList) power(x operand, exponent float64) operand {
	if x.vector == 0 && !l.inDoubles { // An input may be doubles or integers that the graph has cast to float32.
		x = l.add("Copy", x)
	}
	whole := int(min(max(exponent, -exponent), 9))
	if math.Trunc(exponent) != exponent {
		return l.add("Copy", l.wideExp(l.double("Mul", l.double("Log", x), number(exponent))))
	}
	if whole == 0 || whole == 9 {
		l.fail(fmt.Errorf("the power %v", exponent))
	}
	y := x
	for range whole - 1 {
		y = l.double("Mul", y, x)
	}
	if exponent < 0 {
		y = l.double("Div", number(1), y)
	}
	return l.add("Copy", y)
}

func (l *stageList) fail(err error) {
	if l.err == nil {
		l.err = err
	}
}

// add adds an elementwise stage. Constants that come last are its own values, and any others get a stage of their own.
func (l *stageList) add(op string, in ...operand) operand {
	s := receipt.Stage{Op: op, Double: l.inDoubles}
	for i, x := range in {
		values := mapped(x.values, l.round)
		switch {
		case x.values == nil:
			s.In = append(s.In, x.vector)
		case slices.ContainsFunc(values, isInfinite):
			if !isClamp(op) {
				l.fail(fmt.Errorf("a %s with infinity", op))
			}
			s.In = append(s.In, l.withInfinities(values).vector)
		case i > 0 && i == len(in)-1:
			own := grouped(receipt.Stage{Op: op, Values: values})
			s.Values, s.Group = own.Values, own.Group
		default:
			l.stages = append(l.stages, receipt.Stage{Op: "Constant", Values: values, Double: l.inDoubles})
			s.In = append(s.In, len(l.stages))
		}
	}
	if slices.Equal(s.In, []int{len(l.stages)}) {
		s.In = nil
	}
	l.stages = append(l.stages, s)
	return operand{vector: len(l.stages)}
}

// withInfinities computes constants of which some are infinite, since a card is JSON. Each of those is ±1 / 0.
func (l *stageList) withInfinities(values []float64) operand {
	dividends, divisors := slices.Clone(values), slices.Repeat([]float64{1}, len(values))
	for i, v := range values {
		if isInfinite(v) {
			dividends[i], divisors[i] = math.Copysign(1, v), 0
		}
	}
	return l.add("Div", operand{values: dividends}, operand{values: divisors})
}

func isInfinite(v float64) bool { return math.IsInf(v, 0) }

// identical tells −0 from 0, as a division does.
func identical(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// double is add for a stage that doesn't round to float32.
func (l *stageList) double(op string, in ...operand) operand {
	y := l.add(op, in...)
	l.stages[len(l.stages)-1].Double = true
	return y
}

// period returns the shortest list that gives the values when it is repeated, as a stage's operand is.
func period(values []float64) []float64 {
	for n := 1; n <= len(values)/2; n++ {
		if len(values)%n == 0 && slices.EqualFunc(values[n:], values[:len(values)-n], identical) {
			return values[:n]
		}
	}
	return values
}

// grouped lists once each run of a stage's values, if all runs are equally long, as the channels of an image are.
func grouped(s receipt.Stage) receipt.Stage {
	run := len(s.Values)
	for i := 1; i < len(s.Values); i++ {
		if !identical(s.Values[i], s.Values[i-1]) {
			run = gcd(run, i)
		}
	}
	if run > 1 {
		s.Values, s.Group = picked(s.Values, strided([]int{len(s.Values) / run}, []int{run}, 0)), run
	}
	return s
}

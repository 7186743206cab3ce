// Package formula defines the functions of a file in floats, such as Exp and Gelu. It promises the same bits on every
// processor, and in every ONNX runtime.
//
// A function must have one value in the proof and in a runtime's run of the file. Two libraries' Exp differ in their last
// bit, so neither side may call a library. A formula is a list of operations on doubles, each of which has only one right
// result. Package float fits its tables to the formula, and package exact writes the same list into the file.
//
// The formulas are part of version 2 of the format for floats, and must never change. The package imports nothing of the project.
package formula

import "math"

// An Op is one operation on doubles. Those up to Sqrt are ONNX's operators of the same names.
type Op string

// The operations. Min and Max are given no two zeros, and may lose a NaN.
const (
	Add, Sub, Mul, Div Op = "Add", "Sub", "Mul", "Div"
	Min, Max, Abs      Op = "Min", "Max", "Abs"
	Round, Sqrt        Op = "Round", "Sqrt"

	Less       Op = "Less"       // gives 1 or 0
	PowerOfTwo Op = "PowerOfTwo" // 2^x, for a whole x from −500 to 500
	Exponent   Op = "Exponent"   // ⌊log2 x⌋, for an x from 2^-500 to 2^500
	Number     Op = "Number"
)

// A Step gives one value. Value 0 is the formula's argument, and value i + 1 is the result of step i.
type Step struct {
	Op     Op
	In     []int
	Number float64 // the result, if Op is Number
}

// A Formula is a function of one double, whose result is that of its last step. What it gives for NaN is not defined.
type Formula []Step

// Apply replaces each of some numbers with the formula's result for that number.
func (f Formula) Apply(xs []float64) {
	const line = 128 // so many numbers at a time keep all values in the cache
	values := make([]float64, (len(f)+1)*min(line, len(xs)))
	for ; len(xs) > 0; xs = xs[min(line, len(xs)):] {
		n := min(line, len(xs))
		copy(values, xs[:n])
		for i, s := range f {
			y := values[(i+1)*n:][:n]
			if s.Op != Number {
				s.Op.apply(y, values[s.In[0]*n:][:n], values[s.In[len(s.In)-1]*n:][:n])
				continue
			}
			for j := range y {
				y[j] = s.Number
			}
		}
		copy(xs, values[len(f)*n:][:n])
	}
}

// Of is the formula's result for one number.
func (f Formula) Of(x float64) float64 {
	xs := []float64{x}
	f.Apply(xs)
	return xs[0]
}

// apply stores each result before the next operation reads it, so the compiler can't fuse a product with a sum.
func (op Op) apply(y, a, b []float64) {
	each := func(f func(a, b float64) float64) {
		for i := range y {
			y[i] = f(a[i], b[i])
		}
	}
	switch op {
	case Add:
		each(func(a, b float64) float64 { return a + b })
	case Sub:
		each(func(a, b float64) float64 { return a - b })
	case Mul:
		each(func(a, b float64) float64 { return a * b })
	case Div:
		each(func(a, b float64) float64 { return a / b })
	case Min:
		each(func(a, b float64) float64 { return min(a, b) })
	case Max:
		each(func(a, b float64) float64 { return max(a, b) })
	case Abs:
		each(func(a, _ float64) float64 { return math.Abs(a) })
	case Round:
		each(func(a, _ float64) float64 { return math.RoundToEven(a) })
	case Sqrt:
		each(func(a, _ float64) float64 { return math.Sqrt(a) })
	case Less:
		each(func(a, b float64) float64 {
			if a < b {
				return 1
			}
			return 0
		})
	case PowerOfTwo:
		each(func(a, _ float64) float64 { return math.Float64frombits(uint64(int64(a)+1023) << 52) })
	case Exponent:
		each(func(a, _ float64) float64 { return float64(int64(math.Float64bits(a)>>52) - 1023) })
	}
}

// A value is one value of a formula that is being written.
type value struct {
	formula *Formula
	index   int
}

// write returns the formula that f computes.
func write(f func(x value) value) (formula Formula) {
	f(value{&formula, 0})
	return formula
}

func (x value) append(s Step) value {
	*x.formula = append(*x.formula, s)
	return value{x.formula, len(*x.formula)}
}

func (x value) number(n float64) value { return x.append(Step{Op: Number, Number: n}) }

func (x value) do(op Op, others ...value) value {
	s := Step{Op: op, In: []int{x.index}}
	for _, y := range others {
		s.In = append(s.In, y.index)
	}
	return x.append(s)
}

func (x value) with(op Op, n float64) value { return x.do(op, x.number(n)) }

func (x value) clamp(lo, hi float64) value { return x.with(Max, lo).with(Min, hi) }

// polynomial takes its coefficients from the highest down.
func (x value) polynomial(coefficients ...float64) value {
	y := x.number(coefficients[0])
	for _, c := range coefficients[1:] {
		y = y.do(Mul, x).with(Add, c)
	}
	return y
}

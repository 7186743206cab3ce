package slice

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

var (
	// ErrSum rejects a value of a Sum that is not the sum of its terms.
	ErrSum = errors.New("a sum's terms do not add up")
	// ErrProduct rejects a term that is not the product of its factors.
	ErrProduct = errors.New("a product is wrong")
)

// A term is one of a Sum's, at the Sum's point, and without its coefficient.
type term struct {
	factors []claim // without values
	value   wire
	// With two factors, the sum-check is over the variables that both use, and over the
	// rows if both are batched. Its first coordinates are the rows', and then the last variable's.
	shared   []int
	overRows bool
	pair     *sumcheck.Pair // the prover's
}

// sums reduces the claims on some Sums, none of which reads another, to claims on
// their factors (docs/reference/protocol.md, section 8.3, step 4).
func (s *session) sums(groups [][]ID) {
	if len(groups) == 0 {
		return
	}
	var tables arena.Arena // of the prover's products
	defer tables.Release()
	evaluations := s.settle(groups)
	var terms []*term
	for _, e := range evaluations {
		for _, t := range s.tensors[e.tensor].Terms {
			if len(t.Factors) > 0 {
				terms = append(terms, s.newTerm(e, t))
			}
		}
	}
	s.prove(func(p *prover) {
		values := make([]field.Ext, len(terms))
		parallel.For(len(terms), func(i int) { values[i] = p.startTerm(&tables, terms[i]) })
		p.t.Send(values...)
	})
	values := s.Read(len(terms))
	var products [2][]*term
	for i, t := range terms {
		t.value, t.factors[0].value = values[i], values[i]
		switch {
		case len(t.factors) == 1:
			s.ask(t.factors[0])
		case t.overRows:
			products[1] = append(products[1], t)
		default:
			products[0] = append(products[0], t)
		}
	}

	for _, e := range evaluations {
		sum, shape := machine.Zero, s.tensors[e.tensor].Shape
		for _, t := range s.tensors[e.tensor].Terms {
			value := s.Int(int(t.Coef))
			if len(t.Factors) > 0 {
				value, values = s.Mul(value, values[0]), values[1:]
			}
			// A factor is zero past the end of an axis that it uses. Along any other, the term must be cut off.
			for axis, at := range split(shape, e.at) {
				if !slices.ContainsFunc(t.Factors, func(v tensor.View) bool { return v.Uses(axis) }) {
					value = s.Mul(value, s.Below(shape[axis], at))
				}
			}
			sum = s.Add(sum, value)
		}
		s.AssertEqual(sum, e.value, ErrSum)
	}
	s.products(products[0])
	s.products(products[1])
}

func (s *session) newTerm(e evaluation, from tensor.Term) *term {
	t, vars := &term{}, variablesAt(s.tensors[e.tensor].Shape, e.at)
	for _, length := range from.Summed {
		vars = append(vars, variable{length: length, summed: true})
	}
	for _, view := range from.Factors {
		t.factors = append(t.factors, claim{view: view, vars: vars, row: e.row})
	}
	if len(from.Factors) == 2 {
		a, b := from.Factors[0], from.Factors[1]
		t.shared = slices.DeleteFunc(a.Vars(), func(v int) bool { return !b.Uses(v) })
		t.overRows = s.tensors[a.Tensor].Batched() && s.tensors[b.Tensor].Batched()
	}
	return t
}

// sharedShape is the lengths of what a term's sum-check runs over, the rows last.
func (s *session) sharedShape(t *term) (shape tensor.Shape) {
	for _, v := range t.shared {
		shape = append(shape, t.factors[0].vars[v].length)
	}
	if t.overRows {
		shape = append(shape, s.key.Rows)
	}
	return shape
}

// products reduces terms of two factors to a claim on each factor, by one sum-check
// (protocol.md, section 8.3, step 4).
func (s *session) products(terms []*term) {
	if len(terms) == 0 {
		return
	}
	coefs, sum, rounds := s.Powers(s.Challenge(), len(terms)), machine.Zero, 0
	for i, t := range terms {
		sum, rounds = s.MulAdd(coefs[i], t.value, sum), max(rounds, vars(s.sharedShape(t)))
	}
	s.prove(func(p *prover) {
		summands := make([]sumcheck.Term, len(terms))
		for i, t := range terms {
			t.pair.Scale, summands[i] = p.Values[coefs[i]], t.pair
		}
		sumcheck.Prove(p.t, summands, rounds, 3)
		for _, t := range terms {
			p.t.Send(t.pair.Values())
		}
	})
	at, sum := sumcheck.Verify(s.Verifier, sum, rounds, 3)

	total := machine.Zero
	for i, t := range terms {
		shape := s.sharedShape(t)
		weight, axes := s.Mul(coefs[i], s.AllZero(at[vars(shape):])), split(shape, at)
		moved, row := slices.Clone(t.factors[0].vars), t.factors[0].row
		for axis, v := range t.shared {
			if !moved[v].summed {
				weight = s.Mul(weight, s.Eq(moved[v].at, axes[axis]))
			}
			moved[v] = variable{length: moved[v].length, at: axes[axis]}
		}
		if t.overRows {
			weight, row = s.Mul(weight, s.Eq(row, at[:s.rowVars])), at[:s.rowVars]
		}
		values := s.Read(2)
		for j, c := range t.factors {
			s.ask(claim{c.view, moved, row, values[j]})
		}
		total = s.MulAdd(weight, s.Mul(values[0], values[1]), total)
	}
	s.AssertEqual(total, sum, ErrProduct)
}

// startTerm returns a term's value, and begins its sum-check if it has one.
func (p *prover) startTerm(memory *arena.Arena, t *term) (value field.Ext) {
	if len(t.factors) == 1 {
		return p.valueOf(t.factors[0])
	}
	// These weights are not cut off at a variable's length: the factors are.
	var weights []sumcheck.Weight
	addEq := func(at point) {
		for _, z := range p.point(at) {
			weights = append(weights, sumcheck.Weight{field.ExtOne.Sub(z), z})
		}
	}
	if t.overRows {
		addEq(t.factors[0].row)
	}
	for _, v := range slices.Backward(t.shared) {
		if x := t.factors[0].vars[v]; x.summed {
			weights = append(weights, slices.Repeat([]sumcheck.Weight{{field.ExtOne, field.ExtOne}}, vars(tensor.Shape{x.length}))...)
		} else {
			addEq(x.at)
		}
	}
	t.pair, value = sumcheck.NewPair(memory, weights, p.factor(memory, t, t.factors[0]), p.factor(memory, t, t.factors[1]))
	return value
}

// factor is one of a term's two, as a polynomial in the variables of its sum-check.
func (p *prover) factor(memory *arena.Arena, t *term, c claim) sumcheck.Factor {
	shape := p.sharedShape(t)
	if first, ok := p.stretch(c, t.shared); ok && (t.overRows || p.rowsOf(c.view.Tensor) == 1) {
		return sumcheck.Factor{Read: paddedColumn(p.column(c.view.Tensor), first*p.rowsOf(c.view.Tensor), shape)}
	}
	var order []int // of the sum-check's axes, as this factor has them
	for _, v := range c.view.Vars() {
		if axis := slices.Index(t.shared, v); axis >= 0 {
			order = append(order, axis)
		}
	}
	if t.overRows {
		return sumcheck.Factor{Table: padded(memory, p.overRows(c, t.shared), shape, append(order, len(t.shared)))}
	}
	return sumcheck.Factor{Table: padded(memory, p.atItsRow(c, t.shared), shape, order)}
}

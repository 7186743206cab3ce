package slice

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

// elements is the prover's side of one tensor's sum-check over its elements, Σ_e W(e)·T(e).
//
// It makes no table as large as the tensor. A claim's weights are a product over its indices, so the axes are
// cut into outer and inner ones between two indices of every claim. The rounds over the inner axes come first, and
// need only each claim's sum over the outer ones. Those over the outer axes need only the tensor at the inner point.
type elements struct {
	*prover
	shares       []*share
	outer, inner tensor.Shape
	at           []field.Ext // the inner coordinates so far

	// The tables of each are weights, and then values. There is a term for each share, until the inner axes are fixed.
	terms []*sumcheck.Factors
}

// newElements takes the claims on one tensor, which have one row point.
func (p *prover) newElements(shares []*share) *elements {
	shape := p.tensors[shares[0].view.Tensor].Shape
	cut := cutAxes(shape, shares)
	e := &elements{prover: p, shares: shares, outer: shape[:cut], inner: shape[cut:]}
	if len(e.inner) == 0 {
		e.startOuter()
		return e
	}
	e.terms = make([]*sumcheck.Factors, len(shares))
	parallel.For(len(shares), func(i int) {
		c := shares[i].claim
		groups := c.view.Groups(shape)
		n := indicesBefore(groups, cut)
		var bindings []binding
		for j, group := range groups[:n] {
			bindings = append(bindings, p.binding(c, c.view.Indices[j], group, nil))
		}
		values := padded(p.scratch, p.bind(c, append(bindings, keep(e.inner.Len()))), e.inner, nil)
		e.terms[i] = sumcheck.NewFactors(vars(e.inner), e.product(c, n, len(groups), p.Values[shares[i].coef]), values)
	})
	return e
}

// cutAxes returns how many of a tensor's axes to take as the outer ones, so that the tables are smallest.
func cutAxes(shape tensor.Shape, shares []*share) int {
	best, least := len(shape), 1<<vars(shape)
	for cut := 1; cut < len(shape); cut++ {
		crossed := slices.ContainsFunc(shares, func(c *share) bool { return indicesBefore(c.view.Groups(shape), cut) < 0 })
		if size := 1<<vars(shape[:cut]) + len(shares)<<vars(shape[cut:]); !crossed && vars(shape[cut:]) > 0 && size < least {
			best, least = cut, size
		}
	}
	return best
}

// indicesBefore counts the indices that read the first so many axes. It returns -1 if one reads further axes too.
func indicesBefore(groups []tensor.Shape, axes int) (n int) {
	for ; axes > 0; n++ {
		axes -= len(groups[n])
	}
	if axes < 0 {
		return -1
	}
	return n
}

// product is scale times a claim's weights along its indices from lo up to hi.
func (e *elements) product(c claim, lo, hi int, scale field.Ext) field.Vec {
	groups := c.view.Groups(e.tensors[c.view.Tensor].Shape)
	var factors [][]field.Ext
	for i := lo; i < hi; i++ {
		factors = append(factors, e.weights(c, c.view.Indices[i], groups[i]))
	}
	product := e.prover.outer(factors)
	field.Scale(product, product, scale)
	return product
}

// startOuter replaces the terms with the one over the outer axes.
func (e *elements) startOuter() {
	var weights field.Vec
	for i, c := range e.shares {
		scale := e.Values[c.coef]
		if e.terms != nil {
			scale = e.terms[i].Tables[0].At(0)
		}
		n := indicesBefore(c.view.Groups(e.tensors[c.view.Tensor].Shape), len(e.outer))
		if w := e.product(c.claim, 0, n, scale); weights == nil {
			weights = w
		} else {
			field.Add(weights, weights, w)
		}
	}
	bindings := []binding{keep(e.outer.Len())}
	if len(e.inner) > 0 {
		bindings = append(bindings, weigh(eqOver(e.inner, e.at, field.ExtOne)))
	}
	values := padded(e.scratch, e.bind(e.shares[0].claim, bindings), e.outer, nil)
	e.terms = []*sumcheck.Factors{sumcheck.NewFactors(vars(e.outer), weights, values)}
}

// Vars implements sumcheck.Term.
func (e *elements) Vars() int { return vars(e.outer) + vars(e.inner) }

// Round implements sumcheck.Term.
func (e *elements) Round() (h sumcheck.Poly) {
	for _, term := range e.terms {
		h = h.Plus(term.Round())
	}
	return h
}

// Fold implements sumcheck.Term.
func (e *elements) Fold(r field.Ext) {
	for _, term := range e.terms {
		term.Fold(r)
	}
	if len(e.at) < vars(e.inner) {
		if e.at = append(e.at, r); len(e.at) == vars(e.inner) {
			e.startOuter()
		}
	}
}

// Value implements sumcheck.Term.
func (e *elements) Value() field.Ext { return e.terms[0].Value() }

// tensorValue is the tensor at the sum-check's point.
func (e *elements) tensorValue() field.Ext { return e.terms[0].Tables[1].At(0) }

package logup

import (
	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/sumcheck"
)

// A layerSum is the sum-check for layer len(z) of some trees. Tree j's summand is
//
//	λ^2j · (p0·q1 + p1·q0 + λ·q0·q1).
//
// The layers above have been proved, so each fold of the tables is written over
// the next one up, which has just the right size.
type layerSum struct {
	trees             []*tree
	z                 []field.Ext
	lambda, lambdaInv field.Ext
	// left is the first round's h(0), for nothing: the even gates of this layer are the
	// left halves of the one above, whose values at the rest of z were just sent.
	left field.Ext
}

// folding fixes the first variable of a tree's tables.
func (l *layerSum) folding(tr *tree, r field.Ext) halving {
	first := tr.firstTable(len(l.z))
	return halving{pad: tr.padding(len(l.z)), step: func(dst, src gates, _ *scratch) {
		for i := first; i < len(dst); i++ {
			field.Fold(dst[i], src[i], r)
		}
	}}
}

// round is a sumcheck.Round.
func (l *layerSum) round(i int, previous field.Ext, atOne func(field.Ext) field.Ext) []field.Ext {
	k := len(l.z) - i
	w := sumcheck.NewWeights(l.z[i+1:], blockPacks(k)/2)

	for _, tr := range l.trees {
		if i == 1 && len(l.z) == tr.last() {
			tr.derive = l.folding(tr, previous) // what the next round will fold again
		}
	}

	// A part is of h(0), of h's leading coefficient, and of the weights, which
	// add up to one.
	type part struct{ c0, c2, weight field.Ext }
	tasks, parts := sweep(l.trees, func(tr *tree) int { return tr.blocks(k) }, func(tr *tree, lo, hi int, s *scratch) (sum part) {
		fold := l.folding(tr, previous)
		for b := lo; b < hi; b++ {
			var g gates
			if i == 0 {
				g = tr.block(k, b, s)
			} else {
				g = tr.halve(k, b, fold, s)
			}
			var c0, c2 field.Ext
			if tr.firstTable(len(l.z)) == q0 {
				c0, c2 = l.leafBlock(g, w.Within, i > 0, s)
			} else {
				c0, c2 = l.innerBlock(g, w.Within, i > 0, s)
			}
			e := w.Blocks[b]
			sum = part{sum.c0.Add(c0.Mul(e)), sum.c2.Add(c2.Mul(e)), sum.weight.Add(e)}
		}
		return sum
	})

	c0s, c2s := make([]field.Ext, len(l.trees)), make([]field.Ext, len(l.trees))
	pads := make([]field.Ext, len(l.trees))
	for j, tr := range l.trees {
		g := tr.padding(len(l.z))
		pads[j] = g[p0].Add(g[p1]).Add(l.lambda)
		c0s[j] = pads[j] // as if all were padding, corrected below
	}
	for n, p := range parts {
		j := tasks[n].tree
		c0s[j] = c0s[j].Add(p.c0).Sub(pads[j].Mul(p.weight))
		c2s[j] = c2s[j].Add(p.c2)
	}
	c0, c2 := poly.Horner(c0s, l.lambda.Square()), poly.Horner(c2s, l.lambda.Square())
	if i == 0 {
		c0 = l.left
	}
	return []field.Ext{c0, atOne(c0).Sub(c0).Sub(c2), c2}
}

// line splits a table by its first variable. It returns the slopes, and then the
// values at 0 if they are wanted, side by side so that one kernel call serves both.
func line(table field.Vec, atZero bool, buf *[maxBlock]field.Pack) field.Vec {
	n := len(table) / 2
	slopes, values := field.Vec(buf[:n]), field.Vec(buf[n:2*n])
	field.Split(values, slopes, table)
	field.Sub(slopes, slopes, values)
	if !atZero {
		return slopes
	}
	return buf[:2*n]
}

// innerBlock is one block's share of h's leading coefficient and, if wanted, of h(0).
func (l *layerSum) innerBlock(g gates, eq field.Vec, atZero bool, s *scratch) (c0, c2 field.Ext) {
	for i := range g {
		g[i] = line(g[i], atZero, &s.work[i])
	}
	field.AddScaled(g[p1], g[p1], g[q1], l.lambda)
	field.MulSum(g[p0], g[p0], g[q1], g[p1], g[q0])
	if atZero {
		c0 = field.Dot(eq, g[p0][len(eq):])
	}
	return c0, field.Dot(eq, g[p0][:len(eq)])
}

// leafBlock is innerBlock for numerators of one, where a single product will do:
// q0 + q1 + λ·q0·q1 = λ·(q0 + 1/λ)·(q1 + 1/λ) - 1/λ.
func (l *layerSum) leafBlock(g gates, eq field.Vec, atZero bool, s *scratch) (c0, c2 field.Ext) {
	a, b := line(g[q0], atZero, &s.work[0]), line(g[q1], atZero, &s.work[1])
	n := len(eq)
	field.AddScalar(a[n:], a[n:], l.lambdaInv)
	field.AddScalar(b[n:], b[n:], l.lambdaInv)
	field.Mul(a, a, b)
	if atZero {
		c0 = field.Dot(eq, a[n:]).Mul(l.lambda).Sub(l.lambdaInv)
	}
	return c0, field.Dot(eq, a[:n]).Mul(l.lambda)
}

// finish fixes the last variable, and returns each tree's tables at point.
func (l *layerSum) finish(point []field.Ext) []gate {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	children := make([]gate, len(l.trees))
	for j, tr := range l.trees {
		if len(point) > 0 {
			tr.halve(0, 0, l.folding(tr, point[len(point)-1]), s)
		}
		children[j] = tr.top()
	}
	return children
}

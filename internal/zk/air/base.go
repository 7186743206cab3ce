package air

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A baseRound works on the columns as they are, in the base field, where a product costs a tenth as much.
//
// In the first round they are in that field anyway. In the second, the first variable has been fixed to some r. But c2 and
// c3 are cubics in r, so they follow from their values at r = 0, 1, 2 and 3, which are called the nodes. The third round
// only folds the columns.
type baseRound struct {
	*summand
	nodes   int
	weights []field.Ext // of each node, or in the third round of each of four rows
	terms   []term
	// slots has a place in the scratch for each column of a product, and then two for each prefix of two columns.
	slots []int
}

// A term is a coefficient times a sum of up to maxProducts products of two vectors of the scratch.
type term struct {
	coef        field.Ext
	toC3        bool // or else it adds to c2
	left, right []int
}

const maxProducts = 4 // of field.SumProducts

// A page of elements holds a value for each pair of rows, at each node in turn.
type page = [pageRows]field.Elem

type baseScratch struct {
	short, dealt page
	cube         [3]page
	// pending has products that wait for c2 and c3, since field.Combine takes four columns at once.
	pending [2][2]page
	vectors []page
}

func (s *summand) newBaseRound() *baseRound {
	r := &baseRound{summand: s, nodes: 1, weights: one}
	switch len(s.point) {
	case 0:
	case 1:
		r.nodes, r.weights = degree+1, lagrange(s.point[0])
	case baseRounds:
		r.weights = poly.Eq(s.point)
		return r
	default:
		return nil
	}
	for _, p := range s.products {
		for _, c := range slices.Concat(p.prefix, p.last.columns) {
			if !slices.Contains(r.slots, c) {
				r.slots = append(r.slots, c)
			}
		}
	}
	for i, p := range s.products {
		for j, c := range p.last.columns {
			coef, start, slope := p.last.coefs[j], r.start(c), r.start(c)+1
			if len(p.prefix) == 1 {
				r.addTerm(coef, false, r.start(p.prefix[0])+1, slope)
				continue
			}
			top, middle := r.top(i), r.top(i)+1
			r.addTerm(coef, true, top, slope)
			r.addTerm(coef, false, top, start)
			r.addTerm(coef, false, middle, slope)
		}
	}
	return r
}

// start is the vector that has a column's starts. The next has its slopes.
func (r *baseRound) start(column int) int { return 2 * slices.Index(r.slots, column) }

// top is the vector that has the coefficients of X² in a product's prefix. The next has those of X.
func (r *baseRound) top(product int) int { return 2 * (len(r.slots) + product) }

// addTerm adds a product to a term with the same coefficient, if one has room.
func (r *baseRound) addTerm(coef field.Ext, toC3 bool, left, right int) {
	i := slices.IndexFunc(r.terms, func(t term) bool { return t.coef == coef && t.toC3 == toC3 && len(t.left) < maxProducts })
	if i < 0 {
		i, r.terms = len(r.terms), append(r.terms, term{coef: coef, toC3: toC3})
	}
	r.terms[i].left, r.terms[i].right = append(r.terms[i].left, left), append(r.terms[i].right, right)
}

// lagrange is the weights with which a cubic's values at 0, 1, 2 and 3 give its value at x.
func lagrange(x field.Ext) []field.Ext {
	weights := make([]field.Ext, degree+1)
	for i := range weights {
		weight, denominator := field.ExtOne, int64(1)
		for j := range weights {
			if j != i {
				weight, denominator = weight.Mul(x.Sub(field.Lift(field.New(uint32(j))))), denominator*int64(i-j)
			}
		}
		weights[i] = weight.Scale(field.FromInt(denominator).Inv())
	}
	return weights
}

// rows returns a page of a column, with zeros after its end.
func rows(column []field.Elem, page int, buf *baseScratch) []field.Elem {
	if column = column[page*pageRows:]; len(column) >= pageRows {
		return column[:pageRows]
	}
	clear(buf.short[copy(buf.short[:], column):])
	return buf.short[:]
}

// lines sets start + X·slope to a column, on each pair of rows of a page and at each node.
func (r *baseRound) lines(start, slope []field.Elem, column, page int, buf *baseScratch) {
	const half, n = pageRows / 2, pageRows / 4
	if r.nodes == 1 {
		field.SplitBase(start, slope, rows(r.columns[column], page, buf))
		field.SubBase(slope, slope, start)
		return
	}
	field.SplitBase(buf.dealt[:half], buf.dealt[half:], rows(r.columns[column], page, buf))
	field.SplitBase(start[:half], slope[:half], buf.dealt[:])
	field.SubBase(slope[:half], slope[:half], start[:half])
	for _, v := range [...][]field.Elem{start, slope} {
		step := buf.dealt[:n]
		field.SubBase(step, v[n:half], v[:n])
		field.AddBase(v[half:][:n], v[n:half], step)
		field.AddBase(v[half+n:], v[half:][:n], step)
	}
}

// A sum adds vectors times coefficients to dst, which has a value for each pair of rows.
type sum struct {
	dst     field.Vec
	space   *[2]page
	weights []field.Ext // by node
	columns [4][]field.Elem
	coefs   [4]field.Ext
	n       int
}

// next returns where the caller must put the next vector, before the next call.
func (s *sum) next(coef field.Ext) []field.Elem {
	if s.n == len(s.columns) {
		s.flush()
	}
	pairs := len(s.dst) * field.Lanes
	vector := s.space[s.n*pairs/pageRows][s.n*pairs%pageRows:][:len(s.weights)*pairs]
	for node, weight := range s.weights {
		s.columns[s.n], s.coefs[s.n] = vector[node*pairs:][:pairs], coef.Mul(weight)
		s.n++
	}
	return vector
}

func (s *sum) flush() {
	field.Combine(s.dst, s.columns[:s.n], 0, s.coefs[:s.n])
	s.n = 0
}

// coefficients sets a page's c2 and c3.
func (r *baseRound) coefficients(c2, c3 field.Vec, page int, buf *baseScratch) {
	clear(c2)
	clear(c3)
	n := r.nodes * len(c2) * field.Lanes
	two, three := sum{dst: c2, space: &buf.pending[0], weights: r.weights}, sum{dst: c3, space: &buf.pending[1], weights: r.weights}
	start, slope, square := buf.cube[0][:n], buf.cube[1][:n], buf.cube[2][:n]
	for i, c := range r.cubes.columns {
		k := r.cubes.coefs[i]
		r.lines(start, slope, c, page, buf)
		field.MulBase(square, slope, slope)
		field.MulBase(two.next(k.Add(k).Add(k)), square, start)
		field.MulBase(three.next(k), square, slope)
	}

	buf.vectors = slices.Grow(buf.vectors[:0], r.top(len(r.products)))[:r.top(len(r.products))]
	vector := func(i int) []field.Elem { return buf.vectors[i][:n] }
	for slot, c := range r.slots {
		r.lines(vector(2*slot), vector(2*slot+1), c, page, buf)
	}
	for i, p := range r.products {
		if len(p.prefix) == 2 {
			x, y := r.start(p.prefix[0]), r.start(p.prefix[1])
			field.MulBase(vector(r.top(i)), vector(x+1), vector(y+1))
			field.SumProducts(vector(r.top(i)+1), [][]field.Elem{vector(x), vector(x + 1)}, [][]field.Elem{vector(y + 1), vector(y)})
		}
	}
	for _, t := range r.terms {
		var left, right [maxProducts][]field.Elem
		for j := range t.left {
			left[j], right[j] = vector(t.left[j]), vector(t.right[j])
		}
		to := &two
		if t.toC3 {
			to = &three
		}
		field.SumProducts(to.next(t.coef), left[:len(t.left)], right[:len(t.left)])
	}
	two.flush()
	three.flush()
}

// fold writes a page of a form, with the first two variables fixed.
func (r *baseRound) fold(dst field.Vec, f form, page int, buf *baseScratch) {
	const half, n = pageRows / 2, pageRows / 4
	dealt := &buf.cube[0]
	hands := [...][]field.Elem{dealt[:n], dealt[n:half], dealt[half:][:n], dealt[half+n:]}
	for i, c := range f.columns {
		field.SplitBase(buf.dealt[:half], buf.dealt[half:], rows(r.columns[c], page, buf))
		field.SplitBase(dealt[:half], dealt[half:], buf.dealt[:])
		var coefs [len(hands)]field.Ext
		for j, weight := range r.weights {
			coefs[j] = weight.Mul(f.coefs[i])
		}
		if i == 0 {
			field.Affine(dst, field.Ext{}, hands[:], coefs[:])
		} else {
			field.Combine(dst, hands[:], 0, coefs[:])
		}
	}
}

package trees

// This file turns the nodes that a file lists into trees.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// A listedNode is a split or a leaf, as a file has it. Several splits may share a child.
type listedNode struct {
	mode    mode
	column  int
	values  []float64 // its threshold, or its members
	missing bool      // whether NaN goes to yes, whatever the mode
	whole   bool      // whether it drops the feature's fraction first
	yes, no int
	weights []weight
}

// A weight is what a leaf adds to one of an ensemble's results.
type weight struct {
	target int
	value  float64
}

// A tree's splits and leaves are numbered as in a model.Tree.
type tree struct {
	splits []split
	leaves [][]weight
}

type split struct {
	test     *test
	children [2]int // the second is for when the test holds
}

// A grower makes the trees of one ensemble.
type grower struct {
	*importer
	listed   []listedNode
	nodes    []listedNode // the same, as they are simplified
	features []*scalar
	double   bool

	same   []int          // for each node, one that is the same all the way down, plus one
	shapes map[string]int // those nodes, by what they are
	looks  []int          // for each node, a number that it shares with those that ONNX Runtime takes for the same
	tests  map[string]*test

	dropsNodes bool // whether ONNX Runtime may leave some subtree out, as a copy of another
}

var errTooDeep = fmt.Errorf("a tree has a cycle, or is more than %d deep", model.MaxTreeDepth)

// simplify returns a node that stands for all that are the same as this one. It makes one test
// of membership out of a chain of equalities that lead to the same place, as LightGBM's categories are exported.
func (g *grower) simplify(at, depth int) (int, error) {
	switch {
	case at < 0 || at >= len(g.nodes):
		return 0, errors.New("a split leads to a node that doesn't exist")
	case g.same[at] > 0:
		return g.same[at] - 1, nil
	case depth > 16*model.MaxTreeDepth:
		return 0, errTooDeep
	}
	n := g.nodes[at]
	if n.mode != isLeaf {
		var err error
		if n.column < 0 || n.column >= len(g.features) {
			return 0, fmt.Errorf("a split reads column %d, and the input has %d", n.column, len(g.features))
		}
		for _, child := range []*int{&n.yes, &n.no} {
			*child, err = g.simplify(*child, depth+1)
			if err != nil {
				return 0, err
			}
		}
		n.normalize()
		next := g.nodes[n.no]
		if n.mode == member && next.mode == member && next.column == n.column && next.whole == n.whole && next.yes == n.yes {
			n.values, n.no, n.missing = slices.Concat(n.values, next.values), next.no, n.missing || next.missing
			n.normalize()
		}
		if g.turns(at, n, next) {
			n.mode, n.values, n.no, n.missing = turning, slices.Concat(n.values, next.values), next.yes, n.missing || !next.missing
		}
	}
	if g.isMisread(at) {
		return 0, errors.New("two tests of equality lead to subtrees that differ, and that ONNX Runtime would take for one")
	}
	g.spend(16 + len(n.values))
	g.nodes[at] = n
	key := fmt.Sprint(n)
	if g.shapes[key] == 0 {
		g.shapes[key] = at + 1
	}
	g.same[at] = g.shapes[key]
	return g.same[at] - 1, nil
}

// turns reports whether a split and the next are one test, whose answer changes at each of their thresholds. That is how
// prepare writes a split for which some numbers count as missing, so that neither the card shows them nor a subtree is copied.
//
// The file itself must list one child for both. Subtrees that are only alike stay apart, as in the versions that are published.
func (g *grower) turns(at int, n, next listedNode) bool {
	first := g.listed[at]
	second := g.listed[first.no]
	sharesChild := second.mode == less && (second.no == first.yes || g.listed[second.no].mode == less && g.listed[second.no].yes == first.yes)
	areOrdered := n.mode == less && (next.mode == less || next.mode == turning) && next.column == n.column && n.values[0] < next.values[0]
	return sharesChild && areOrdered && next.no == n.yes
}

// isMisread reports whether ONNX Runtime may merge a test of equality with the next, and so change the tree. It does
// that if their subtrees look alike, but looks at neither missing values, nor targets, nor any weight but a leaf's first.
func (g *grower) isMisread(at int) bool {
	n := g.listed[at]
	unsigned := func(v float64) float64 { return v + 0 } // so that -0 prints as 0
	look := fmt.Sprint("leaf", each(n.weights[:min(1, len(n.weights))], func(w weight) float64 { return unsigned(w.value) }))
	if n.mode != isLeaf {
		look = fmt.Sprint("split", n.mode, n.column, each(n.values, unsigned), g.looks[n.yes], g.looks[n.no])
	}
	if g.shapes[look] == 0 {
		g.shapes[look] = at + 1
	}
	g.looks[at] = g.shapes[look]
	if n.mode != equal || n.missing {
		return false
	}
	next := g.listed[n.no]
	if next.mode != equal || next.column != n.column || g.looks[next.yes] != g.looks[n.yes] {
		return false
	}
	g.dropsNodes = g.dropsNodes || next.yes != n.yes
	return next.missing || g.same[next.yes] != g.same[n.yes]
}

// normalize leaves a split with no threshold that is NaN, and with no test of equality but membership.
func (n *listedNode) normalize() {
	if n.mode == unequal {
		n.mode, n.missing, n.yes, n.no = equal, false, n.no, n.yes
	}
	n.values = slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(slices.Clone(n.values), math.IsNaN))))
	if n.mode == equal || len(n.values) == 0 {
		n.mode = member
	}
}

// grow returns the tree under a root, and the scalar that is the number of its leaf.
func (g *grower) grow(root int) (*scalar, error) {
	root, err := g.simplify(root, 0)
	if err != nil {
		return nil, err
	}
	t := &tree{}
	_, err = g.copyInto(t, root, 0)
	leaf := g.add(scalar{op: leafOp, tree: t, reads: fromLeaves, choices: len(t.leaves), linear: true})
	leaf.choice = leaf
	return leaf, err
}

// copyInto adds a node, with all below it, and returns its number as a child.
func (g *grower) copyInto(t *tree, at, depth int) (child int, err error) {
	n := &g.nodes[at]
	g.spend(64)
	if n.mode == isLeaf {
		t.leaves = append(t.leaves, n.weights)
		return ^(len(t.leaves) - 1), nil
	}
	if depth == model.MaxTreeDepth {
		return 0, errTooDeep
	}
	key := fmt.Sprint(n.column, n.mode, n.values, n.missing, n.whole)
	if g.tests[key] == nil {
		feature := g.features[n.column]
		if n.whole {
			feature = g.apply("Trunc", true, feature)
		}
		g.tests[key] = &test{feature, g.double, n.mode, n.values, n.missing}
	}
	child = len(t.splits)
	t.splits = append(t.splits, split{test: g.tests[key]})
	for side, next := range []int{n.no, n.yes} {
		below, err := g.copyInto(t, next, depth+1)
		if err != nil {
			return 0, err
		}
		t.splits[child].children[side] = below
	}
	return child, nil
}

// A score is one of an ensemble's results, before its base value and its transform.
type score struct {
	parts []*scalar // one for each tree that may add to it
	given []*scalar // for each of those, whether it does
}

// scores returns an ensemble's results for one row of features.
func (im *importer) scores(nodes []listedNode, roots []int, targets int, features []*scalar, double bool) ([]score, error) {
	if slices.ContainsFunc(features, func(s *scalar) bool { return s.reads&fromLeaves != 0 }) {
		return nil, errors.New("its features come from other trees: " + prepareAdvice)
	}
	im.spend(len(nodes))
	g := &grower{
		importer: im, listed: nodes, nodes: slices.Clone(nodes), features: features, double: double,
		same: make([]int, len(nodes)), looks: make([]int, len(nodes)), shapes: map[string]int{}, tests: map[string]*test{},
	}
	scores := make([]score, targets)
	for _, root := range roots {
		leaf, err := g.grow(root)
		if err != nil {
			return nil, err
		}
		var touched []int
		values, given := map[int][]float64{}, map[int][]float64{}
		for i, weights := range leaf.tree.leaves {
			for _, w := range weights {
				if w.target < 0 || w.target >= targets {
					return nil, fmt.Errorf("a leaf adds to result %d, and there are %d", w.target, targets)
				}
				if values[w.target] == nil {
					im.spend(4 * leaf.choices)
					touched = append(touched, w.target)
					values[w.target], given[w.target] = make([]float64, leaf.choices), make([]float64, leaf.choices)
				}
				values[w.target][i] += w.value
				given[w.target][i] = 1
			}
		}
		for _, target := range touched {
			s, isGiven := &scores[target], im.constant(1)
			if slices.Contains(given[target], 0) {
				isGiven = im.label(leaf, given[target])
			}
			s.parts, s.given = append(s.parts, im.label(leaf, values[target])), append(s.given, isGiven)
		}
	}
	if len(roots) > 0 && nodes[roots[0]].mode == isLeaf && (g.dropsNodes || slices.Contains(g.same, 0)) {
		return nil, errors.New("its first tree is one leaf, to which ONNX Runtime would add the weights of unused nodes")
	}
	return scores, nil
}

// sum adds the trees' parts to a base value.
func (s score) sum(c calculator, base float64) *scalar {
	return c.do("Sum", append(slices.Clone(s.parts), c.constant(base))...)
}

// ifGiven is v, or 0 if no tree adds to the score: ONNX Runtime then drops its base value.
func (s score) ifGiven(c calculator, v *scalar) *scalar {
	return c.do("Where", s.isGiven(c), v, c.constant(0))
}

// isGiven is 1 if any tree adds to the score.
func (s score) isGiven(c calculator) *scalar {
	if slices.ContainsFunc(s.given, (*scalar).isConstant) {
		return c.constant(1)
	}
	return c.do("Less", c.constant(0), c.do("Sum", append(slices.Clone(s.given), c.constant(0))...))
}

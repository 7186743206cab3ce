package trees

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// labelsOf returns a classifier's labels, as numbers, and their type.
func (im *importer) labelsOf(n *onnx.Node, integers string) ([]float64, onnx.Type, error) {
	texts, numbers := onnx.Attribute(n, "classlabels_strings", []string(nil)), int64s(n, integers)
	switch {
	case len(texts) > 0 && len(numbers) == 0:
		return each(texts, im.number), onnx.String, nil
	case len(texts) > 0 || len(numbers) == 0 || max(-slices.Min(numbers), slices.Max(numbers)) >= 1<<53:
		return nil, 0, errors.New("its labels must be either strings, or integers below 2^53")
	}
	return numbers, onnx.Int64, nil
}

func int64s(n *onnx.Node, name string) []float64 {
	return each(onnx.Attribute(n, name, []int64(nil)), func(v int64) float64 { return float64(v) })
}

func (im *importer) classifier(n *onnx.Node, in []*value) ([]*value, error) {
	e, err1 := im.readEnsemble(n, in[0], "class")
	labels, labelType, err2 := im.labelsOf(n, "classlabels_int64s")
	rows, err3 := rowsOf(in[0])
	if err := cmp.Or(err1, err2, err3); err != nil {
		return nil, err
	}
	classes := len(labels)
	if classes < 2 || len(e.base) > classes || classes > 2 && len(e.base) != 0 && len(e.base) != classes {
		return nil, errors.New("it needs at least two classes, and a base value for each or for none")
	}
	classify := im.amongMany
	if classes == 2 {
		classify = im.betweenTwo
		if labelType == onnx.Int64 && !e.scoresOneClass() && !slices.Equal(labels, []float64{0, 1}) {
			return nil, fmt.Errorf("its two classes are %v, which ONNX Runtime would give as 0 and 1: train it on 0 and 1, or on strings", labels)
		}
	}
	label, all := &value{typ: labelType, dims: []int{len(rows)}}, &value{typ: onnx.Float, dims: []int{len(rows), classes}}
	for _, row := range rows {
		scores, err := im.scores(e.nodes, e.roots, classes, row, in[0].typ == onnx.Double)
		if err != nil {
			return nil, err
		}
		class, results, err := classify(e, scores, onnx.Attribute(n, "post_transform", "NONE"))
		if err != nil {
			return nil, err
		}
		label.at, all.at = append(label.at, im.label(class, labels)), append(all.at, results...)
	}
	return []*value{label, all}, nil
}

func (e *ensemble) scoresOneClass() bool {
	return len(slices.Compact(each(e.weights, func(w weight) int { return w.target }))) == 1
}

// amongMany chooses the class with the greatest score. Without base values, a class needs some leaf's weight to be
// chosen.
func (im *importer) amongMany(e *ensemble, scores []score, transform string) (class *scalar, results []*scalar, err error) {
	c := im.in(onnx.Float)
	base := append(slices.Clone(e.base), make([]float64, len(scores))...)
	for i, s := range scores {
		results = append(results, s.sum(c, base[i]))
	}
	eligible := slices.Clone(results)
	if len(e.base) == 0 {
		// A huge constant would not do for the others: it could become a leaf's value, and coarsen the fixed point.
		belowAll := c.with("Sub", c.with("Mul", c.with("Min", c.fold("Min", results), 0), 2), 1)
		for i, s := range scores {
			eligible[i] = c.do("Where", s.isGiven(c), results[i], belowAll)
		}
	}
	results, err = c.transform(transform, results)
	return c.do("ArgMax", eligible...), results, err
}

// betweenTwo decides by one score. It is compared with a half if it looks like a
// probability, having no negative weights, and otherwise with zero.
func (im *importer) betweenTwo(e *ensemble, scores []score, transform string) (class *scalar, results []*scalar, err error) {
	c := im.in(onnx.Float)
	hasSecond := scores[1].isGiven(c)
	if !hasSecond.isConstant() || len(scores[1].parts) == 0 && !e.scoresOneClass() {
		return nil, nil, errors.New("it has two classes, and the second has a score for only some requests")
	}
	base := append(slices.Clone(e.base), 0, 0)
	first, second := scores[0].sum(c, base[0]), scores[1].sum(c, 0)
	if base[0] != 0 {
		first = scores[0].ifGiven(c, first)
	}
	deciding, threshold := first, 0.0
	if len(scores[1].parts) > 0 {
		if len(e.base) == 2 {
			second = scores[0].sum(c, base[1])
			first = scores[0].ifGiven(c, c.negate(second))
		}
		deciding = second
	}
	isProbability := e.scoresOneClass() && !slices.ContainsFunc(e.weights, func(w weight) bool { return w.value < 0 })
	if isProbability {
		// The margin is for the roundings of a forest's votes, so that an even split always gives the first class.
		threshold = 0.5 + float64(len(e.roots)+16)/(1<<28)
	}
	if len(scores[1].parts) == 0 && len(e.base) < 2 { // The one score is the second class's.
		first, second = c.negate(deciding), deciding
		if isProbability && transform != "LOGISTIC" {
			first = c.do("Sub", c.constant(1), deciding)
		}
		if transform == "SOFTMAX" || transform == "SOFTMAX_ZERO" {
			transform = "NONE"
		}
	}
	results, err = c.transform(transform, []*scalar{first, second})
	return c.do("Less", c.constant(threshold), deciding), results, err
}

// linear is the product that ends a stack of models. Its weights must stay out of the card, and so must go into the leaves.
func (im *importer) linear(n *onnx.Node, x *value, targets int) (rows [][]*scalar, err error) {
	weights, biases, c := floats(n, "coefficients"), floats(n, "intercepts"), im.in(onnx.Float)
	rows, err = rowsOf(x)
	switch {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(x.at, func(s *scalar) bool { return !s.linear }):
		return nil, errWeights
	case x.typ != onnx.Float || len(weights) != targets*len(rows[0]) || len(biases) != targets:
		return nil, errors.New("it needs floats, and an intercept and a row of coefficients for each result")
	}
	im.parameters += len(weights) + len(biases)
	return each(rows, func(row []*scalar) (results []*scalar) {
		for i, bias := range biases {
			terms := []*scalar{c.constant(bias)}
			for j, v := range row {
				im.spend(16)
				terms = append(terms, c.with("Mul", v, weights[i*len(row)+j]))
			}
			results = append(results, c.do("Sum", terms...))
		}
		return results
	}), nil
}

var errWeights = errors.New("in a model with trees, weights can multiply only sums of the trees' leaves: " + prepareAdvice)

func (im *importer) linearRegressor(n *onnx.Node, in []*value) (*value, error) {
	targets := onnx.Attribute(n, "targets", 1)
	if onnx.Attribute(n, "post_transform", "NONE") != "NONE" {
		return nil, errors.New("a post_transform is not supported here")
	}
	rows, err := im.linear(n, in[0], targets)
	return &value{onnx.Float, []int{len(rows), targets}, slices.Concat(rows...)}, err
}

func (im *importer) linearClassifier(n *onnx.Node, in []*value) ([]*value, error) {
	n.Ignore("multi_class")
	labels, labelType, err := im.labelsOf(n, "classlabels_ints")
	if err != nil || len(labels) < 2 {
		return nil, cmp.Or(err, errors.New("it needs at least two classes"))
	}
	rows, err := im.linear(n, in[0], len(labels))
	if err != nil {
		return nil, err
	}
	c := im.in(onnx.Float)
	label, all := &value{typ: labelType, dims: []int{len(rows)}}, &value{typ: onnx.Float, dims: []int{len(rows), len(labels)}}
	for _, row := range rows {
		results, err := c.transform(onnx.Attribute(n, "post_transform", "NONE"), row)
		if err != nil {
			return nil, err
		}
		label.at, all.at = append(label.at, im.label(c.do("ArgMax", row...), labels)), append(all.at, results...)
	}
	return []*value{label, all}, nil
}

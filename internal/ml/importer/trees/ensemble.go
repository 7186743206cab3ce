package trees

// This file is ONNX's three operators for trees. Where the standard is vague, as for two classes,
// it does what ONNX Runtime does.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

var ensembles = map[string]operator{
	"TreeEnsembleRegressor":  one((*importer).regressor),
	"TreeEnsembleClassifier": (*importer).classifier,
	"TreeEnsemble":           one((*importer).treeEnsemble),
	"LinearRegressor":        one((*importer).linearRegressor),
	"LinearClassifier":       (*importer).linearClassifier,
}

var (
	modeNames  = []string{"BRANCH_LEQ", "BRANCH_LT", "BRANCH_GTE", "BRANCH_GT", "BRANCH_EQ", "BRANCH_NEQ", "", "LEAF"}
	transforms = []string{"NONE", "LOGISTIC", "SOFTMAX", "SOFTMAX_ZERO", "PROBIT"} // the standard swaps the second and third
	aggregates = []string{"AVERAGE", "SUM", "MIN", "MAX"}

	errLengths = errors.New("its lists of nodes, or of weights, differ in length")
)

// An ensemble is some trees as a file lists them.
type ensemble struct {
	nodes   []listedNode
	roots   []int
	weights []weight // of all leaves
	base    []float64
}

// reals reads an attribute that is a list of floats, or a tensor of the input's precision.
func (im *importer) reals(n *onnx.Node, name string, x *value) ([]float64, error) {
	values := floats(n, name)
	t, ok := onnx.Lookup[*onnx.Tensor](n, name+"_as_tensor")
	switch {
	case !ok:
		return values, nil
	case len(values) > 0 || len(t.Dims) != 1 || !slices.Contains([]onnx.Type{onnx.Float, onnx.Double}, t.Type):
		return nil, fmt.Errorf("it has %s twice, or not as a vector of floats", name)
	case (t.Type == onnx.Double) != (x.typ == onnx.Double):
		return nil, fmt.Errorf("its %s are %v, and its input is %v", name, t.Type, x.typ)
	}
	return im.numbersOf(t), nil
}

func floats(n *onnx.Node, name string) []float64 {
	return each(onnx.Attribute(n, name, []float32(nil)), func(v float32) float64 { return float64(v) })
}

func ints(n *onnx.Node, name string) []int { return onnx.Attribute(n, name, []int(nil)) }

func haveLength(n int, lengths ...int) bool {
	return !slices.ContainsFunc(lengths, func(other int) bool { return other != n })
}

// readEnsemble reads a regressor, whose weights are named for a target, or a classifier, whose are named for a class.
func (im *importer) readEnsemble(n *onnx.Node, x *value, kind string) (*ensemble, error) {
	n.Ignore("nodes_hitrates", "nodes_hitrates_as_tensor")
	treeIDs, nodeIDs, columns := ints(n, "nodes_treeids"), ints(n, "nodes_nodeids"), ints(n, "nodes_featureids")
	yes, no := ints(n, "nodes_truenodeids"), ints(n, "nodes_falsenodeids")
	missing := ints(n, "nodes_missing_value_tracks_true")
	modes := onnx.Attribute(n, "nodes_modes", []string(nil))
	leafTrees, leafNodes, targets := ints(n, kind+"_treeids"), ints(n, kind+"_nodeids"), ints(n, kind+"_ids")
	thresholds, err1 := im.reals(n, "nodes_values", x)
	weights, err2 := im.reals(n, kind+"_weights", x)
	base, err3 := im.reals(n, "base_values", x)
	if err := cmp.Or(err1, err2, err3); err != nil {
		return nil, err
	}
	if !haveLength(len(modes), len(treeIDs), len(nodeIDs), len(columns), len(yes), len(no), len(thresholds)) ||
		!haveLength(len(weights), len(leafTrees), len(leafNodes), len(targets)) ||
		len(modes) == 0 || len(missing) != 0 && len(missing) != len(modes) {
		return nil, errLengths
	}

	e, places, begun := &ensemble{base: base}, map[[2]int]int{}, map[int]bool{}
	for i, tree := range treeIDs {
		isRoot := i == 0 || tree != treeIDs[i-1]
		inRange := min(tree, nodeIDs[i]) >= 0 && max(tree, nodeIDs[i]) < math.MaxInt32
		if !inRange || places[[2]int{tree, nodeIDs[i]}] > 0 || isRoot && begun[tree] {
			return nil, errors.New("it lists a node twice or with a number out of range, or the nodes of a tree apart")
		}
		if isRoot {
			e.roots = append(e.roots, i)
		}
		places[[2]int{tree, nodeIDs[i]}], begun[tree] = i+1, true
	}
	place := func(tree, node int) int { return places[[2]int{tree, node}] - 1 }
	for i, tree := range treeIDs {
		node := listedNode{mode: mode(slices.Index(modeNames, modes[i]))}
		switch {
		case node.mode < 0 || node.mode == member:
			return nil, fmt.Errorf("the mode %.20q is unknown", modes[i])
		case node.mode != isLeaf:
			node.column, node.values, node.missing = columns[i], thresholds[i:][:1], len(missing) > 0 && missing[i] == 1
			node.yes, node.no = place(tree, yes[i]), place(tree, no[i])
			im.parameters++
		}
		e.nodes = append(e.nodes, node)
	}
	for i, value := range weights {
		at := place(leafTrees[i], leafNodes[i])
		if at < 0 {
			return nil, errors.New("it has a weight for a node that doesn't exist")
		}
		e.weights = append(e.weights, weight{targets[i], value})
		if e.nodes[at].mode == isLeaf { // old exporters gave splits weights too
			e.nodes[at].weights = append(e.nodes[at].weights, e.weights[i])
		}
	}
	im.parameters += len(weights)
	return e, nil
}

// rowsOf cuts a matrix into its rows. A vector is one row.
func rowsOf(x *value) ([][]*scalar, error) {
	if len(x.dims) != 1 && len(x.dims) != 2 || len(x.at) == 0 {
		return nil, errors.New("its input must be a matrix, with a row for each request")
	}
	return slices.Collect(slices.Chunk(x.at, x.dims[len(x.dims)-1])), nil
}

// transform is an operator's post_transform.
func (c calculator) transform(name string, x []*scalar) ([]*scalar, error) {
	switch name {
	case "NONE":
		return x, nil
	case "LOGISTIC":
		return each(x, c.sigmoid), nil
	case "SOFTMAX", "SOFTMAX_ZERO":
		return c.softmax(x, name == "SOFTMAX_ZERO"), nil
	}
	return nil, fmt.Errorf("the post_transform %.20q is not supported: export raw scores, and transform the verified output", name)
}

func (im *importer) regressor(n *onnx.Node, in []*value) (*value, error) {
	e, err := im.readEnsemble(n, in[0], "target")
	if err != nil {
		return nil, err
	}
	aggregate, transform := onnx.Attribute(n, "aggregate_function", "SUM"), onnx.Attribute(n, "post_transform", "NONE")
	return im.regress(e, in[0], onnx.Float, onnx.Attribute(n, "n_targets", 0), aggregate, transform)
}

func (im *importer) regress(e *ensemble, x *value, typ onnx.Type, targets int, aggregate, transform string) (*value, error) {
	isOddLeaf := func(n listedNode) bool { return n.mode == isLeaf && len(n.weights) != 1 }
	rows, err := rowsOf(x)
	switch {
	case err != nil:
		return nil, err
	case targets < 1 || targets > maxElements || len(e.base) != 0 && len(e.base) != targets:
		return nil, errors.New("it needs a number of targets, and a base value for each or for none")
	case aggregate != "SUM" && aggregate != "AVERAGE":
		return nil, fmt.Errorf("it takes the %.20q of its trees, and only their sum or their average can be proved", aggregate)
	case targets == 1 && slices.ContainsFunc(e.nodes, isOddLeaf):
		return nil, errors.New("with one target each leaf needs exactly one weight, or ONNX Runtime would give it another value")
	case targets == 1 && slices.Contains(transforms[:4], transform):
		transform = "NONE" // ONNX Runtime ignores it
	}
	y, c := &value{typ: typ, dims: []int{len(rows), targets}}, im.in(typ)
	base := append(slices.Clone(e.base), make([]float64, targets)...)
	for _, row := range rows {
		scores, err := im.scores(e.nodes, e.roots, targets, row, x.typ == onnx.Double)
		if err != nil {
			return nil, err
		}
		results := make([]*scalar, targets)
		for i, s := range scores {
			if aggregate == "AVERAGE" {
				s.parts = each(s.parts, func(part *scalar) *scalar { return c.with("Div", part, float64(len(e.roots))) })
			}
			results[i] = s.sum(c, base[i])
			if targets > 1 && base[i] != 0 {
				results[i] = s.ifGiven(c, results[i])
			}
		}
		results, err = c.transform(transform, results)
		if err != nil {
			return nil, err
		}
		y.at = append(y.at, results...)
	}
	return y, nil
}

// treeEnsemble is the operator of opset 5, which lists its leaves apart from its splits.
func (im *importer) treeEnsemble(n *onnx.Node, in []*value) (*value, error) {
	n.Ignore("nodes_hitrates")
	x, typesFit := in[0], in[0].typ == onnx.Float || in[0].typ == onnx.Double
	numbers := func(name string, typ onnx.Type) []float64 {
		t, ok := onnx.Lookup[*onnx.Tensor](n, name)
		if !ok {
			return nil
		}
		typesFit = typesFit && t.Type == typ && len(t.Dims) == 1
		return im.numbersOf(t)
	}
	modes, thresholds := numbers("nodes_modes", onnx.Uint8), numbers("nodes_splits", x.typ)
	members := numbers("membership_values", x.typ)
	weights, targets := numbers("leaf_weights", x.typ), ints(n, "leaf_targetids")
	columns, missing := ints(n, "nodes_featureids"), ints(n, "nodes_missing_value_tracks_true")
	yes, no := ints(n, "nodes_truenodeids"), ints(n, "nodes_falsenodeids")
	yesLeaf, noLeaf := ints(n, "nodes_trueleafs"), ints(n, "nodes_falseleafs")
	aggregate, transform := onnx.Attribute(n, "aggregate_function", 1), onnx.Attribute(n, "post_transform", 0)
	switch {
	case !typesFit || uint(aggregate) >= uint(len(aggregates)) || uint(transform) >= uint(len(transforms)):
		return nil, errors.New("it must be of floats or of doubles throughout, with a known aggregate and transform")
	case !haveLength(len(modes), len(thresholds), len(columns), len(yes), len(no), len(yesLeaf), len(noLeaf)) ||
		len(weights) != len(targets) || len(missing) != 0 && len(missing) != len(modes):
		return nil, errLengths
	}
	// The leaves follow the splits.
	place := func(at, isLeaf int) int {
		switch {
		case at < 0 || isLeaf == 0 && at >= len(modes):
			return -1
		case isLeaf != 0:
			return len(modes) + at
		}
		return at
	}
	e := &ensemble{roots: each(ints(n, "tree_roots"), func(root int) int { return place(root, 0) })}
	for i, m := range modes {
		node := listedNode{mode: mode(m), column: columns[i], values: thresholds[i:][:1]}
		node.missing = len(missing) > 0 && missing[i] == 1
		node.yes, node.no = place(yes[i], yesLeaf[i]), place(no[i], noLeaf[i])
		end := slices.IndexFunc(members, math.IsNaN)
		if node.mode > member || node.mode == member && end < 1 {
			return nil, errors.New("a mode is unknown, or a test of membership has no members")
		}
		if node.mode == member {
			node.values, members = members[:end], members[end+1:]
			node.whole = end > 30 || slices.Min(node.values) < 0 || slices.Max(node.values) > 30 // a large set is one of integers
		}
		e.nodes = append(e.nodes, node)
	}
	for i, value := range weights {
		e.nodes = append(e.nodes, listedNode{mode: isLeaf, weights: []weight{{targets[i], value}}})
	}
	im.parameters += len(e.nodes)
	return im.regress(e, x, x.typ, onnx.Attribute(n, "n_targets", 0), aggregates[aggregate], transforms[transform])
}

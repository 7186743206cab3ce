package importer

// This file takes an input's categories, which may be strings, to numbers. That is done in the card, before any proof.

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// vocabulary lists, in ascending order, the strings that the graph looks for in an input.
func (im *importer) vocabulary(input string) (words []string) {
	reached := map[string]bool{input: true}
	for _, n := range im.graph.Nodes {
		switch {
		case !slices.ContainsFunc(n.In, func(name string) bool { return reached[name] }) || n.Op == "Shape":
		case n.Op == "LabelEncoder":
			words = append(words, onnx.Attribute(n, "keys_strings", []string(nil))...)
		default:
			for _, name := range n.Out {
				reached[name] = name != ""
			}
		}
	}
	slices.Sort(words)
	return slices.Compact(words)
}

func (im *importer) labelEncoder(n *onnx.Node, in []value) (value, error) {
	x, ok := in[0].(*activation)
	words, typ := onnx.Attribute(n, "keys_strings", []string(nil)), onnx.Float
	floats := func(name string) []float64 { return stage("", onnx.Attribute(n, name, []float32(nil))...).Values }
	numbers, values, fallback := floats("keys_floats"), floats("values_floats"), []float64{float64(onnx.Attribute(n, "default_float", float32(0)))}
	double := ok && x.typ == onnx.Double && numbers == nil && values == nil
	if double {
		numbers, values, fallback, typ = doublesOf(n, "keys_tensor"), doublesOf(n, "values_tensor"), doublesOf(n, "default_tensor"), onnx.Double
	}
	if _, given := onnx.Lookup[*onnx.Tensor](n, "default_tensor"); given && !double { // ONNX Runtime would prefer it.
		im.doubt(errors.New("it has a default_tensor: " + prepareAdvice))
	}
	finite := !slices.ContainsFunc(slices.Concat(numbers, values, fallback), func(v float64) bool { return math.IsNaN(v) || isInfinite(v) })
	if !ok || !finite || len(values) == 0 || len(fallback) != 1 || len(words)+len(numbers) != len(values) ||
		!(x.typ == onnx.String && numbers == nil || x.typ == typ && words == nil) {
		return nil, errors.New("it is supported only from strings or floats to finite floats, or from doubles to doubles: " + prepareAdvice)
	}
	y, err := x.byParts(func(part *expr) (*expr, error) {
		sources := compile(part).sources
		if len(sources) != 1 || sources[0].kind != rawInput {
			return nil, errors.New("it is supported only on an input")
		}
		table := map[float64]float64{}
		for i, v := range values {
			if words == nil {
				table[numbers[i]] = v
				continue
			}
			place, _ := slices.BinarySearch(sources[0].input.Vocabulary, words[i])
			table[float64(place)] = v
		}
		if len(table) < len(values) {
			return nil, errors.New("it lists a key twice")
		}
		keys := slices.Sorted(maps.Keys(table))
		labels := append(mapped(keys, func(key float64) float64 { return table[key] }), fallback...)
		stages := []receipt.Stage{{Op: "Find", Values: keys, Double: double}, {Op: "Label", Values: labels, Double: double}}
		return newCall(&function{name: n.Op, double: double, stages: stages}, part)
	})
	return &activation{x.dims, typ, y}, err
}

// doublesOf returns none unless the node has such an attribute, which is a tensor of doubles.
func doublesOf(n *onnx.Node, name string) []float64 {
	t, ok := onnx.Lookup[*onnx.Tensor](n, name)
	if !ok || t.Type != onnx.Double {
		return nil
	}
	return mapped(tensor.Count(0, t.Len()), t.At)
}

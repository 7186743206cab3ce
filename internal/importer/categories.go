package importer

// This file takes an input's categories, which may be strings, to numbers. That is done in the card, before any proof.

import (
	"errors"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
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
	words, numbers := onnx.Attribute(n, "keys_strings", []string(nil)), onnx.Attribute(n, "keys_floats", []float32(nil))
	values, fallback := onnx.Attribute(n, "values_floats", []float32(nil)), onnx.Attribute(n, "default_float", float32(0))
	finite := !slices.ContainsFunc(slices.Concat(numbers, values, []float32{fallback}), func(v float32) bool { return !isFinite(v) })
	if !ok || !finite || len(values) == 0 || len(words)+len(numbers) != len(values) ||
		!(x.typ == onnx.String && numbers == nil || x.typ == onnx.Float && words == nil) {
		return nil, errors.New("it is supported only from strings or floats to finite floats: " + prepareAdvice)
	}
	y, err := x.byParts(func(part *expr) (*expr, error) {
		sources := compile(part).sources
		if len(sources) != 1 || sources[0].kind != rawInput {
			return nil, errors.New("it is supported only on an input")
		}
		table := map[float64]float64{}
		for i, v := range values {
			if words == nil {
				table[float64(numbers[i])] = float64(v)
				continue
			}
			place, _ := slices.BinarySearch(sources[0].input.Vocabulary, words[i])
			table[float64(place)] = float64(v)
		}
		if len(table) < len(values) {
			return nil, errors.New("it lists a key twice")
		}
		keys := slices.Sorted(maps.Keys(table))
		labels := append(mapped(keys, func(key float64) float64 { return table[key] }), float64(fallback))
		return newCall(&function{name: n.Op, stages: []receipt.Stage{{Op: "Find", Values: keys}, {Op: "Label", Values: labels}}}, part)
	})
	return &activation{x.dims, onnx.Float, y}, err
}

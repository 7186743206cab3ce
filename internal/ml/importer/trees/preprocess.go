package trees

// This file is the operators of ai.onnx.ml that encode, fill in and scale.

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

var preprocessing = map[string]operator{
	"Scaler":                one((*importer).scaler),
	"Imputer":               one((*importer).imputer),
	"Binarizer":             one((*importer).binarizer),
	"Normalizer":            one((*importer).normalizer),
	"OneHotEncoder":         one((*importer).oneHotEncoder),
	"LabelEncoder":          one((*importer).labelEncoder),
	"CategoryMapper":        one((*importer).categoryMapper),
	"FeatureVectorizer":     one((*importer).featureVectorizer),
	"ArrayFeatureExtractor": one((*importer).extractFeatures),
	"ZipMap":                one((*importer).zipMap),
}

// fitsColumns reports whether x is a matrix or a vector, and there is one constant for all its columns or for each.
func fitsColumns(x *value, constants []float64) bool {
	rows, err := rowsOf(x)
	return err == nil && (len(constants) == 1 || len(constants) == len(rows[0]))
}

func (im *importer) scaler(n *onnx.Node, in []*value) (*value, error) {
	x, offset, scale, c := in[0], floats(n, "offset"), floats(n, "scale"), im.in(onnx.Float)
	if !fitsColumns(x, scale) || len(offset) != len(scale) {
		return nil, errors.New("it must have a matrix, and an offset and a scale for all columns or for each")
	}
	c.double = x.typ == onnx.Double
	return im.build(onnx.Float, x.dims, func(i int) *scalar {
		y := c.with("Mul", c.with("Sub", x.at[i], offset[i%len(offset)]), scale[i%len(scale)])
		if c.double {
			return im.apply("Copy", false, y)
		}
		return y
	}), nil
}

func (im *importer) imputer(n *onnx.Node, in []*value) (*value, error) {
	x, c := in[0], im.in(in[0].typ)
	fill, replaced := floats(n, "imputed_value_floats"), float64(onnx.Attribute(n, "replaced_value_float", float32(0)))
	other, replacedInteger := int64s(n, "imputed_value_int64s"), float64(onnx.Attribute(n, "replaced_value_int64", int64(0)))
	if x.typ == onnx.Int64 {
		fill, other, replaced = other, fill, replacedInteger
	}
	if x.typ != onnx.Float && x.typ != onnx.Int64 || !fitsColumns(x, fill) || len(x.dims) != 2 || len(other) > 0 {
		return nil, errors.New("it must have a matrix of floats or int64, and values of that type for all columns or for each")
	}
	if x.typ == onnx.Int64 && slices.ContainsFunc(fill, isHuge) {
		return nil, errHugeInteger
	}
	return im.build(x.typ, x.dims, func(i int) *scalar {
		v, filled := x.at[i], c.constant(fill[i%len(fill)])
		if math.IsNaN(replaced) {
			return c.do("Where", c.do("Equal", v, v), v, filled)
		}
		return c.do("Where", c.with("Equal", v, replaced), filled, v)
	}), nil
}

func (im *importer) binarizer(n *onnx.Node, in []*value) (*value, error) {
	x, c := in[0], im.in(in[0].typ)
	threshold, ok := onnx.Lookup[float32](n, "threshold")
	if !ok {
		return nil, errors.New("it has no threshold, and ONNX Runtime's default is not the standard's")
	}
	return im.build(x.typ, x.dims, func(i int) *scalar {
		im.refuseIf(c.isNaN(x.at[i]))
		return c.do("Less", c.constant(float64(threshold)), x.at[i])
	}), nil
}

// refuseIf makes the card refuse the requests for which a condition is 1. After the trees it can't, so there the node
// is refused unless bounds show that the condition is always 0.
func (im *importer) refuseIf(condition *scalar) {
	switch {
	case condition.reads == fromInputs:
		im.unknown = append(im.unknown, condition)
	case condition.reads&fromInputs == 0 && im.bound(condition).hi != 0:
		im.inDoubt = true
	}
}

func (im *importer) normalizer(n *onnx.Node, in []*value) (*value, error) {
	norm, c := onnx.Attribute(n, "norm", "MAX"), im.in(onnx.Float)
	rows, err := rowsOf(in[0])
	if err != nil || !slices.Contains([]string{"MAX", "L1", "L2"}, norm) || in[0].typ != onnx.Float {
		return nil, errors.New("it needs a matrix of floats, and the norm MAX, L1 or L2")
	}
	y := &value{typ: onnx.Float, dims: in[0].dims}
	for _, row := range rows {
		square := func(v *scalar) *scalar { return c.do("Mul", v, v) }
		var size *scalar
		switch norm {
		case "MAX": // of the values that aren't missing
			least := c.constant(-math.MaxFloat32)
			size = c.fold("Max", each(row, func(v *scalar) *scalar { return c.do("Where", c.do("Equal", v, v), v, least) }))
		case "L1":
			size = c.do("Sum", each(row, func(v *scalar) *scalar { return c.do("Abs", v) })...)
		case "L2":
			size = c.do("Sum", each(row, square)...)
		}
		for _, v := range row {
			scaled := c.do("Div", v, size)
			if norm == "L2" {
				root := c.do("Sqrt", c.do("Div", square(v), size))
				scaled = c.do("Where", c.with("Less", v, 0), c.negate(root), root)
			}
			y.at = append(y.at, c.do("Where", c.not(size), v, scaled))
		}
	}
	return y, nil
}

// lookUp maps each element that is among the keys to its value, and any other to the fallback. NaN may be a key.
func (im *importer) lookUp(x *value, typ onnx.Type, keys, values []float64, fallback float64) (*value, error) {
	if len(keys) != len(values) {
		return nil, errors.New("its keys and its values differ in number")
	}
	if typ == onnx.Int64 && (isHuge(fallback) || slices.ContainsFunc(values, isHuge)) {
		return nil, errHugeInteger
	}
	im.compare(x, keys)
	table, forNaN := map[float64]float64{}, slices.IndexFunc(keys, math.IsNaN)
	for i, key := range keys {
		old, repeated := table[key]
		if repeated && old != values[i] || math.IsInf(key, 0) || math.IsNaN(key) && i != forNaN {
			return nil, errors.New("a key is infinite, or is given twice")
		}
		if !math.IsNaN(key) {
			table[key] = values[i]
		}
	}
	keys = slices.Sorted(maps.Keys(table))
	found, c := append(each(keys, func(key float64) float64 { return table[key] }), fallback), im.in(typ)
	return im.build(typ, x.dims, func(i int) *scalar {
		im.spend(len(keys))
		y := im.label(im.find(x.at[i], keys), found)
		if forNaN >= 0 {
			return c.do("Where", im.apply("Equal", true, x.at[i], x.at[i]), y, c.constant(values[forNaN]))
		}
		return y
	}), nil
}

func (im *importer) strings(n *onnx.Node, name string) []float64 {
	return each(onnx.Attribute(n, name, []string(nil)), im.number)
}

func upTo(n int) []float64 {
	list := make([]float64, n)
	for i := range list {
		list[i] = float64(i)
	}
	return list
}

func (im *importer) oneHotEncoder(n *onnx.Node, in []*value) (*value, error) {
	x, c := in[0], im.in(onnx.Int64)
	categories, other := int64s(n, "cats_int64s"), im.strings(n, "cats_strings")
	if x.typ == onnx.String {
		categories, other = other, categories
	}
	if len(categories) == 0 || len(other) > 0 {
		return nil, errors.New("its categories must be strings if its input is, and otherwise integers")
	}
	if x.typ.IsFloat() {
		if slices.ContainsFunc(categories, isHuge) { // the least int64 is what ONNX Runtime makes of NaN
			return nil, errHugeInteger
		}
		x = im.build(onnx.Int64, x.dims, func(i int) *scalar { return c.do("Trunc", x.at[i]) })
	}
	places, err := im.lookUp(x, onnx.Int64, categories, upTo(len(categories)), -1)
	if err != nil {
		return nil, err
	}
	if onnx.Attribute(n, "zeros", 1) == 0 {
		for _, place := range places.at {
			im.refuseIf(c.with("Less", place, 0))
		}
	}
	width := len(categories)
	return im.build(onnx.Float, append(slices.Clone(x.dims), width), func(i int) *scalar {
		return c.with("Equal", places.at[i/width], float64(i%width))
	}), nil
}

// swapLabels maps strings to integers, or those integers to the strings.
func (im *importer) swapLabels(n *onnx.Node, x *value, texts, integers []float64) (*value, error) {
	noText := im.number(onnx.Attribute(n, "default_string", "_Unused"))
	noInteger := onnx.Attribute(n, "default_int64", int64(-1))
	if x.typ == onnx.String {
		return im.lookUp(x, onnx.Int64, texts, integers, float64(noInteger))
	}
	return im.lookUp(x, onnx.String, integers, texts, noText)
}

func (im *importer) categoryMapper(n *onnx.Node, in []*value) (*value, error) {
	return im.swapLabels(n, in[0], im.strings(n, "cats_strings"), int64s(n, "cats_int64s"))
}

func (im *importer) labelEncoder(n *onnx.Node, in []*value) (*value, error) {
	if n.Version == 1 {
		classes := im.strings(n, "classes_strings")
		return im.swapLabels(n, in[0], classes, upTo(len(classes)))
	}
	// list returns the keys or the values, and a type of 0 unless exactly one attribute has them.
	list := func(prefix string) (numbers []float64, typ onnx.Type) {
		given := 0
		note := func(t onnx.Type, list []float64) {
			if len(list) > 0 {
				numbers, typ, given = list, t, given+1
			}
		}
		note(onnx.String, im.strings(n, prefix+"strings"))
		note(onnx.Int64, int64s(n, prefix+"int64s"))
		note(onnx.Float, floats(n, prefix+"floats"))
		if t, ok := onnx.Lookup[*onnx.Tensor](n, prefix+"tensor"); ok {
			note(t.Type, im.numbersOf(t))
		}
		if given != 1 {
			return nil, 0
		}
		return numbers, typ
	}
	keys, keyType := list("keys_")
	values, typ := list("values_")
	fallbacks := map[onnx.Type][]float64{
		onnx.String: {im.number(onnx.Attribute(n, "default_string", "_Unused"))},
		onnx.Int64:  {float64(onnx.Attribute(n, "default_int64", int64(-1)))},
		onnx.Float:  {float64(onnx.Attribute(n, "default_float", float32(math.Copysign(0, -1))))},
	}
	if t, ok := onnx.Lookup[*onnx.Tensor](n, "default_tensor"); ok {
		fallbacks = map[onnx.Type][]float64{t.Type: im.numbersOf(t)}
	}
	switch {
	case keyType != in[0].typ || len(fallbacks[typ]) != 1:
		return nil, errors.New("it needs one list of keys of its input's type, and one of values with a default of theirs")
	case n.Version < 4 && slices.ContainsFunc(keys, math.IsNaN): // which then matches nothing
		for i := len(keys) - 1; i >= 0 && len(keys) == len(values); i-- {
			if math.IsNaN(keys[i]) {
				keys, values = slices.Delete(keys, i, i+1), slices.Delete(values, i, i+1)
			}
		}
	}
	return im.lookUp(in[0], typ, keys, values, fallbacks[typ][0])
}

func (im *importer) featureVectorizer(n *onnx.Node, in []*value) (*value, error) {
	widths := ints(n, "inputdimensions")
	var parts []*value
	for i, x := range in {
		rows, err := rowsOf(x)
		if err != nil || len(widths) != len(in) || len(rows[0]) != widths[i] {
			return nil, errors.New("its inputs must be matrices of the widths that it lists")
		}
		y, err := im.cast(&value{x.typ, []int{len(rows), widths[i]}, x.at}, onnx.Float)
		if err != nil {
			return nil, err
		}
		parts = append(parts, y)
	}
	return im.join(parts, 1)
}

// extractFeatures is scikit-learn's way both to pick columns, and to name the class that an ArgMax chose.
func (im *importer) extractFeatures(_ *onnx.Node, in []*value) (*value, error) {
	x, indices := in[0], in[1].at
	if len(x.dims) == 1 {
		x = &value{x.typ, []int{1, x.dims[0]}, x.at}
	}
	if len(indices) == 0 || slices.ContainsFunc(indices, func(s *scalar) bool { return s.isConstant() && s.values[0] < 0 }) {
		return nil, errors.New("it needs indices that are not negative")
	}
	return im.gather(x, &value{onnx.Int64, []int{len(indices)}, indices}, -1)
}

// zipMap gives the values of the maps, in the order of the labels.
func (im *importer) zipMap(n *onnx.Node, in []*value) (*value, error) {
	labels, _, err1 := im.labelsOf(n, "classlabels_int64s")
	rows, err2 := rowsOf(in[0])
	if err := cmp.Or(err1, err2); err != nil {
		return nil, err
	}
	if len(rows[0]) != len(labels) || len(slices.Compact(slices.Sorted(slices.Values(labels)))) != len(labels) {
		return nil, errors.New("it needs a label of its own for each column")
	}
	return &value{onnx.Maps, []int{len(rows), len(labels)}, in[0].at}, nil
}

package receipt

import (
	"cmp"
	"slices"
)

// Encoded reports, for each value of each input, whether the model looks that value up as it is in a list of categories, as a
// one-hot encoder does. Only then does the card show that a categorical column is meant by its values. Trees that were
// trained on such a column's codes either don't look it up, or look up its floor, as XGBoost and LightGBM read a code.
func (c *Card) Encoded() [][]bool {
	encoded := make([][]bool, len(c.Inputs))
	var joined []*bool // the values from which the next port's readings take
	for i, p := range c.Inputs {
		encoded[i] = make([]bool, p.Width())
		for k := range encoded[i] {
			joined = append(joined, &encoded[i][k])
		}
		if p.Joined {
			continue
		}
		for _, r := range p.Readings {
			for _, column := range r.encodedColumns(len(joined)) {
				*joined[column] = true
			}
		}
		joined = nil
	}
	return encoded
}

// encodedColumns lists which of so many values the reading looks up among categories.
//
// It runs the stages on tags in place of numbers. A column's own value has the tag column + 1, and its floor the negative of that.
// Any other value has 0.
func (r Reading) encodedColumns(values int) (columns []int) {
	tags := make([]float64, len(r.pick(make([]float64, values))))
	for i := range tags {
		tags[i] = float64(r.column(i) + 1)
	}
	vectors, widths := [][]float64{tags}, []int{len(tags)}
	for k, s := range r.Stages {
		in := operands(s, vectors)
		for _, tag := range in[0] {
			if tag > 0 && listsCategories(r.Stages[k:]) {
				columns = append(columns, int(tag)-1)
			}
		}
		width := s.width(operands(s, widths))
		vectors, widths = append(vectors, s.passTags(in, width)), append(widths, width)
	}
	return columns
}

// passTags returns the tags of a stage's result. A tag passes only the stages that move a value, fill its gap, cast it to an
// integer, or compare it with a key.
func (s Stage) passTags(in [][]float64, width int) []float64 {
	tags := make([]float64, width)
	tagOf := func(operand, i int) float64 {
		if operand >= len(in) { // which is the stage's Values
			return 0
		}
		return in[operand][i%len(in[operand])]
	}
	if s.Op == "Concat" {
		copy(tags, slices.Concat(in...))
	}
	for i := range tags {
		switch tag := tagOf(0, i); s.Op {
		case "Copy", "Abs", "Trunc":
			tags[i] = tag
		case "Pick":
			tags[i] = tagOf(0, int(s.Values[i]))
		case "Where":
			tags[i] = cmp.Or(tagOf(1, i), tagOf(2, i), tag)
		case "Equal": // In a file of floats, a short lookup is a chain of tests that choose among constants.
			tags[i] = choose(tag != 0 && tagOf(1, i) != 0, 0, tag+tagOf(1, i))
		case "Floor":
			tags[i] = min(tag, -tag)
		case "Mul": // In a file of floats, a cast is the floor of the magnitude, times the sign.
			tags[i] = choose(len(in) == 2, max(0, -tag), 0)
		}
	}
	return tags
}

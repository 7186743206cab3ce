package receipt

// Encoded reports, for each value of each input, whether the model looks that value up in a list of categories, as a
// one-hot encoder does. Only then does the card show that a categorical column is meant by its values. Trees that were
// trained on such a column split on its codes, and their file says nothing of that.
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
func (r Reading) encodedColumns(values int) (columns []int) {
	widths := []int{len(r.pick(make([]float64, values)))}
	for k, s := range r.Stages {
		widths = append(widths, s.width(operands(s, widths)))
		if !listsCategories(r.Stages[k:]) {
			continue
		}
		for i := range widths[k+1] {
			columns = append(columns, r.column(origin(r.Stages[:k+1], widths[0], i)))
		}
	}
	return columns
}

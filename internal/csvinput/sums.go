package csvinput

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// sums finds a row of totals that has no label.
type sums struct {
	columns []sum
	// isTotal says that the latest row has nothing but gaps and the sums of the rows above it, too many to be by chance.
	isTotal bool
}

// A sum is of a column's numbers that are neither missing nor 0.
type sum struct {
	value float64
	terms int
}

// leastTerms lets the column 1, 2, 3 pass.
const leastTerms = 3

// add takes the next row.
func (s *sums) add(request *receipt.Request, inputs []receipt.Port) {
	if s.columns == nil {
		for _, t := range request.Inputs {
			s.columns = append(s.columns, make([]sum, len(t.Data))...)
		}
	}
	columns, terms, agrees := s.columns, 0, !hasText(request, inputs)
	for _, t := range request.Inputs {
		for i, v := range t.Data {
			if math.IsNaN(v) {
				continue
			}
			c := &columns[i]
			agrees = agrees && math.Abs(v-c.value) <= 1e-9*math.Abs(v)
			if v == 0 {
				continue
			}
			if c.terms > 1 { // one term is only a value that is repeated
				terms += c.terms
			}
			c.value, c.terms = c.value+v, c.terms+1
		}
		columns = columns[len(t.Data):]
	}
	s.isTotal = agrees && terms >= leastTerms
}

// hasText reports whether a row has a string for the model, other than the one that an empty cell stands for.
func hasText(request *receipt.Request, inputs []receipt.Port) bool {
	for i, t := range request.Inputs {
		if slices.ContainsFunc(t.Text, func(text string) bool { return text != "" && text != inputs[i].MissingText() }) {
			return true
		}
	}
	return false
}

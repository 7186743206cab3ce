package csvinput

// This file finds the rows of a report that are no claims: totals, subtotals and footnotes.

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

const totalWords = `((grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal)`

var (
	totals        = regexp.MustCompile(`(?i)^\s*` + totalWords + `\s*:?\s*$`)
	mentionsTotal = regexp.MustCompile(`(?i)\b` + totalWords + `\b`)
	errTotals     = errors.New("it looks like a row of totals, and not a claim: remove it")
)

const orAddIDs = `, or add a column "id" if it is a claim`

func errSums(line int, where string) error {
	return fmt.Errorf("line %d has the sums of the rows %s it: remove it"+orAddIDs, line, where)
}

// checkIsClaim is for each row of a table with no IDs, in which one that is no claim would move every later result to another row.
func (t *table) checkIsClaim(row record, request *receipt.Request) error {
	if receipt.Lengths(t.ports) != nil { // no total or note is a list
		return nil
	}
	t.sums.add(row.line, request, t.card.Inputs)
	switch s := &t.sums; {
	case t.saysTotal(row):
		return fmt.Errorf("line %d: %w"+orAddIDs, row.line, errTotals)
	case s.terms > 0 && slices.ContainsFunc(row.cells, func(cell string) bool { return mentionsTotal.MatchString(cell) && !t.isCategory(cell) }),
		!s.hasText && s.telling >= tellingTerms:
		return errSums(row.line, "above")
	case t.nulls == nil && filled(row.cells) > 0 && !t.hasValue(row):
		return fmt.Errorf("line %d has no value for the model, and may be a note: remove it"+orAddIDs, row.line)
	}
	return nil
}

// hasValue reports whether a row has a cell that the model reads, if it reads any. A bound column may well hold a note's text.
func (t *table) hasValue(row record) bool {
	columns, readsAny := t.values, false
	for _, p := range t.card.Inputs {
		if !p.IsBound() && slices.ContainsFunc(columns[:p.Width()], func(column int) bool { return !isBlank(row.cells[column]) }) {
			return true
		}
		columns, readsAny = columns[p.Width():], readsAny || !p.IsBound()
	}
	return !readsAny
}

// checkEnds looks at the first row and the last, where totals are likeliest, and so takes less as proof of one.
func (t *table) checkEnds() error {
	switch s := &t.sums; {
	case t.saysTotal(t.last) && !slices.Equal(t.last.cells, t.header):
		return fmt.Errorf("line %d: %w", t.last.line, errTotals)
	case !s.hasText && s.several >= leastTerms:
		return errSums(t.last.line, "above")
	case s.firstIsTotal():
		return errSums(s.firstLine, "below")
	}
	return nil
}

func (t *table) saysTotal(row record) bool {
	label := row.cells[max(0, slices.IndexFunc(row.cells, func(cell string) bool { return !isBlank(cell) }))]
	return totals.MatchString(label) && !t.isCategory(label)
}

// sums follows the numbers of a table's rows.
type sums struct {
	columns []sum
	// These are of the latest row.
	agreement
	hasText bool
	// first has the first row's numbers, unless it has text, and rest sums the other rows.
	first     []float64
	firstLine int
	rest      []sum
}

// A sum is of a column's numbers that are neither missing nor 0.
type sum struct {
	value, largest float64
	terms, zeros   int
}

// differs allows for a sum in float32, unless the terms beside the largest would vanish in that.
func (c sum) differs(v float64) bool {
	slack := 1e-9 * math.Abs(v)
	if math.Abs(math.Abs(v)-c.largest) > 1e-3*c.largest {
		slack = 2e-6 * max(math.Abs(v), c.largest)
	}
	return math.Abs(v-c.value) > slack
}

// varies is false of a column with one value throughout, in which every claim has the mean.
func (c sum) varies() bool { return math.Abs(c.value) < (1-1e-6)*c.largest*float64(c.terms+c.zeros) }

// isMean allows for a spreadsheet that shows two decimals.
func (c sum) isMean(v float64) bool { return math.Abs(v-c.value/float64(c.terms+c.zeros)) <= 0.005 }

// An agreement counts the terms whose sums a row has. It is zero unless the row has nothing but those sums, means and gaps.
// A mean alone shows nothing: a claim has one wherever a gap was filled.
type agreement struct {
	terms   int
	several int // leaves out a lone term, which is only a value that is repeated
	telling int // leaves out the sums that are common by chance: those of two terms, and those that are no larger than a term
}

const (
	// leastTerms lets the column 1, 2, 3 pass.
	leastTerms = 3
	// tellingTerms lets the column 1, 1, 1, 1, 1, 5 pass.
	tellingTerms = 6
)

// add takes the next row.
func (s *sums) add(line int, request *receipt.Request, inputs []receipt.Port) {
	var values []float64
	for _, t := range request.Inputs {
		values = append(values, t.Data...)
	}
	s.hasText = hasText(request, inputs)
	if s.firstLine > 0 {
		addTo(s.rest, values)
	} else if s.firstLine, s.columns, s.rest = line, make([]sum, len(values)), make([]sum, len(values)); !s.hasText {
		s.first = values
	}
	s.agreement = compare(values, s.columns)
	addTo(s.columns, values)
}

func (s *sums) firstIsTotal() bool { return compare(s.first, s.rest).telling >= tellingTerms }

// firstMayBeTotal reports whether later rows could yet make firstIsTotal true. A telling sum is larger than each of its terms.
func (s *sums) firstMayBeTotal() bool {
	for i, v := range s.first {
		if math.Abs(v) > s.rest[i].largest {
			return true
		}
	}
	return false
}

func addTo(columns []sum, values []float64) {
	for i, v := range values {
		if c := &columns[i]; v == 0 {
			c.zeros++
		} else if !math.IsNaN(v) {
			*c = sum{c.value + v, max(c.largest, math.Abs(v)), c.terms + 1, c.zeros}
		}
	}
}

func compare(values []float64, columns []sum) (a agreement) {
	for i, v := range values {
		c := columns[i]
		if c.differs(v) {
			if c.isMean(v) && c.varies() {
				continue
			}
			return agreement{}
		}
		if v == 0 || math.IsNaN(v) {
			continue
		}
		if a.terms += c.terms; c.terms > 1 {
			a.several += c.terms
		}
		if c.terms > 2 && math.Abs(v) > c.largest {
			a.telling += c.terms
		}
	}
	return a
}

// hasText reports whether a row has a string for the model, other than the one that an empty cell stands for.
// A bound string does not count, since it may be the label of a row of sums.
func hasText(request *receipt.Request, inputs []receipt.Port) bool {
	for i, t := range request.Inputs {
		if !inputs[i].IsBound() && slices.ContainsFunc(t.Text, func(text string) bool { return text != "" && text != "nan" && text != receipt.MissingText }) {
			return true
		}
	}
	return false
}

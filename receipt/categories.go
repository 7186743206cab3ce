package receipt

// This file is what an input makes of a value that is none of its categories.

import (
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// noteUnknown lists an input's strings that the model has no category for. It compares none if it has no vocabulary.
func (c *Card) noteUnknown(list *Saturations, port int, t *Tensor) {
	p := c.Inputs[port]
	for i, text := range t.Text {
		if len(p.Vocabulary) == 0 || len(*list) >= MaxSaturations {
			return
		}
		words := c.words()
		if column := words.columns[port][i%p.Width()]; !column.knows(text) {
			near := words.near[port][skeleton(text)]
			if !column.knows(near) {
				near = ""
			}
			list.add(Saturation{Input: p.Name, Index: i, Column: p.column(i), Unknown: true, Near: near})
		}
	}
}

// listsCategories reports whether the first of some stages looks values up among categories. One key that
// becomes 1, while all else becomes 0, is only a test, as for a missing value.
func listsCategories(stages []Stage) bool {
	isTest := len(stages) > 1 && stages[1].Op == "Label" && slices.Equal(stages[1].Values, []float64{1, 0})
	return stages[0].Op == "Find" && (len(stages[0].Values) > 1 || !isTest)
}

// knownGaps returns a test of whether the i-th value that the stage k looks for is a NaN that its column has as a category.
// No card can list that key, so the value is compared with itself, in doubles.
func knownGaps(stages []Stage, vectors [][]float64, column func([]Stage, int) int) func(k, i int) bool {
	left := 1 << 22 // bounds the stages that are traced, for a hostile card
	gapOf := func(k, i int) (int, bool) {
		if left < 0 || slices.ContainsFunc(operands(stages[k], vectors[:k+1]), func(x []float64) bool { return !math.IsNaN(x[i%len(x)]) }) {
			return 0, false
		}
		left -= k + 1
		return column(stages[:k+1], i), true
	}
	known := sync.OnceValue(func() map[int]bool {
		known := map[int]bool{}
		for k, s := range stages {
			for i := 0; s.Op == "Equal" && s.Double && len(s.In) == 2 && i < len(vectors[k+1]); i++ {
				if c, ok := gapOf(k, i); ok {
					known[c] = true
				}
			}
		}
		return known
	})
	return func(k, i int) bool {
		c, ok := gapOf(k, i)
		return ok && known()[c]
	}
}

// A wordIndex is what a card knows of each input's strings. It is made when it is first needed.
type wordIndex struct {
	once    sync.Once
	columns [][]textColumn
	near    []map[string]string // the vocabulary by skeleton
}

func (c *Card) words() *wordIndex {
	index := c.index
	if index == nil {
		index = new(wordIndex)
	}
	index.once.Do(func() {
		index.columns = textColumns(c.Inputs)
		for _, p := range c.Inputs {
			near := map[string]string{}
			for _, text := range p.Vocabulary {
				near[skeleton(text)] = text
			}
			delete(near, "")
			index.near = append(index.near, near)
		}
	})
	return index
}

// maxNear bounds the strings that have a near match or are one, and so the time and the room that listing them takes.
const maxNear = 256

// skeleton leaves out case, accents, spaces and invisible characters. It is empty for a long string.
func skeleton(text string) string {
	if len(text) > maxNear {
		return ""
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))
}

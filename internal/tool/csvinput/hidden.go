package csvinput

// This file has one rule: a line that gives no request of its own must not look like a row. Such lines are the titles,
// and those inside a quoted cell.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/receipt"
)

// checkTitles refuses a claim above the header, as in a file that was sorted, and another table there, whatever its separator.
func (t *table) checkTitles(h *heading) error {
	line := 0
	for title := range strings.Lines(h.start) {
		if line++; line == h.header.line {
			break
		}
		if !isBlank(title) && strings.ContainsFunc(separators, func(separator rune) bool { return t.mayBeARow(title, separator) }) {
			return fmt.Errorf("line %d stands above the header, on line %d, and may be a claim or another table's header: remove it, or move it down", line, h.header.line)
		}
	}
	return nil
}

func (t *table) mayBeARow(title string, separator rune) bool {
	reader := newReader(strings.NewReader(title), separator, t.card.Inputs)
	reader.LazyQuotes = true
	cells, _ := reader.Read() // what is past the limits is no row
	if filled(cells) < min(2, len(t.header)) {
		return false
	}
	trial := table{Options: Options{Others: t.Others}, layout: t.layout, card: t.card, ports: t.ports}
	_, err := trial.request(record{cells: cells})
	return err == nil || t.fits(cells) || t.countValues(cells) > 1 || slices.ContainsFunc(cells, t.isName)
}

// checkQuotes refuses a row of several lines if two of those are rows to a writer that quotes nothing. A ditto mark is then a quote.
func (t *table) checkQuotes(row record) error {
	if !slices.ContainsFunc(row.cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return nil
	}
	separator, rows := string(t.reader.Comma), 0
	for line := range strings.SplitSeq(strings.Join(row.cells, separator), "\n") {
		if t.fits(strings.Split(line, separator)) {
			rows++
		}
	}
	if rows > 1 {
		return fmt.Errorf("line %d has a quote that joins it to later lines, which may be claims: remove the quotes, or the line breaks between them", row.line)
	}
	return nil
}

// fits reports whether some cells are as many as the header's, and one is a value.
func (t *table) fits(cells []string) bool {
	return len(cells) == len(t.header) && t.countValues(cells) > 0
}

// countValues counts the numbers, and the model's categories.
func (t *table) countValues(cells []string) (n int) {
	for _, cell := range cells {
		if _, err := new(numbers).parse("FP64", cell); !isBlank(cell) && (err == nil || t.isCategory(cell)) {
			n++
		}
	}
	return n
}

func (t *table) isCategory(cell string) bool {
	return slices.ContainsFunc(t.card.Inputs, func(p receipt.Port) bool { return slices.Contains(p.Vocabulary, cell) })
}

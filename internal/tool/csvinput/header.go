package csvinput

// This file finds a table's header, and with it the separator: the header is the first line that matches the model.

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// separators are tried in this order.
const separators = ",;\t|"

// maxTitles is how many lines that are not empty may stand above the header.
const maxTitles = 20

// A record is a row's cells, and the line on which it begins.
type record struct {
	line  int
	cells []string
}

// A heading is the start of a table, as it reads with one separator.
type heading struct {
	separator rune
	start     string // of the text, up to the header at least
	header    record // or the line that is most like one
	layout    *layout
	found     int   // of the model's names
	err       error // why there is no layout
}

// findHeader returns a heading that has a layout, and the text again from its start. It returns io.EOF for an empty file.
func findHeader(text io.Reader, inputs []receipt.Port) (*heading, io.Reader, error) {
	var seen bytes.Buffer
	var headings []*heading
	for _, separator := range separators {
		h, err := readHeading(io.MultiReader(bytes.NewReader(seen.Bytes()), io.TeeReader(text, &seen)), separator, inputs)
		if err != nil {
			return nil, nil, err
		}
		if h.layout != nil {
			h.start = seen.String()
			return h, io.MultiReader(&seen, text), nil
		}
		headings = append(headings, h)
	}
	best := slices.MaxFunc(headings, (*heading).compare)
	if best.err == nil {
		return nil, nil, io.EOF
	}
	return nil, nil, fmt.Errorf("line %d: %w", best.header.line, best.err)
}

// compare says which failure is the more likely to be about the real header.
func (h *heading) compare(other *heading) int {
	return cmp.Or(cmp.Compare(h.found, other.found), cmp.Compare(len(h.header.cells), len(other.header.cells)))
}

// readHeading returns an error only if the file can't be read, or a row is past the limits.
func readHeading(text io.Reader, separator rune, inputs []receipt.Port) (*heading, error) {
	reader, best := newReader(text, separator, inputs), &heading{}
	for titles := 0; titles <= maxTitles; {
		cells, err := reader.Read()
		h := &heading{separator: separator}
		switch malformed, ok := errors.AsType[*csv.ParseError](err); {
		case err == io.EOF:
			return best, nil
		case ok:
			h.header, h.err = record{malformed.StartLine, cells}, malformed.Err
		case err != nil:
			return nil, err
		case filled(cells) == 0:
			continue
		default:
			line, _ := reader.FieldPos(0)
			h.header = record{line, cells}
			h.layout, h.found, h.err = match(cells, inputs)
		}
		if h.err == nil {
			return h, nil
		}
		final := errors.Is(h.err, errNoHeader) || errors.Is(h.err, errOrder) // this line is no title
		if slices.ContainsFunc(cells, func(cell string) bool { return !isText(cell) }) {
			h.err = errEncoding
		}
		if best.err == nil || h.compare(best) > 0 {
			best = h
		}
		if final {
			break
		}
		titles++
	}
	return best, nil
}

// filled counts the cells that are not blank.
func filled(cells []string) (n int) {
	for _, cell := range cells {
		if !isBlank(cell) {
			n++
		}
	}
	return n
}

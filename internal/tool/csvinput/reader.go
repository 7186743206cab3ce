package csvinput

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"

	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// maxSpare is how many cells a row may have beyond the model's values. Package csv takes about 80 bytes for each.
	maxSpare = 100_000
	// maxRowBytes leaves room to spell out each value of the widest input.
	maxRowBytes = 64 * receipt.MaxWidth
)

// A reader is package csv's, and stops at a row that is past the limits. That package would hold all of it first.
type reader struct {
	*csv.Reader
	meter *meter
}

func newReader(text io.Reader, separator rune, inputs []receipt.Port) reader {
	m := &meter{text: text, separator: byte(separator), mostCells: maxSpare}
	for _, p := range inputs {
		m.mostCells += p.Width()
		if p.Varies() { // whose lists have commas too
			m.mostCells += receipt.MaxWidth
		}
	}
	r := csv.NewReader(m)
	r.Comma, r.FieldsPerRecord = separator, -1
	return reader{r, m}
}

func (r reader) Read() ([]string, error) {
	r.meter.cells, r.meter.bytes = 0, 0
	cells, err := r.Reader.Read()
	if r.meter.err != nil {
		return nil, r.meter.err
	}
	return cells, err
}

// A meter counts what has been read for one row. Package csv asks for more only while that row is unfinished.
type meter struct {
	text      io.Reader
	separator byte
	mostCells int

	lines, cells, bytes int
	err                 error
}

func (m *meter) Read(p []byte) (int, error) {
	switch {
	case m.cells >= m.mostCells:
		m.err = fmt.Errorf("line %d has over %d more cells than the model has values", m.lines+1, maxSpare)
	case m.bytes > maxRowBytes:
		m.err = fmt.Errorf("line %d is in a row of over %d MiB: look for a quote that is not closed", m.lines+1, maxRowBytes>>20)
	}
	if m.err != nil {
		return 0, m.err
	}
	n, err := m.text.Read(p)
	m.lines += bytes.Count(p[:n], []byte{'\n'})
	m.cells += bytes.Count(p[:n], []byte{m.separator})
	m.bytes += n
	return n, err
}

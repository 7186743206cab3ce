// Package csvinput turns a CSV file into requests for a model.
//
// The first line names the columns. An input of one value takes the column of its name.
// The other inputs take the other columns, in order, and if there are no such inputs those columns are ignored.
// A column named "id" gives the requests' IDs, unless an input has that name.
//
// It promises that no row is skipped, that no column is taken against its name, and that a value which can't be
// read is reported with its line and its column. It may import receipt.
package csvinput

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/receipt"
)

// Named reports whether a file's name says that it is CSV.
func Named(path string) bool { return strings.EqualFold(filepath.Ext(path), ".csv") }

// Requests returns the rows of a CSV file as request files, one a line. Reading fails at the first
// bad cell, with an error that names its line and column. The caller must close the result.
func Requests(file io.Reader, inputs []receipt.Port) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		text := bufio.NewReader(file)
		if start, _ := text.Peek(3); string(start) == "\ufeff" { // spreadsheets write a byte order mark
			text.Discard(len(start))
		}
		w.CloseWithError(convert(w, csv.NewReader(text), inputs))
	}()
	return r
}

func convert(w io.Writer, table *csv.Reader, inputs []receipt.Port) error {
	header, err := table.Read()
	if err == io.EOF {
		return nil
	}
	if err != nil {
		return err
	}
	id, columns, err := match(header, inputs)
	if err != nil {
		return err
	}
	for cells := header; ; {
		cells, err = nextRow(table, cells)
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		refuse := func(column int, reason error) error {
			line, _ := table.FieldPos(column)
			return fmt.Errorf("line %d, column %q: %w", line, header[column], reason)
		}
		var request receipt.Request
		if id >= 0 {
			request.ID = cells[id]
			err = receipt.CheckID(request.ID)
		}
		if err != nil {
			return refuse(id, err)
		}
		rest := columns
		for _, p := range inputs {
			t := receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype}
			for _, column := range rest[:p.Width()] {
				err = appendValue(&t, cells[column])
				if err != nil {
					return refuse(column, err)
				}
			}
			request.Inputs, rest = append(request.Inputs, t), rest[p.Width():]
		}
		err = json.NewEncoder(w).Encode(&request)
		if err != nil {
			return err
		}
	}
}

// nextRow reads the row after the given one. The reader skips blank lines, but in a table of one column
// such a line may be a claim whose value is missing.
func nextRow(table *csv.Reader, previous []string) ([]string, error) {
	if len(previous) > 1 {
		return table.Read()
	}
	line, _ := table.FieldPos(0)
	line += strings.Count(previous[0], "\n") + 1
	offset := table.InputOffset()
	cells, err := table.Read()
	skipped := err == io.EOF && table.InputOffset() > offset
	if err == nil {
		found, _ := table.FieldPos(0)
		skipped = found > line
	}
	if skipped {
		return nil, fmt.Errorf(`line %d is blank: remove it, or write "" there if it is a claim whose value is missing`, line)
	}
	return cells, err
}

// appendValue adds a cell to a tensor. An empty cell is a missing float.
func appendValue(t *receipt.Tensor, cell string) error {
	if t.Datatype == "BYTES" {
		t.Text = append(t.Text, cell)
		return nil
	}
	value, err := parseNumber(t.Datatype, strings.TrimSpace(cell))
	if err != nil || math.IsInf(value, 0) {
		return fmt.Errorf("%.40q is not a value of type %s", cell, t.Datatype)
	}
	t.Data = append(t.Data, value)
	return nil
}

func parseNumber(datatype, text string) (float64, error) {
	switch datatype {
	case "FP32", "FP64":
		if text == "" {
			return math.NaN(), nil
		}
		return strconv.ParseFloat(text, 64)
	case "BOOL":
		yes, err := strconv.ParseBool(text)
		if yes {
			return 1, err
		}
		return 0, err
	default:
		const exactBits = 54 // a float64 holds every signed integer of so many
		n, err := strconv.ParseInt(text, 10, exactBits)
		return float64(n), err
	}
}

// Package csvinput turns a CSV file into requests for a model.
//
// The first line names the columns. If each of the model's inputs is one value and has a column
// of its name, the other columns are ignored. Otherwise the columns are the values of all the
// inputs, in order. In both cases a column named "id" gives the requests' IDs, unless an input has that name.
//
// It promises that a value which can't be read is reported with its line and its column. It may import
// receipt.
package csvinput

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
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
	go func() { w.CloseWithError(convert(w, csv.NewReader(file), inputs)) }()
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
	header[0] = strings.TrimPrefix(header[0], "\ufeff") // spreadsheets write a byte order mark
	id, columns, err := match(header, inputs)
	if err != nil {
		return err
	}
	for {
		cells, err := table.Read()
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

// match finds the column of the IDs, which is -1 if there is none, and the column of each of the inputs' values.
func match(header []string, inputs []receipt.Port) (id int, columns []int, _ error) {
	id = slices.Index(header, "id")
	values, missing := 0, ""
	for _, p := range inputs {
		column := slices.Index(header, p.Name)
		switch {
		case column < 0 || p.Width() > 1:
			missing = p.Name
		case slices.Contains(header[column+1:], p.Name):
			return 0, nil, fmt.Errorf("two columns are named %q", p.Name)
		default:
			columns = append(columns, column)
		}
		if p.Name == "id" {
			id = -1
		}
		values += p.Width()
	}
	if missing == "" {
		return id, columns, nil
	}
	// A file that names some inputs is meant to name all. Taking its columns in order could score the wrong values.
	if columns != nil && values == len(inputs) {
		return 0, nil, fmt.Errorf("no column is named for the input %q", missing)
	}
	columns = nil
	for column := range header {
		if column != id {
			columns = append(columns, column)
		}
	}
	if len(columns) != values {
		return 0, nil, fmt.Errorf("the model takes %d values, and the file has %d columns of them", values, len(columns))
	}
	if !slices.ContainsFunc(header, func(name string) bool { _, err := strconv.ParseFloat(name, 64); return err != nil }) {
		return 0, nil, errors.New("the first line must name the columns, and it holds only numbers")
	}
	return id, columns, nil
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

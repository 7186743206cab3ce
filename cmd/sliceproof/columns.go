package main

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/receipt"
)

type columnsFlag struct {
	Columns []string `sep:"none" placeholder:"A,B,C" help:"The name of each value that the model takes, in its order, as a line of CSV. Tables are matched by them. They replace any in the file, and are part of the commitment."`
}

// nameColumns deals the names to the inputs. The flag may be repeated, since one argument can't hold a wide model's.
func (f columnsFlag) nameColumns(inputs []receipt.Port) error {
	if f.Columns == nil {
		return nil
	}
	lines := csv.NewReader(strings.NewReader(strings.Join(f.Columns, "\n")))
	lines.FieldsPerRecord, lines.TrimLeadingSpace = -1, true
	parts, err := lines.ReadAll()
	if err != nil {
		return err
	}
	names, values := slices.Concat(parts...), 0
	for _, p := range inputs {
		values += p.Width()
	}
	if len(names) != values {
		return fmt.Errorf("%d names are given, and the model takes %d values", len(names), values)
	}
	byInput := map[string][]string{}
	for _, p := range inputs {
		byInput[p.Name], names = names[:p.Width()], names[p.Width():]
	}
	return receipt.NameColumns(inputs, byInput)
}

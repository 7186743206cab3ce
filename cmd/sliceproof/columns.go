package main

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
)

// tableFlags are what only the user can say of a table.
type tableFlags struct {
	// ColumnsInOrder lets a model with no names take tables. It is off because a table in another order then gets wrong scores, with
	// no warning. Turn it on once you have compared the table's order with the model's. See journal/tables.md.
	ColumnsInOrder bool   `help:"The table's columns are in the model's order. Needed only if the model has no names for them."`
	Decimal        string `enum:",point,comma" default:"" placeholder:"point|comma" help:"The table's decimal mark. Needed only if all of its fractions look like 1,234."`
}

func (f tableFlags) options() csvinput.Options {
	return csvinput.Options{InOrder: f.ColumnsInOrder, Decimal: map[string]byte{"point": '.', "comma": ','}[f.Decimal]}
}

type columnsFlag struct {
	Columns []string `sep:"none" placeholder:"A,B,C" help:"The name of each value that the model takes, in its order, as a line of CSV. Tables are matched by them. They replace any in the file, and are part of the commitment."`
}

// nameColumns deals the names to the inputs. The flag may be repeated, since one argument can't hold a wide model's.
func (f columnsFlag) nameColumns(inputs []receipt.Port) error { return f.deal(inputs, false) }

// deal may move a name that the model has, as release 0.2.0 did.
func (f columnsFlag) deal(inputs []receipt.Port, mayMove bool) error {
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
	places, at := map[string][]int{}, 0 // of the names that the model has
	for _, p := range inputs {
		for i, name := range p.Names() {
			places[csvinput.Fold(name)] = append(places[csvinput.Fold(name)], at+i)
		}
		at += p.Width()
	}
	for i, name := range names {
		if own := places[csvinput.Fold(name)]; own != nil && !mayMove && !slices.Contains(own, i) {
			return fmt.Errorf("value %d would get the column %q, which is another input's name or column: give the names in the model's order", i+1, name)
		}
	}
	byInput := map[string][]string{}
	for _, p := range inputs {
		byInput[p.Name], names = names[:p.Width()], names[p.Width():]
	}
	return receipt.NameColumns(inputs, byInput)
}

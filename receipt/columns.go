package receipt

// This file names the columns of a table from which a model's inputs take their values.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// Names returns the name of the column of each of an input's values, or nil if the card doesn't say.
// An input of one value takes the column of its own name, unless it has Columns.
func (p Port) Names() []string {
	if len(p.Columns) == 0 && p.Width() == 1 {
		return []string{p.Name}
	}
	return p.Columns
}

// ColumnNames returns the Columns of those inputs that have any, by the input's name.
func ColumnNames(inputs []Port) map[string][]string {
	names := map[string][]string{}
	for _, p := range inputs {
		if len(p.Columns) > 0 {
			names[p.Name] = p.Columns
		}
	}
	return names
}

// NameColumns replaces the Columns of all the inputs, and so inverts ColumnNames.
func NameColumns(inputs []Port, names map[string][]string) error {
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if !slices.ContainsFunc(inputs, func(p Port) bool { return p.Name == name }) {
			return fmt.Errorf("the model has no input %.80q", name)
		}
	}
	for i := range inputs {
		p := &inputs[i]
		p.Columns = names[p.Name]
		if p.Width() == 1 && slices.Equal(p.Columns, []string{p.Name}) {
			p.Columns = nil // so that saying what is implied gives the same commitment
		}
	}
	return checkColumns(inputs)
}

// column names a value, or returns "" if the input has no Columns.
func (p Port) column(index int) string {
	if !hasColumns(p) {
		return ""
	}
	return p.Columns[index%len(p.Columns)]
}

func hasColumns(p Port) bool { return len(p.Columns) > 0 }

// checkColumns returns an error unless each named value has a column of its own.
func checkColumns(inputs []Port) error {
	if !slices.ContainsFunc(inputs, hasColumns) {
		return nil
	}
	seen := map[string]bool{}
	for _, p := range inputs {
		if hasColumns(p) && len(p.Columns) != p.Width() {
			return fmt.Errorf("the input %.80q has %d values, and %d columns are named for it", p.Name, p.Width(), len(p.Columns))
		}
		for _, name := range p.Names() {
			if strings.TrimSpace(name) == "" || !utf8.ValidString(name) {
				return errors.New("a column's name is empty, or not UTF-8")
			}
			if seen[name] {
				return fmt.Errorf("two columns are named %.80q", name)
			}
			seen[name] = true
		}
	}
	return nil
}

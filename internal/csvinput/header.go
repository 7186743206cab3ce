package csvinput

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/sliceproof/sliceproof/receipt"
)

// match finds the column of the IDs, which is -1 if there is none, and the column of each of the inputs' values.
// The Python package has the same rule for data frames.
func match(header []string, inputs []receipt.Port) (id int, columns []int, _ error) {
	id = slices.Index(header, "id")
	named, values := map[string]int{}, 0
	for _, p := range inputs {
		column := slices.Index(header, p.Name)
		switch {
		case p.Width() > 1:
		case column >= 0:
			named[p.Name] = column
		default:
			return 0, nil, fmt.Errorf("no column is named for the input %q", p.Name)
		}
		if p.Name == "id" {
			id = -1
		}
		values += p.Width()
	}
	var rest []int
	for column, name := range header {
		if _, taken := named[name]; !taken && column != id {
			rest = append(rest, column)
		}
	}
	if have := len(named) + len(rest); len(named) < len(inputs) && have != values {
		return 0, nil, fmt.Errorf("the model takes %d values, and the file has %d columns of them", values, have)
	}
	if err := checkDistinct(header, func(name string) bool {
		_, taken := named[name]
		return taken || name == "id" || id < 0 && len(named) == 0
	}); err != nil {
		return 0, nil, err
	}
	for _, p := range inputs {
		if column, ok := named[p.Name]; ok {
			columns = append(columns, column)
			continue
		}
		for _, column := range rest[:p.Width()] {
			ofAnother := slices.ContainsFunc(inputs, func(other receipt.Port) bool { return other.Width() > 1 && namedFor(header[column], other) })
			if (ofAnother || strings.EqualFold(header[column], "id")) && !namedFor(header[column], p) {
				return 0, nil, fmt.Errorf("the column %q is where the model takes %q", header[column], p.Name)
			}
		}
		if err := checkNumbering(header, rest[:p.Width()], p); err != nil {
			return 0, nil, err
		}
		columns, rest = append(columns, rest[:p.Width()]...), rest[p.Width():]
	}
	if id < 0 && len(named) == 0 && mayBeAClaim(header, inputs) {
		return 0, nil, errors.New(`the first line must name the columns, and it may be a claim: name them for the inputs, as in x_1, or add a column "id"`)
	}
	return id, columns, nil
}

// checkNumbering refuses columns that are numbered as an input's values, as x_0 and x_1 are, and stand in another order.
func checkNumbering(header []string, columns []int, p receipt.Port) error {
	last := -1
	for _, column := range columns {
		suffix, ok := strings.CutPrefix(strings.ToLower(header[column]), strings.ToLower(p.Name))
		if !ok || !numberedAs.MatchString(suffix) {
			continue
		}
		n, _ := strconv.Atoi(strings.TrimLeft(suffix, " ._"))
		if n < last {
			return fmt.Errorf("the column %q comes after a higher number: put the columns in the model's order, and number them so", header[column])
		}
		last = n
	}
	return nil
}

// checkDistinct refuses two columns of one name, if that name matters. Every name does in a line that may be a claim, such as NA,NA.
func checkDistinct(header []string, matters func(name string) bool) error {
	seen := map[string]bool{}
	for _, name := range header {
		if seen[name] && matters(name) {
			return fmt.Errorf("two columns are named %q", name)
		}
		seen[name] = true
	}
	return nil
}

// namedFor reports whether a column's name is an input's in any case, alone or with a suffix such as "_1".
func namedFor(column string, p receipt.Port) bool {
	suffix, ok := strings.CutPrefix(strings.ToLower(column), strings.ToLower(p.Name))
	return ok && strings.IndexFunc(suffix, unicode.IsLetter) != 0
}

// mayBeAClaim reports whether a line of the inputs' values, in order, could be a claim in a file with no header.
// One cell that reads as a number, has no letter or stands for a missing value is enough, since the others may be mistakes.
// Any cell reads as a string, so a line of strings passes only if each is its input's name and a number.
func mayBeAClaim(cells []string, inputs []receipt.Port) bool {
	onlyStrings, numbered := true, true
	for _, p := range inputs {
		for _, cell := range cells[:p.Width()] {
			if p.Datatype == "BYTES" {
				numbered = numbered && namedFor(cell, p) && numberedAs.MatchString(strings.TrimPrefix(strings.ToLower(cell), strings.ToLower(p.Name)))
				continue
			}
			if _, err := parseNumber("FP64", strings.TrimSpace(cell)); err == nil || appendValue(&receipt.Tensor{Datatype: p.Datatype}, cell) == nil {
				return true
			}
			if !strings.ContainsFunc(cell, unicode.IsLetter) || missingValue.MatchString(cell) {
				return true
			}
			onlyStrings = false
		}
		cells = cells[p.Width():]
	}
	return onlyStrings && !numbered
}

var (
	numberedAs = regexp.MustCompile(`^[ ._]?[0-9]+$`)
	// missingValue has the spellings of R, pandas, spreadsheets and databases.
	missingValue = regexp.MustCompile(`^\s*(#?N/?A|n/a|<NA>|\\N|(?i:null|none|nil))\s*$`)
)

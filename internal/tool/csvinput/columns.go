package csvinput

// This file matches a header to a model's inputs. The Python package has the same rule for data frames.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/sliceproof/sliceproof/receipt"
)

// A layout says where a row has each part of a request.
type layout struct {
	header []string
	id     int   // or -1
	values []int // the column of each value of each input
	// names are those columns', folded.
	names map[string]bool
}

func (l *layout) isName(cell string) bool { return l.names[Fold(cell)] }

// isHeader reports whether a row has the header's names, in any order.
func (l *layout) isHeader(cells []string) bool {
	seen := map[string]bool{}
	for _, column := range l.values {
		if !strings.ContainsFunc(cells[column], unicode.IsLetter) || !l.isName(cells[column]) {
			return slices.Equal(cells, l.header)
		}
		seen[Fold(cells[column])] = true
	}
	return len(seen) == len(l.values) && len(seen) > 1 || slices.Equal(cells, l.header)
}

// checkNamesakes is for a strict search. SQL ignores a name's case, so it could take a spare column for one that the model takes.
func (t *table) checkNamesakes() error {
	if t.Unread == nil {
		return nil
	}
	taken := make([]bool, len(t.header))
	for _, column := range append([]int{t.id}, t.values...) {
		if column >= 0 {
			taken[column] = true
		}
	}
	for column, name := range t.header {
		if !taken[column] && t.isName(name) {
			return fmt.Errorf("the spare column %.80q is named like one that is read, and a query could take either: rename it", name)
		}
	}
	return nil
}

// Fold drops what people don't mean by a name: its case, and how its spaces and accents are written.
func Fold(name string) string {
	return strings.ToLower(norm.NFC.String(strings.Join(strings.Fields(name), " ")))
}

func isBlank(cell string) bool { return strings.TrimSpace(cell) == "" }

// match finds the column of each of the inputs' values. If it can't, it still says how many of the model's names it found.
func match(header []string, inputs []receipt.Port) (_ *layout, found int, _ error) {
	var names []string
	nameless, vectors := 0, map[string]bool{}
	for _, p := range inputs {
		names = append(names, p.Names()...)
		nameless += p.Width() - len(p.Names())
		if p.Names() == nil {
			vectors[Fold(p.Name)] = true
		}
	}
	columns, err := find(header, append(names, "id"))
	id, named := columns[len(names)], columns[:len(names)]
	var missing []string
	for i, column := range named {
		if column < 0 {
			missing = append(missing, names[i])
		}
	}
	found = len(names) - len(missing)
	if err != nil {
		return nil, found, err
	}
	if missing != nil {
		return nil, found, fmt.Errorf("no column is named %s; the columns are %s", brief(missing), brief(header))
	}

	taken := make([]bool, len(header))
	for _, column := range columns {
		if column >= 0 {
			taken[column] = true
		}
	}
	var rest []int
	for column, name := range header {
		if !taken[column] && !isBlank(name) && !unnamedIndex.MatchString(name) {
			rest = append(rest, column)
		}
	}
	if nameless > 0 && len(rest) != nameless {
		return nil, found, fmt.Errorf("the model takes %d values, and the table has %d columns of them; the columns are %s",
			found+nameless, found+len(rest), brief(header))
	}
	l := &layout{header: header, id: id, names: map[string]bool{"id": true}}
	for _, p := range inputs {
		from := &named
		if p.Names() == nil {
			from = &rest
			if err := checkOrder(header, rest[:p.Width()], p, vectors); err != nil {
				return nil, found, err
			}
		}
		l.values, *from = append(l.values, (*from)[:p.Width()]...), (*from)[p.Width():]
	}
	for _, column := range l.values {
		l.names[Fold(header[column])] = true
	}
	if found == 0 && id < 0 && l.mayBeAClaim(inputs) {
		return nil, 0, errNoHeader
	}
	return l, found, nil
}

var errOrder = errors.New("put the columns in the model's order, and number them so")

// checkOrder refuses an input's columns if their names show that they are out of order: x_1 before x_0, or y_0 among them.
func checkOrder(header []string, columns []int, p receipt.Port, vectors map[string]bool) error {
	last := -1
	for _, column := range columns {
		name := Fold(header[column])
		if suffix, ok := strings.CutPrefix(name, Fold(p.Name)); ok && numberedAs.MatchString(suffix) {
			n, _ := strconv.Atoi(strings.TrimLeft(suffix, " ._"))
			if n < last {
				return fmt.Errorf("the column %q comes after a higher number: %w", header[column], errOrder)
			}
			last = n
		} else if stem := numbering.ReplaceAllString(name, ""); stem != name && vectors[stem] {
			return fmt.Errorf("the column %q is where the model takes %q: %w", header[column], p.Name, errOrder)
		}
	}
	return nil
}

// find returns the column of each name, or -1. A column that is spelled exactly as a name goes to that name, and the
// others are compared when folded. The last name is optional. It shares a column with another only if it has none of its own.
func find(header, names []string) (columns []int, err error) {
	columns = slices.Repeat([]int{-1}, len(names))
	taken := make([]bool, len(header))
	pass := func(first, end int, spell func(string) string) {
		free := map[string][]int{}
		for column, name := range header {
			if key := spell(name); !taken[column] {
				free[key] = append(free[key], column)
			}
		}
		for i := first; i < end; i++ {
			matches := free[spell(names[i])]
			switch {
			case columns[i] >= 0 || matches == nil:
				continue
			case len(matches) > 1:
				err = fmt.Errorf("two columns are named %q", names[i])
			case taken[matches[0]]:
				err = fmt.Errorf("the column %q could be either of two of the model's: spell it as the model does", header[matches[0]])
			}
			columns[i], taken[matches[0]] = matches[0], true
		}
	}
	exactly, last := func(name string) string { return name }, len(names)-1
	pass(0, last, exactly)
	pass(0, last, Fold)
	pass(last, len(names), exactly)
	pass(last, len(names), func(name string) string { return strings.TrimPrefix(Fold(name), "# ") }) // as NumPy writes a header
	if same := slices.IndexFunc(names, func(name string) bool { return Fold(name) == names[last] }); columns[last] < 0 {
		columns[last] = columns[same]
	}
	return columns, err
}

// brief quotes the first few names.
func brief(names []string) string {
	const most = 8
	text := strings.Trim(fmt.Sprintf("%.40q", names[:min(len(names), most)]), "[]")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more", len(names)-most)
	}
	return text
}

var errNoHeader = errors.New(`the first line must name the columns, and it may be a claim: name them for the inputs, as in x_1, or add a column "id"`)

// mayBeAClaim reports whether the header, of a model with no names, could be the first claim of a file that has no header.
// One cell that has no letter, or stands for a number or a missing one, is enough, since the others may be mistakes.
// Any cell reads as a string, so a line of strings passes only if each is its input's name and a number.
func (l *layout) mayBeAClaim(inputs []receipt.Port) bool {
	onlyStrings, numbered, columns := true, true, l.values
	for _, p := range inputs {
		for _, column := range columns[:p.Width()] {
			cell := Fold(l.header[column])
			if p.Datatype == "BYTES" {
				suffix, ok := strings.CutPrefix(cell, Fold(p.Name))
				numbered = numbered && ok && numberedAs.MatchString(suffix)
				continue
			}
			if _, err := new(numbers).parse(p.Datatype, l.header[column]); err == nil || noName.MatchString(cell) || !strings.ContainsFunc(cell, unicode.IsLetter) {
				return true
			}
			onlyStrings = false
		}
		columns = columns[p.Width():]
	}
	return onlyStrings && !numbered
}

var (
	numberedAs   = regexp.MustCompile(`^[ ._]?[0-9]+$`)
	unnamedIndex = regexp.MustCompile(`^(__index_level_[0-9]+__|Unnamed: [0-9]+)$`) // of pandas
	numbering    = regexp.MustCompile(`[ ._]?[0-9]+$`)
	noName       = regexp.MustCompile(`^(#?n/?a|<na>|\\n|nan|null|none|nil|[+-]?inf(inity)?)$`)
)

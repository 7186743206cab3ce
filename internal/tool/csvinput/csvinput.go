// Package csvinput turns a table, as people save one, into requests for a model (docs/guides/clients.md, "Tables").
//
// It promises that no claim is skipped, that no column is taken against its name, and that whatever could be read in
// two ways is refused with its line. Some of that shows only at the end, so a caller must read the whole table before
// it shows any row's result. It may send rows sooner, unless they are InDoubt. The package may import receipt.
package csvinput

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/receipt"
)

// Named reports whether a file's name says that it is a table.
func Named(path string) bool {
	return slices.Contains([]string{".csv", ".tsv", ".parquet"}, strings.ToLower(filepath.Ext(path)))
}

// Options are what a table and a card can't say.
type Options struct {
	// InOrder lets the inputs whose columns have no names take the spare columns, in order.
	InOrder bool
	// Decimal is the decimal mark, or 0 if the numbers must show it.
	Decimal byte
	// Others are the other versions to which the requests may go. They must take the same columns.
	Others []*receipt.Card
	// Search is for a caller that knows its claim when it sees it. Whatever would be refused is passed over, and
	// a row comes once for each way in which a release has read it.
	Search bool
	// Unread, if not nil, makes a search strict, for a table that other programs read too. It is told of each row that gives no
	// request, with the row's ID if that can be read. A table in which those programs could find other rows, IDs or columns is refused.
	Unread func(line int, id string, reason error)
	// InDoubt, if not nil, is set before each row is yielded. It says that a later row may yet show that some number so far was misread,
	// or that the first row was no claim.
	InDoubt *bool
}

// Read yields each row's request, with the line on which it begins, until yield or the table has an error.
// A file whose name ends in .parquet is read as that, and its lines are its rows.
func Read(file io.Reader, card *receipt.Card, options Options, yield func(line int, request *receipt.Request) error) error {
	ports, card := card.Inputs, byColumns(card)
	nameless := slices.IndexFunc(card.Inputs, func(p receipt.Port) bool { return p.Names() == nil })
	if nameless >= 0 && !options.InOrder {
		return fmt.Errorf("the model has no names for the columns of its input %q, so their order can't be checked: "+
			"if the table has them in the model's order, add --columns-in-order; or compile the model with --columns", card.Inputs[nameless].Name)
	}
	t := &table{Options: options, card: card, ports: ports, numbers: numbers{options.Decimal, options.Decimal != 0}}
	if f, ok := file.(*os.File); ok && strings.EqualFold(filepath.Ext(f.Name()), ".parquet") {
		return t.readParquet(f, yield)
	}
	h, text, err := findHeader(Rows(Text(file)), card.Inputs)
	if err == io.EOF {
		return nil
	}
	if err != nil {
		return err
	}
	t.layout, t.reader = h.layout, newReader(text, h.separator, card.Inputs)
	if err := t.passHeading(h); err != nil {
		return err
	}
	for {
		row, err := t.next()
		if err == io.EOF {
			return t.finish()
		}
		if err != nil {
			return err
		}
		request, err := t.take(row)
		if err := t.pass(row, request, err, yield); err != nil {
			return err
		}
	}
}

// A table is a file whose header has been matched to a model.
type table struct {
	Options
	*layout
	card     *receipt.Card  // as byColumns returns it
	ports    []receipt.Port // the model's own
	reader   reader
	numbers  numbers
	sums     sums
	grouping grouping
	commas   []*commas // of each column whose cells are lists as text
	nulls    []bool    // of the row at hand, if the file tells a null from an empty string
	typed    []bool    // the columns that such a file stores as numbers, whose decimal mark is ours
	lists    []bool    // the columns that such a file stores as lists, whose commas are ours

	spelling spelling // in which the row at hand is read
	respelt  bool     // says that an earlier spelling of the row at hand may give other strings

	last     record // the latest row that is not empty, or the header
	emptyRow int    // the line of the first row of empty cells after that, if it may be a claim
	doubt    error  // about the first number whose decimal mark may group thousands
}

// pass yields a row's request, unless the row has a refusal.
func (t *table) pass(row record, request *receipt.Request, refusal error, yield func(int, *receipt.Request) error) error {
	switch {
	case refusal != nil && !t.Search:
		return refusal
	case request == nil && t.Unread != nil:
		id, _ := t.idOf(row)
		t.Unread(row.line, id, refusal)
		return nil
	case request == nil:
		return nil
	}
	if t.InDoubt != nil {
		*t.InDoubt = t.markInDoubt() != nil || t.commasInDoubt() || t.sums.firstMayBeTotal()
	}
	err := yield(row.line, request)
	for err == nil && t.Search && t.respelt && t.spelling < blankGaps {
		t.spelling++
		earlier, _ := t.request(row) // it has just been read
		if !slices.EqualFunc(earlier.Inputs, request.Inputs, func(a, b receipt.Tensor) bool { return slices.Equal(a.Text, b.Text) }) {
			request, err = earlier, yield(row.line, earlier)
		}
	}
	t.spelling, t.respelt = current, false
	return err
}

// A spelling is a way to read a row's strings. Receipts outlast releases, so a search tries the earlier ways too.
type spelling int

const (
	current spelling = iota
	// lossy drops the carriage return before a line feed in a text's cell, and spells a Parquet file's NaN and infinities as Go does.
	lossy
	// blankGaps is lossy, and takes every gap for the empty string.
	blankGaps
)

// isLenient reports whether nobody but the caller reads the table, which then may hold anything beside the claim that is sought.
func (t *table) isLenient() bool { return t.Search && t.Unread == nil }

// passHeading reads up to the first row.
func (t *table) passHeading(h *heading) error {
	if err := cmp.Or(t.checkTitles(h), t.checkNamesakes()); err != nil && !t.isLenient() {
		return err
	}
	for t.last.line < h.header.line {
		cells, err := t.reader.Read()
		if _, malformed := errors.AsType[*csv.ParseError](err); malformed {
			continue // a title
		}
		if err != nil {
			return err
		}
		line, _ := t.reader.FieldPos(0)
		t.last = record{line, cells}
	}
	return nil
}

// next returns the next row that is not empty. In a table with no IDs, a row's place is all that tells which claim it is. So
// a row of empty cells is refused there, as a blank line is if there is one column.
func (t *table) next() (record, error) {
	for {
		offset := t.reader.InputOffset()
		cells, err := t.reader.Read()
		row := record{cells: cells}
		if err == nil {
			row.line, _ = t.reader.FieldPos(0)
		}
		if len(t.header) == 1 {
			want := t.last.line + strings.Count(t.last.cells[0], "\n") + 1
			if row.line > want || err == io.EOF && t.reader.InputOffset() > offset {
				return row, fmt.Errorf(`line %d is blank: remove it, or write "" there if it is a claim whose value is missing`, want)
			}
		}
		switch {
		case err != nil:
			return row, err
		case len(t.header) == 1 || filled(cells) > 0 && t.emptyRow == 0:
			t.last = row
			return row, nil
		case filled(cells) > 0:
			return row, t.refuseEmptyRow()
		case t.id < 0 && len(cells) == len(t.header):
			t.emptyRow = cmp.Or(t.emptyRow, row.line)
		}
	}
}

// take returns the request of a text's next row.
func (t *table) take(row record) (*receipt.Request, error) {
	request, err := t.request(row)
	if err := cmp.Or(t.checkQuotes(row), err); err != nil {
		return request, err
	}
	if !t.numbers.sure {
		t.grouping.look(row.cells, t.values)
	}
	if t.id < 0 {
		err = t.checkIsClaim(row, request)
	}
	return request, err
}

func (t *table) refuseEmptyRow() error {
	return fmt.Errorf(`line %d has only empty cells: remove it, or add a column "id" if it is a claim whose values are all missing`, t.emptyRow)
}

// finish refuses what shows only at the table's end.
func (t *table) finish() error {
	if t.emptyRow > 0 { // which shifts no other row, so it matters only if the model could score it
		if request, err := t.request(record{t.emptyRow, make([]string, len(t.header))}); err == nil {
			if _, err := t.card.Quantize(request); err == nil {
				return t.refuseEmptyRow()
			}
		}
	}
	if err := cmp.Or(t.checkEnds(), t.checkCommas()); err != nil {
		return err
	}
	if t.numbers.mark == '.' && t.reader.Comma == ',' && !t.grouping.seen {
		return nil
	}
	return t.markInDoubt()
}

// markInDoubt returns an error if some number so far may be in thousands, and none has shown the decimal mark.
func (t *table) markInDoubt() error {
	if t.numbers.sure {
		return nil
	}
	return t.doubt
}

func (t *table) request(row record) (*receipt.Request, error) {
	if len(row.cells) != len(t.header) {
		return nil, fmt.Errorf("line %d has %d cells, and the header has %d", row.line, len(row.cells), len(t.header))
	}
	if t.isHeader(row.cells) {
		return nil, fmt.Errorf("line %d repeats the header: remove it", row.line)
	}
	refuse := func(column int, reason error) error {
		if totals.MatchString(row.cells[column]) {
			reason = errTotals
		}
		return fmt.Errorf("line %d, column %.80q: %w", row.line, t.header[column], reason)
	}
	for column, name := range t.header {
		if isBlank(name) && !isBlank(row.cells[column]) {
			return nil, fmt.Errorf("line %d: column %d has no name: name it, or remove it, as to_csv(index=False) does in pandas", row.line, column+1)
		}
	}
	id, err := t.idOf(row)
	if err != nil {
		return nil, refuse(t.id, err)
	}
	request, columns := &receipt.Request{ID: id}, t.values
	for i := range t.card.Inputs {
		p := &t.card.Inputs[i]
		if p.Varies() {
			tensor, err := t.readLists(i, row.cells, columns[:p.Width()], refuse)
			if err != nil {
				return nil, err
			}
			request.Inputs, columns = append(request.Inputs, tensor), columns[p.Width():]
			continue
		}
		tensor := receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype}
		if p.Datatype != "BYTES" {
			tensor.Data = make([]float64, 0, p.Width())
		}
		for _, column := range columns[:p.Width()] {
			cell := row.cells[column]
			if err := t.appendValue(&tensor, i, cell, column); err != nil {
				return nil, refuse(column, err)
			}
			if t.doubt == nil && t.numbers.mark != 0 && !t.numbers.sure {
				t.doubt = refuse(column, fmt.Errorf("%.40q may be in thousands, and no other number shows the decimal mark: %s", cell, decimalAdvice))
			}
		}
		request.Inputs, columns = append(request.Inputs, tensor), columns[p.Width():]
	}
	return request, nil
}

// idOf returns a row's ID, which is empty if the table has none.
func (t *table) idOf(row record) (string, error) {
	if t.id < 0 || len(row.cells) != len(t.header) {
		return "", nil
	}
	id := strings.TrimSpace(row.cells[t.id])
	switch err := receipt.CheckID(id); {
	case totals.MatchString(id):
		return "", errTotals
	case err != nil:
		return "", err
	case t.Unread != nil && id != row.cells[t.id]:
		return "", fmt.Errorf("the ID %q has spaces around it, so a join would miss its row: remove them", id)
	}
	return id, nil
}

// appendValue adds a cell to the tensor of an input. A string is taken as it is, and an empty cell is a missing value.
func (t *table) appendValue(tensor *receipt.Tensor, input int, cell string, column int) (err error) {
	isTyped := t.typed != nil && t.typed[column]
	if tensor.Datatype != "BYTES" {
		reading := &t.numbers
		if isTyped {
			reading = &numbers{'.', true}
		}
		value, err := reading.parse(tensor.Datatype, cell)
		tensor.Data = append(tensor.Data, value)
		return err
	}
	if !isText(cell) {
		return errEncoding
	}
	text, isGap := cell, cell == "" && (t.nulls == nil || t.nulls[column])
	switch {
	case t.spelling >= lossy && t.nulls == nil:
		text = strings.ReplaceAll(cell, "\r\n", "\n")
	case t.spelling == current && isTyped:
		text, isGap = cmp.Or(infinities[cell], cell), isGap || cell == "NaN"
	}
	if isGap {
		text, err = t.fill(input, len(tensor.Text), t.nulls != nil)
	}
	tensor.Text, t.respelt = append(tensor.Text, text), t.respelt || text != cell || strings.Contains(cell, "\r\n")
	return err
}

// infinities are spelled as in Python, and as pandas, Polars and DuckDB write them to a CSV file.
var infinities = map[string]string{"+Inf": "inf", "-Inf": "-inf"}

// fill returns the string that stands for a gap in one value of an input.
func (t *table) fill(input, index int, isNull bool) (string, error) {
	if t.card.Format == 1 || t.spelling == blankGaps { // those cards' receipts are for the empty string
		return "", nil
	}
	gap := t.card.Gap(input, index)
	if t.Search {
		return gap.Text, nil
	}
	return gap.Fill(isNull)
}

package scorefile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Row is a line of the results, or a row of the table. A table names no tenant.
type Row struct {
	Line
	// At is the line of the file on which the row begins, from 1.
	At int
	// Unmarked is set if the row says outright that its result is not marked. The results have not always said either.
	Unmarked bool

	names, cells []string // of a table's outputs
}

// Scores returns the row's outputs. It returns an error unless they are shaped as like, which are some outputs of the card's model,
// and unless the row's top reasons follow from them.
func (r Row) Scores(card *receipt.Card, like []receipt.Tensor) ([]receipt.Tensor, error) {
	outputs, reasons := r.Outputs, []receipt.Tensor(nil)
	if r.names != nil {
		all, err := parseCells(r.names, r.cells, Line{Outputs: like, TopReasons: card.TopReasons(like)}.Columns())
		if err != nil {
			return nil, err
		}
		outputs, reasons = all[:len(like)], all[len(like):]
	}
	if !slices.EqualFunc(outputs, like, sameShape) {
		return nil, errors.New("its outputs are not those of its model")
	}
	return outputs, r.checkReasons(card.TopReasons(outputs), reasons)
}

func sameShape(a, b receipt.Tensor) bool {
	return a.Name == b.Name && a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape) && a.Len() == b.Len()
}

var (
	// A program that saves the results again may sort their names.
	resultsStart = regexp.MustCompile(`^\s*\{(\s*"index"\s*:\s*\d+\s*,\s*"id"\s*:|.*"index"\s*:\s*\d+\s*,\s*"model_commitment"\s*:)`)
	tableStart   = regexp.MustCompile(`^\s*"?index"?,"?id"?,`)
	// tableMarks is how a table's header ends, with any separators, and whichever columns were added around those.
	tableMarks = regexp.MustCompile(`^\s*[^\s{].*saturated\W{1,3}model_commitment`)
)

// maxLine bounds a line, which holds no more values than a request may.
const maxLine = receipt.MaxRequestSize

// ErrOtherKind says that a file is no file of scores.
var ErrOtherKind = errors.New("it is neither results nor a table of scores")

// An OtherTable is ErrOtherKind, for a file that begins as a table of scores does and lacks its last columns. It holds the header.
type OtherTable []string

func (OtherTable) Error() string {
	return "it lacks the last columns of a table of scores, so it can't be compared with the receipts"
}
func (OtherTable) Unwrap() error { return ErrOtherKind }

// Has reports whether the table has a column for each value of some outputs.
func (t OtherTable) Has(outputs []receipt.Tensor) bool {
	return !slices.ContainsFunc(valuesOf(Header(outputs)), func(name string) bool { return !slices.Contains(t, name) })
}

var errReshaped = errors.New("it is a table of scores whose columns or separators were changed, so it can't be compared with the receipts: keep it in another folder")

// Read passes take each row of a file. It knows the kind by how the file begins, or by the name ResultsFile. It returns ErrOtherKind
// for any other file, and for one that a killed run left unfinished. A row that can't be read ends the file with an error.
//
// Someone changes a table's scores, and saves it with one more column. People would still read it as the folder's scores, so it is
// an error too, and not a file of another kind.
func Read(path string, take func(Row)) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() || strings.HasPrefix(filepath.Base(path), durable.TempPrefix) {
		return ErrOtherKind
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text := bufio.NewReader(csvinput.Text(file))
	start, _ := text.Peek(text.Size())
	isTable := tableMarks.Match(start)
	err = ErrOtherKind
	switch {
	case resultsStart.Match(start) || filepath.Base(path) == ResultsFile:
		return readResults(text, take)
	case tableStart.Match(start):
		err = readTable(text, take)
	}
	if errors.Is(err, ErrOtherKind) && isTable {
		return errReshaped
	}
	return err
}

// readResults parses a page of lines at a time, on all cores. It refuses a repeated name, which two programs could read differently.
func readResults(text io.Reader, take func(Row)) error {
	const pageBytes = 1 << 20
	lines, at := bufio.NewScanner(text), 0
	lines.Buffer(make([]byte, 1<<16), maxLine)
	for more := true; more; {
		var texts [][]byte
		for size := 0; size < pageBytes; size += len(lines.Bytes()) + 1 {
			if more = lines.Scan(); !more {
				break
			}
			texts = append(texts, bytes.Clone(lines.Bytes()))
		}
		rows, errs := make([]Row, len(texts)), make([]error, len(texts))
		parallel.For(len(texts), func(i int) { errs[i] = json.Unmarshal(texts[i], &rows[i].Line, json.RejectUnknownMembers(true)) })
		for i, row := range rows {
			if at++; len(bytes.TrimSpace(texts[i])) == 0 {
				continue
			}
			if errs[i] != nil {
				return fmt.Errorf("line %d is damaged: %w", at, errs[i])
			}
			row.At = at
			take(row)
		}
	}
	return lines.Err()
}

func readTable(text io.Reader, take func(Row)) error {
	table := csv.NewReader(csvinput.Rows(text))
	header, err := table.Read()
	end := strings.Split(TableEnd, ",")[1:]
	if err != nil || len(header) < 2+len(end) || !slices.Equal(header[len(header)-len(end):], end) { // a table of claims may begin in the same way
		return OtherTable(header)
	}
	for {
		cells, err := table.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		row, err := parseRow(cells)
		if row.At, _ = table.FieldPos(0); err != nil {
			return fmt.Errorf("line %d is damaged: %w", row.At, err)
		}
		row.names = valuesOf(header)
		take(row)
	}
}

func parseRow(cells []string) (row Row, err error) {
	mark, model := cells[len(cells)-3], cells[len(cells)-2]
	row.ID, row.Error, row.cells = cells[1], cells[len(cells)-1], valuesOf(cells)
	var badMark, badModel error
	if row.Saturated = Unknown; mark != "" {
		var isMarked bool
		isMarked, badMark = strconv.ParseBool(mark)
		row.Saturated, row.Unmarked = markOf(&isMarked), !isMarked
	}
	if model != "" {
		row.Model = new(receipt.Digest)
		*row.Model, badModel = receipt.ParseDigest(model)
	}
	row.Index, err = strconv.Atoi(cells[0])
	return row, cmp.Or(err, badMark, badModel)
}

// HasScore reports whether the row gives a score, whatever error it may give too.
func (r Row) HasScore() bool {
	return r.Error == "" || len(r.Outputs) > 0 || slices.ContainsFunc(r.cells, func(cell string) bool { return cell != "" })
}

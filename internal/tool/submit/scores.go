package submit

import (
	"encoding/csv"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/receipt"
)

// These begin and end the header of a table of scores. The byte order mark tells a spreadsheet that it is UTF-8.
const scoresStart, scoresEnd = "\ufeffindex,id,", ",saturated,model_commitment,error"

func (r *run) tableFile() scoreFile { return scoreFile{r.Scores, "scores", scoresStart, parseTable} }

// parseTable leaves out the column saturated, which fetch can't fill as submit does.
func parseTable(file io.Reader, take func(score) error) error {
	table := csv.NewReader(file)
	row, err := table.Read()
	if err == nil && !strings.HasSuffix(strings.Join(row, ","), scoresEnd) { // a table of claims may begin in the same way
		return errOtherKind
	}
	for err == nil {
		if row, err = table.Read(); err == nil && row[len(row)-1] == "" {
			version := row[len(row)-2]
			err = take(score{Line{ID: row[1]}, version + strings.Join(row[2:len(row)-3], "\n")})
		}
	}
	if _, damaged := errors.AsType[*csv.ParseError](err); damaged {
		return errOtherKind
	} else if err == io.EOF {
		return nil
	}
	return err
}

// writeScores writes the file of results again, as a table.
func (r *run) writeScores() error {
	var names []string
	columns := header(nil)
	found := errors.New("the first result names the columns")
	err := r.eachResult(func(line Line) error {
		if names, _ = cells(line.Outputs); names != nil {
			columns = header(line.Outputs)
			return found
		}
		return nil
	})
	if err != nil && err != found {
		return err
	}
	return r.replace(r.tableFile(), func(file io.Writer) error {
		table := csv.NewWriter(file)
		table.Write(columns)
		err := r.eachResult(func(line Line) error {
			own, values := cells(line.Outputs)
			end := []string{"", "", line.Error}
			switch {
			case line.Error != "":
				values = make([]string, len(names))
			case !slices.Equal(own, names):
				return fmt.Errorf("the versions' outputs differ, so they can't share a table: they are in %s", r.Results)
			default:
				end = []string{r.saturatedCell(line.ID), line.Model.String(), ""}
			}
			return table.Write(slices.Concat([]string{strconv.Itoa(line.Index), asText(line.ID)}, values, end))
		})
		table.Flush()
		return errors.Join(err, table.Error())
	})
}

// saturatedCell is empty if the run can't tell: a receipt does not show that an input was clamped.
func (r *run) saturatedCell(id string) string {
	marked := len(r.summary.Saturated[id]) > 0
	if !marked && r.Input == nil {
		return ""
	}
	return strconv.FormatBool(marked)
}

func (r *run) eachResult(take func(Line) error) error {
	file, err := os.Open(r.Results)
	if err != nil {
		return err
	}
	defer file.Close()
	parse := func(text []byte) (line Line, _ error) {
		err := json.Unmarshal(text, &line)
		return line, err
	}
	return jsonl.Read(file, parse, func(_ int, line Line) error { return take(line) })
}

// cells spreads some outputs over columns.
func cells(outputs []receipt.Tensor) (names, values []string) {
	for _, t := range outputs {
		for i := range t.Len() {
			name := t.Name
			if t.Len() > 1 {
				name += "_" + strconv.Itoa(i)
			}
			names, values = append(names, asText(name)), append(values, cell(t, i))
		}
	}
	return names, values
}

// header gives each column a name of its own. If the usual names clash, as x_1 does with the second value of x, the outputs' are like x[1].
func header(outputs []receipt.Tensor) []string {
	start, end := strings.Split(scoresStart, ",")[:2], strings.Split(scoresEnd, ",")[1:]
	names, _ := cells(outputs)
	all := slices.Concat([]string{"index", "id"}, names, end)
	if slices.Sort(all); len(slices.Compact(all)) < len(all) {
		names = nil
		for _, t := range outputs {
			for i := range t.Len() {
				names = append(names, asText(fmt.Sprintf("%s[%d]", t.Name, i)))
			}
		}
	}
	return slices.Concat(start, names, end)
}

func cell(t receipt.Tensor, i int) string {
	switch {
	case t.Datatype == "BYTES":
		return asText(t.Text[i])
	case math.IsNaN(t.Data[i]):
		return ""
	case t.Datatype == "FP32":
		return strconv.FormatFloat(t.Data[i], 'g', -1, 32)
	case t.Datatype == "FP64":
		return strconv.FormatFloat(t.Data[i], 'g', -1, 64)
	}
	return strconv.FormatFloat(t.Data[i], 'f', -1, 64)
}

// asText keeps a spreadsheet from running a text as a formula.
func asText(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@'＝＋－＠") == 0 {
		return "'" + text
	}
	return text
}

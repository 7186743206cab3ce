package submit

import (
	"encoding/csv"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
)

func (r *run) tableFile() scoreFile {
	return scoreFile{r.Scores, "scores", scorefile.TableStart, parseTable}
}

// parseTable keeps the column saturated apart from the outputs, since a run into another folder can't fill that column.
func parseTable(file io.Reader, take func(score) error) error {
	table := csv.NewReader(file)
	row, err := table.Read()
	if err == nil && !strings.HasSuffix(strings.Join(row, ","), scorefile.TableEnd) { // a table of claims may begin in the same way
		return errOtherKind
	}
	for err == nil {
		if row, err = table.Read(); err == nil && row[len(row)-1] == "" {
			line, version := Line{ID: row[1]}, row[len(row)-2]
			if strings.EqualFold(row[len(row)-3], scorefile.Marked.Cell()) {
				line.Saturated = scorefile.Marked
			}
			err = take(score{line, version, strings.Join(row[2:len(row)-3], "\n")})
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
	columns := scorefile.Header(nil)
	found := errors.New("the first result names the columns")
	err := r.eachResult(func(line Line) error {
		if names, _ = scorefile.Cells(line.Columns()); names != nil {
			columns = scorefile.Header(line.Columns())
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
			own, values := scorefile.Cells(line.Columns())
			end := []string{"", "", line.Error}
			switch {
			case line.Error != "":
				values = make([]string, len(names))
			case !slices.Equal(own, names):
				return fmt.Errorf("the versions' outputs differ, so they can't share a table: they are in %s", r.Results)
			default:
				end = []string{line.Saturated.Cell(), line.Model.String(), ""}
			}
			return table.Write(slices.Concat([]string{strconv.Itoa(line.Index), line.ID}, values, end))
		})
		table.Flush()
		return errors.Join(err, table.Error())
	})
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

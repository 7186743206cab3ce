package scorefile

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/receipt"
)

// These begin and end the header of a table of scores. The byte order mark tells a spreadsheet that it is UTF-8.
const TableStart, TableEnd = "\ufeffindex,id,", ",saturated,model_commitment,error"

// Cells spreads some outputs over columns.
func Cells(outputs []receipt.Tensor) (names, values []string) {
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

// Header gives each column a name of its own. If the usual names clash, as x_1 does with the second value of x, the outputs' are like x[1].
func Header(outputs []receipt.Tensor) []string {
	start, end := strings.Split(TableStart, ",")[:2], strings.Split(TableEnd, ",")[1:]
	names, _ := Cells(outputs)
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

// parseCells is the inverse of Cells, for outputs that are shaped like some others of the same model.
func parseCells(names, cells []string, like []receipt.Tensor) ([]receipt.Tensor, error) {
	usual, _ := Cells(like)
	if !slices.Equal(names, usual) && !slices.Equal(names, valuesOf(Header(like))) { // a table may have the usual names though they clash
		return nil, errors.New("the table's columns are not its model's outputs")
	}
	outputs := make([]receipt.Tensor, len(like))
	for i, t := range like {
		outputs[i] = receipt.Tensor{Name: t.Name, Shape: t.Shape, Datatype: t.Datatype}
		for _, text := range cells[:t.Len()] {
			if err := appendCell(&outputs[i], text); err != nil {
				return nil, err
			}
		}
		cells = cells[t.Len():]
	}
	return outputs, nil
}

// valuesOf returns the cells of a row, or of the header, that are for the outputs.
func valuesOf(row []string) []string { return row[2 : len(row)-3] }

func appendCell(t *receipt.Tensor, text string) (err error) {
	if t.Datatype == "BYTES" {
		if bare := strings.TrimPrefix(text, "'"); asText(bare) == text {
			text = bare
		}
		t.Text = append(t.Text, text)
		return nil
	}
	value, bits := math.NaN(), 64
	if t.Datatype == "FP32" {
		bits = 32
	}
	if text != "" {
		value, err = strconv.ParseFloat(text, bits)
	}
	t.Data = append(t.Data, value)
	return err
}

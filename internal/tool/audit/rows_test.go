package audit

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestEachOutputOfEachVersionHasAColumn(t *testing.T) {
	port := func(name, datatype string, width int) receipt.Port {
		return receipt.Port{Name: name, Datatype: datatype, Shape: []int{1, width}, Scale: 1}
	}
	label := receipt.Port{Name: "label", Datatype: "BYTES", Shape: []int{1}, Vocabulary: []string{"low"}, Codes: 1, Stages: []receipt.Stage{{Op: "Copy"}}}
	versions := []*Version{{Commitment: receipt.Digest{1}}, {Commitment: receipt.Digest{2}}, {Commitment: receipt.Digest{3}}}
	cards := map[receipt.Digest]*receipt.Card{
		{1}: receipt.PortsCard(nil, []receipt.Port{port("score", "FP32", 2), port("ID", "INT8", 1), label}),
		{2}: receipt.PortsCard(nil, []receipt.Port{port("score", "FP32", 1), port("ID", "INT64", 1)}),
	}
	var file bytes.Buffer
	w := newRowWriter(&file, versions, cards, false)
	must(0, w.write([]*scored{
		{model: receipt.Digest{1}, values: record{}.values([]receipt.Tensor{{Data: []float64{0.25, 0.75, -3}}, {Text: []string{"low"}}})},
		{model: receipt.Digest{2}, values: record{}.values([]receipt.Tensor{{Data: []float64{0.5, 1 << 40}}})},
	}))
	must(0, w.close())

	reader, rows := parquet.NewReader(bytes.NewReader(file.Bytes())), make([]parquet.Row, 3)
	if got := fmt.Sprint(reader.Schema().Columns()); got != "[[tenant] [id] [job] [model_commitment] [input_commitment] [time] [marked] [score list element] [ID_2] [label] [score_2]]" {
		t.Errorf("the columns are %s", got)
	}
	n, err := reader.ReadRows(rows)
	if n != 2 || err != nil && err != io.EOF {
		t.Fatal(n, err)
	}
	if got := fmt.Sprint(rows[0][7:], rows[1][7:]); got != "[0.25 0.75 -3 low <null>] [<null> 1099511627776 <null> 0.5]" {
		t.Errorf("the outputs are %s", got)
	}
}

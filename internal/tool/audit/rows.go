package audit

// This file writes the verified results as a table in Parquet (docs/guides/regulator.md, "Questions").

import (
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/receipt"
)

// groupValues bounds the values of a row group, which is held in memory until it is whole.
const groupValues = 1 << 20

// An outputColumn serves the outputs of all versions that have its name and type.
type outputColumn struct {
	name, datatype string
	isList         bool
}

func columnOf(t receipt.Tensor) outputColumn {
	c := outputColumn{t.Name, t.Datatype, t.Len() != 1}
	if strings.Contains(c.datatype, "INT") {
		c.datatype = "INT64"
	}
	return c
}

// node is null in the rows of a version that lacks the output.
func (c outputColumn) node() parquet.Node {
	leaf := map[string]parquet.Node{
		"FP32": parquet.Leaf(parquet.FloatType), "FP64": parquet.Leaf(parquet.DoubleType), "INT64": parquet.Int(64),
		"BOOL": parquet.Leaf(parquet.BooleanType), "BYTES": parquet.String(),
	}[c.datatype]
	if c.isList {
		leaf = parquet.List(leaf)
	}
	return parquet.Optional(leaf)
}

func (c outputColumn) value(t receipt.Tensor, i int) parquet.Value {
	switch c.datatype {
	case "BYTES":
		return textValue(t.Text[i])
	case "FP32":
		return parquet.FloatValue(float32(t.Data[i]))
	case "FP64":
		return parquet.DoubleValue(t.Data[i])
	case "BOOL":
		return parquet.BooleanValue(t.Data[i] != 0)
	}
	return parquet.Int64Value(int64(t.Data[i]))
}

func textValue(text string) parquet.Value { return parquet.ByteArrayValue([]byte(text)) }

// columns are a group that keeps its fields in the order in which they were added. The library's own sorts them by name.
type columns struct {
	parquet.Group
	order []string
}

// add changes a name that is taken, in any case, since SQL would not tell the two apart.
func (c *columns) add(name string, node parquet.Node) {
	for own, n := name, 2; slices.ContainsFunc(c.order, func(taken string) bool { return strings.EqualFold(taken, name) }); n++ {
		name = own + "_" + strconv.Itoa(n)
	}
	c.Group[name], c.order = node, append(c.order, name)
}

func (c *columns) Fields() []parquet.Field {
	fields := c.Group.Fields()
	slices.SortFunc(fields, func(a, b parquet.Field) int { return slices.Index(c.order, a.Name()) - slices.Index(c.order, b.Name()) })
	return fields
}

type rowWriter struct {
	file      *parquet.GenericWriter[any]
	hasClaims bool
	outputs   []outputColumn
	cards     map[receipt.Digest]*receipt.Card
	// like has some outputs of each version, which show how they are shaped.
	like map[receipt.Digest][]receipt.Tensor
}

func newRowWriter(file io.Writer, versions []*Version, cards map[receipt.Digest]*receipt.Card, hasClaims bool) *rowWriter {
	w := &rowWriter{hasClaims: hasClaims, cards: cards, like: map[receipt.Digest][]receipt.Tensor{}}
	schema, repetitive := &columns{Group: parquet.Group{}}, parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
	schema.add("tenant", repetitive)
	schema.add("id", parquet.String())
	schema.add("job", parquet.Optional(repetitive))
	schema.add("model_commitment", repetitive)
	schema.add("input_commitment", parquet.String())
	schema.add("time", parquet.Optional(parquet.Timestamp(parquet.Microsecond)))
	schema.add("marked", parquet.Optional(parquet.Leaf(parquet.BooleanType)))
	if hasClaims {
		schema.add("claim_digest", parquet.Optional(parquet.String()))
	}
	widest := 0
	for _, v := range versions {
		if cards[v.Commitment] == nil { // it has only failures
			continue
		}
		like, width := outputsOf(cards[v.Commitment]), 0
		for _, t := range slices.Concat(like, scorefile.ReasonColumns(cards[v.Commitment].TopReasons(like))) {
			if width += t.Len(); !slices.Contains(w.outputs, columnOf(t)) {
				w.outputs = append(w.outputs, columnOf(t))
				schema.add(t.Name, columnOf(t).node())
			}
		}
		w.like[v.Commitment], widest = like, max(widest, width)
	}
	w.file = parquet.NewGenericWriter[any](file, parquet.NewSchema("results", schema), parquet.Compression(&parquet.Zstd), parquet.DefaultEncoding(&parquet.Plain),
		parquet.MaxRowsPerRowGroup(int64(1+groupValues/(len(schema.order)+widest))))
	return w
}

// outputsOf returns tensors that are shaped as a version's outputs are.
func outputsOf(card *receipt.Card) []receipt.Tensor {
	return card.Dequantize(make([]byte, receipt.Width(card.Outputs)))
}

func (w *rowWriter) write(results []*scored) error {
	rows := make([]parquet.Row, len(results))
	for i, r := range results {
		rows[i] = w.row(r)
	}
	_, err := w.file.WriteRows(rows)
	return err
}

// row gives each value its levels: how many of its column's lists it goes on with, and how many optional or repeated parts it has.
func (w *rowWriter) row(r *scored) (row parquet.Row) {
	column := 0
	required := func(v parquet.Value) { row, column = append(row, v.Level(0, 0, column)), column+1 }
	optional := func(isKnown bool, v parquet.Value) {
		if isKnown {
			row, column = append(row, v.Level(0, 1, column)), column+1
		} else {
			required(parquet.NullValue())
		}
	}
	required(textValue(r.Tenant))
	required(textValue(r.ID))
	optional(r.job != "", textValue(r.job))
	required(textValue(r.model.String()))
	required(textValue(r.input.String()))
	optional(!r.time.IsZero(), parquet.Int64Value(r.time.UnixMicro()))
	optional(r.marked || r.tied != nil, parquet.BooleanValue(r.marked || r.inputMarked)) // a receipt alone does not show its input's mark
	if w.hasClaims {
		optional(r.claim != receipt.Digest{}, textValue(r.claim.String()[:32]))
	}
	outputs := r.values.takeValues(w.like[r.model])
	top := w.cards[r.model].TopReasons(outputs)
	outputs = append(outputs, scorefile.ReasonColumns(top)[:len(top)]...) // so the other ranks are null
	for _, c := range w.outputs {
		i := slices.IndexFunc(outputs, func(t receipt.Tensor) bool { return columnOf(t) == c })
		switch {
		case i < 0 || outputs[i].Len() == 0:
			required(parquet.NullValue())
		case !c.isList:
			optional(true, c.value(outputs[i], 0))
		default:
			for k := range outputs[i].Len() {
				row = append(row, c.value(outputs[i], k).Level(min(k, 1), 2, column))
			}
			column++
		}
	}
	return row
}

func (w *rowWriter) close() error { return w.file.Close() }

package csvinput

// This file is the inputs that vary in length. Each of their columns holds a list, with an item for each position. An input that has
// several values at a position and no names for them takes one column of its own name, whose items are lists too.

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/sliceproof/sliceproof/receipt"
)

// byColumns returns a card in which each input has as many values as it takes columns.
func byColumns(card *receipt.Card) *receipt.Card {
	if receipt.Lengths(card.Inputs) == nil {
		return card
	}
	inputs := slices.Clone(card.Inputs)
	for i, p := range inputs {
		if p.Varies() && p.Names() == nil {
			inputs[i].Shape, inputs[i].Readings = []int{receipt.Varying}, nil
		}
	}
	return receipt.PortsCard(inputs, card.Outputs)
}

// readLists returns the tensor of an input that varies, given its cells. With an error it also says which cell that is about.
func readLists(p receipt.Port, cells []string) (_ receipt.Tensor, cell int, _ error) {
	tensor, each := receipt.Tensor{Name: p.Name, Datatype: p.Datatype}, p.Width()/len(cells)
	var length int
	for cell, text := range cells {
		items, err := splitList(text, p.Datatype, each)
		switch {
		case err != nil:
			return tensor, cell, err
		case cell == 0 && len(items)/each > slices.Max(p.Lengths):
			return tensor, cell, fmt.Errorf("its length is %d, and the model takes 1 to %d", len(items)/each, slices.Max(p.Lengths))
		case cell == 0 && p.Datatype == "BYTES":
			length, tensor.Text = len(items)/each, make([]string, len(items)*len(cells))
		case cell == 0:
			length, tensor.Data = len(items)/each, make([]float64, len(items)*len(cells))
		case len(items) != length:
			return tensor, cell, fmt.Errorf("its length is %d, and that of the input's first column is %d", len(items), length)
		}
		for i, item := range items {
			if at := i*len(cells) + cell; p.Datatype == "BYTES" {
				tensor.Text[at] = item
			} else if tensor.Data[at], err = (&numbers{'.', true}).parse(p.Datatype, item); err != nil {
				return tensor, cell, err
			}
		}
	}
	tensor.Shape = p.ShapeAt(length)
	return tensor, 0, nil
}

var errNotList = errors.New("it must be a list of one or more values, such as [101, 2023, 102]")

// splitList returns the values of a list whose items have so many each. It takes JSON, and what Python and NumPy print of numbers.
// Integers need no brackets. Other numbers do, since outside those a comma or a point could be the table's own mark.
func splitList(cell, datatype string, each int) (values []string, _ error) {
	if datatype == "BYTES" {
		var texts []*string
		if !isText(cell) || json.Unmarshal([]byte(cell), &texts) != nil || len(texts) == 0 || slices.Contains(texts, nil) || each > 1 {
			return nil, errors.New(`it must be a list of one or more strings in JSON, such as ["a", "b"]`)
		}
		for _, text := range texts {
			values = append(values, *text)
		}
		return values, nil
	}
	inside, isList := unbracket(cell)
	if !isList && (strings.HasPrefix(datatype, "FP") || strings.ContainsAny(cell, ",.")) {
		return nil, errNotList
	}
	if !strings.Contains(inside, "[") {
		if each > 1 {
			return nil, fmt.Errorf("each of its items must be a list of %d values", each)
		}
		return splitItems(inside)
	}
	for item := range strings.SplitAfterSeq(inside, "]") {
		if item = strings.TrimPrefix(strings.TrimSpace(item), ","); item == "" {
			continue
		}
		inner, isList := unbracket(item)
		some, err := splitItems(inner)
		if !isList || err != nil || len(some) != each {
			return nil, fmt.Errorf("each of its items must be a list of %d values", each)
		}
		values = append(values, some...)
	}
	return values, nil
}

func unbracket(text string) (inside string, isList bool) {
	if text = strings.TrimSpace(text); len(text) < 2 || text[0] != '[' || text[len(text)-1] != ']' {
		return text, false
	}
	return text[1 : len(text)-1], true
}

// splitItems splits at commas, or else at spaces.
func splitItems(text string) ([]string, error) {
	items := strings.Fields(text)
	if strings.Contains(text, ",") {
		items = strings.Split(text, ",")
	}
	switch {
	case len(items) == 0 || slices.ContainsFunc(items, isBlank):
		return nil, errNotList
	case slices.ContainsFunc(items, func(item string) bool { return strings.TrimSpace(item) == "..." }):
		return nil, errors.New("NumPy has left out some of its values: save it as a list, with tolist()")
	}
	return items, nil
}

// listLeaf returns the one leaf of a Parquet column of lists, or of lists of lists.
func listLeaf(schema *parquet.Schema, name string) (l parquet.LeafColumn, ok bool) {
	paths := slices.DeleteFunc(slices.Clone(schema.Columns()), func(path []string) bool { return path[0] != name })
	if len(paths) == 1 {
		l, ok = schema.Lookup(paths[0]...)
	}
	return l, ok && (l.MaxRepetitionLevel == 1 || l.MaxRepetitionLevel == 2)
}

// spellList writes one row's values of such a leaf as a text's cell. A list that is null or empty, or has such an item, gives an empty cell.
func spellList(l parquet.LeafColumn, values []parquet.Value, spell func(parquet.Value) string) string {
	var cell strings.Builder
	cell.WriteString(strings.Repeat("[", l.MaxRepetitionLevel))
	for i, v := range values {
		if i > 0 {
			ended := max(0, l.MaxRepetitionLevel-v.RepetitionLevel())
			cell.WriteString(strings.Repeat("]", ended) + "," + strings.Repeat("[", ended))
		}
		switch {
		case v.IsNull() && (!l.Node.Optional() || v.DefinitionLevel() < l.MaxDefinitionLevel-1):
			return ""
		case v.IsNull():
			cell.WriteString("null")
		case v.Kind() == parquet.ByteArray && !isDecimal(l.Node.Type()):
			if !isText(spell(v)) {
				return ""
			}
			text, _ := json.Marshal(spell(v)) // a string always encodes
			cell.Write(text)
		default:
			cell.WriteString(spell(v))
		}
	}
	return cell.String() + strings.Repeat("]", l.MaxRepetitionLevel)
}

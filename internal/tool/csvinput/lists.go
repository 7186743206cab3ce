package csvinput

// This file is the inputs that vary in length. Each of their columns holds a list, with an item for each position. An input that has
// several values at a position and no names for them takes one column of its own name, whose items are lists too.

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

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

// readLists returns the tensor of an input that varies, given its columns of a row. refuse makes the error about a column.
func (t *table) readLists(input int, row []string, columns []int, refuse func(column int, reason error) error) (receipt.Tensor, error) {
	p := t.ports[input]
	tensor, each := receipt.Tensor{Name: p.Name, Datatype: p.Datatype}, p.Width()/len(columns)
	var length int
	for k, column := range columns {
		var items []string
		var err error
		if p.Datatype == "BYTES" {
			items, err = splitTexts(row[column], each, func() (string, error) { return t.fill(input, k, true) })
		} else {
			items, err = splitNumbers(row[column], p.Datatype, each)
		}
		switch {
		case err != nil:
			return tensor, refuse(column, err)
		case k == 0 && len(items)/each > t.longest():
			return tensor, refuse(column, fmt.Errorf("its length is %d, and the model takes 1 to %d", len(items)/each, t.longest()))
		case k == 0 && p.Datatype == "BYTES":
			length, tensor.Text = len(items)/each, make([]string, len(items)*len(columns))
		case k == 0:
			length, tensor.Data = len(items)/each, make([]float64, len(items)*len(columns))
		case len(items) != length:
			return tensor, refuse(column, fmt.Errorf("its length is %d, and that of the input's first column is %d", len(items), length))
		}
		for i, item := range items {
			if at := i*len(columns) + k; p.Datatype == "BYTES" {
				tensor.Text[at] = item
			} else if tensor.Data[at], err = (&numbers{'.', true}).parse(p.Datatype, item); err != nil {
				return tensor, refuse(column, err)
			}
		}
		if isWritten := t.lists == nil || !t.lists[column]; isWritten && p.Datatype != "BYTES" && !t.isLenient() {
			if err := t.commasOf(column).look(row[column], each == 1 && strings.HasPrefix(p.Datatype, "FP"), func(reason error) error { return refuse(column, reason) }); err != nil {
				return tensor, err
			}
		}
	}
	tensor.Shape = p.ShapeAt(length)
	return tensor, nil
}

// longest is the greatest length that any of the versions takes.
func (t *table) longest() int {
	most := slices.Max(receipt.Lengths(t.ports))
	for _, other := range t.Others {
		most = max(most, slices.Max(receipt.Lengths(other.Inputs)))
	}
	return most
}

// splitTexts returns the strings of a list in JSON. fill gives the string that stands for a null.
func splitTexts(cell string, each int, fill func() (string, error)) (values []string, err error) {
	var texts []*string
	if !isText(cell) || json.Unmarshal([]byte(cell), &texts) != nil || len(texts) == 0 || each > 1 {
		return nil, errors.New(`it must be a list of one or more strings in JSON, such as ["a", "b"]`)
	}
	values = make([]string, len(texts))
	for i, text := range texts {
		if text != nil {
			values[i] = *text
		} else if values[i], err = fill(); err != nil {
			return nil, err
		}
	}
	return values, nil
}

var errNotList = errors.New("it must be a list of one or more values, such as [101, 2023, 102]")

// splitNumbers returns the values of a list whose items have so many each. It takes JSON, and what Python and NumPy print of numbers.
// Integers need no brackets. Other numbers do, since outside those a comma or a point could be the table's own mark.
func splitNumbers(cell, datatype string, each int) (values []string, _ error) {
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

// splitItems splits at commas, or else at the spaces of ASCII. Any other space may group a number's thousands.
func splitItems(text string) ([]string, error) {
	items := strings.FieldsFunc(text, func(r rune) bool { return r <= unicode.MaxASCII && unicode.IsSpace(r) })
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

// listLeaf returns the leaf of a Parquet column of lists, or of lists of lists. Every step on the way there must be a list:
// a struct's one field, such as cents, may not be what its column's name says.
func listLeaf(schema *parquet.Schema, field parquet.Field) (l parquet.LeafColumn, ok bool) {
	path := []string{field.Name()}
	for !field.Leaf() {
		if _, isList := meaningOf(field.Type()).(*format.ListType); !isList || len(field.Fields()) != 1 {
			return l, false
		}
		items := field.Fields()[0]
		// In the lists of old writers the repeated field is itself the item. Parquet's rules know such a struct by its name.
		isItem := items.Leaf() || len(items.Fields()) != 1 || items.Name() == "array" || items.Name() == field.Name()+"_tuple"
		if field, path = items, append(path, items.Name()); !isItem {
			field, path = items.Fields()[0], append(path, items.Fields()[0].Name())
		}
	}
	l, ok = schema.Lookup(path...)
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

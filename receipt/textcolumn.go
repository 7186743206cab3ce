package receipt

// This file is the categories of one column of strings. An input's vocabulary has those of all its columns.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A textColumn is one value of a BYTES input.
type textColumn struct {
	vocabulary []string
	// lookups has the keys of each Find stage that is given the column as it is. They are places in the vocabulary.
	// If there is none, the column has the whole vocabulary.
	lookups [][]float64
}

// textColumns returns the columns of each input, and none for an input of numbers.
func textColumns(inputs []Port) [][]textColumn {
	columns := make([][]textColumn, len(inputs))
	var joined []*textColumn // by place among the values that the next readings take from
	for i, p := range inputs {
		first := len(joined)
		joined = append(joined, make([]*textColumn, p.Width())...)
		if p.Datatype == "BYTES" {
			columns[i] = slices.Repeat([]textColumn{{vocabulary: p.Vocabulary}}, p.Width())
		}
		for k := range columns[i] {
			joined[first+k] = &columns[i][k]
		}
		for _, r := range p.Readings {
			r.noteLookups(joined)
		}
		if !p.Joined {
			joined = nil
		}
	}
	return columns
}

// noteLookups runs the stages that only move values on the columns' places. Any other value is -1.
func (r Reading) noteLookups(columns []*textColumn) {
	places := make([]float64, cmp.Or(len(r.Columns), len(columns)))
	for i := range places {
		places[i] = float64(r.column(i))
	}
	vectors, widths := [][]float64{places}, []int{len(places)}
	for _, s := range r.Stages {
		in := operands(s, vectors)
		moved := slices.Repeat([]float64{-1}, s.width(operands(s, widths)))
		switch s.Op {
		case "Copy", "Pick":
			moved = s.Apply(in...)
		case "Concat":
			copy(moved, slices.Concat(in...))
		case "Find":
			for _, place := range in[0] {
				if place >= 0 && columns[int(place)] != nil {
					columns[int(place)].lookups = append(columns[int(place)].lookups, s.Values)
				}
			}
		}
		vectors, widths = append(vectors, moved), append(widths, len(moved))
	}
}

func (c textColumn) knows(text string) bool { return c.isAmong(1, text) }

// isAmong reports whether a lookup with at least so many keys has a string.
func (c textColumn) isAmong(fewest int, text string) bool {
	place, found := slices.BinarySearch(c.vocabulary, text)
	return found && (c.lookups == nil || slices.ContainsFunc(c.lookups, func(keys []float64) bool {
		_, found := slices.BinarySearch(keys, float64(place))
		return found && len(keys) >= fewest
	}))
}

// MissingText stands for a missing value in a model that prepare has read from a fitted one. No other string then does.
const MissingText = "sliceproof:missing"

// A Gap says which string stands for a missing value in one column.
type Gap struct {
	// Text is MissingText if the column knows that, "nan" or "None" if scikit-learn's encoders were fitted with such gaps, and otherwise empty.
	Text string
	// Blank says that the empty string is another category.
	Blank bool
	// None says that "None" is a category too. An encoder that was fitted with Python's None has that, but so may any other.
	None bool
}

func (c textColumn) gap() Gap {
	none := c.knows("None")
	switch blank := c.isAmong(2, ""); { // One key alone is an imputer's test.
	case c.knows(MissingText):
		return Gap{Text: MissingText, Blank: blank}
	case c.knows("") && !blank:
		return Gap{None: none}
	case c.knows("nan"):
		return Gap{"nan", blank, none}
	case none && blank: // If not blank, the empty string is listed as unknown.
		return Gap{"None", true, true}
	}
	return Gap{}
}

// Gap is for a value of one of the card's inputs of strings. Both are given by their places.
func (c *Card) Gap(input, index int) Gap { return c.words().columns[input][index].gap() }

// Fill returns the string for a null, or else for an empty cell of a table that has no nulls. It refuses to guess.
func (g Gap) Fill(isNull bool) (string, error) {
	if g.None && g.Text == "nan" {
		return "", errors.New(`a missing value could be the model's category "None" or "nan": write one of those`)
	}
	if g.None || g.Blank && !isNull {
		return "", fmt.Errorf("a missing value could be the model's category %q or its empty one: write %[1]q, or give an empty string in a Parquet file or a request", cmp.Or(g.Text, "None"))
	}
	return g.Text, nil
}

// IsBound reports whether an input is of strings that the model doesn't read. Only the input commitment depends on them.
func (p Port) IsBound() bool { return p.Datatype == "BYTES" && len(p.Vocabulary) == 0 }

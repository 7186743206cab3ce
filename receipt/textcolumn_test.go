package receipt

import (
	"slices"
	"testing"
)

func TestEachColumnOfStringsHasItsOwnCategories(t *testing.T) {
	find := func(column int, keys ...float64) Reading {
		return Reading{Columns: []int{column}, Stages: []Stage{{Op: "Copy"}, {Op: "Find", Values: keys}}, Key: 4}
	}
	port := Port{Name: "x", Datatype: "BYTES", Shape: []int{4}, Vocabulary: []string{"", "Audi", "None", "nan", "yes"}, Readings: []Reading{
		find(0, 0), find(0, 1, 3), // An imputer tests for the empty string.
		find(1, 3, 4), find(2, 0, 3), find(3, 0, 2),
	}}
	card := PortsCard([]Port{port}, nil)
	for want, texts := range map[string][]string{
		"":                                   {"", "nan", "", "None"},
		`"x"[0] (unknown), "x"[1] (unknown)`: {"yes", "Audi", "nan", ""},
	} {
		request := &Request{Inputs: []Tensor{{Name: "x", Datatype: "BYTES", Shape: port.Shape, Text: texts}}}
		if got := must(card.Quantize(request)).Saturated.String(); got != want {
			t.Errorf("%q: got %s, want %s", texts, got, want)
		}
	}
	for isNull, want := range map[bool][]string{true: {"", "nan", "nan", "refused"}, false: {"", "nan", "refused", "refused"}} {
		var got []string
		for i := range port.Width() {
			text, err := card.Gap(0, i).Fill(isNull)
			if err != nil {
				text = "refused"
			}
			got = append(got, text)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with isNull %v got %q, want %q", isNull, got, want)
		}
	}
}

func TestAGapThatCouldBeNoneIsRefused(t *testing.T) {
	for _, other := range [][]float64{{0}, {2, 3}} { // an imputer of blanks, or a category "nan"
		readings := []Reading{{Stages: []Stage{{Op: "Find", Values: other}}, Key: 4}, {Stages: []Stage{{Op: "Find", Values: []float64{1, 2}}}, Key: 4}}
		card := PortsCard([]Port{{Name: "x", Datatype: "BYTES", Shape: []int{1}, Vocabulary: []string{"", "None", "a", "nan"}, Readings: readings}}, nil)
		for _, isNull := range []bool{true, false} {
			if text, err := card.Gap(0, 0).Fill(isNull); err == nil {
				t.Errorf("beside the keys %v it became %q", other, text)
			}
		}
	}
}

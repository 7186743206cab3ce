package receipt

import (
	"strings"
	"testing"
)

func TestAnUnknownCategoryIsListedWithItsNearMatch(t *testing.T) {
	port := Port{Name: "region", Datatype: "BYTES", Shape: []int{1}, Vocabulary: []string{"", "São Paulo", "north"}, Readings: []Reading{{Max: 3}}}
	listed := func(port Port, text string) string {
		request := &Request{Inputs: []Tensor{{Name: port.Name, Datatype: port.Datatype, Shape: port.Shape, Text: []string{text}}}}
		return must(PortsCard([]Port{port}, nil).Quantize(request)).Saturated.String()
	}
	const near, far = `"region"[0] (unknown, near "S\u00e3o Paulo")`, `"region"[0] (unknown)`
	for text, want := range map[string]string{
		"São Paulo": "", "": "", "south": far, strings.Repeat("x", 1000): far,
		" São Paulo": near, "São\u00a0Paulo": near, "Sa\u0303o Paulo": near, "SAO PAULO\u200b": near,
	} {
		if got := listed(port, text); got != want {
			t.Errorf("%+q: got %s, want %s", text, got, want)
		}
	}
	port.Vocabulary = nil
	if got := listed(port, "south"); got != "" {
		t.Errorf("a model that compares no string lists %s", got)
	}
}

func TestANumberThatIsNoneOfItsColumnsCategoriesIsListed(t *testing.T) {
	find := func(keys ...float64) []Stage {
		return []Stage{{Op: "Pick", Values: []float64{1}}, {Op: "Find", Values: keys}}
	}
	port := Port{Name: "x", Datatype: "INT64", Shape: []int{3}, Columns: []string{"deductible", "age", "days"}, Readings: []Reading{
		{Columns: []int{2, 0}, Stages: find(300, 400, 500), Key: 4},
		{Stages: append(find(-999), Stage{Op: "Label", Values: []float64{1, 0}}), Key: 4}, // which only tests for one value
	}}
	for deductible, want := range map[float64]string{300: "", 500: "", 450: `"x"[0] ("deductible", unknown)`} {
		request := &Request{Inputs: []Tensor{{Name: "x", Datatype: port.Datatype, Shape: port.Shape, Data: []float64{deductible, 30, 7}}}}
		if got := must(PortsCard([]Port{port}, nil).Quantize(request)).Saturated.String(); got != want {
			t.Errorf("%v: got %s, want %s", deductible, got, want)
		}
	}
}

package receipt

import (
	"math"
	"reflect"
	"strings"
	"testing"
)

func portsWithReasons(names ...string) (inputs, outputs []Port) {
	port := func(name string, width int) Port {
		return Port{Name: name, Datatype: "FP32", Shape: []int{1, width}, Scale: 1}
	}
	inputs, outputs = []Port{port("x", 1)}, []Port{port("score", 1), port("reasons", len(names))}
	outputs[1].Reasons = names
	return inputs, outputs
}

func TestTopReasonsAreThoseThatRaiseTheScoreMost(t *testing.T) {
	card := PortsCard(portsWithReasons("a", "b", "c", "d", "e"))
	for _, c := range []struct {
		shares []float64
		want   []Reason
	}{
		{[]float64{1, 3, -9, 2, 2}, []Reason{{"b", 3}, {"d", 2}, {"e", 2}}},
		{[]float64{0, math.NaN(), -1, 0.5, math.Inf(1)}, []Reason{{"d", 0.5}}},
		{[]float64{0, 0, -1, 0, 0}, []Reason{}},
	} {
		if got := card.TopReasons([]Tensor{{Data: []float64{7}}, {Data: c.shares}}); !reflect.DeepEqual(got, c.want) {
			t.Errorf("of %v: %#v", c.shares, got)
		}
	}
	if got := PortsCard(nil, card.Outputs[:1]).TopReasons([]Tensor{{Data: []float64{7}}}); got != nil {
		t.Errorf("a model with no reasons has %#v", got)
	}
}

func TestEachReasonNamesOneValueOfOneOutput(t *testing.T) {
	if err := CheckPorts(portsWithReasons("a", "b")); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(inputs, outputs []Port){
		"an input's":   func(in, _ []Port) { in[0].Reasons = []string{"a"} },
		"two outputs'": func(_, out []Port) { out[0].Reasons = []string{"c"} },
		"too few":      func(_, out []Port) { out[1].Reasons = []string{"a"} },
		"of integers":  func(_, out []Port) { out[1].Datatype = "UINT8" },
		"repeated":     func(_, out []Port) { out[1].Reasons[1] = "a" },
		"blank":        func(_, out []Port) { out[1].Reasons[1] = " " },
		"not UTF-8":    func(_, out []Port) { out[1].Reasons[1] = "\xff" },
		"too long":     func(_, out []Port) { out[1].Reasons[1] = strings.Repeat("b", MaxReasonName+1) },
	} {
		inputs, outputs := portsWithReasons("a", "b")
		if change(inputs, outputs); CheckPorts(inputs, outputs) == nil {
			t.Errorf("reasons that are %s were taken", name)
		}
	}
}

package receipt

import (
	"math"
	"slices"
	"testing"
)

func TestANegativeZeroIsListedOnlyIfItsSignWouldChangeTheCodes(t *testing.T) {
	share := []Stage{{Op: "Pick", Values: []float64{0}}, {Op: "Pick", In: []int{0}, Values: []float64{1}}, {Op: "Div", In: []int{1, 2}}}
	port := Port{Name: "x", Datatype: "FP32", Shape: []int{3}, Readings: []Reading{{Stages: share, Key: 4}}}
	claim := func(data ...float64) Claim {
		return must(PortsCard([]Port{port}, nil).Quantize(&Request{Inputs: []Tensor{{Name: "x", Datatype: "FP32", Shape: port.Shape, Data: data}}}))
	}
	minus := math.Copysign(0, -1)
	if got := claim(5, minus, 1); got.Saturated.String() != `"x"[1]` || !slices.Equal(got.Codes, claim(5, 0, 1).Codes) {
		t.Errorf("a divisor of -0 gives %+v", got)
	}
	for _, data := range [][]float64{{5, 0, 1}, {minus, 2, 1}, {5, 2, minus}} {
		if got := claim(data...).Saturated; got != nil {
			t.Errorf("%v lists %v", data, got)
		}
	}
}

package load

import (
	"math"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestANaNIsTheSameScoreOnlyAsANaN(t *testing.T) {
	outputs := func(data ...float64) []receipt.Tensor { return []receipt.Tensor{{Datatype: "FP64", Data: data}} }
	want := outputs(math.NaN(), 1)
	if !sameOutputs(outputs(math.NaN(), 1), want) || sameOutputs(outputs(0, 1), want) || sameOutputs(outputs(math.NaN(), math.Nextafter(1, 2)), want) {
		t.Error("scores with a NaN are compared wrongly")
	}
}

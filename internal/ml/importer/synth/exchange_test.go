package synth

import (
	"bytes"
	"math"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestAnExchangeHasTheTargetsShares(t *testing.T) {
	counts, shares := map[string]int{}, map[string]float64{}
	for _, l := range Exchange(200, 1) {
		counts[l.Group]++
		shares[l.Group] += l.Share
	}
	for group, want := range map[string][2]float64{"large": {1, 0.5}, "busy": {11, 0.4865}, "quiet": {188, 0.0135}} {
		if float64(counts[group]) != want[0] || math.Abs(shares[group]-want[1]) > 1e-9 {
			t.Errorf("%d %s models have %v of the requests", counts[group], group, shares[group])
		}
	}
}

func TestAnExchangesModelsAreTheSeedsAndTellClaimsApart(t *testing.T) {
	listings, again, other := Exchange(8, 1), Exchange(200, 1), Exchange(8, 2)
	for i := 1; i < len(listings); i++ {
		file := listings[i].Generate(0)
		if !bytes.Equal(file, again[i].Generate(0)) || bytes.Equal(file, other[i].Generate(0)) {
			t.Errorf("model %d does not depend on the seed alone", i)
		}
		m, err := importer.Import(file)
		if err != nil {
			t.Fatal(i, err)
		}
		card, port := receipt.Card{Inputs: m.Inputs}, m.Inputs[0]
		var inputs [][]byte
		for _, values := range Claims(32, port.Width(), 7) {
			tensor := receipt.Tensor{Name: port.Name, Shape: port.Shape, Datatype: port.Datatype}
			for _, v := range values {
				tensor.Data = append(tensor.Data, float64(v))
			}
			claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{tensor}})
			if err != nil {
				t.Fatal(i, err)
			}
			inputs = append(inputs, claim.Codes)
		}
		scores := map[string]bool{}
		for _, output := range m.Run(inputs) {
			scores[string(output)] = true
		}
		if len(scores) < 16 || m.Parameters > 2_100_000 {
			t.Errorf("model %d has %d parameters, and gives %d scores to 32 claims", i, m.Parameters, len(scores))
		}
	}
}

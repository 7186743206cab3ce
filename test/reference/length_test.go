package reference

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestRequestsThatVaryInLength(t *testing.T) {
	t.Parallel()
	m := programs.Lines(1, 4, 11)
	manifest := must(proof.Compile(t.Context(), m, []int{2}, nil))
	p, card, random := must(proof.NewProver(manifest, m)), manifest.Card(), rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct{ length, class int }{{3, 4}, {1, 11}, {11, 11}} {
		request, class := programs.LinesRequest(random, c.length), manifest.At(c.class).Cheapest(1)
		batch := &receipt.Batch{Rows: class.Rows, Slices: class.Cut(), Entries: []receipt.Entry{{Tenant: tenant, ID: "claim"}}}
		if err := p.ProveBatch(t.Context(), batch, []receipt.Claim{must(card.Quantize(request))}, nil); err != nil {
			t.Fatal(err)
		}
		asked := trial{receipt: batch.Tree(card).Receipt(0).Bytes(), request: must(json.Marshal(request)), model: card.Commitment()}
		if reason := asked.agree(t); reason != "" {
			t.Errorf("both reject a request of %d lines in the class %d: %s", c.length, c.class, reason)
		}
		for _, i := range []int{0, 2} { // One more line, of zeros.
			x := &request.Inputs[i]
			x.Data = append(x.Data, make([]float64, len(x.Data)/c.length)...)
			x.Shape[1]++
		}
		if asked.request = must(json.Marshal(request)); asked.agree(t) == "" {
			t.Errorf("both take the receipt of %d lines for a longer request's", c.length)
		}
	}
}

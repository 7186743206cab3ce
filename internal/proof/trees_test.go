package proof

import (
	"os"
	"reflect"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/receipt"
)

// Between them these have keys of each width, strings in and out, sets of categories, and several sums.
func TestExportedTreesGiveReceipts(t *testing.T) {
	for _, name := range []string{"pipeline_strict", "forest_doubles", "lightgbm_categories", "forest_isolation"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := must(importer.Import(must(os.ReadFile("../ml/importer/trees/testdata/" + name + ".onnx"))))
			p := newProver(m, 2, 4)
			batch, claims := newBatch(p, 3, 4, 1)
			if err := p.ProveBatch(t.Context(), batch, claims, nil); err != nil {
				t.Fatal(err)
			}
			card := p.manifest.card
			result := must(receipt.Verify(batch.Tree(card).Receipt(1).Bytes(), receipt.Expect{Model: card.Commitment()}))
			if want := card.Dequantize(m.Run([][]byte{claims[1].Codes})[0]); !reflect.DeepEqual(result.Outputs, want) {
				t.Errorf("the receipt has %v, and the model gives %v", result.Outputs, want)
			}
		})
	}
}

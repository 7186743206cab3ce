package proof

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/receipt"
)

// keylessManifest is Compile's manifest with zero for every key, so its card is as long as the real one.
func keylessManifest(m *model.Model, cuts []int) *Manifest {
	plans := must(newPlans(m, lower.NewCompiler(m), cuts, sizeClasses))
	for _, p := range plans {
		parallel.For(len(p.Classes), func(i int) {
			for node := len(p.Slices) + 1; node < len(p.Tree); node++ {
				class{p, p.Classes[i]}.shapeCircuit(node)
			}
		})
	}
	return must(newManifest(receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs, Parameters: m.Parameters}, plans))
}

// The longest receipt has the longest tenant and ID, and the path of the largest batch. All seals have one length.
func TestEveryReceiptOfTheLargeModelIsWithin110KiBBesideItsCard(t *testing.T) {
	card := keylessManifest(large(), Cuts(64)).card
	rows := slices.MaxFunc(card.Classes, func(a, b receipt.Class) int { return a.Rows - b.Rows }).Rows
	name := strings.Repeat("x", receipt.MaxName)
	_, _, seal, err := receipt.Split(must(os.ReadFile(example + ".receipt")))
	if err != nil {
		t.Fatal(err)
	}
	longest := receipt.Receipt{
		Card:  card,
		Entry: receipt.Entry{Tenant: name, ID: name, Output: make([]byte, receipt.Width(card.Outputs))},
		Path:  make([]receipt.Digest, poly.Vars(rows)),
		Proof: seal,
	}
	size := len(longest.Bytes()) - len(card.Bytes())
	t.Logf("%d bytes at %d rows, beside a card of %d", size, rows, len(card.Bytes()))
	if size > 110<<10 || len(card.Bytes()) > 8<<10 {
		t.Errorf("a receipt can have %d bytes beside a card of %d", size, len(card.Bytes()))
	}
}

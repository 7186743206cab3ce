package proof

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/receipt"
)

// keylessManifest is Compile's manifest with zero for every key, so its card is as long as the real one.
func keylessManifest(m *model.Model, cuts []int) *Manifest {
	plans := must(newPlans(m, m, lower.NewCompiler(m), cuts, sizeClasses))
	for _, p := range plans {
		parallel.For(len(p.Classes), func(i int) {
			for node := len(p.Slices) + 1; node < len(p.Tree); node++ {
				class{p, p.Classes[i]}.shapeCircuit(node)
			}
		})
	}
	return must(newManifest(receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs, Parameters: m.Parameters}, plans))
}

// The longest receipt has the longest tenant and ID, the path of the largest batch, and the longest seal.
func TestEveryReceiptOfTheLargeModelIsWithin200KiBBesideItsCard(t *testing.T) {
	card := keylessManifest(large(), Cuts(64)).card
	rows := slices.MaxFunc(card.Classes, func(a, b receipt.Class) int { return a.Rows - b.Rows }).Rows
	name := strings.Repeat("x", receipt.MaxName)
	seal := slices.MaxFunc(StackSizes(), func(a, b StackSize) int { return a.SealBytes - b.SealBytes }).SealBytes
	longest := receipt.Receipt{
		Card:  card,
		Entry: receipt.Entry{Tenant: name, ID: name, Output: make([]byte, receipt.Width(card.Outputs))},
		Path:  make([]receipt.Digest, poly.Vars(rows)),
		Place: receipt.Place{Kind: 1, Path: make([]receipt.Digest, poly.Vars(SizeFor(math.MaxInt32).Units))},
		Proof: make([]byte, seal),
	}
	size := len(longest.Bytes()) - len(card.Bytes())
	t.Logf("%d bytes at %d rows, beside a card of %d", size, rows, len(card.Bytes()))
	if size > 200<<10 || len(card.Bytes()) > 8<<10 {
		t.Errorf("a receipt can have %d bytes beside a card of %d", size, len(card.Bytes()))
	}
}

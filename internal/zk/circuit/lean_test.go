package circuit

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// Every forgery of a table's rows is tried again on the lean tables.
func TestLean(t *testing.T) {
	lean = true
	defer func() { lean = false }()
	t.Run("recursion", TestRecursion)
	t.Run("failed assertion", TestFailedAssertion)
	t.Run("public input", TestAnotherPublicInput)
	t.Run("cells", TestNoCellIsUnconstrained)
	t.Run("hints", TestTrap7DishonestHints)
	t.Run("laundering", TestARecursiveVerifierRefuses)
	t.Run("results", TestEveryLimbOfAResultIsConstrained)
	t.Run("S-boxes", TestEverySBoxIsConstrained)
	t.Run("swap", TestTrap7ASwapIsABit)
	t.Run("challenges", TestTrap10TheKeyAndTheTracePrecedeTheChallenges)
	t.Run("padding", TestTrap6PaddingRowsSendNothing)
	t.Run("bus", TestTheBusCarriesTheTablesCells)
	t.Run("live", TestAHashCannotPassForPadding)
	t.Run("feeds", TestFeedsOfAnyWidth)
	t.Run("forged feeds", TestForgedFeeds)

	// The S-boxes and the result are those of a true hash, but of other words than the bus has.
	t.Run("another hash", func(t *testing.T) {
		c, _ := oneOfEach()
		for swap := range 2 {
			values, _ := c.Run(nil, withSwap(zktest.Int(swap)))
			for table, p := range permutations {
				for limb := range p.Rate() {
					a := newAttempt(t, c, fit(c), values)
					cell := &a.witness[table][8+limb][0] // of a word that nothing else reads
					*cell = cell.Add(field.One)
					a.expect(t, air.ErrConstraint)
				}
			}
		}
	})
}

func TestTrap10EverySBoxIsCommitted(t *testing.T) {
	committed := Shape{Lean: true}.committed(hashes)
	if len(committed) != 1+poseidon2.NarrowSBoxes || committed[0] != hashSwap {
		t.Error(committed)
	}
	if committed = (Shape{Lean: true}).committed(wides); len(committed) != poseidon2.WideSBoxes || committed[0] != wideSBox {
		t.Error(committed)
	}
}

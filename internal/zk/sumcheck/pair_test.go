package sumcheck

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func TestAPairGivesTheProofOfItsThreeTables(t *testing.T) {
	var memory arena.Arena
	defer memory.Release()
	for _, vars := range []int{0, 1, 4, 5, 6, 9, 10, 11, 14, 16, 18} {
		for inBase := range 4 { // a bit for each factor
			var weights []Weight
			for pair := range slices.Chunk(zktest.Exts(1, 2*vars), 2) {
				weights = append(weights, Weight(pair))
			}
			tables, factors := []field.Vec{poly.Vec(tabulate(weights), vars)}, [2]Factor{}
			for i := range factors {
				values := zktest.Exts(2+i, 1<<vars)
				factors[i].Table = poly.Vec(values, vars)
				if inBase>>i&1 == 1 {
					base := make([]field.Elem, poly.Packs(vars)*field.Lanes)
					for j, v := range values {
						base[j], values[j] = v[0], field.Lift(v[0])
					}
					factors[i] = Factor{Read: func(dst []field.Elem, offset int) { copy(dst, base[offset:]) }}
				}
				tables = append(tables, poly.Vec(values, vars))
			}
			var sum field.Ext
			for i := range 1 << vars {
				sum = sum.Add(tables[0].At(i).Mul(tables[1].At(i)).Mul(tables[2].At(i)))
			}
			pair, claim := NewPair(&memory, weights, factors[0], factors[1])
			plain, got, want := NewFactors(vars, tables...), transcript.NewProver(), transcript.NewProver()
			Prove(got, []Term{pair}, vars, 3)
			Prove(want, []Term{plain}, vars, 3)
			if claim != sum || !slices.Equal(got.Proof, want.Proof) || pair.Value() != plain.Value() {
				t.Errorf("they differ in %d variables, with the factors %02b in the base field", vars, inBase)
			}
		}
	}
}

package whir

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// honestOpening has a block in each limb of an extension element, two small blocks that share a column, and a second matrix.
func honestOpening(t *testing.T, rounds, seed int) *opening {
	params := threeRounds()
	params.Oracles = params.Oracles[:rounds]
	params.Oracles[0].Honest, params.Oracles[0].FoldGrind = true, 0
	column := size{1 << params.LogRows, 1}
	o := newOpening(t, params, seed, []size{column, column, column, column, {3, 5}, {17, 3}}, []size{{700, 3}})
	if o.refs[3].firstColumn != 3 || o.refs[4].firstColumn != o.refs[5].firstColumn {
		t.Fatalf("the blocks are laid out as %+v", o.refs)
	}
	return o
}

// proveWithErrors adds an error to some of the values, and then opens as an honest prover does.
func (o *opening) proveWithErrors(errors map[int]field.Ext) []field.Ext {
	t := transcript.NewProver(o.roots...)
	p := NewProver(t, o.memory, o.matrices...)
	for i, ref := range o.refs {
		p.Claim(ref, o.points[i][0], o.points[i][1])
		t.Send(o.values[i].Add(errors[i]))
	}
	p.Open(o.params)
	return t.Proof
}

func TestAFalseClaimOnAnHonestMatrix(t *testing.T) {
	for rounds := 1; rounds <= 3; rounds++ {
		o := honestOpening(t, rounds, 1)
		o.mustHold(t)
		zktest.Verdict(t, nil, o.proveWithErrors(nil), o.verify)
		for claim := range o.refs {
			for limb := range 4 {
				zktest.Verdict(t, ErrFinal, o.proveWithErrors(map[int]field.Ext{claim: poly.Basis(limb)}), o.verify)
			}
		}
	}
}

// The two errors would cancel if the claims were only added up.
func TestTwoFalseClaimsOnAnHonestMatrix(t *testing.T) {
	o := honestOpening(t, 2, 1)
	for second := range o.refs {
		for first := range second {
			errors := map[int]field.Ext{first: field.ExtOne, second: field.Ext{}.Sub(field.ExtOne)}
			zktest.Verdict(t, ErrFinal, o.proveWithErrors(errors), o.verify)
		}
	}
}

// The forger's sum-checks and later oracles are true of a matrix with one other column, so only the first queries can catch it.
func TestAnHonestMatrixOpenedWithAnotherColumn(t *testing.T) {
	for rounds := 1; rounds <= 3; rounds++ {
		committed, other := honestOpening(t, rounds, 1), honestOpening(t, rounds, 20)
		for i, m := range committed.matrices {
			for j, column := range m.columns {
				t.Run(fmt.Sprint(rounds, " rounds, matrix ", i, ", column ", j), func(t *testing.T) {
					m.columns[j] = other.matrices[i].columns[j]
					zktest.Verdict(t, ErrFinal, committed.prove(), committed.verify)
					m.columns[j] = column
				})
			}
		}
	}
}

func TestEveryElementOfAnHonestOpeningIsBound(t *testing.T) {
	o := honestOpening(t, 3, 1)
	proof := o.prove()
	if b := zktest.Bind(proof, o.verify); b.Loose > 0 {
		t.Error(b)
	}
	for i := 0; i < len(proof); i += zktest.Stride(7) {
		if machine.Check(zktest.Bump(proof, i), o.verify) == nil {
			t.Errorf("element %d of %d can be changed", i, len(proof))
		}
	}
}

// A hiding opening folds whole extension elements, which an honest oracle's queries would take for single limbs.
func TestAnOpeningThatIsHidingAndHonestHasNoLevel(t *testing.T) {
	honest := threeRounds()
	honest.Oracles[0].Honest = true
	hiding, both := threeRounds(), Params{LogRows: honest.LogRows, Hiding: true, Oracles: slices.Clone(honest.Oracles)}
	if hiding.Hiding = true; honest.Bits(1) == 0 || hiding.Bits(1) == 0 || both.Bits(1) != 0 {
		t.Error(honest.Bits(1), hiding.Bits(1), both.Bits(1))
	}
}

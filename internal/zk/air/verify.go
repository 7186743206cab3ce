package air

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// ErrConstraint rejects a table with a row that breaks a constraint, or a false
// claim about its columns.
var ErrConstraint = errors.New("a table does not satisfy its constraints")

// Verify checks that the multilinear extension of each constraint's values is zero at z, and that each
// of the linears has its claimed value there (protocol.md, section 7.1, step 4). z must have been
// drawn after the table was committed. Verify returns a point and every committed column's value at
// it, which the caller must check.
func (table *Table) Verify(t *transcript.Verifier, z []machine.Wire, linears []Linear[machine.Wire], claimed []machine.Wire) (point, columns []machine.Wire) {
	lambda := t.Challenge()
	point, claim := sumcheck.VerifyWeighted(t, z, t.Horner(claimed, lambda), degree)
	committed := table.Committed(0, table.Columns)
	columns = t.Read(len(committed))

	// The first monomials are the columns. A defined one has no wire among them, so
	// a table that mentions it can't be run.
	monomials := slices.Repeat([]machine.Wire{-1}, len(table.monomials))
	for i, c := range committed {
		monomials[c] = columns[i]
	}
	for i := table.Columns; i < len(monomials); i++ {
		monomials[i] = monomials[table.monomials[i][0]]
		for _, c := range table.monomials[i][1:] {
			monomials[i] = t.Mul(monomials[i], monomials[c])
		}
	}
	evaluate := func(p Poly) machine.Wire {
		sum := machine.Zero
		for i, c := range p {
			if c != 0 {
				sum = t.ScaleAdd(c, monomials[i], sum)
			}
		}
		return sum
	}
	values := slices.Clone(monomials[:table.Columns])
	for c, p := range table.definitions {
		if p != nil {
			values[c] = evaluate(p)
		}
	}

	var terms []machine.Wire
	for _, l := range linears {
		sum := machine.Zero
		for i, c := range l.Columns {
			sum = t.MulAdd(l.Coefs[i], values[c], sum)
		}
		terms = append(terms, sum)
	}
	for _, constraint := range table.constraints {
		terms = append(terms, evaluate(constraint))
	}
	t.AssertEqual(t.Horner(terms, lambda), claim, ErrConstraint)
	return point, columns
}

package air

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// ErrConstraint rejects a table with a row that breaks a constraint, or a false
// claim about its columns.
var ErrConstraint = errors.New("a table does not satisfy its constraints")

// Verify checks that the multilinear extension of each constraint's values is
// zero at z, and that each of the linears has its claimed value there. z must
// have been drawn after the table was committed. Verify returns a point and every
// column's value at it, which the caller must check.
func (table *Table) Verify(t *transcript.Verifier, z []machine.Wire, linears []Linear[machine.Wire], claimed []machine.Wire) (point, columns []machine.Wire) {
	lambda := t.Challenge()
	point, claim := sumcheck.VerifyWeighted(t, z, t.Horner(claimed, lambda), degree)
	columns = t.Read(table.Columns)

	monomials := make([]machine.Wire, len(table.monomials))
	for i, m := range table.monomials {
		monomials[i] = columns[m[0]]
		for _, c := range m[1:] {
			monomials[i] = t.Mul(monomials[i], columns[c])
		}
	}
	var terms []machine.Wire
	for _, l := range linears {
		sum := machine.Zero
		for i, c := range l.Columns {
			sum = t.MulAdd(l.Coefs[i], columns[c], sum)
		}
		terms = append(terms, sum)
	}
	for _, constraint := range table.constraints {
		sum := machine.Zero
		for i, c := range constraint {
			if c != 0 {
				sum = t.ScaleAdd(c, monomials[i], sum)
			}
		}
		terms = append(terms, sum)
	}
	t.AssertEqual(t.Horner(terms, lambda), claim, ErrConstraint)
	return point, columns
}

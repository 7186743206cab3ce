package air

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

// A run is a table in which column 2 is a·b and column 3 is a³ + a·b², for its
// columns a and b, with a claim about a and b.
type run struct {
	table   *Table
	z       []field.Ext
	columns [][]field.Elem
	linear  Linear[field.Ext]
	claimed field.Ext
}

func newRun(rows int) *run {
	t := NewTable(4)
	t.AssertEqual(t.Product(2), t.Product(0, 1))
	t.AssertEqual(t.Product(3), t.Product(0, 0, 0).Add(t.Product(0, 1, 1)))
	r := &run{table: t, z: zktest.Exts(1, max(1, poly.Vars(rows))), linear: Linear[field.Ext]{[]int{0, 1}, zktest.Exts(2, 2)}}
	for range 4 {
		r.columns = append(r.columns, make([]field.Elem, (rows+BlockRows-1)/BlockRows*BlockRows))
	}
	for i, w := range zktest.Exts(3, rows) {
		a, b := w[0], w[1]
		r.columns[0][i], r.columns[1][i], r.columns[2][i], r.columns[3][i] = a, b, a.Mul(b), a.Mul(a.Square().Add(b.Square()))
	}
	r.claimed = r.linear.Coefs[0].Mul(r.at(0, r.z)).Add(r.linear.Coefs[1].Mul(r.at(1, r.z)))
	return r
}

func (r *run) at(column int, point []field.Ext) field.Ext {
	return zktest.Extension(point, func(i int) field.Ext {
		if i >= len(r.columns[column]) {
			return field.Ext{}
		}
		return field.Lift(r.columns[column][i])
	})
}

func (r *run) prove() (proof, point []field.Ext) {
	p := transcript.NewProver()
	point = r.table.Prove(p, r.z, r.columns, []Linear[field.Ext]{r.linear})
	return p.Proof, point
}

func (r *run) verify(m *machine.Machine) []machine.Wire {
	linears := []Linear[machine.Wire]{{r.linear.Columns, zktest.Consts(m, r.linear.Coefs...)}}
	point, columns := r.table.Verify(transcript.NewVerifier(m), zktest.Consts(m, r.z...), linears, zktest.Consts(m, r.claimed))
	return append(point, columns...)
}

func (r *run) mustBeRefused(t *testing.T, proof []field.Ext) {
	t.Helper()
	zktest.Verdict(t, ErrConstraint, proof, func(m *machine.Machine) { r.verify(m) })
}

func TestTablesOfAnyHeight(t *testing.T) {
	for _, rows := range []int{1, 2, 3, 17, 255, 256, 257, 700, 5000} {
		t.Run(fmt.Sprint(rows), func(t *testing.T) {
			r := newRun(rows)
			proof, point := r.prove()
			want := slices.Clone(point)
			for column := range r.columns {
				want = append(want, r.at(column, point))
			}
			if !slices.Equal(zktest.Values(t, proof, r.verify), want) {
				t.Error("the verifier is left with other claims than the columns' values")
			}
			for i := range proof {
				r.mustBeRefused(t, zktest.Bump(proof, i))
			}
			r.claimed = r.claimed.Add(field.ExtOne)
			r.mustBeRefused(t, proof)
		})
	}
}

func TestAClaimAboutADefinedColumn(t *testing.T) {
	for by, want := range []error{nil, ErrConstraint} {
		r := newRun(700)
		r.table.constraints = r.table.constraints[:1]
		r.table.Define(3, r.table.Product(0, 0, 0).Add(r.table.Times(0, r.table.Product(1, 1))))
		r.columns[3][5] = r.columns[3][5].Add(field.New(uint32(by)))
		r.linear.Columns[1] = 3
		r.claimed = r.linear.Coefs[0].Mul(r.at(0, r.z)).Add(r.linear.Coefs[1].Mul(r.at(3, r.z)))
		proof, _ := r.prove()
		zktest.Verdict(t, want, proof, func(m *machine.Machine) { r.verify(m) })
	}
}

// chain adds three defined columns, each the cube of the one before plus b, and moves the claim to the last. The column
// wrong is false in one row, and those after it follow from that.
func (r *run) chain(wrong int) {
	t := NewTable(7)
	t.AssertEqual(t.Product(2), t.Product(0, 1))
	for c := 4; c < t.Columns; c++ {
		t.Define(c, t.Product(c-1, c-1, c-1).Add(t.Product(1)))
		column := slices.Clone(r.columns[c-1])
		for i, x := range column {
			column[i] = x.Square().Mul(x).Add(r.columns[1][i])
		}
		if r.columns = append(r.columns, column); c == wrong {
			column[0] = column[0].Add(field.One)
		}
	}
	r.table, r.linear.Columns[1] = t, 6
	r.claimed = r.linear.Coefs[0].Mul(r.at(0, r.z)).Add(r.linear.Coefs[1].Mul(r.at(6, r.z)))
}

func TestLevelsOfDefinedColumns(t *testing.T) {
	for _, rows := range []int{1, 3, 700} {
		r := newRun(rows)
		r.chain(0)
		proof, point := r.prove()
		if got := zktest.Values(t, proof, r.verify)[len(point):]; len(got) != 4 || got[3] != r.at(3, point) {
			t.Error("the verifier is left with other claims than the committed columns' values")
		}
		for i := range proof {
			r.mustBeRefused(t, zktest.Bump(proof, i))
		}
		for wrong := 4; wrong < r.table.Columns; wrong++ {
			r := newRun(rows)
			r.chain(wrong)
			proof, _ := r.prove()
			r.mustBeRefused(t, proof)
		}
	}
}

// The prover passes over pages of zeros. Bit k of empty says that page k is one.
func TestPagesOfZerosAnywhere(t *testing.T) {
	const pages = 5
	for empty := range 1 << pages {
		r := newRun(pages*pageRows - BlockRows)
		for _, column := range r.columns {
			for i := range column {
				if empty>>(i/pageRows)&1 == 1 {
					column[i] = 0
				}
			}
		}
		r.chain(0)
		proof, point := r.prove()
		want := []field.Ext{r.at(0, point), r.at(1, point), r.at(2, point), r.at(3, point)}
		if !slices.Equal(zktest.Values(t, proof, r.verify)[len(point):], want) {
			t.Errorf("with pages %b empty, the verifier is left with other claims than the columns' values", empty)
		}
	}
}

// Even a forger that knows every challenge must send a column's own value. Another cube root of its cube ends the level's sum-check as well.
func TestALevelTakesNoOtherCubeRoot(t *testing.T) {
	ofMinusThree := field.Ext{2: field.New(3).Exp((field.P - 1) / 4)} // X² times a root of −1 is a square root of −3
	root := ofMinusThree.Sub(field.ExtOne).Scale(field.New(2).Inv())
	if root.Mul(root).Mul(root) != field.ExtOne {
		t.Fatal("that is no cube root of one")
	}
	r := newRun(700)
	r.chain(0)
	p := transcript.Oracle(zktest.Programmed).NewProver()
	r.table.Prove(p, r.z, r.columns, []Linear[field.Ext]{r.linear})
	for level, want := range []error{nil, ErrConstraint, ErrConstraint} {
		proof := slices.Clone(p.Proof)
		if end := level * (degree*len(r.z) + 1); end > 0 {
			proof[end-1] = proof[end-1].Mul(root)
		}
		if err := zktest.CheckProgrammed(proof, func(m *machine.Machine) { r.verify(m) }); err != want {
			t.Errorf("with another root after %d levels: %v", level, err)
		}
	}
}

// Two columns of one level are a³ + b and a³ − b. Traded, they have the same sum, and so have their cubes.
func TestTheColumnsOfALevelCannotBeTraded(t *testing.T) {
	for traded, want := range []error{nil, ErrConstraint} {
		r, table := newRun(700), NewTable(5)
		table.Define(2, table.Product(0, 0, 0).Add(table.Product(1)))
		table.Define(3, table.Product(0, 0, 0).Sub(table.Product(1)))
		table.AssertEqual(table.Product(4), table.Product(2, 2, 2).Add(table.Product(3, 3, 3)))
		r.table, r.columns = table, append(r.columns, slices.Clone(r.columns[0]))
		for i, a := range r.columns[0] {
			x, y := a.Exp(3).Add(r.columns[1][i]), a.Exp(3).Sub(r.columns[1][i])
			r.columns[2+traded][i], r.columns[3-traded][i], r.columns[4][i] = x, y, x.Exp(3).Add(y.Exp(3))
		}
		proof, _ := r.prove()
		zktest.Verdict(t, want, proof, func(m *machine.Machine) { r.verify(m) })
	}
}

// No sum-check would take such a term, so it would be left unchecked.
func TestADefinedColumnIsMentionedOnlyByItsCube(t *testing.T) {
	for _, monomial := range [][]int{{1}, {0, 1}, {1, 1}, {0, 0, 1}} {
		t.Run(fmt.Sprint(monomial), func(t *testing.T) {
			table := NewTable(2)
			table.Define(1, table.Product(0, 0, 0))
			table.AssertEqual(table.Product(monomial...), nil)
			defer func() {
				if recover() == nil {
					t.Error("the table was taken")
				}
			}()
			table.byLevel()
		})
	}
}

func TestBrokenRows(t *testing.T) {
	type cell struct{ column, row, by int }
	for name, cells := range map[string][]cell{
		"the first":                       {{2, 0, 1}},
		"the last":                        {{3, 699, 1}},
		"one of padding":                  {{2, 700, 1}},
		"two whose errors cancel":         {{2, 4, 1}, {2, 5, -1}},
		"errors that cancel within a row": {{2, 4, 1}, {3, 4, -1}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRun(700)
			for _, c := range cells {
				r.columns[c.column][c.row] = r.columns[c.column][c.row].Add(field.FromInt(int64(c.by)))
			}
			proof, _ := r.prove()
			r.mustBeRefused(t, proof)
		})
	}
}

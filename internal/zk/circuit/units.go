package circuit

import (
	"encoding/json"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A Form is the size of a unit, and the code in which its wiring is committed (docs/reference/protocol.md,
// section 7.4). Each table has a power of two of rows, and at least air.BlockRows.
type Form struct {
	Hashes  int `json:"hashes"`
	Gates   int `json:"gates"`
	Wides   int `json:"wides"`
	LogRows int `json:"log_rows"`
	LogRate int `json:"log_rate"`
}

// times is the tables of n units, end to end.
func (f Form) times(n int) Shape {
	return Shape{Hashes: n * f.Hashes, Gates: n * f.Gates, Wides: n * f.Wides}
}

func (f Form) rows() []int { return f.times(1).rows() }

// start begins the chain that is a circuit's key. It has the form, so that a key stands for its wiring in no other.
func (f Form) start() hash.Digest {
	form, _ := json.Marshal(f)
	return hash.Text("unit", form)
}

// Units is how many units a circuit of some size takes.
func (f Form) Units(s Shape) (n int) {
	for t, rows := range s.rows() {
		n = max(n, (rows+f.rows()[t]-1)/f.rows()[t])
	}
	return n
}

// from is the columns from one unit on.
func (tr trace) from(f Form, unit int) (part trace) {
	for t, rows := range f.rows() {
		for _, column := range tr[t] {
			part[t] = append(part[t], column[unit*rows:])
		}
	}
	return part
}

// A Member is a circuit that is ready for stacks: its wiring is cut into units, each with a commitment of its own.
// It is safe for concurrent use.
type Member struct {
	*Circuit
	form    Form
	columns trace
	roots   []hash.Digest
	memos   []whir.Memo
	kept    []*whir.Matrix
}

// Member commits to each unit of a circuit, which must have no feeds. The member lasts as long as memory. memos is nil,
// or has one for each unit, and is shared with others who make the same member.
func (f Form) Member(memory *arena.Arena, c *Circuit, memos []whir.Memo) *Member {
	if len(c.feeds) > 0 {
		panic("circuit: a stack has no feeds")
	}
	n := f.Units(Shape{Hashes: len(c.hashes), Gates: len(c.gates), Wides: len(c.wides)})
	if memos == nil {
		memos = make([]whir.Memo, n)
	}
	m := &Member{c, f, c.wiring(memory, f.times(n)), make([]hash.Digest, n), memos, nil}
	m.commit()
	for unit := range n {
		m.kept = append(m.kept, m.matrix(memory, unit).Keep())
	}
	return m
}

// MemberBytes predicts the memory of a member whose circuit has some size.
func (f Form) MemberBytes(s Shape) int64 { return s.programBytes() + f.times(f.Units(s)).wiringBytes() }

func (m *Member) commit() {
	parallel.For(len(m.roots), func(unit int) {
		var memory arena.Arena
		defer memory.Release()
		m.roots[unit] = m.matrix(&memory, unit).Root()
	})
}

// matrix is the commitment to one unit's wiring.
func (m *Member) matrix(memory *arena.Arena, unit int) *whir.Matrix {
	if unit < len(m.kept) {
		return m.kept[unit]
	}
	l := m.form.times(1).layout(m.form.LogRows)
	matrix := m.columns.from(m.form, unit).matrix(memory, l.matrices[keyMatrix], l.key)
	matrix.Commit(whir.Params{Oracles: []whir.Oracle{{Code: whir.Code{LogRate: m.form.LogRate}}}}, &m.memos[unit])
	return matrix
}

// Units is how many units the member takes.
func (m *Member) Units() int { return len(m.roots) }

// Key pins every unit, their order and their number.
func (m *Member) Key() hash.Digest {
	key := m.form.start()
	for _, root := range slices.Backward(m.roots) {
		key = hash.Sum(key, hash.Exts(root)...)
	}
	return key
}

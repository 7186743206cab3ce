package circuit

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/veil"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// sealShape is the seal's (protocol.md, section 3), but for the opening's grinding.
var sealShape = Shape{Hashes: 4864, Gates: 24 << 10, Opening: whir.Params{LogRows: 14, Hiding: true, Oracles: []whir.Oracle{
	{Code: whir.Code{LogRate: 5, Johnson: 3}, Queries: 36, Strata: 5},
	{Code: whir.Code{LogRate: 7, Johnson: 3}, Fold: 5, Queries: 25, Strata: 4},
}}}

// A rank test of a whole seal would be too large. This one fixes the challenges, takes a proof of one
// witness, and finds masks with which another gives the same extension elements, but for the nodes of
// its own Merkle tree. Each step only shifts some masks by what the earlier ones determine, so the two
// witnesses' proofs have one distribution.
func TestAnotherWitnessExplainsAProofOfTheSealsSize(t *testing.T) {
	c := Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		d := m.InputDigest()
		for range sealShape.Hashes - 16 {
			square := m.MulAdd(d[0], d[0], d[1])
			d = m.Compress(d, machine.Digest{m.Mul(square, d[1]), m.Mul(square, m.Mul(square, d[0]))}, machine.Zero)
		}
		return m.ConstDigest(sealShape.digest())
	})
	witness := func(input []field.Ext) *attempt {
		values, err := c.Run(nil, input)
		if err != nil {
			t.Fatal(err)
		}
		return newAttempt(t, c, sealShape, values)
	}
	first, second := witness(randomExts(3)[:2]), witness(randomExts(2))
	newTranscript = transcript.Oracle(zktest.Programmed).NewProver
	defer func() { newTranscript = transcript.NewProver }()
	key := c.commitWiring(first.memory, sealShape)
	prove := func(a *attempt, m masks) []field.Ext {
		proof, err := key.proveHidden(t.Context(), a.memory, sealShape, a.witness, a.public, m)
		if err != nil {
			t.Fatal(err)
		}
		return proof
	}
	given, m := deriveMasks(first.key, nil, [32]byte{1}), deriveMasks(first.key, nil, [32]byte{1})
	want, s := prove(first, given), first.schedule(t, key, given)
	if err := zktest.CheckProgrammed(want, first.verify); err != nil {
		t.Fatal(err)
	}
	shifts := func() (differences [][]field.Elem) { // of each column of the witness matrix, G and P included
		old := first.columns(given)
		for j, column := range second.columns(m) {
			differences = append(differences, make([]field.Elem, len(column)))
			for i := range column {
				differences[j][i] = column[i].Sub(old[j][i])
			}
		}
		return differences
	}
	// G takes up any change to f, which is the fold of all the columns.
	keepFold := func() {
		d, g := shifts(), m.Mask[len(m.Mask)-4:]
		scale := s.fold[len(s.fold)-2].Inv()
		for i := range g[0] {
			var change field.Ext
			for j, weight := range s.fold {
				change = change.Add(weight.Mul(field.Ext{d[4*j][i], d[4*j+1][i], d[4*j+2][i], d[4*j+3][i]}))
			}
			for limb, e := range change.Mul(scale) {
				g[limb][i] = g[limb][i].Sub(e)
			}
		}
	}
	keepFold()

	// B is affine in the first dummy, and then A in the second.
	for i, at := range []int{s.ends + 1, s.ends} {
		before := prove(second, m)[at]
		m.dummies[i] = m.dummies[i].Add(field.ExtOne)
		after := prove(second, m)[at]
		m.dummies[i] = m.dummies[i].Add(want[at].Sub(after).Mul(after.Sub(before).Inv()))
	}

	// The pads take up the secrets' changes, and the last four extension elements of P keep its values at z.
	got := prove(second, m)
	for i, at := range s.padded {
		for limb, e := range want[at].Sub(got[at]) {
			m.Pads[limb][i] = m.Pads[limb][i].Add(e)
		}
	}
	eq, d := poly.Eq(s.z), shifts()
	spare := make([][]field.Elem, 4)
	for k := range spare {
		for _, weight := range eq[len(eq)-4:] {
			spare[k] = append(spare[k], weight[k])
		}
	}
	for limb, pads := range m.Pads {
		change := field.DotBase(poly.EqVec(s.z), d[len(d)-4+limb])
		cancel(pads[len(pads)-4:], spare, change[:])
	}
	keepFold()

	// The top coefficients keep the opened rows.
	powers := make([][]field.Elem, len(s.queries))
	for q, x := range s.queries {
		for k := range s.queries {
			powers[q] = append(powers[q], x.Exp(uint64(len(eq)+k)))
		}
	}
	for j, column := range shifts() {
		changes := make([]field.Elem, len(s.queries))
		for q, x := range s.queries {
			for _, e := range slices.Backward(column) {
				changes[q] = changes[q].Mul(x).Add(e)
			}
		}
		cancel(m.Top[j], powers, changes)
	}

	differ := 0
	for i, ext := range prove(second, m) {
		if ext != want[i] {
			differ++
		}
	}
	if differ != 2*s.nodes {
		t.Errorf("%d of %d elements differ, and the tree's nodes are %d of them", differ, len(want), 2*s.nodes)
	}
}

// cancel changes x so that matrix·x falls by the given amounts. It is Gaussian elimination, without pivoting.
func cancel(x []field.Elem, matrix [][]field.Elem, amounts []field.Elem) {
	rows := make([][]field.Elem, len(x))
	for i := range rows {
		rows[i] = append(slices.Clone(matrix[i]), amounts[i])
	}
	for i, pivot := range rows {
		for k, row := range rows {
			factor := row[i].Mul(pivot[i].Inv())
			for j := 0; j < len(row) && k != i; j++ {
				row[j] = row[j].Sub(factor.Mul(pivot[j]))
			}
		}
	}
	for i, row := range rows {
		x[i] = x[i].Sub(row[len(x)].Mul(row[i].Inv()))
	}
}

// columns lays out the witness matrix as in protocol.md, sections 6 and 7.2.
func (a *attempt) columns(m masks) (columns [][]field.Elem) {
	s, h := a.key.Shape, a.key.Opening.LogRows
	committed := s.commitments(a.witness)
	for table, ref := range s.layout(h).witness {
		bits := min(h, poly.Vars(ref.Inner))
		tiles := func(n, bits int) int { return (n-1)>>bits + 1 }
		for tiles(ref.Inner, bits)*tiles(ref.Outer, h-bits) != ref.Columns() {
			bits--
		}
		block := make([][]field.Elem, ref.Columns())
		for i := range block {
			block[i] = make([]field.Elem, 1<<h)
		}
		for o, line := range committed[table] {
			for i, e := range line[:ref.Inner] {
				block[o>>(h-bits)*tiles(ref.Inner, bits)+i>>bits][(o<<bits+i%(1<<bits))%(1<<h)] = e
			}
		}
		columns = append(columns, block...)
	}
	return slices.Concat(columns, m.Mask, m.Pads)
}

// A schedule is what the programmed hash makes the same in every proof.
type schedule struct {
	z       []field.Ext
	fold    []field.Ext  // of each extension element of the witness matrix, with ε for P
	queries []field.Elem // the points of the first oracle's
	padded  []int        // the place in a proof of each padded extension element
	ends    int          // and of A, which B follows
	nodes   int          // of the witness's tree, that a proof has
}

// schedule proves as far as the settling, and draws the later challenges as the specification says.
func (a *attempt) schedule(t *testing.T, key provingKey, m masks) (s schedule) {
	shape, h, first := a.key.Shape, a.key.Opening.LogRows, a.key.Opening.Oracles[0]
	tr, opening, err := key.reduce(t.Context(), a.memory, shape, nil, a.witness, a.public, &m.Masks)
	if err != nil {
		t.Fatal(err)
	}
	ahead := *tr
	send := func(n int) { ahead.SendClear(make([]field.Ext, n)...) }
	ahead.Challenge()
	for range h {
		send(2)
		s.z = append(s.z, ahead.Challenge())
	}
	layouts := shape.Layouts(h)
	exts := layouts[keyMatrix].Exts() + layouts[witnessMatrix].Exts() + 1
	send(4 * exts)
	s.fold = poly.Eq(ahead.Challenges(poly.Vars(exts)))[layouts[keyMatrix].Exts():exts]

	opening.Fold(shape.Opening)
	conjugates := len(tr.Proof) - 4
	p := veil.Prover{Transcript: tr, Follower: tr.Follow(), Pads: m.PadExts(), Dummies: m.dummies}
	public := machine.New(p.Follower)
	v := shape.reduceHidden(public, public.ConstDigest(key.Root()), public.ConstDigest(a.public))
	p.Verifier, p.Tape = v.t, v.tape
	secrets := len(p.Settle())
	s.ends = len(tr.Proof) - 2
	for at := s.ends - secrets - 4; at < s.ends; at++ {
		if at < conjugates || at >= conjugates+4 {
			s.padded = append(s.padded, at)
		}
	}

	ahead = *tr
	send(5)
	s.fold = append(s.fold, ahead.Challenge())
	send(first.Queries + 2)
	ahead.Challenges(h)
	send(1)
	height, lows := h+first.LogRate, make([]int, first.Queries)
	for q := range lows {
		lows[q] = height - min(first.Strata, poly.Vars(first.Queries^q+1)-1)
	}
	s.nodes = 1 + 1<<first.Strata
	for q, index := range ahead.Indices(lows) {
		x, row := field.One, q%(1<<(height-lows[q]))<<lows[q]+index
		for k := range height {
			if row>>k&1 == 1 {
				x = x.Mul(field.RootOfUnity(k + 1))
			}
		}
		s.queries, s.nodes = append(s.queries, x), s.nodes+lows[q]
	}
	return s
}

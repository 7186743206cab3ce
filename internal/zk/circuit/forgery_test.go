package circuit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// An attempt is a prover's whole state, for a forger to change as it likes.
type attempt struct {
	*Circuit
	key     Key
	memory  *arena.Arena
	feeds   []Fed
	witness trace
	public  hash.Digest
	// meddle runs once the witness is committed and the bus's challenges are known.
	meddle func(alpha field.Ext, lists []logup.List)
}

func newAttempt(t *testing.T, c *Circuit, s Shape, values []field.Ext) *attempt {
	a := &attempt{Circuit: c, key: c.Key(s), memory: new(arena.Arena), public: c.public(values)}
	t.Cleanup(a.memory.Release)
	a.witness = c.witness(a.memory, s, values)
	return a
}

func (a *attempt) proof(t *testing.T) []field.Ext {
	if a.meddle != nil {
		defer func() { proveSums = logup.Prove }()
		proveSums = func(t *transcript.Prover, alpha field.Ext, lists []logup.List) [][]field.Ext {
			a.meddle(alpha, lists)
			return logup.Prove(t, alpha, lists)
		}
	}
	proof, err := a.prove(t.Context(), a.memory, a.key.Shape, a.feeds, a.witness, a.public)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func (a *attempt) verify(m *machine.Machine) {
	var roots []machine.Digest
	for _, part := range a.feeds {
		roots = append(roots, m.ConstDigest(part.Matrix.Root()))
	}
	a.key.Verify(m, m.ConstDigest(a.public), roots...)
}

func (a *attempt) expect(t *testing.T, reason error) {
	t.Helper()
	a.expectOf(t, a.proof(t), reason)
}

func (a *attempt) expectOf(t *testing.T, proof []field.Ext, reason error) {
	t.Helper()
	if a.key.Opening.Hiding && reason != nil {
		reason = whir.ErrFinal // where every assertion about secrets ends up
	}
	zktest.Verdict(t, reason, proof, a.verify)
}

// A cheat runs a circuit with some wires of its own choosing. All that follows from
// them is computed honestly, so that only one row or one assertion is at fault.
type cheat struct {
	*machine.Native
	forged map[machine.Wire]field.Ext
}

func (c cheat) forge(w machine.Wire) machine.Wire {
	if value, ok := c.forged[w]; ok {
		c.Values[w] = value
	}
	return w
}

func (c cheat) Hint(h machine.Hint, a machine.Wire) machine.Wire { return c.forge(c.Native.Hint(h, a)) }

func (c cheat) Gate(k field.Ext, x, y, z machine.Wire) machine.Wire {
	return c.forge(c.Native.Gate(k, x, y, z))
}

func (c cheat) Compress(left, right machine.Digest, swap machine.Wire) machine.Digest {
	d := c.Native.Compress(left, right, swap)
	return machine.Digest{c.forge(d[0]), c.forge(d[1])}
}

func (c cheat) Absorb(state machine.Digest, block machine.Block) machine.Digest {
	d := c.Native.Absorb(state, block)
	return machine.Digest{c.forge(d[0]), c.forge(d[1])}
}

func (c *Circuit) runForged(input []field.Ext, forged map[machine.Wire]field.Ext) ([]field.Ext, error) {
	n := machine.NewNative(input, c.wires)
	c.replay(cheat{n, forged})
	return n.Values, n.Err()
}

// refuseBothWays tries both things that a prover can do about a failed assertion: keep
// every row right and let the bus disagree, or make the bus agree and break some rows.
func refuseBothWays(t *testing.T, c *Circuit, values []field.Ext) {
	t.Helper()
	newAttempt(t, c, fit(c), values).expect(t, ErrBus)

	agreed, first := slices.Clone(values), map[int32]field.Ext{}
	for w, address := range c.addresses(new(arena.Arena)) {
		if _, ok := first[address]; !ok {
			first[address] = values[w]
		}
		agreed[w] = first[address]
	}
	newAttempt(t, c, fit(c), agreed).expect(t, air.ErrConstraint)
}

func TestTrap7DishonestHints(t *testing.T) {
	var bits, quotient machine.Wire // the first bit, and what follows the inverse
	c := Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		a, b := m.Input(), m.Input()
		bits, quotient = m.LowBits(a, 0)[0], m.Div(a, b)
		return m.Compress(machine.Digest{a, b}, machine.Digest{quotient, quotient}, bits)
	})
	// A bit is followed by its square and a sum, and each top bit but the first by a product too.
	spell := func(n uint32) map[machine.Wire]field.Ext {
		forged, w := map[machine.Wire]field.Ext{}, bits
		for i := range 31 {
			forged[w] = zktest.Int(int(n >> i & 1))
			w += machine.Wire(3 + i/(field.TwoAdicity+1))
		}
		return forged
	}
	x := field.Ext{0, field.One}
	for name, f := range map[string]struct {
		a, b   int
		forged map[machine.Wire]field.Ext
		want   error
	}{
		"the bits of the value plus P": {4, 1, spell(4 + field.P), machine.ErrBits},
		"another value's bits":         {4, 1, spell(5), machine.ErrBits},
		"a bit of two":                 {4, 1, map[machine.Wire]field.Ext{bits + 3: zktest.Int(2), bits + 6: {}}, machine.ErrBit},
		"upper limbs that cancel":      {0, 1, map[machine.Wire]field.Ext{bits + 3: x.Add(x), bits + 6: x.Neg()}, machine.ErrBit},
		"zero over zero":               {0, 0, map[machine.Wire]field.Ext{quotient - 2: x}, machine.ErrDivision},
		"a false inverse":              {4, 2, map[machine.Wire]field.Ext{quotient - 2: x}, machine.ErrDivision},
	} {
		t.Run(name, func(t *testing.T) {
			values, err := c.runForged([]field.Ext{zktest.Int(f.a), zktest.Int(f.b)}, f.forged)
			if err != f.want {
				t.Fatal(err)
			}
			refuseBothWays(t, c, values)
		})
	}
}

// A bad proof can't be laundered by verifying it in a circuit.
func TestARecursiveVerifierRefuses(t *testing.T) {
	inner := Shape{}.Record(sample)
	values, _ := inner.Run(nil, zktest.Exts(1, 3))
	forged := newAttempt(t, inner, fit(inner), values)
	outer := Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		public := m.InputDigest()
		forged.key.Verify(m, public)
		return public
	})
	values, err := outer.Run(nil, append(hash.Exts(forged.public), forged.proof(t)...))
	if err != ErrBus {
		t.Fatal(err)
	}
	refuseBothWays(t, outer, values)
}

// oneOfEach has one gate and one hash of each width, and asserts nothing. Its input is two
// digests, a block and the swap. It returns their results too, by table.
func oneOfEach() (c *Circuit, results [len(tables)][]machine.Wire) {
	c = Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		left, right := m.InputDigest(), m.InputDigest()
		block, swap := machine.Block{m.Input(), m.Input(), m.Input(), m.Input()}, m.Input()
		gate := m.Gate(zktest.Exts(9, 1)[0], left[0], left[1], swap)
		digest := m.Compress(machine.Digest{gate, left[1]}, right, swap)
		wide := m.Absorb(digest, block)
		results[gates], results[hashes], results[wides] = []machine.Wire{gate}, digest[:], wide[:]
		return wide
	})
	return c, results
}

func withSwap(swap field.Ext) []field.Ext { return append(zktest.Exts(1, 8), swap) }

func TestEveryLimbOfAResultIsConstrained(t *testing.T) {
	c, results := oneOfEach()
	honest, _ := c.Run(nil, withSwap(field.ExtOne))
	newAttempt(t, c, fit(c), honest).expect(t, nil)
	for _, w := range slices.Concat(results[:]...) {
		for limb := range 4 {
			wrong := honest[w]
			wrong[limb] = wrong[limb].Add(field.One)
			values, _ := c.runForged(withSwap(field.ExtOne), map[machine.Wire]field.Ext{w: wrong})
			newAttempt(t, c, fit(c), values).expect(t, air.ErrConstraint)
		}
	}
}

// permutations is that of each table of hashes.
var permutations = map[int]*poseidon2.Instance{hashes: poseidon2.Narrow, wides: poseidon2.Wide}

// compress is p.Compress as a row of a table has it, with one added to the input of the
// S-box numbered wrong. It returns the inputs of all of them too.
func compress(p *poseidon2.Instance, values []field.Ext, row []machine.Wire, wrong int) (out []field.Ext, sboxes []field.Elem) {
	var state []field.Elem
	for _, w := range row[:p.Width/4] {
		state = append(state, values[w][:]...)
	}
	for i := 0; p.Width == poseidon2.NarrowWidth && i < 8; i++ {
		// The table defines in from the state. This inverts that for any swap, and is the swap itself for a bit.
		swap := values[row[6]][0]
		exchange := state[8+i].Sub(state[i]).Mul(swap).Mul(swap.Add(swap).Sub(field.One).Inv())
		state[i], state[8+i] = state[i].Add(exchange), state[8+i].Sub(exchange)
	}
	in := slices.Clone(state)
	sbox := func(i int, constant field.Elem) {
		x := state[i].Add(constant)
		if len(sboxes) == wrong {
			x = x.Add(field.One)
		}
		sboxes, state[i] = append(sboxes, x), x.Exp(3)
	}
	poseidon2.External(state)
	for r, constants := range p.Full {
		for i := 0; r == poseidon2.FullRounds/2 && i < len(p.Partial); i++ {
			sbox(0, p.Partial[i])
			p.Internal(state)
		}
		for i, constant := range constants {
			sbox(i, constant)
		}
		poseidon2.External(state)
	}
	return []field.Ext{field.Ext(state[:4]).Add(field.Ext(in[:4])), field.Ext(state[4:8]).Add(field.Ext(in[4:8]))}, sboxes
}

// forgeRow proves oneOfEach with the hash that compress makes in one of its tables.
func forgeRow(t *testing.T, table int, p *poseidon2.Instance, swap field.Ext, wrong int) *attempt {
	c, results := oneOfEach()
	values, _ := c.Run(nil, withSwap(swap))
	out, sboxes := compress(p, values, c.row(table, 0), wrong)
	values, _ = c.runForged(withSwap(swap), map[machine.Wire]field.Ext{results[table][0]: out[0], results[table][1]: out[1]})
	a := newAttempt(t, c, fit(c), values)
	for i, x := range sboxes {
		a.witness[table][tables[table].witness-len(sboxes)+i][0] = x
	}
	return a
}

func forgeHash(t *testing.T, swap field.Ext, wrong int) *attempt {
	return forgeRow(t, hashes, poseidon2.Narrow, swap, wrong)
}

const noSBox = -1

func TestEverySBoxIsConstrained(t *testing.T) {
	for table, p := range permutations {
		forgeRow(t, table, p, field.ExtOne, noSBox).expect(t, nil)
		for i := range p.SBoxes() {
			t.Run(fmt.Sprint(p.Width, ",", i), func(t *testing.T) { forgeRow(t, table, p, zktest.Int(i%2), i).expect(t, air.ErrConstraint) })
		}
	}
}

// A row whose live is zero hashes without round constants, and breaks no constraint.
func TestAHashCannotPassForPadding(t *testing.T) {
	for table, p := range permutations {
		bare := *p
		bare.Partial = make([]field.Elem, len(p.Partial))
		for r := range bare.Full {
			bare.Full[r] = make([]field.Elem, p.Width)
		}
		a := forgeRow(t, table, &bare, field.ExtOne, noSBox)
		a.expect(t, air.ErrConstraint)

		key := a.commitWiring(a.memory, a.key.Shape)
		key.columns[table][tables[table].live()-tables[table].witness][0] = 0
		proof, _ := key.proveAny(t.Context(), a.memory, a.key.Shape, nil, a.witness, a.public)
		a.expectOf(t, proof, ErrColumns)
	}
}

// Without the table, nothing would hold a wide hash's result to its input.
func TestAWideHashNeedsItsTable(t *testing.T) {
	c, _ := oneOfEach()
	s := fit(c)
	if s.Wides = 0; c.Fits(s) {
		t.Error("the circuit fits a shape without one")
	}
}

func TestTrap7ASwapIsABit(t *testing.T) {
	forgeHash(t, zktest.Int(2), noSBox).expect(t, air.ErrConstraint)
	forgeHash(t, field.Ext{field.One, field.One}, noSBox).expect(t, ErrBus)
}

// The forger proves a true statement, and then solves for a false one that adds the
// same fractions to the bus.
func TestTrap2ThePublicInputPrecedesTheChallenges(t *testing.T) {
	c := Shape{}.Record(sample)
	values, _ := c.Run(nil, sampleInput())
	a := newAttempt(t, c, fit(c), values)
	var poles [2]field.Ext // α - β·address
	a.meddle = func(alpha field.Ext, lists []logup.List) {
		for i := range poles {
			poles[i] = alpha.Sub(lists[0].Coefs[0].Mul(zktest.Int(len(machine.Constants) + i)))
		}
	}
	proof, exts := a.proof(t), hash.Exts(a.public)
	chosen := zktest.Int(42)
	rest := poles[0].Sub(exts[0]).Inv().Add(poles[1].Sub(exts[1]).Inv()).Sub(poles[0].Sub(chosen).Inv())
	a.public = hash.FromExts(chosen, poles[1].Sub(rest.Inv()))
	if machine.Check(proof, a.verify) == nil {
		t.Error("accepted")
	}
}

// In ePrint 2025/118 a circuit computes its own proof's challenges. Here it would have
// to do so before its key and its hashes' trace are fixed, or change them afterwards.
func TestTrap10TheKeyAndTheTracePrecedeTheChallenges(t *testing.T) {
	t.Run("key", func(t *testing.T) {
		a := forgeHash(t, field.ExtOne, noSBox)
		proof := a.proof(t)
		// A field that nothing reads but the key's digest.
		a.key.Opening.Oracles = slices.Clone(a.key.Opening.Oracles)
		a.key.Opening.Oracles[0].Fold++
		if machine.Check(proof, a.verify) == nil {
			t.Error("a proof holds under two keys")
		}
		for name, change := range map[string]func(*Key){
			"wides":  func(k *Key) { k.Wides++ },
			"hiding": func(k *Key) { k.Opening.Hiding = !k.Opening.Hiding },
			"wide":   func(k *Key) { k.Opening.Wide = !k.Opening.Wide },
		} {
			other := a.key
			if change(&other); other.digest() == a.key.digest() {
				t.Error("the key's digest leaves out", name)
			}
		}
	})
	t.Run("trace", func(t *testing.T) {
		for table := range tables {
			a := forgeHash(t, field.ExtOne, noSBox)
			cell := &a.witness[table][slices.Max(tables[table].committed())][0]
			late := *cell
			*cell, a.meddle = late.Add(field.One), func(field.Ext, []logup.List) { *cell = late }
			a.expect(t, ErrColumns)
		}
	})
	t.Run("order", func(t *testing.T) {
		a := forgeHash(t, field.ExtOne, noSBox)
		b := zktest.Bind(a.proof(t), a.verify)
		const known = 6 // the extension elements of the shape's digest, the wiring and the statement
		if b.Known != known || b.Loose > 0 || !strings.HasSuffix(b.Order[0], "the key and the statement") || !strings.HasPrefix(b.Order[1], "absorb") {
			t.Error(b)
		}
	})
}

// A row of padding may hold any valid gate, and still says nothing on the bus.
func TestTrap6PaddingRowsSendNothing(t *testing.T) {
	c := Shape{}.Record(sample)
	s := fit(c)
	s.Gates, s.Wides = s.Gates+3, s.Wides+1
	for want, input := range map[error][]field.Ext{nil: sampleInput(), ErrBus: zktest.Exts(1, 3)} {
		values, _ := c.Run(nil, input)
		a := newAttempt(t, c, s, values)
		for i, w := range input {
			for limb, e := range w {
				a.witness[gates][gateC+limb][len(c.gates)+i], a.witness[gates][gateOut+limb][len(c.gates)+i] = e, e
			}
		}
		a.expect(t, want)
	}
}

// Every row is right and the bus balances, but it is not these rows that are on it.
func TestTheBusCarriesTheTablesCells(t *testing.T) {
	c := Shape{}.Record(sample)
	honest, _ := c.Run(nil, sampleInput())
	wrong, _ := c.Run(nil, zktest.Exts(1, 3))
	a, other := newAttempt(t, c, fit(c), wrong), newAttempt(t, c, fit(c), honest)
	a.public = other.public
	a.meddle = func(_ field.Ext, lists []logup.List) {
		for i, table := range tables {
			for _, cell := range table.cells {
				for limb, column := range cell {
					lists[0].Columns[1+limb] = logup.Elems(other.witness[i][column])
				}
				lists = lists[1:]
			}
		}
	}
	a.expect(t, air.ErrConstraint)
}

func TestTrap6TheBusCannotWrap(t *testing.T) {
	s := fit(Shape{}.Record(sample))
	s.Gates = 1 << 29
	if _, err := s.Profile(); err != logup.ErrTooMany {
		t.Error(err)
	}
}

// The S-boxes and the result are those of a true hash, but of other extension elements than the bus has.
func TestAHashIsOfTheElementsOnTheBus(t *testing.T) {
	c, _ := oneOfEach()
	for swap := range 2 {
		values, _ := c.Run(nil, withSwap(zktest.Int(swap)))
		for table, p := range permutations {
			for limb := range p.Rate() {
				a := newAttempt(t, c, fit(c), values)
				cell := &a.witness[table][8+limb][0] // of an extension element that nothing else reads
				*cell = cell.Add(field.One)
				a.expect(t, air.ErrConstraint)
			}
		}
	}
}

// No hash may be computed outside the commitment, where a witness could hash its own root.
func TestTrap10AtMostThreeRoundsInARowAreNotCommitted(t *testing.T) {
	for table, p := range permutations {
		first, half := tables[table].witness-p.SBoxes(), poseidon2.FullRounds/2*p.Width
		var want []int
		if table == hashes {
			want = append(want, hashSwap)
		}
		for i := range p.SBoxes() {
			if i < p.Width || half <= i && i < half+len(p.Partial)+p.Width {
				want = append(want, first+i)
			}
		}
		if committed := tables[table].committed(); !slices.Equal(committed, want) {
			t.Error(committed)
		}
	}
}

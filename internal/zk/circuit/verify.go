package circuit

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

var (
	// ErrBus rejects a run in which a wire has two values. That is also how a
	// failed assertion, or another public input, shows.
	ErrBus = errors.New("the circuit's wires do not agree")
	// ErrColumns rejects a table other than the committed one.
	ErrColumns = errors.New("a table's columns are not the committed ones")
)

// Verify checks a proof that the circuit with this key ran to the public digest
// (protocol.md, section 7.1). fed is the commitments to its feeds.
func (k Key) Verify(m *machine.Machine, public machine.Digest, fed ...machine.Digest) {
	k.VerifyWiring(m, m.ConstDigest(k.Wiring), public, fed...)
}

// VerifyWiring is Key.Verify for a wiring that is no constant (protocol.md, section 7.1). Any
// statement has a proof under some wiring, so the caller must make the wiring part of its own
// statement.
func (s Shape) VerifyWiring(m *machine.Machine, wiring, public machine.Digest, fed ...machine.Digest) {
	if s.Opening.Hiding {
		s.verifyHidden(m, wiring, public)
		return
	}
	t, opening := s.start(m, wiring, public, fed...)
	s.reduce(t, opening, public)
	opening.Open(s.Opening)
}

// start binds a transcript to the key and the statement, and reads the witness's commitment
// (protocol.md, section 7.1, step 1).
func (s Shape) start(m *machine.Machine, wiring, public machine.Digest, fed ...machine.Digest) (*transcript.Verifier, *whir.Verifier) {
	t := transcript.NewVerifier(m, slices.Concat([]machine.Digest{m.ConstDigest(s.digest()), wiring, public}, fed)...)
	roots := append([]machine.Digest{keyMatrix: wiring, witnessMatrix: t.ReadDigest()}, fed...)
	return t, whir.NewVerifier(t, roots, s.Layouts(s.Opening.LogRows))
}

// reduce checks the bus and the tables, and leaves its claims about the matrices to the opening
// (protocol.md, section 7.1).
func (s Shape) reduce(t *transcript.Verifier, opening *whir.Verifier, public machine.Digest) {
	l := s.layout(s.Opening.LogRows)

	// The bus. The verifier itself adds the fractions of the public wires.
	t.Grind(s.busGrind())
	alpha, beta := t.Challenge(), t.Challenge()
	coefs := []machine.Wire{beta}
	for limb := range 4 {
		coefs = append(coefs, t.Basis(limb))
	}
	results := logup.Verify(t, alpha, s.lists())
	bus := machine.Zero
	for address, w := range [publicWires]machine.Wire{machine.Zero, machine.One, machine.Ones, public[0], public[1]} {
		bus = t.Add(bus, t.Div(machine.One, t.Sub(alpha, t.MulAdd(beta, t.Int(address), w))))
	}

	// The tables, with what the bus left to check of them. A table's lists have
	// one shape, so they end at one point, which serves the constraints too.
	for i, table := range s.tables() {
		var linears []air.Linear[machine.Wire]
		var claimed []machine.Wire
		for cell, r := range results[:len(table.cells)] {
			bus = t.Add(bus, r.Sum)
			linears, claimed = append(linears, cellLinears(table, cell, coefs)...), append(claimed, r.Fingerprint, r.Weight)
		}
		point, columns := table.air().Verify(t, results[0].Point, linears, claimed)
		for _, ref := range []whir.Ref{l.witness[i], l.key[i]} {
			which := t.Challenges(poly.Vars(ref.Outer))
			t.AssertEqual(opening.Evaluate(ref, point, which), t.Evaluate(columns[:ref.Outer], which), ErrColumns)
			columns = columns[ref.Outer:]
		}
		results = results[len(table.cells):]
	}
	bus = t.Add(bus, verifyFeeds(t, opening, s.Feeds, l, beta, results))
	t.AssertEqual(bus, machine.Zero, ErrBus)
}

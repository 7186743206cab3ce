package slice

import (
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// Slices with the same ops can share a verifier if their Shapes are padded alike.
// Padding is committed as zeros, but never looked up: the true lengths of the lists
// are part of the key, and the verifier has them on wires.

// Sizes is, for each op, its width and then the rows of its tables.
func (s Shape) Sizes() (sizes []int) {
	for _, op := range s.Ops {
		sizes = append(append(sizes, op.Out.Width), op.Tables...)
	}
	return sizes
}

// An Identity is all that tells apart the keys of one Shape.
type Identity struct {
	Digest, Weights machine.Digest
	Sizes           []machine.Wire
}

// Identity puts the key's on a machine, as constants.
func (k Key) Identity(m *machine.Machine) Identity {
	id := Identity{Digest: m.ConstDigest(k.digest()), Weights: m.ConstDigest(k.Weights)}
	sizes := k.Live
	if sizes == nil {
		sizes = k.Sizes()
	}
	for _, n := range sizes {
		id.Sizes = append(id.Sizes, m.Int(n))
	}
	return id
}

// ReadIdentity takes an Identity's Words from the prover.
func (s Shape) ReadIdentity(m *machine.Machine) Identity {
	id := Identity{Digest: m.InputDigest(), Weights: m.InputDigest()}
	for range s.Sizes() {
		id.Sizes = append(id.Sizes, m.Input())
	}
	return id
}

// Words lists an Identity's wires.
func (id Identity) Words() []machine.Wire {
	return append(machine.Words(id.Digest, id.Weights), id.Sizes...)
}

// below is machine's Below and IndexBelow for an n, at most 2^len(point), on a wire.
func below(m *machine.Machine, n machine.Wire, point []machine.Wire) (below, index machine.Wire) {
	bits := m.LowBits(n, 0)
	below, index = machine.Zero, machine.Zero
	whole := machine.Zero // the extension of i, on the bits so far
	for j, r := range point {
		upper := m.MulAdd(m.Int(1<<j), below, index)
		index = m.Lerp(m.SubMul(index, index, r), m.Lerp(whole, upper, r), bits[j])
		below = m.Lerp(m.SubMul(below, below, r), m.Lerp(machine.One, below, r), bits[j])
		whole = m.MulAdd(m.Int(1<<j), r, whole)
	}
	full := bits[len(point)]
	return m.Add(below, full), m.MulAdd(full, whole, index)
}

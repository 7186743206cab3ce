// Package seal proves in zero knowledge that a stack verifies (docs/reference/protocol.md, section 9).
//
// It promises that a seal verifies with a member's path only if that member ran in the stack, and that a seal
// and any of its paths show nothing of the other members but the stack's size. It imports the rest of zk.
package seal

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A Kind is a size of stack, and the key of its seals. It must be the verifier's own, and never come from a receipt.
type Kind struct {
	Stack circuit.Stack
	Key   circuit.Key
	// SealBytes is the length of every seal of the kind. No check depends on it.
	SealBytes int
	// Number is what a receipt calls it.
	Number int
}

// Height is that of the tree over the stack leaves.
func (k Kind) Height() int { return poly.Vars(k.Stack.Units) }

// Bits is the level of the weakest round of the stack and of its seal.
func (k Kind) Bits() float64 {
	profile, err := k.Key.Profile()
	if err != nil {
		return 0
	}
	return min(k.Stack.Bits(), profile.Bits())
}

// A Path leads from one member to its seal's public digest.
type Path struct {
	Place    int
	Nonce    hash.Digest
	Siblings []hash.Digest // lowest first
}

// ErrPath rejects a path that is not one of the kind's tree. A leaf could otherwise pass for an inner node.
var ErrPath = errors.New("the path does not fit the seal's kind")

// Public is the digest for which the kind's Key must verify a seal, if that is to vouch for the member with this key and
// statement (protocol.md, section 9).
func (k Kind) Public(m *machine.Machine, key, statement machine.Digest, path Path) machine.Digest {
	if len(path.Siblings) != k.Height() || uint(path.Place)>>k.Height() != 0 {
		m.AssertEqual(machine.Zero, machine.One, ErrPath)
	}
	node := leaf(m, circuit.MemberDigest(m, key, statement), m.ConstDigest(path.Nonce))
	for i, sibling := range path.Siblings {
		node = m.Compress(node, m.ConstDigest(sibling), m.Int(path.Place>>i&1))
	}
	return public(m, node)
}

// leaf hides a member from whoever sees it as a sibling (protocol.md, section 9).
func leaf(m *machine.Machine, member, nonce machine.Digest) machine.Digest {
	return m.Sum(hash.IV(hash.StackLeaf, 2), machine.Exts(member, nonce)...)
}

// public is a seal's public digest (protocol.md, section 9).
func public(m *machine.Machine, root machine.Digest) machine.Digest {
	return m.Sum(hash.IV(hash.Seal, 2), root[:]...)
}

// Record returns the circuit of a stack's seals. Its input is the stack, and then what leaves reads.
func Record(s circuit.Stack) *circuit.Circuit {
	return circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		return public(m, merkle.Root(m, leaves(m, s.Verify(m))))
	})
}

// leaves reads a nonce and a unit's number for each place (protocol.md, section 9). Every leaf is computed from
// some unit, so a sealer has none to fill as it likes. Any place may have any unit, so places say nothing of the order.
func leaves(m *machine.Machine, members []machine.Digest) []machine.Digest {
	var halves [2][]machine.Wire
	for _, member := range members {
		halves[0], halves[1] = append(halves[0], member[0]), append(halves[1], member[1])
	}
	height := poly.Vars(len(members))
	leaves := make([]machine.Digest, 1<<height)
	for place := range leaves {
		nonce, bits := m.InputDigest(), make([]machine.Wire, height)
		for i := range bits {
			// Other numbers would mix the members into any digest at all.
			bits[i] = m.Input()
			m.AssertEqual(m.Mul(bits[i], bits[i]), bits[i], machine.ErrBit)
		}
		leaves[place] = leaf(m, machine.Digest{m.Evaluate(halves[0], bits), m.Evaluate(halves[1], bits)}, nonce)
	}
	return leaves
}

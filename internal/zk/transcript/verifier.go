package transcript

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// ErrWork rejects a nonce that fails its proof of work. The security level counts the bits of
// that work.
var ErrWork = errors.New("a proof of work is missing")

// A Verifier reads a proof, step for step as a Prover wrote it.
type Verifier struct {
	*machine.Machine
	// Wide takes long messages in with the wide permutation, which is cheaper. No challenge and no grinding may ever come from
	// that permutation: a prover chooses 16 of its 24 inputs, and known attacks then steer one or two outputs faster than brute force.
	Wide bool

	unpad   func(machine.Wire) machine.Wire
	state   machine.Digest
	pending []machine.Wire
	unused  []machine.Wire
}

// NewVerifier starts a transcript that is bound to the given digests (protocol.md, section 4).
func NewVerifier(m *machine.Machine, bound ...machine.Digest) *Verifier {
	t := &Verifier{Machine: m, state: m.ConstDigest(hash.IV(hash.Transcript, len(bound)))}
	t.absorb(machine.Exts(bound...))
	return t
}

// absorb adds elements to the pending ones, and steps at every second one. A wide transcript waits for a fifth one, and
// then takes four in (protocol.md, section 4).
func (t *Verifier) absorb(exts []machine.Wire) {
	for _, w := range exts {
		if len(t.pending) == hash.BlockExts {
			t.state, t.pending = t.Absorb(t.state, machine.Block(t.pending)), t.pending[:0]
		}
		if t.pending = append(t.pending, w); len(t.pending) == 2 && !t.Wide {
			t.step()
		}
	}
}

// step compresses the pending extension elements into the state (protocol.md, section 4).
func (t *Verifier) step() {
	for i := 0; i == 0 || i < len(t.pending); i += 2 {
		block := machine.Digest{machine.Zero, machine.Zero}
		copy(block[:], t.pending[i:])
		t.state = t.Compress(t.state, block, machine.Zero)
	}
	t.pending, t.unused = t.pending[:0], machine.Exts(t.state)
}

// Unpad makes Read return what f makes of each extension element, until it is called with nil
// (protocol.md, section 7.2).
func (t *Verifier) Unpad(f func(padded machine.Wire) machine.Wire) { t.unpad = f }

// Padded reports whether Read returns what Unpad's function makes (protocol.md, section 7.2).
func (t *Verifier) Padded() bool { return t.unpad != nil }

// Read takes n extension elements that the prover sent (protocol.md, section 4).
func (t *Verifier) Read(n int) []machine.Wire {
	exts := t.ReadClear(n)
	if t.unpad != nil {
		for i, w := range exts {
			exts[i] = t.unpad(w)
		}
	}
	return exts
}

// ReadClear is Read, but returns the elements as they are in the proof (protocol.md, section 7.2).
func (t *Verifier) ReadClear(n int) []machine.Wire {
	exts := t.Opened(n)
	t.absorb(exts)
	return exts
}

// ReadDigest takes a digest that the prover sent (protocol.md, section 4).
func (t *Verifier) ReadDigest() machine.Digest { return machine.Digest(t.Read(2)) }

// Opened takes n extension elements without absorbing them (protocol.md, section 4). The caller must
// check them against a commitment.
func (t *Verifier) Opened(n int) []machine.Wire {
	exts := make([]machine.Wire, n)
	for i := range exts {
		exts[i] = t.Input()
	}
	return exts
}

// Challenge draws an extension element (protocol.md, section 4).
func (t *Verifier) Challenge() machine.Wire {
	if len(t.pending) > 0 || len(t.unused) == 0 {
		t.step()
	}
	c := t.unused[0]
	t.unused = t.unused[1:]
	return c
}

// Challenges draws n extension elements (protocol.md, section 4).
func (t *Verifier) Challenges(n int) []machine.Wire {
	c := make([]machine.Wire, n)
	for i := range c {
		c[i] = t.Challenge()
	}
	return c
}

// Grind checks the prover's proof of work (protocol.md, section 4).
func (t *Verifier) Grind(bits int) {
	if bits == 0 {
		return
	}
	if len(t.pending) > 0 {
		t.step()
	}
	t.ReadClear(1)
	for _, bit := range t.LowBits(t.Challenge(), 0)[:bits] {
		t.AssertEqual(bit, machine.Zero, ErrWork)
	}
}

// Indices draws numbers of the given numbers of bits, each as its bits, least first
// (protocol.md, section 4).
func (t *Verifier) Indices(widths []int) [][]machine.Wire {
	var stream []machine.Wire
	var challenge machine.Wire
	indices, limbs := make([][]machine.Wire, len(widths)), 0
	for i, bits := range widths {
		for ; len(stream) < bits; limbs++ {
			if limbs%4 == 0 {
				challenge = t.Challenge()
			}
			stream = append(stream, t.LowBits(challenge, limbs%4)...)
		}
		indices[i], stream = stream[:bits:bits], stream[bits:]
	}
	return indices
}

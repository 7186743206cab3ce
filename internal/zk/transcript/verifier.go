package transcript

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// ErrWork rejects a nonce that did not cost its price. The security level
// counts on that price.
var ErrWork = errors.New("a proof of work is missing")

// A Verifier reads a proof, step for step as a Prover wrote it.
type Verifier struct {
	*machine.Machine

	unpad   func(machine.Wire) machine.Wire
	state   machine.Digest
	pending []machine.Wire
	unused  []machine.Wire
}

// NewVerifier starts a transcript that is bound to the given digests (protocol.md, section 4).
func NewVerifier(m *machine.Machine, bound ...machine.Digest) *Verifier {
	t := &Verifier{Machine: m, state: m.ConstDigest(hash.IV(hash.Transcript, len(bound)))}
	t.absorb(machine.Words(bound...))
	return t
}

// absorb adds words to the pending ones, and steps at every second word (protocol.md, section 4).
func (t *Verifier) absorb(words []machine.Wire) {
	for _, w := range words {
		if t.pending = append(t.pending, w); len(t.pending) == 2 {
			t.step()
		}
	}
}

// step compresses the pending words into the state (protocol.md, section 4).
func (t *Verifier) step() {
	block := machine.Digest{machine.Zero, machine.Zero}
	copy(block[:], t.pending)
	t.state = t.Compress(t.state, block, machine.Zero)
	t.pending, t.unused = t.pending[:0], machine.Words(t.state)
}

// Unpad makes Read return what f makes of each word, until it is called with nil
// (protocol.md, section 7.2).
func (t *Verifier) Unpad(f func(padded machine.Wire) machine.Wire) { t.unpad = f }

// Read takes n words that the prover sent (protocol.md, section 4).
func (t *Verifier) Read(n int) []machine.Wire {
	words := t.ReadClear(n)
	if t.unpad != nil {
		for i, w := range words {
			words[i] = t.unpad(w)
		}
	}
	return words
}

// ReadClear is Read, but returns the words as they are in the proof (protocol.md, section 7.2).
func (t *Verifier) ReadClear(n int) []machine.Wire {
	words := t.Opened(n)
	t.absorb(words)
	return words
}

// ReadDigest takes a digest that the prover sent (protocol.md, section 4).
func (t *Verifier) ReadDigest() machine.Digest { return machine.Digest(t.Read(2)) }

// Opened takes n words without absorbing them (protocol.md, section 4). The caller must check them
// against a commitment.
func (t *Verifier) Opened(n int) []machine.Wire {
	words := make([]machine.Wire, n)
	for i := range words {
		words[i] = t.Input()
	}
	return words
}

// Challenge draws a word (protocol.md, section 4).
func (t *Verifier) Challenge() machine.Wire {
	if len(t.pending) > 0 || len(t.unused) == 0 {
		t.step()
	}
	c := t.unused[0]
	t.unused = t.unused[1:]
	return c
}

// Challenges draws n words (protocol.md, section 4).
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

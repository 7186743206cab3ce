// Package transcript makes the protocols non-interactive, by Fiat-Shamir.
//
// The state is a digest. Extension elements are absorbed by compressing them into it, two at
// a time, and each new state's two elements may serve as challenges. It starts from
// the key and the statement. The key fixes how many elements come when, so the
// sequence needs no framing.
//
// It promises that a Verifier's Read is the only way to a proof's elements, except for Merkle openings,
// which an absorbed root already binds. It imports the packages of zk up to machine.
package transcript

import (
	"math"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

// A Prover writes a proof.
type Prover struct {
	// Proof is every extension element sent so far.
	Proof []field.Ext
	// Pause, unless it is nil, is called before each challenge. No loop of the proof is running then.
	Pause func()
	// Wide takes long messages in with the wide permutation, as a Verifier that is Wide does.
	Wide bool

	oracle  Oracle
	pads    []field.Ext // unused so far, or nil if extension elements are sent in the clear
	state   hash.Digest
	pending []field.Ext // absorbed, and not yet compressed
	unused  []field.Ext // of the state's extension elements, as challenges
}

// NewProver starts a transcript that is bound to the given digests.
func NewProver(bound ...hash.Digest) *Prover { return Oracle(poseidon2.Compress).NewProver(bound...) }

// An Oracle takes a transcript from one state to the next. It is always Compress, except in the
// simulator of a zero-knowledge proof, which may program the hash.
type Oracle func(state, block hash.Digest) hash.Digest

// NewProver starts a transcript with this oracle.
func (o Oracle) NewProver(bound ...hash.Digest) *Prover {
	t := &Prover{oracle: o, state: hash.IV(hash.Transcript, len(bound))}
	t.absorb(hash.Exts(bound...))
	return t
}

// CatchUp puts t in the state of a verifier that has read the whole proof so far, and whose
// wires have the given values. So a prover that runs its own verifier need write only its messages.
func (t *Prover) CatchUp(v *Verifier, values []field.Ext) {
	t.state = hash.FromExts(values[v.state[0]], values[v.state[1]])
	t.Wide, t.pending, t.unused = v.Wide, nil, nil
	for _, w := range v.pending {
		t.pending = append(t.pending, values[w])
	}
	for _, w := range v.unused {
		t.unused = append(t.unused, values[w])
	}
}

func (t *Prover) absorb(exts []field.Ext) {
	for _, w := range exts {
		if len(t.pending) == hash.BlockExts {
			t.state, t.pending = hash.Absorb(t.state, [hash.BlockExts]field.Ext(t.pending)), t.pending[:0]
		}
		if t.pending = append(t.pending, w); len(t.pending) == 2 && !t.Wide {
			t.step()
		}
	}
}

func (t *Prover) step() {
	for i := 0; i == 0 || i < len(t.pending); i += 2 {
		var block [2]field.Ext
		copy(block[:], t.pending[i:])
		t.state = t.oracle(t.state, hash.FromExts(block[0], block[1]))
	}
	t.pending, t.unused = t.pending[:0], hash.Exts(t.state)
}

// Pad makes Send add the next of these pads to each extension element, until it is called with nil.
func (t *Prover) Pad(pads []field.Ext) { t.pads = pads }

// Padded reports whether Send adds pads.
func (t *Prover) Padded() bool { return t.pads != nil }

// Send adds extension elements to the proof, and makes every later challenge depend on them.
func (t *Prover) Send(exts ...field.Ext) {
	if t.pads == nil {
		t.SendClear(exts...)
		return
	}
	for i, w := range exts {
		t.SendClear(w.Add(t.pads[i]))
	}
	t.pads = t.pads[len(exts):]
}

// SendClear is Send for extension elements that are never padded.
func (t *Prover) SendClear(exts ...field.Ext) {
	t.Proof = append(t.Proof, exts...)
	t.absorb(exts)
}

// SendDigest sends a digest's extension elements.
func (t *Prover) SendDigest(d hash.Digest) { t.Send(hash.Exts(d)...) }

// Open adds extension elements to the proof that a commitment already sent binds.
func (t *Prover) Open(exts ...field.Ext) { t.Proof = append(t.Proof, exts...) }

// Challenge draws an extension element.
func (t *Prover) Challenge() field.Ext {
	if t.Pause != nil {
		t.Pause()
	}
	if len(t.pending) > 0 || len(t.unused) == 0 {
		t.step()
	}
	c := t.unused[0]
	t.unused = t.unused[1:]
	return c
}

// Challenges draws n extension elements.
func (t *Prover) Challenges(n int) []field.Ext {
	c := make([]field.Ext, n)
	for i := range c {
		c[i] = t.Challenge()
	}
	return c
}

// Grind makes each attempt at the next challenge cost 2^bits hashes. It sends
// the least nonce after which a challenge starts with that many zero bits.
func (t *Prover) Grind(bits int) {
	if bits == 0 {
		return
	}
	if len(t.pending) > 0 {
		t.step()
	}
	t.SendClear(field.Lift(field.New(leastNonce(t.state, bits))))
	t.Challenge()
}

// leastNonce has each core take the next stride of nonces, until that begins past one that is good.
func leastNonce(state hash.Digest, bits int) uint32 {
	const stride = 1 << 8
	var mu sync.Mutex
	next, least := uint32(0), uint32(math.MaxUint32)
	parallel.For(max(1, min(parallel.Cores(), 1<<bits/(4*stride))), func(int) {
		mu.Lock()
		defer mu.Unlock()
		for next < least {
			start := next
			next += stride
			mu.Unlock()
			nonce, ok := poseidon2.Grind(state, bits, start, start+stride)
			if mu.Lock(); ok {
				least = min(least, nonce)
			}
		}
	})
	return least
}

// Indices draws numbers of the given numbers of bits. The bits are the low 24
// of each limb of as many challenges as it takes.
func (t *Prover) Indices(widths []int) []int {
	var stream []int
	indices := make([]int, len(widths))
	for i, bits := range widths {
		for len(stream) < bits {
			for _, limb := range t.Challenge() {
				for j := range field.TwoAdicity {
					stream = append(stream, int(limb.Uint32()>>j&1))
				}
			}
		}
		for j, bit := range stream[:bits] {
			indices[i] |= bit << j
		}
		stream = stream[bits:]
	}
	return indices
}

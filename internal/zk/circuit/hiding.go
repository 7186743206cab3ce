package circuit

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/veil"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A shape whose opening is hiding has zero-knowledge proofs (docs/reference/protocol.md, section 7.2).
// They are the usual ones, with package veil over all that precedes WHIR. Such a shape has no feeds.

// masks is all the randomness of a zero-knowledge proof.
type masks struct {
	whir.Masks
	dummies [2]field.Ext
}

// ProveHidden runs the program and, if it succeeds, proves that in zero knowledge. The secret
// must be random and known to no verifier. It may be used again, and equal arguments give equal bytes.
func (c *Circuit) ProveHidden(ctx context.Context, s Shape, input []field.Ext, secret [32]byte) ([]field.Ext, error) {
	var memory arena.Arena
	defer memory.Release()
	var key provingKey
	var masks masks
	values, err := c.runBeside(nil, input, func() {
		key = c.commitWiring(&memory, s)
		masks = deriveMasks(Key{s, key.Root()}, input, secret)
	})
	if err != nil {
		return nil, err
	}
	return key.proveHidden(ctx, &memory, s, c.witness(&memory, s, values), c.public(values), masks)
}

// deriveMasks expands the secret and everything else that the proof depends on. Were the key or
// the input left out, two different proofs could share their pads, and their difference would show.
func deriveMasks(k Key, input []field.Ext, secret [32]byte) masks {
	seed := slices.Concat([]byte("sliceproof masks"), secret[:])
	key := hash.SHA256(hash.Encode(hash.Encode(seed, hash.Exts(k.digest(), k.Wiring)...), input...))
	block, _ := aes.NewCipher(key[:]) // fails only for another length
	stream := cipher.NewCTR(block, make([]byte, aes.BlockSize))
	random := func(n int) []field.Elem {
		// By rejection, since reducing modulo P would favour some elements.
		elems := make([]field.Elem, 0, n)
		for len(elems) < n {
			words := make([]byte, 4*(n-len(elems)))
			stream.XORKeyStream(words, words)
			for word := range slices.Chunk(words, 4) {
				if x := binary.LittleEndian.Uint32(word) >> 1; x < field.P {
					elems = append(elems, field.New(x))
				}
			}
		}
		return elems
	}
	return masks{
		whir.NewMasks(k.Layouts(k.Opening.LogRows)[witnessMatrix], k.Opening, random),
		[2]field.Ext{field.Ext(random(4)), field.Ext(random(4))},
	}
}

func (key provingKey) proveHidden(ctx context.Context, memory *arena.Arena, s Shape, witness trace, public hash.Digest, masks masks) ([]field.Ext, error) {
	if !s.Opening.Hiding {
		panic("circuit: the shape's opening is not hiding")
	}
	t, opening, err := key.reduce(ctx, memory, s, nil, witness, public, &masks.Masks)
	if err != nil {
		return nil, err
	}
	fold := opening.Fold(s.Opening)

	p := veil.Prover{Transcript: t, Follower: t.Follow(), Pads: masks.PadExts(), Dummies: masks.dummies}
	m := machine.New(p.Follower)
	v := s.reduceHidden(m, m.ConstDigest(key.Root()), m.ConstDigest(public))
	p.Verifier, p.Tape = v.t, v.tape

	opening.OpenHidden(s.Opening, fold, p.Settle())
	return t.Proof, ctx.Err()
}

// A hiddenVerifier has recorded every assertion about secrets, and checked none.
type hiddenVerifier struct {
	t       *transcript.Verifier
	tape    *veil.Tape
	opening *whir.Verifier
	fold    whir.VerifierFold
}

// reduceHidden runs the usual verifier on a padded proof, and records its assertions on a tape
// (protocol.md, section 7.2).
func (s Shape) reduceHidden(m *machine.Machine, wiring, public machine.Digest) hiddenVerifier {
	t, opening := s.start(m, wiring, public)
	tape := veil.Start(t)
	s.reduce(t, opening, public)
	return hiddenVerifier{t, tape, opening, opening.Fold(s.Opening)}
}

// verifyHidden checks a zero-knowledge proof (protocol.md, sections 7.2 and 7.3).
func (s Shape) verifyHidden(m *machine.Machine, wiring, public machine.Digest) {
	v := s.reduceHidden(m, wiring, public)
	claim := v.tape.Settle(v.t)
	v.opening.OpenHidden(s.Opening, v.fold, claim.Weights, claim.Value)
}

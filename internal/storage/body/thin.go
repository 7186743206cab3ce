package body

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// A thinSeal is a seal without the openings of its wiring, which anyone can make again. See package seal.
type thinSeal struct {
	_           struct{} `cbor:",toarray"`
	Kind, Start int
	Rows        []int
	// Rest has the seal's other elements as integers of elementBits each, the lowest bit first.
	Rest []byte
}

const elementBits = 31

// thin returns the thin form of a batch's seal. It returns nil if the seal's kind has none, or the seal does not verify.
func thin(tree *receipt.Tree, proof []byte) *thinSeal {
	statement, err := tree.Statement()
	if err != nil || statement.Kind == 0 || !seal.Kinds()[statement.Kind-1].CanThin() {
		return nil
	}
	exts, err := hash.Decode(proof)
	if err != nil {
		return nil
	}
	t, err := seal.Kinds()[statement.Kind-1].Thin(exts, hash.Reduce(statement.Public))
	if err != nil {
		return nil
	}
	return &thinSeal{Kind: statement.Kind, Start: t.Start, Rows: t.Rows, Rest: pack(t.Rest)}
}

// restore returns the seal, which must have the hash that the segment's header gives.
func (t *thinSeal) restore(sum store.Digest) ([]byte, error) {
	exts, err := seal.Restore(t.Kind, whir.ThinProof{Start: t.Start, Rows: t.Rows, Rest: unpack(t.Rest)})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	proof := hash.Encode(nil, exts...)
	if sha256.Sum256(proof) != sum {
		return nil, fmt.Errorf("%w: its seal is not the one that its header names", ErrMalformed)
	}
	return proof, nil
}

// PrepareToRead does the work that the first seal of each kind would wait for. It takes most of a core-second.
func PrepareToRead() { seal.PrepareToRestore() }

func pack(exts []field.Ext) []byte {
	packed := make([]byte, 0, len(exts)*hash.ExtSize)
	pending, bits := uint64(0), 0
	for _, ext := range exts {
		for _, e := range ext {
			if pending, bits = pending|uint64(e.Uint32())<<bits, bits+elementBits; bits >= 32 {
				packed, pending, bits = binary.LittleEndian.AppendUint32(packed, uint32(pending)), pending>>32, bits-32
			}
		}
	}
	if bits > 0 {
		packed = binary.LittleEndian.AppendUint32(packed, uint32(pending))
	}
	return packed
}

func unpack(packed []byte) []field.Ext {
	exts := make([]field.Ext, len(packed)/4*32/(4*elementBits))
	pending, bits := uint64(0), 0
	for i := range 4 * len(exts) {
		if bits < elementBits {
			pending, bits, packed = pending|uint64(binary.LittleEndian.Uint32(packed))<<bits, bits+32, packed[4:]
		}
		exts[i/4][i%4], pending, bits = field.New(uint32(pending)&(1<<elementBits-1)), pending>>elementBits, bits-elementBits
	}
	return exts
}

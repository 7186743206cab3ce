package receipt

import (
	_ "embed"
	"errors"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// sealWiring is the commitment to the seal's circuit, in hex. A test of package proof computes it.
//
//go:embed seal_wiring.txt
var sealWiring string

// SealKey verifies every seal of this format, whatever the model and the batch. No count in a
// verification comes from the file. A seal is a zero-knowledge proof that a root proof verifies.
func SealKey() circuit.Key {
	wiring, _ := ParseDigest(strings.TrimSpace(sealWiring))
	return circuit.Key{Wiring: hash.Reduce(wiring), Shape: circuit.Shape{Hashes: 4864, Gates: 24 << 10, Opening: whir.Params{
		LogRows: 14, Hiding: true, PadGrind: 16,
		Oracles: []whir.Oracle{
			{Code: whir.Code{LogRate: 5, Johnson: 3}, FoldGrind: 18, Queries: 36, Strata: 5, QueryGrind: 19},
			{Code: whir.Code{LogRate: 7, Johnson: 3}, Fold: 5, FoldGrind: 16, Queries: 25, Strata: 4, QueryGrind: 19},
		},
	}}}
}

// SealLevel is the parameters of the seal.
func SealLevel() Level {
	profile, _ := SealKey().Profile() // far too small to fail
	return Level{"seal", profile}
}

// SealStatement is the public input of a seal (protocol.md, section 3, step 3). It must have the
// root's key, since one circuit seals the roots of all models, and any statement has a root proof
// under some key.
func SealStatement(m *machine.Machine, rootKey, model, batchRoot machine.Digest) machine.Digest {
	return m.Sum(hash.IV(hash.Seal, Format), machine.Exts(rootKey, model, batchRoot)...)
}

// ErrProof rejects a receipt whose proof does not hold for its leaf. Any change to
// the leaf or its path ends here, since it changes the batch root.
var ErrProof = errors.New("the proof does not verify")

// VerifySeal checks the seal of a batch of so many rows, proved in so many slices (protocol.md,
// section 3). The root's key comes from the card, and never from the receipt.
func (c *Card) VerifySeal(rows, slices int, batchRoot Digest, seal []byte) error {
	class, err := c.Class(rows, slices)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	}
	exts, err := hash.Decode(seal)
	if err == nil {
		err = machine.Check(exts, func(m *machine.Machine) {
			known := func(d Digest) machine.Digest { return m.ConstDigest(hash.Reduce(d)) }
			SealKey().Verify(m, SealStatement(m, known(class.RootKey), known(c.commitment), known(batchRoot)))
		})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	}
	return nil
}

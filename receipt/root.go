package receipt

import (
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// RootShape is the shape of every root proof of this format, whatever the model
// and the batch. No count in a verification comes from the file.
func RootShape() circuit.Shape {
	return circuit.Shape{Hashes: 16 << 10, Gates: 64 << 10, Opening: whir.Params{LogRows: 15, Oracles: []whir.Oracle{
		{Code: whir.Code{LogRate: 3, Johnson: 4}, FoldGrind: 17, Queries: 64, Strata: 6, QueryGrind: 16},
		{Code: whir.Code{LogRate: 4, Johnson: 4}, Fold: 4, FoldGrind: 13, Queries: 48, Strata: 4, QueryGrind: 14},
		{Code: whir.Code{LogRate: 6, Johnson: 3}, Fold: 4, FoldGrind: 12, Queries: 32, Strata: 5, QueryGrind: 13},
	}}}
}

// RootLevel is the parameters of the root proof.
func RootLevel() Level {
	profile, _ := RootShape().Profile() // far too small to fail
	return Level{"root", profile}
}

// RootStatement is the public input of a root proof.
func RootStatement(m *machine.Machine, model, batchRoot machine.Digest) machine.Digest {
	return m.Sum(hash.IV(hash.Root, Format), machine.Words(model, batchRoot)...)
}

// ErrProof rejects a receipt whose proof does not hold for its leaf. Any change to
// the leaf or its path ends here, since it changes the batch root.
var ErrProof = errors.New("the proof does not verify")

// VerifyRoot checks the root proof of a batch of so many rows, proved in so many slices.
func (c *Card) VerifyRoot(rows, slices int, batchRoot Digest, proof []byte) error {
	class, err := c.class(rows, slices)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	}
	words, err := hash.Decode(proof)
	if err == nil {
		key := circuit.Key{Shape: RootShape(), Wiring: hash.Reduce(class.RootKey)}
		err = machine.Check(words, func(m *machine.Machine) {
			key.Verify(m, RootStatement(m, m.ConstDigest(hash.Reduce(c.commitment)), m.ConstDigest(hash.Reduce(batchRoot))))
		})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProof, err)
	}
	return nil
}

package proof

import (
	"context"
	"fmt"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// SealSeconds predicts the core-seconds of one Seal, whatever the model and the batch. See BenchmarkTask.
const SealSeconds = 1.0

// sealCircuit verifies the root proof of any model. Its input is the root's key, the model
// commitment, the batch root, and then the proof.
var sealCircuit = sync.OnceValue(func() *circuit.Circuit {
	c := receipt.SealKey().Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		rootKey, model, batchRoot := m.InputDigest(), m.InputDigest(), m.InputDigest()
		receipt.RootShape().VerifyWiring(m, rootKey, receipt.RootStatement(m, model, batchRoot))
		return receipt.SealStatement(m, rootKey, model, batchRoot)
	})
	c.Memo = new(whir.Memo)
	return c
})

// Seal proves in zero knowledge that a batch's root proof verifies. The seal is the only proof
// that tenants see, so it hides whatever the proofs below it show of their rivals' claims.
//
// Sealing is never given to a prover. The masks come from the batch's secret seed, and a prover that chose its own
// could use them to leak other tenants' claims. Equal arguments give equal bytes.
func Seal(ctx context.Context, card *receipt.Card, b *receipt.Batch, batchRoot receipt.Digest, rootProof []byte) ([]byte, error) {
	class, err := card.Class(b.Rows, b.Slices)
	if err != nil {
		return nil, err
	}
	exts, err := hash.Decode(rootProof)
	if err == nil {
		input := hash.Exts(hash.Reduce(class.RootKey), hash.Reduce(card.Commitment()), hash.Reduce(batchRoot))
		exts, err = sealCircuit().ProveHidden(ctx, receipt.SealKey().Shape, append(input, exts...), b.Seed)
	}
	if err != nil {
		return nil, fmt.Errorf("sealing the root proof: %w", err)
	}
	return hash.Encode(nil, exts...), nil
}

package prover

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// What a proof is made from comes from other provers. Boundaries that are each in range may still contradict each
// other, and proving a slice of those can fail or panic. The scheduler would hold that against this prover. So a prover looks for
// the false chunk if a slice fails.

// prove returns a proof, or the error or the panic of making it.
func prove(build func() ([]byte, error)) (_ []byte, err error) {
	defer failOnPanic(&err)
	return build()
}

// audit runs a slice's chunks, and disputes the first whose boundaries are not those that the scheduler named.
func (a *attempt) audit(ctx context.Context, in *proverapi.Input) error {
	release, err := a.awaitRecomputing(ctx)
	if err != nil {
		return err
	}
	defer release()
	for chunk, source := range in.Sources {
		claims, err := call(ctx, a.node, proverapi.ClaimsCall, &proverapi.ChunkRef{Ref: a.ref, Chunk: chunk})
		if err != nil {
			return err
		}
		// A false pass may name a true hash for the wrong tensor, so each is compared with its own.
		_, hashes := proverapi.RunResult(a.version.prover.Run(in.Task.Slices, *claims))
		for id, hash := range source.Hashes {
			if hashes[id] != hash {
				return dispute(chunk)
			}
		}
	}
	return nil
}

// failOnPanic must be deferred. It makes a panic end only the function that defers it.
func failOnPanic(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("panic: %v", p)
	}
}

package client

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
)

// An asker is whoever makes the call for a card or a proof. A proof is asked for under the ID of one of its requests.
type asker struct {
	token, id string
	nested    bool
}

type failedLoad struct {
	error
	by asker
}

// load returns a card or a proof. Callers that miss together share one download, but only those of its failures that
// would be their own too. Another's token may have been revoked, and a gateway may have named the wrong proof for another's ID.
//
// Downloads are bounded by their bytes, as all answers are. A bound on their number would also bound the seals a second.
func load[V any](ctx context.Context, values *cache.Cache[receipt.Digest, V], hash receipt.Digest, by asker, fetch func(context.Context) (V, int, error)) (V, error) {
	for {
		value, err := values.GetAtOnce(ctx, hash, func(loading context.Context) (V, int, error) {
			value, size, err := fetch(service.WithLane(loading, service.LaneOf(ctx)))
			if err != nil {
				err = failedLoad{err, by}
			}
			return value, size, err
		})
		failed, ok := err.(failedLoad)
		if !ok {
			return value, err
		}
		anyID := errors.Is(failed.error, ErrUnreachable) || errors.Is(failed.error, errToken) ||
			by.nested && errors.Is(failed.error, errUndecided) // which only sends the caller to another gateway
		if failed.by == by || anyID && failed.by.token == by.token {
			return value, failed.error
		}
	}
}

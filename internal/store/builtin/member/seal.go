package member

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
)

// SealCall is answered by a store with a quorum. It returns whether the seal fits the stores' state.
var SealCall = rpc.Method[SealRequest, bool]{Path: "/peer/seal", Callers: []cluster.Role{cluster.Admin}}

// A SealRequest asks the stores to commit a seal, or with OnlyAsk to say whether they would.
type SealRequest struct {
	Seal    state.Seal
	OnlyAsk bool
}

// Seal answers SealCall.
func (m *Member) Seal(ctx context.Context, r SealRequest) (fits bool, _ error) {
	return WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (bool, error) {
		if r.OnlyAsk {
			err := v.Sync(ctx)
			return r.Seal == state.SealAt(v.Machine().Meta()), err
		}
		result, err := v.Propose(ctx, state.Command{Seal: &r.Seal})
		return !result.Refused, err
	})
}

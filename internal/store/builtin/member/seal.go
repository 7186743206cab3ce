package member

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
)

// SealCall is answered by a store with a quorum.
var SealCall = rpc.Method[SealRequest, SealReply]{Path: "/peer/seal", Callers: []cluster.Role{cluster.Admin}}

// A SealRequest asks the stores to commit a seal, or with OnlyAsk to say whether they would.
type SealRequest struct {
	Seal    state.Seal
	OnlyAsk bool
}

// A SealReply says whether the seal fits the stores' state, and whether they are sealed.
type SealReply struct {
	Fits, Sealed bool
	// Behind says that the stores lack something that the seal's backup holds. Only OnlyAsk sets it.
	Behind bool
}

// Seal answers SealCall.
func (m *Member) Seal(ctx context.Context, r SealRequest) (SealReply, error) {
	return WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (SealReply, error) {
		if r.OnlyAsk {
			err := v.Sync(ctx)
			meta := v.Machine().Meta()
			behind := meta.Incarnation.Counter <= r.Seal.Incarnation.Counter &&
				(meta.Incarnation != r.Seal.Incarnation || meta.Promises < r.Seal.Promises)
			return SealReply{Fits: r.Seal == state.SealAt(meta), Sealed: meta.Sealed, Behind: behind}, err
		}
		result, err := v.Propose(ctx, state.Command{Seal: &r.Seal})
		return SealReply{Fits: !result.Refused, Sealed: !result.Refused}, err
	})
}

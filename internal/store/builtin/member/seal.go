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

// A SealRequest asks the stores to commit a seal, or with none only to say how they stand.
type SealRequest struct{ Commit *state.Seal }

// A SealReply says whether the stores are sealed, and gives that seal, or else the one that would fit them.
type SealReply struct {
	Sealed bool
	At     state.Seal
}

// Seal answers SealCall.
func (m *Member) Seal(ctx context.Context, r SealRequest) (SealReply, error) {
	return WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (SealReply, error) {
		if r.Commit != nil {
			if _, err := v.Propose(ctx, state.Command{Seal: r.Commit}); err != nil {
				return SealReply{}, err
			}
		}
		err := v.Sync(ctx)
		meta := v.Machine().Meta()
		return SealReply{Sealed: meta.Sealed, At: state.SealAt(meta)}, err
	})
}

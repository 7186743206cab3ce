package server

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
)

// seal answers member.SealCall. The other stores note the seal in watchFolder.
func (s *server) seal(ctx context.Context, r member.SealRequest) (member.SealReply, error) {
	defer s.noteSeal()
	return s.member.Seal(ctx, r)
}

// noteSeal keeps a second record of a seal that the state has. If that fails, the next call tries again.
func (s *server) noteSeal() {
	if s.meta().Sealed && !s.sealNoted.Load() && voter.NoteSeal(s.data) == nil {
		s.sealNoted.Store(true)
	}
}

// sealed reports whether this store has ever been seen to have a seal.
func (s *server) sealed() bool { return s.sealNoted.Load() || s.meta().Sealed }

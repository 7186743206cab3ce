package copies

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

// These are StageCall and HoldCall for jobs' pieces.
var (
	StagePieceCall = rpc.Method[[]byte, builtin.None]{Path: "/peer/piece/stage", Callers: peers.StoresOnly, MaxRequest: maxItem}
	HoldPiecesCall = rpc.Method[[]store.Digest, builtin.None]{Path: "/peer/piece/hold", Callers: peers.StoresOnly}
)

func (s *Syncer) StagePiece(ctx context.Context, data []byte) (builtin.None, error) {
	return s.write(ctx, len(data), func() error { return s.archive.PutPiece(data) })
}

// HoldPieces returns once this store has the pieces.
func (s *Syncer) HoldPieces(ctx context.Context, pieces []store.Digest) (none builtin.None, _ error) {
	for _, hash := range pieces {
		if s.archive.HasPiece(hash) {
			continue
		}
		held, err := s.fromPeers(ctx, archive.Item{Hash: hash})
		if err == nil {
			err = s.archive.PutPiece(held.Data)
		}
		if err != nil {
			return none, err
		}
	}
	return none, nil
}

// StagePieceOnMajority is StageOnMajority for a piece.
func (s *Syncer) StagePieceOnMajority(ctx context.Context, data []byte) error {
	return onMajority(ctx, s, StagePieceCall, s.StagePiece, data, len(data))
}

// HoldPiecesOnMajority is HoldOnMajority for pieces.
func (s *Syncer) HoldPiecesOnMajority(ctx context.Context, pieces []store.Digest) error {
	return onMajority(ctx, s, HoldPiecesCall, s.HoldPieces, pieces, 0)
}

// fetchPieces gets those that are wanted and missing. After a failure it stops if the list has changed, since the rest may be gone too.
func (s *Syncer) fetchPieces(ctx context.Context, target archive.Inventory) (failure error) {
	for i, hash := range target.Pieces {
		if s.archive.HasPiece(hash) {
			continue
		}
		if _, err := s.HoldPieces(ctx, target.Pieces[i:i+1]); err != nil {
			failure = fmt.Errorf("a job's piece is missing, and if no store has it `store give-up` gives that job up: %w", err)
			if s.Wanted().Revision != target.Revision {
				break
			}
		}
	}
	return failure
}

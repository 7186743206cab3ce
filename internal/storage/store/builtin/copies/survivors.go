package copies

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

// SurvivorsCall needs no common incarnation, since its answer names its history.
var SurvivorsCall = rpc.Method[builtin.None, store.Survivors]{Path: "/peer/survivors", Callers: peers.StoresOnly, MaxReply: maxItem}

func (s *Syncer) Survivors(context.Context, builtin.None) (store.Survivors, error) {
	return s.archive.Survivors(), nil
}

// SaveSurvivors gives the archive a state's.
func (s *Syncer) SaveSurvivors(of store.Survivors) error { return s.archive.SaveSurvivors(of) }

// LatestSurvivors returns the best copy that any store which answers has, for the log up to a head that is wanted.
func (s Search) LatestSurvivors(ctx context.Context, head store.Head) (latest store.Survivors, _ error) {
	all := []store.Survivors{s.archive.Survivors()}
	for _, peer := range s.answering() {
		theirs, err := callPeer(ctx, s.Syncer, SurvivorsCall, peer, builtin.None{})
		if err != nil {
			return latest, err
		}
		all = append(all, theirs)
	}
	for _, some := range all {
		if some.Head.Number > latest.Head.Number && some.Head.Number <= head.Number {
			if own, err := s.Heading(ctx, some.Head.Number); err != nil {
				return latest, err
			} else if own.Head() == some.Head {
				latest = some
			}
		}
	}
	return latest, nil
}

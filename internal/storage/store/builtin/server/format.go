package server

import (
	"cmp"
	"context"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// raiseFormat answers builtin.FormatCall.
func (s *server) raiseFormat(ctx context.Context, to store.Format) (store.Format, error) {
	// Stores may run through a migration, and began no branch on the earlier format. If their disks went back and were migrated again, both
	// histories would have their promises in one branch. The migration's own promises stay out of the new branch, since they repeat.
	if to == store.CurrentFormat {
		if _, err := member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (none builtin.None, _ error) {
			if err := v.Sync(ctx); err != nil { // so that this store knows that the migration has begun
				return none, err
			}
			return none, s.member.BeginBranch(ctx, v)
		}); err != nil {
			return 0, err
		}
	}
	if to != store.Unnumbered {
		if _, err := s.propose(ctx, state.Command{Format: &to}); err != nil {
			return 0, err
		}
	}
	return s.latestFormat(ctx)
}

func (s *server) latestFormat(ctx context.Context) (store.Format, error) {
	return query(ctx, s, func(v *state.View) (store.Format, error) { return v.Meta.Format, nil })
}

// unlessUnmigrated refuses all but the operator until the migration is complete. The stores themselves run on any earlier format,
// since a migration is made of their calls, and a store with an old disk must be able to catch up.
func (s *server) unlessUnmigrated(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A store that does not vote has no state, and gives only the answers that need no quorum.
		if own := s.meta(); own.Version != 0 && own.Format != store.CurrentFormat && rpc.Caller(r).Role != cluster.Admin {
			latest, err := s.latestFormat(r.Context()) // since this store may only be behind
			if err = cmp.Or(err, latest.Check()); err != nil {
				rpc.Refuse(w, err)
				return
			}
		}
		h.ServeHTTP(w, r)
	})
}

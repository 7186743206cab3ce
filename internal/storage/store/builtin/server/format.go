package server

import (
	"cmp"
	"context"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// raiseFormat answers builtin.FormatCall.
func (s *server) raiseFormat(ctx context.Context, to store.Format) (store.Format, error) {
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

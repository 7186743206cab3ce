package server

// This file has a store's part in the gateways' leases. If a majority of the stores go back to old disks together, they
// agree with each other, and only a gateway knows better. So a gateway shows them a state that it has seen, and a store
// that finds the quorum behind it stops all the stores.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// confirm answers builtin.ConfirmCall. The guard in front of it vouches for the incarnation.
func (s *server) confirm(_ context.Context, known uint64) (builtin.Confirmation, error) {
	voting := s.member.Voter() != nil // before the notes are read, so that they are a voter's
	notes := s.member.Disk.Notes()
	if notes == nil {
		return builtin.Confirmation{}, errors.New("this store has yet to read a state, so it knows of no revocation")
	}
	reply := builtin.Confirmation{Sum: notes.Sum, Stores: s.peers.Stores(), Voting: voting, TellsNews: true}
	if notes.Sum != known && notes.Sum != ^known {
		reply.Pending = notes.Pending
		reply.Tokens, reply.OnlyNews = notes.Since(^known)
	}
	return reply, s.stopped()
}

// followRoster tells the store's credentials of the nodes that are added and revoked, until ctx ends.
func (s *server) followRoster(ctx context.Context, credentials *rpc.Credentials) {
	var told *voter.Notes
	for ok := true; ok; ok = process.Sleep(ctx, 100*time.Millisecond) {
		if notes := s.member.Disk.Notes(); notes != told {
			credentials.Hear(notes.Tokens.Roster())
			told = notes
		}
	}
}

// stopped returns a store.ErrWentBack if this incarnation has had a state.Stop.
func (s *server) stopped() error {
	notes := s.member.Disk.Notes()
	if notes == nil || notes.Stop == (state.Stop{}) || notes.Stop.Incarnation != s.peers.Incarnation().Incarnation {
		return nil
	}
	return fmt.Errorf("%w: %s. Stop every store and put its newest disk back, or accept the loss with "+
		"`sliceproof store go-on --accept-loss`", store.ErrWentBack, notes.Stop.Reason)
}

// unlessBehind lets h answer only if the stores have reached the caller's mark, and adds their own to the answer.
func (s *server) unlessBehind(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := s.stopped()
		if seen, absent := builtin.ParseMark(r.Header.Get(builtin.MarkHeader)); err == nil && absent == nil {
			var follows bool
			if follows, err = s.checkMark(r.Context(), rpc.Caller(r).Name, seen); follows {
				w = marking{w, s}
				s.present.LoadOrStore(rpc.Caller(r).Name, true)
			} else if r.URL.Path == builtin.HeadCall.Path && !errors.Is(err, store.ErrWentBack) {
				err = nil // the archive alone can say that the log has grown
			}
		}
		if err != nil {
			rpc.Refuse(w, err)
			return
		}
		h.ServeHTTP(w, r)
	})
}

// callRoll answers builtin.RollCall, behind unlessBehind.
func (s *server) callRoll(_ context.Context, isGuard bool) (roll builtin.Roll, _ error) {
	s.guarded.CompareAndSwap(false, isGuard)
	for name := range s.present.Range {
		roll.Present = append(roll.Present, name.(string))
	}
	roll.Guarded = s.guarded.Load()
	return roll, nil
}

// checkMark reports whether this store's state is known to follow one that a gateway has seen. It stops the stores if a
// quorum's state does not. A store that only lags has caught up by then, so no minority can cause that.
func (s *server) checkMark(ctx context.Context, gateway string, seen store.Mark) (follows bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (bool, error) {
		if seen.Exceeds(s.markOf(v.Machine().Meta())) {
			if err := v.Sync(ctx); err != nil {
				return false, err
			}
		}
		meta := v.Machine().Meta()
		own := s.markOf(meta)
		var have string
		switch same, known := s.hasHead(own.Head, seen.Head); {
		case seen.Exceeds(own):
			have = own.String()
		case seen.Incarnation != own.Incarnation: // so an operator has decided since
			return true, nil
		case same || !known:
			return same, nil
		default:
			have = fmt.Sprintf("another segment %d", seen.Head.Number)
		}
		reason := fmt.Sprintf("%s had seen %v, and the stores have %s", gateway, seen, have)
		s.log.Error("the stores have gone back to an older state, so they stop", "reason", reason)
		if _, err := v.Propose(ctx, state.Command{Stop: &state.Stop{Incarnation: meta.Incarnation, Reason: reason}}); err != nil {
			return false, err
		}
		return false, store.ErrWentBack
	})
}

// hasHead reports whether the log that ends at last passes through an earlier head. An archive that lags may not know.
func (s *server) hasHead(last, earlier store.Head) (same, known bool) {
	if earlier.Number == last.Number {
		return earlier == last, true
	}
	found, err := s.archive.Find(earlier.Number)
	if err != nil || found == earlier {
		return err == nil, err == nil
	}
	end, err := s.archive.Find(last.Number)
	return false, err == nil && end == last
}

// markOf names a state by the incarnation that the state itself is in.
func (s *server) markOf(meta state.Meta) store.Mark {
	record := s.peers.Incarnation()
	record.Incarnation = meta.Incarnation
	return store.Mark{Incarnation: record.Public(), Changes: meta.Promises, Head: meta.Head}
}

// marking adds the store's mark as the answer is sent, so that it covers whatever the call has changed or read.
type marking struct {
	http.ResponseWriter
	server *server
}

func (m marking) WriteHeader(status int) {
	m.Header().Set(builtin.MarkHeader, builtin.FormatMark(m.server.markOf(m.server.meta())))
	m.ResponseWriter.WriteHeader(status)
}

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
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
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
	reply.LossSerial = s.syncer.Wanted().Keyring.GivenUp.Serial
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
	return notes.Stop.Err()
}

// unlessBehind lets h answer only if the stores have reached the caller's mark, and adds their own to the answer.
func (s *server) unlessBehind(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := s.stopped()
		if seen, absent := builtin.ParseMark(r.Header.Get(builtin.MarkHeader)); err == nil && absent == nil {
			if err = s.checkMark(r.Context(), rpc.Caller(r).Name, seen); err == nil {
				w = marking{w, s}
				s.present.LoadOrStore(rpc.Caller(r).Name, true)
			} else if (r.URL.Path == builtin.HeadCall.Path || r.URL.Path == builtin.NewsCall.Path) && !errors.Is(err, store.ErrWentBack) {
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

// checkMark returns nil if this store's state follows one that a gateway has seen. It stops the stores if a quorum's state does not.
func (s *server) checkMark(ctx context.Context, gateway string, seen store.Mark) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	lacking, err := member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (bool, error) {
		if seen.Incarnation.Counter > v.Machine().Meta().Incarnation.Counter { // as at a store that was left out, which has no quorum
			if err := v.Sync(ctx); err != nil {
				return false, err
			}
		}
		switch own := s.markOf(v.Machine().Meta()); {
		case seen.Incarnation == own.Incarnation:
			return s.member.StopIfLacking(ctx, v, gateway, recovery.Point{Branch: seen.Branch, Promises: seen.Changes})
		case seen.Exceeds(own):
			return true, s.member.Stop(ctx, v, recovery.Point{}, fmt.Sprintf("%s had seen %v, and the stores have %v", gateway, seen, own))
		}
		return false, nil // an operator has decided since
	})
	if err == nil && lacking {
		return store.ErrWentBack
	}
	return err
}

// markOf names a state by the incarnation that the state itself is in.
func (s *server) markOf(meta state.Meta) store.Mark {
	record := s.peers.Incarnation()
	record.Incarnation = meta.Incarnation
	return store.Mark{Incarnation: record.Public(), Branch: meta.Branch, Changes: meta.Promises, Head: meta.Head}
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

package server

import (
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// promptWrite is how soon a store that wants the lead must have a new entry on its disk.
const promptWrite = 500 * time.Millisecond

// lead answers builtin.LeadCall. The leader takes no proposal while it hands over, and waits a second for a successor that is behind. So
// this store first shows that it hears the leader, has the whole log, and writes promptly.
func (s *server) lead(ctx context.Context, near []string) (asked bool, _ error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (bool, error) {
		status := v.Status()
		if !status.Led || slices.Contains(near, s.peers.Stores()[status.Leader].Name) || s.full() || !s.member.Ready(ctx) {
			return false, nil
		}
		ctx, cancel := context.WithTimeout(ctx, promptWrite)
		defer cancel()
		if err := v.Drain(ctx); err != nil {
			return false, err
		}
		s.log.Info("asking for the lead, to be near the scheduler")
		v.AskForLead()
		return true, nil
	})
}

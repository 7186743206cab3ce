package server

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// A store has at most acceptingBytes of requests in proposals at once, and counts each group as at least
// smallestGroup. On a slow store, a retried call therefore waits its turn, and then finds its requests already
// recorded rather than proposing them again.
const acceptingBytes, smallestGroup = 16 << 20, 2 << 20

// A further inLineAcceptingBytes are kept for the in-line lane, whose groups are small and many.
const inLineAcceptingBytes, smallestInLineGroup = 4 << 20, 128 << 10

// acceptAgain first waits for all that is on its way through the log, which may include the group. Otherwise every
// store that a client asked would propose it, and stores that had fallen behind would get several times the work.
func (s *server) acceptAgain(ctx context.Context, group []builtin.Submission) ([]builtin.Answer, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) ([]builtin.Answer, error) {
		if s.roomForWork() {
			if err := v.Drain(ctx); err != nil {
				return nil, err
			}
		}
		return s.accept(ctx, group)
	})
}

// accept records each request whose key is new and whose version is active, provided that the same holds of all in its set.
func (s *server) accept(ctx context.Context, group []builtin.Submission) ([]builtin.Answer, error) {
	if len(group) > builtin.MaxAccepts {
		return nil, errTooMany
	}
	keys, size, heardOf := make([]store.Key, len(group)), 0, uint64(0)
	for i := range group {
		if with := group[i].With; with < 0 || with >= len(group)-i {
			return nil, store.ErrInvalid
		}
		keys[i], size = group[i].Request.Header.Key, size+len(group[i].Request.Codes)
		heardOf = max(heardOf, group[i].Expired)
	}
	room := s.roomForWork()
	var expired uint64
	statuses, err := member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) ([]store.Status, error) {
		defer func() { expired = v.Machine().Meta().Expired.Segment }()
		if v.Machine().Meta().Expired.Segment < heardOf { // or this store could call an ID taken that a copy of the call finds free
			if err := v.Sync(ctx); err != nil {
				return nil, err
			}
		}
		if !room {
			return s.readLatest(ctx, v, keys)
		}
		weight := max(size, smallestGroup)
		if service.LaneOf(ctx) == service.InLine {
			weight = max(size, smallestInLineGroup)
		}
		release, err := s.accepting.Take(ctx, weight)
		if err != nil {
			return nil, err
		}
		defer release()
		for {
			statuses, err := s.record(ctx, v, keys, group)
			if statuses != nil || err != nil {
				return statuses, err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	answers, answered := make([]builtin.Answer, len(group)), make(map[store.Key]bool, len(group))
	for i, status := range statuses {
		status.Fresh = status.Fresh && !answered[keys[i]]
		answered[keys[i]] = answered[keys[i]] || status.Fresh
		answers[i] = builtin.Answer{Status: status, Full: !room && status.State == store.Absent, Expired: expired}
	}
	return answers, nil
}

// record proposes the requests that seem new, and reads what came of the others. It returns nil if the proposal
// was refused because the horizon had passed what it checked in the archive. The caller must then try again.
func (s *server) record(ctx context.Context, v *voter.Voter, keys []store.Key, group []builtin.Submission) ([]store.Status, error) {
	before, err := s.lookUp(ctx, v, slices.Concat(keys, rivalsOf(group)))
	if err != nil {
		return nil, err
	} else if own := before.statuses[:len(keys)]; allDecided(own) {
		return own, nil
	}
	command, indexes, err := newAccept(v, before, group)
	if err != nil {
		return nil, err
	}
	// Either way, this store then has all that was committed before the call.
	var result state.Result
	if len(indexes) > 0 {
		result, err = v.Propose(ctx, state.Command{Accept: command})
	} else {
		err = v.Sync(ctx)
	}
	if err != nil || result.Refused {
		return nil, err
	}

	statuses := make([]store.Status, len(group))
	for j, i := range indexes {
		if mine := &group[i].Request; result.Recorded[j] {
			statuses[i] = store.Status{State: store.Open, Header: mine.Header, Accepted: mine.Accepted, Fresh: true}
			s.metrics.accepted.Inc()
		}
	}
	var others []store.Key
	for i, status := range statuses {
		if !status.Fresh {
			others = append(others, keys[i])
		}
	}
	after, err := s.lookUp(ctx, v, others)
	if err != nil {
		return nil, err
	}
	for i := range statuses {
		if statuses[i].Fresh {
			continue
		}
		status, mine := after.statuses[0], &group[i].Request
		// The client may have sent this call to another store too, which recorded the request first. It still
		// counts as fresh if the record has its time. An outcome has no time, so it counts if the request was
		// absent at the start.
		status.Fresh = status.Accepted.Equal(mine.Accepted) && status.Header == mine.Header ||
			status.State == store.Decided && before.statuses[i].State == store.Absent
		statuses[i], after.statuses = status, after.statuses[1:]
	}
	return statuses, nil
}

// rivalsOf lists each Unless that is set.
func rivalsOf(group []builtin.Submission) (rivals []store.Key) {
	for i := range group {
		if group[i].Unless != (store.Key{}) {
			rivals = append(rivals, group[i].Unless)
		}
	}
	return rivals
}

// newAccept returns the command for a group, and its candidates' indexes in the group. It leaves out the sets that the state would
// refuse, so that those cost no write. known has the statuses of the group's requests, and then those of their rivals.
func newAccept(v *voter.Voter, known lookup, group []builtin.Submission) (_ *state.Accept, indexes []int, _ error) {
	command, err := voter.Read(v, func(view *state.View) (*state.Accept, error) {
		command, active := &state.Accept{Checked: known.checked, With: map[int]int{}, Expired: view.Meta.Expired.Time}, map[[2]string]store.Version{}
		command.Unless = map[int]store.Key{}
		wanted, rivals := make([]bool, len(group)), known.statuses[len(group):]
		for i := range group {
			h := &group[i].Request.Header
			asked := [2]string{h.ModelName, h.Key.Tenant}
			if _, looked := active[asked]; !looked {
				version, err := view.ActiveFor(h.ModelName, h.Key.Tenant)
				if err != nil {
					return nil, err
				}
				active[asked] = version
			}
			taken := known.statuses[i].Known()
			if group[i].Unless != (store.Key{}) {
				taken, rivals = taken || rivals[0].Known(), rivals[1:]
			}
			predatesExpiry := group[i].Expired != view.Meta.Expired.Segment || group[i].Request.Period.Time < command.Expired
			wanted[i] = !taken && !predatesExpiry && group[i].Since >= active[asked].Since
		}
		for first, end := 0, 0; first < len(group); first = end {
			if end = first + 1 + group[first].With; slices.Contains(wanted[first:end], false) {
				continue
			}
			if with := group[first].With; with > 0 {
				command.With[len(indexes)] = with
			}
			for i := first; i < end; i++ {
				if group[i].Unless != (store.Key{}) {
					command.Unless[len(indexes)] = group[i].Unless
				}
				command.Candidates, indexes = append(command.Candidates, state.NewCandidate(&group[i])), append(indexes, i)
			}
		}
		return command, nil
	})
	return command, indexes, err
}

package server

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// finish appends a segment: to a majority of archives first, and then by a Commit.
// That is the one decision. A segment whose Commit is refused is never served.
func (s *server) finish(ctx context.Context, f store.Finish) (uint64, error) {
	body, err := f.Body()
	if err != nil {
		return 0, err
	}
	// Finish one segment at a time. Two would have the same parent, and one would be refused and have to start
	// again.
	if err := s.finishing.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.finishing.Release(1)
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (uint64, error) {
		// A restart goes by this, and the scheduler may not have heard of a new incarnation yet.
		f.Incarnation = s.peers.Incarnation().Public()
		for {
			number, refused, err := s.tryFinish(ctx, v, &f, body)
			if !refused {
				return number, err
			}
		}
	})
}

func (s *server) tryFinish(ctx context.Context, v *voter.Voter, f *store.Finish, body []byte) (number uint64, refused bool, _ error) {
	if err := v.Sync(ctx); err != nil {
		return 0, false, err
	}
	l, err := s.lookUp(ctx, v, store.Keys(f.Outcomes))
	if err != nil {
		return 0, false, err
	}
	// If this is of a later head, the Commit will be refused.
	jobs, err := voter.Read(v, func(view *state.View) (map[store.Key]*store.JobStatus, error) {
		return view.Jobs(store.JobKeys(f.Outcomes))
	})
	if err != nil {
		return 0, false, err
	}
	segment, err := f.Segment(l.meta.Head, l.meta.Time, store.Statuses(f.Outcomes, l.statuses, jobs))
	if err != nil {
		return 0, false, err
	}
	if segment == nil {
		for i := 0; i < len(f.Batches) && err == nil; i++ {
			_, err = v.Propose(ctx, state.Command{Batch: &state.Batch{ID: f.Batches[i]}})
		}
		return 0, false, err
	}
	header, head := segment.Header(store.BodyHash(body))
	if err := s.syncer.StageOnMajority(ctx, copies.Staging{Number: head.Number, Data: append(header, body...)}); err != nil {
		return 0, false, err
	}
	result, err := v.Propose(ctx, state.Command{Commit: state.NewCommit(l.meta, segment, head, f.Batches)})
	return head.Number, result.Refused, err
}

// head returns the length of the log, after waiting a while for it to reach want.
func (s *server) head(ctx context.Context, want uint64) (uint64, error) {
	if want > 0 {
		waiting, cancel := context.WithTimeout(ctx, builtin.PollTime)
		defer cancel()
		if head, err := s.syncer.Reach(waiting, want); err == nil {
			return head.Number, nil
		}
	}
	// Before answering "no news", make sure that this store is up to date.
	return query(ctx, s, func(view *state.View) (uint64, error) { return view.Meta.Head.Number, nil })
}

func (s *server) expired(ctx context.Context, _ builtin.None) (store.Position, error) {
	return query(ctx, s, func(view *state.View) (store.Position, error) { return view.Meta.Expired, nil })
}

func (s *server) segment(ctx context.Context, number uint64) ([]byte, error) {
	if number == 0 {
		return nil, store.ErrNotFound
	}
	return s.archive.Segment(ctx, number)
}

func (s *server) remains(_ context.Context, number uint64) (store.Remains, error) {
	return s.archive.Remains(number)
}

func (s *server) headings(_ context.Context, q builtin.HeadingsQuery) ([]store.Heading, error) {
	if err := store.CheckHeadings(q.First, q.Count); err != nil {
		return nil, err
	}
	return s.archive.Headings(q.First, q.Count)
}

func (s *server) updateBatch(ctx context.Context, u builtin.BatchUpdate) (builtin.None, error) {
	update := &state.Batch{ID: u.Drop}
	if u.Put != nil {
		update = &state.Batch{ID: u.Put.ID, Record: codec.Marshal(u.Put)}
	}
	_, err := s.propose(ctx, state.Command{Batch: update})
	return builtin.None{}, err
}

// dropDeadBatches drops the batches that were left behind, as by a deposed scheduler, until ctx ends.
// Any store could. The leader does, to save effort.
func (s *server) dropDeadBatches(ctx context.Context) {
	for process.Sleep(ctx, 10*time.Second) {
		if !s.member.Voter().Leads() {
			continue
		}
		dead, _ := query(ctx, s, deadBatches) // whatever fails is left for the next turn
		for _, id := range dead {
			s.propose(ctx, state.Command{Batch: &state.Batch{ID: id}})
		}
	}
}

// deadBatches lists the batches that have no open member.
func deadBatches(view *state.View) (dead []string, _ error) {
	records, err := view.Batches()
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		var batch store.Batch
		err := codec.Unmarshal(record, &batch)
		var status store.Status
		for i := 0; i < len(batch.Members) && err == nil && status.State != store.Open; i++ {
			status, err = view.Status(batch.Members[i])
			if job, _ := view.Job(batch.Members[i]); job.Open() { // a line is listed by its job's key
				status.State = store.Open
			}
		}
		if err != nil {
			return nil, err
		}
		if status.State != store.Open {
			dead = append(dead, batch.ID)
		}
	}
	return dead, nil
}

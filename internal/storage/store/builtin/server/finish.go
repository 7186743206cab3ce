package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/chain"
)

// finish appends a segment: to a majority of archives first, and then by a Commit. That is the one decision, and a segment
// whose Commit is refused is never served. Each step takes one round trip, and package chain lets the segments overlap.
func (s *server) finish(ctx context.Context, f store.Finish) (uint64, error) {
	body, err := f.Body()
	if err != nil {
		return 0, err
	}
	hash := store.BodyHash(body)
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (uint64, error) {
		// A restart goes by this, and the scheduler may not have heard of a new incarnation yet.
		f.Incarnation = s.peers.Incarnation().Public()
		sent, err := s.syncer.SendAhead(ctx, body)
		if err != nil {
			return 0, err
		}
		// The first try saves a round trip by not catching up. If this store is behind, the Commit is refused, or a
		// request seems not to be open. So any other answer than a new segment comes only from a later try.
		for caughtUp := false; ; caughtUp = true {
			var at state.Meta
			link, err := s.finishing.Add(ctx, &f, hash, func() (base chain.Base, err error) {
				base, at, err = s.readBase(ctx, v, &f)
				return base, err
			})
			switch {
			case link != nil:
				c := state.NewCommit(at, link.Segment, link.Head, f.Batches)
				c.Horizon = s.archive.SavedBy(c.Horizon)
				committed, err := s.commit(ctx, v, link, sent, c)
				if link.End(committed); committed || err != nil {
					return link.Head.Number, err
				}
			case caughtUp:
				for i := 0; i < len(f.Batches) && err == nil; i++ {
					_, err = v.Propose(ctx, state.Command{Batch: &state.Batch{ID: f.Batches[i]}})
				}
				return 0, err
			}
			if err := v.Sync(ctx); err != nil {
				return 0, err
			}
		}
	})
}

// readBase reads this store's own state, which may be behind.
func (s *server) readBase(ctx context.Context, v *voter.Voter, f *store.Finish) (chain.Base, state.Meta, error) {
	l, err := s.lookUp(ctx, v, store.Keys(f.Outcomes))
	if err != nil {
		return chain.Base{}, l.meta, err
	}
	// The jobs may be of a later head. If the chain passes through that head, no link up to it decides these lines. If it does not,
	// the Commit will be refused.
	jobs, err := s.jobs(ctx, v, f.JobKeys())
	if err == nil {
		err = f.CheckFiled(jobs)
	}
	if err != nil {
		return chain.Base{}, l.meta, err
	}
	return chain.Base{Head: l.meta.Head, Time: l.meta.Time, Statuses: store.Statuses(f.Outcomes, l.statuses, jobs)}, l.meta, nil
}

// commit copies a link's segment beside the earlier links' copies, and proposes it after those links. The command has
// the epoch from before the copies were made, as state.Barrier requires.
func (s *server) commit(ctx context.Context, v *voter.Voter, link *chain.Link, body *copies.Body, c *state.Commit) (committed bool, _ error) {
	if err := body.StageOnMajority(ctx, link.Head.Number, link.Header); err != nil {
		return false, err
	}
	if err := link.AwaitTurn(ctx); errors.Is(err, chain.ErrBroken) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	result, err := v.ProposeThen(ctx, state.Command{Commit: c}, link.PassTurn)
	return err == nil && !result.Refused, err
}

// head returns the length of the log, after waiting a while for it to reach want.
func (s *server) head(ctx context.Context, want uint64) (uint64, error) {
	if want > 0 {
		waiting, cancel := context.WithTimeout(ctx, builtin.PollTime)
		defer cancel()
		if head, err := s.syncer.AwaitAnnounced(waiting, want); err == nil {
			return head, nil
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

// segmentAtHand does not call a segment missing that the archive has yet to reach, so that the caller asks again.
func (s *server) segmentAtHand(_ context.Context, number uint64) ([]byte, error) {
	if number == 0 {
		return nil, store.ErrNotFound
	}
	head, _ := s.archive.Head()
	held, err := s.archive.Committed(number)
	if err != nil && number > head.Number && !slices.ContainsFunc(s.archive.Damage(), func(item archive.Item) bool { return item.Number == number }) {
		err = fmt.Errorf("%w: this store has yet to reach segment %d", store.ErrUnavailable, number)
	}
	return held.Data, err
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

package member

// After a go-on, the state may be behind an archive. Its segments are then committed again. But the commands between them are lost,
// and an expired segment no longer names what it decided. This file makes up for both.

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// raiseHead commits again the segments that some archive has and the state lacks, so that no outcome is undone.
func (m *Member) raiseHead(ctx context.Context, v *voter.Voter, floor store.Head) error {
	r := recommitter{Member: m, v: v, floor: floor, sought: map[store.Digest]bool{}}
	for meta := v.Machine().Meta(); meta.Head.Number < floor.Number; meta = v.Machine().Meta() {
		m.Syncer.Want(m.Peers.Incarnation(), archive.Inventory{Head: floor})
		segment, err := m.Syncer.Decided(ctx, meta.Head.Number+1)
		if err != nil {
			return err
		}
		if segment.Parent != meta.Head.Hash {
			return m.Syncer.Diverge()
		}
		m.Log.Warn("the log is behind an archive", "head", meta.Head.Number, "archive", floor.Number)
		commit := state.NewCommit(meta, &store.Segment{Number: segment.Number, Parent: segment.Parent, Time: segment.Time, Expiry: segment.Expiry, Filed: segment.Filed}, segment.Head(), nil)
		commit.Decided = segment.Keys
		if commit.Lines, err = r.linesOf(ctx, segment); err != nil {
			return err
		}
		if segment.Expired {
			err = r.commitExpired(ctx, segment, commit)
		} else if err = r.linkCards(ctx, segment.Versions); err == nil {
			_, err = v.Propose(ctx, state.Command{Commit: commit})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A recommitter is one attempt of raiseHead. Other stores make theirs meanwhile.
type recommitter struct {
	*Member
	v     *voter.Voter
	floor store.Head

	sought         map[store.Digest]bool          // the versions whose cards have been seen to
	requests, jobs map[store.WorkKind][]store.Key // those that may still be open
	spared         map[store.WorkKind][]store.Key // the open requests that are among the survivors, which requests leaves out
	survivors      *store.Survivors               // nil until they have been sought
}

// linesOf returns those that a segment names, and those that only the survivors know of.
func (r *recommitter) linesOf(ctx context.Context, segment archive.Decided) ([]store.Decision, error) {
	if r.survivors == nil {
		latest, err := r.Syncer.NewSearch(ctx).LatestSurvivors(ctx, r.floor)
		if err != nil {
			return nil, err
		}
		r.survivors = &latest
	}
	return voter.Read(r.v, func(view *state.View) ([]store.Decision, error) {
		known, err := view.Jobs(r.survivors.In(segment.Number).Keys())
		return r.survivors.Amend(segment.Number, segment.Lines, known), err
	})
}

// linkCards gives the state the cards of a segment's results, without which no receipt can be made.
func (r *recommitter) linkCards(ctx context.Context, versions []archive.Version) error {
	for _, version := range versions {
		if !r.sought[version.Model] {
			if err := r.linkCard(ctx, version); err != nil {
				return fmt.Errorf("the card of version %x: %w", version.Model, err)
			}
			r.sought[version.Model] = true
		}
	}
	return nil
}

func (r *recommitter) linkCard(ctx context.Context, h archive.Version) error {
	if err := r.listRetired(ctx, h); err != nil {
		return err
	}
	card := store.ModelKey{Model: h.Model, Name: store.CardFile}
	for {
		_, err := voter.Read(r.v, func(view *state.View) ([]store.Digest, error) { return view.File(card) })
		if !errors.Is(err, store.ErrNotFound) {
			return err
		}
		link := &state.Link{Epoch: r.v.Machine().Meta().Epoch, NoteReplaced: true}
		if link.List, err = r.Syncer.NewSearch(ctx).Recover(ctx, card); errors.Is(err, copies.ErrLost) {
			r.Log.Warn("a model's file is lost, and must be published again", "model", fmt.Sprintf("%x", h.Model))
			return nil
		} else if err != nil {
			return err
		}
		if _, err = r.v.Propose(ctx, state.Command{Link: link}); err != nil {
			return err
		}
	}
}

// listRetired enters a version whose publication was lost, as one that has no weights. Gateways give auditors only the cards
// of the versions in the catalog, and a backup misses no others.
func (r *recommitter) listRetired(ctx context.Context, h archive.Version) error {
	catalog, err := voter.Read(r.v, (*state.View).Catalog)
	if err != nil || catalog.NamesOf(h.Model) != nil {
		return err
	}
	gone := &store.LifeChange{Model: h.Model, Next: store.Life{Serial: 1, Floor: 1, Retired: []string{h.Name}}}
	if _, err = r.v.Propose(ctx, state.Command{Life: gone}); err == nil {
		_, err = r.v.Propose(ctx, state.Command{Catalog: &builtin.CatalogUpdate{Name: h.Name, Model: h.Model}})
	}
	return err
}

// commitExpired also forgets the open work that the segment may have decided, which would otherwise get a second outcome, or none
// for want of its input's key. It does so by deciding that work and expiring it in one command.
func (r *recommitter) commitExpired(ctx context.Context, segment archive.Decided, c *state.Commit) error {
	if _, err := voter.Read(r.v, func(view *state.View) (any, error) { return nil, r.decideAll(view, segment.Kinds, c) }); err != nil {
		return err
	}
	c.Horizon = segment.Number
	// A job's record goes only with an Expiry. That needs the time of the real one, which will be passed over if it goes no further.
	for number := r.floor.Number; c.Lines != nil && c.Expiry.Segment < segment.Number && number > segment.Number; number-- {
		later, err := r.Syncer.Heading(ctx, number)
		if err != nil {
			return err
		}
		if later.Expiry.Segment >= segment.Number {
			c.Expiry = store.Position{Time: later.Expiry.Time, Segment: segment.Number}
		}
	}
	result, err := r.v.Propose(ctx, state.Command{Commit: c})
	if err == nil && !result.Refused {
		for _, kind := range segment.Kinds {
			delete(r.requests, kind)
			if segment.Number > r.survivors.Head.Number {
				delete(r.jobs, kind)
				delete(r.spared, kind)
			}
		}
	}
	return err
}

// decideAll adds the open work of some kinds to a commit, but for the survivors.
func (r *recommitter) decideAll(view *state.View, kinds []store.WorkKind, c *state.Commit) error {
	if r.requests == nil {
		held, err := view.ContentsAfter(nil)
		if err != nil {
			return err
		}
		spared, others := r.survivors.Split(held.Open)
		r.requests, r.jobs = store.OpenByKind(others, held.Jobs)
		r.spared, _ = store.OpenByKind(spared, nil)
	}
	for _, kind := range kinds {
		c.Decided = append(c.Decided, r.requests[kind]...)
		if c.Head.Number > r.survivors.Head.Number {
			c.Decided = append(c.Decided, r.spared[kind]...)
		}
		jobs, err := view.Jobs(r.jobs[kind])
		if err != nil {
			return err
		}
		for _, j := range jobs {
			if j != nil && j.Open() && !r.survivors.Cover(c.Head.Number, j) {
				c.Lines = append(c.Lines, store.Decision{Job: j.Key, Spans: undecided(j)})
			}
		}
	}
	return nil
}

func undecided(j *store.JobStatus) (spans []store.Span) {
	next := 1
	for _, run := range append(j.Runs, store.Run{Span: store.Span{First: j.Lines + 1}}) {
		if run.First > next {
			spans = append(spans, store.Span{First: next, Count: run.First - next})
		}
		next = run.End()
	}
	return spans
}

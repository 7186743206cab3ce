package external

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/store"
)

// Findings are the result of Fsck.
type Findings struct {
	Segments uint64   `json:"segments"`
	Outcomes int      `json:"outcomes"`
	Problems []string `json:"problems"`
}

// StopEarly ends a check that an outage has cut short. That must not hide the problems that have been found.
func (f *Findings) StopEarly(outage error) (*Findings, error) {
	if len(f.Problems) == 0 {
		return nil, outage
	}
	f.Problems = append(f.Problems, "stopped early: "+outage.Error())
	return f, nil
}

// maxProblems ends a check that has found enough.
const maxProblems = 20

// Fsck reads every segment up to the head. It checks that they form a chain, and that the database sends each
// of their requests to its outcome. It makes lost markers again, and either of the incarnation's objects.
// The cluster may be running.
func (s *Store) Fsck(ctx context.Context, progress func(done, total int)) (*Findings, error) {
	var head store.Head
	err := patiently(ctx, func(ctx context.Context) (err error) { head, err = s.Committed(ctx); return err })
	if err != nil {
		return nil, err
	}
	var now state
	if err := patiently(ctx, func(ctx context.Context) error { return s.look(ctx, func(t *txn) { now = t.state }) }); err != nil {
		return nil, err
	}
	f, unnamed, counter := &Findings{Segments: head.Number}, now.Unnamed, now.Incarnation.Counter
	err = examine(ctx, incarnationName(counter), func() error { _, err := s.readIncarnation(ctx, counter); return err })
	if errors.Is(err, store.ErrUnavailable) {
		return f.StopEarly(err)
	}
	if err != nil {
		f.Problems = append(f.Problems, err.Error())
	}
	// From the head down, so that each segment is checked against the hash that its child has.
	for want := head; want.Number > 0 && len(f.Problems) < maxProblems; {
		progress(int(head.Number-want.Number), int(head.Number))
		err := examine(ctx, markerName(want.Number), func() error { return s.checkMarker(ctx, want) })
		if errors.Is(err, store.ErrUnavailable) {
			return f.StopEarly(err)
		}
		if err != nil {
			f.Problems = append(f.Problems, fmt.Sprintf("the marker of segment %d is missing, unreadable or wrong", want.Number))
		}
		var segment *store.Segment
		err = examine(ctx, fmt.Sprint("segment ", want.Number), func() (err error) {
			segment, err = s.readSegment(ctx, want)
			s.reportLoss(ctx, segmentName(want), err)
			return err
		})
		if errors.Is(err, store.ErrUnavailable) {
			return f.StopEarly(err)
		}
		if err != nil {
			f.Problems = append(f.Problems, fmt.Sprintf("segment %d: %v", want.Number, err))
			if want, err = s.before(ctx, want); err != nil {
				return f.StopEarly(err)
			}
			continue
		}
		f.Outcomes += len(segment.Outcomes)
		err = patiently(ctx, func(ctx context.Context) error { return s.checkIndex(ctx, segment) })
		if errors.Is(err, store.ErrUnavailable) {
			return f.StopEarly(err)
		}
		if err != nil {
			f.Problems = append(f.Problems, err.Error())
		}
		want = store.Head{Number: want.Number - 1, Hash: segment.Parent}
	}
	if unnamed != 0 && len(f.Problems) == 0 { // a check of the models' files comes next, and names any that are lost
		patiently(ctx, func(ctx context.Context) error {
			return s.transact(ctx, func(t *txn) {
				if t.Unnamed == unnamed {
					t.Unnamed = 0
				}
			})
		})
	}
	return f, nil
}

// before returns the parent of a segment that can't be read, as the database has it, or else the bucket's marker.
func (s *Store) before(ctx context.Context, child store.Head) (parent store.Head, _ error) {
	number := child.Number - 1
	if number == 0 {
		return parent, nil
	}
	err := patiently(ctx, func(ctx context.Context) error {
		summaries, err := s.Summaries(ctx, number, number)
		parent = store.Head{Number: number, Hash: summaries[number].Hash}
		if err == nil && len(summaries) == 0 { // the segment is older than the table
			parent, err = s.readMarker(ctx, number)
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("the hash of segment %d: %w", number, err)
	}
	return parent, err
}

// checkMarker makes a head's marker again if it is lost.
func (s *Store) checkMarker(ctx context.Context, want store.Head) error {
	marked, err := s.readMarker(ctx, want.Number)
	switch {
	case errors.Is(err, store.ErrNotFound):
		if err := s.checkSegment(ctx, want); err != nil {
			return err
		}
		return s.writeMarker(ctx, want, err)
	case err == nil && marked != want:
		return errForked
	}
	return err
}

func (s *Store) checkIndex(ctx context.Context, segment *store.Segment) error {
	statuses, err := s.readAll(ctx, store.Keys(segment.Outcomes))
	if err != nil {
		return err
	}
	for i, o := range segment.Outcomes {
		if (*statuses)[i] != o.Status(segment.Number) {
			return fmt.Errorf("the database does not have %s of %s as segment %d does", o.Header.Key.ID, o.Header.Key.Tenant, segment.Number)
		}
	}
	return nil
}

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

// maxProblems ends a check that has found enough.
const maxProblems = 20

// Fsck reads every segment up to the head. It checks that they form a chain, and that the database sends each
// of their requests to its outcome. It makes lost markers again. The cluster may be running.
func (s *Store) Fsck(ctx context.Context, progress func(done, total int)) (*Findings, error) {
	var head store.Head
	err := patiently(ctx, func(ctx context.Context) (err error) { head, err = s.Committed(ctx); return err })
	if err != nil {
		return nil, err
	}
	f := &Findings{Segments: head.Number}
	// From the head down, so that each segment is checked against the hash that its child has.
	for want := head; want.Number > 0 && len(f.Problems) < maxProblems; {
		progress(int(head.Number-want.Number), int(head.Number))
		marked, markerErr := s.readMarker(ctx, want.Number)
		if errors.Is(markerErr, store.ErrNotFound) && s.checkSegment(ctx, want) == nil {
			marked, markerErr = want, s.bucket.Create(ctx, markerName(want.Number), want.Hash[:])
		}
		if markerErr != nil || marked != want {
			f.Problems = append(f.Problems, fmt.Sprintf("the marker of segment %d is missing, unreadable or wrong", want.Number))
		}
		segment, err := s.readSegment(ctx, want)
		if err != nil {
			f.Problems = append(f.Problems, fmt.Sprintf("segment %d: %v", want.Number, err))
			break
		}
		f.Outcomes += len(segment.Outcomes)
		err = patiently(ctx, func(ctx context.Context) error { return s.checkIndex(ctx, segment) })
		if errors.Is(err, store.ErrUnavailable) {
			return nil, err
		}
		if err != nil {
			f.Problems = append(f.Problems, err.Error())
		}
		want = store.Head{Number: want.Number - 1, Hash: segment.Parent}
	}
	return f, nil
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

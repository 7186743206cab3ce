package copies

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
)

// FiledJob is that of the archive, once that can tell.
func (s *Syncer) FiledJob(ctx context.Context, segments uint64, key store.Key, after uint64) (*store.JobStatus, error) {
	j, err := s.archive.FiledJob(segments, key, after)
	if errors.Is(err, archive.ErrMissing) {
		if _, err = s.Reach(ctx, segments); err == nil {
			j, err = s.archive.FiledJob(segments, key, after)
		}
	}
	return j, err
}

// Orphans is for a loss of the segments after last, which may have filed jobs. It returns a lost job for each that has lines in the
// segments up to last, and that no segment up to indexed has filed.
// reach is that of store.JobCounts, and expired that of store.Log.
func (s *Syncer) Orphans(ctx context.Context, last, indexed, reach, expired uint64) ([]store.JobStatus, error) {
	met := map[store.Key]*store.JobStatus{}
	var order []store.Key
	for number := max(last-min(last, reach), expired) + 1; number <= last; number++ {
		segment, err := s.Decided(ctx, number)
		if err != nil {
			return nil, err
		}
		for _, d := range segment.Lines {
			if met[d.Job] == nil {
				order = append(order, d.Job)
			}
			met[d.Job] = d.Apply(number, met[d.Job])
		}
	}
	var orphans []store.JobStatus
	for _, key := range order {
		if filed, err := s.FiledJob(ctx, indexed, key, expired); err != nil {
			return nil, err
		} else if filed == nil {
			orphans = append(orphans, *met[key])
		}
	}
	return orphans, nil
}

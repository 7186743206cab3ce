package external

// This file is what a backup and a restore do about a body that the bucket has lost.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// whatRemains returns a store.LostBody, or else the cause if the header can't be read either.
func (s *outcomes) whatRemains(ctx context.Context, number uint64, cause error) error {
	var header []byte
	unread := examine(ctx, fmt.Sprint("the header of segment ", number), func(ctx context.Context) (err error) {
		header, err = s.readMarked(ctx, number, s.bucket.ReadHeader)
		return err
	})
	heading, err := store.ParseHeading(header)
	if errors.Is(unread, store.ErrUnavailable) {
		return unread
	} else if unread != nil || err != nil || heading.Format1 {
		return cause
	}
	return &store.LostBody{Cause: cause, Heading: heading, Read: func(ctx context.Context) (store.Remains, error) { return s.readRemains(ctx, heading) }}
}

// readRemains scans the tables, since none has an index by segment.
func (s *outcomes) readRemains(ctx context.Context, h store.Heading) (store.Remains, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	r := store.Remains{Heading: h}
	if err := s.lookAtTallies(ctx, func(batch) {}); err != nil {
		return r, err
	}
	// Before the migration that adds the column filed, the query finds the outer one.
	filed := readRecords(&r.Filed, `SELECT record FROM (SELECT 0 AS filed) AS unmigrated, LATERAL (SELECT record FROM jobs WHERE filed = $1) AS j`, h.Number)
	var unfiled []store.JobStatus
	_, err := s.durableSnapshot(ctx, nil, filed, readUnfiledJobs(&unfiled), func(b batch) {
		r.Keys, r.Usage = nil, nil
		var tenant, id, model []byte
		var u store.Usage
		each(b, `SELECT tenant, id FROM outcomes WHERE segment = $1 AND tenant <> ''`, []any{h.Number}, []any{&tenant, &id}, func() error {
			r.Keys = append(r.Keys, store.Key{Tenant: string(tenant), ID: string(id)})
			return nil
		})
		// A backup may be taken before the migration that adds the column cost.
		each(b, `SELECT day, tenant, model, class, done, failed, coalesce((to_jsonb(tallies) ->> 'cost')::bigint, 0) FROM tallies WHERE segment = $1`, []any{h.Number},
			[]any{(*uint32)(&u.Day), &tenant, &model, (*uint8)(&u.Class), &u.Done, &u.Failed, (*int64)(&u.Cost)}, func() error {
				u.Tenant, u.ModelName = string(tenant), string(model)
				r.Usage = append(r.Usage, u)
				return nil
			})
	})
	if err != nil {
		return r, store.Unavailable(err)
	}
	r.Jobs = store.JobsIn(h.Number, unfiled)
	return r, nil
}

// loadRemains props up the last segment, or the bucket would seem to be behind the database.
func (r *repair) loadRemains(ctx context.Context, lost *store.LostBody, c *store.Contents, begun []store.JobStatus) error {
	remains, err := lost.Read(ctx)
	if err != nil {
		return err
	}
	h := remains.Heading
	if h.Number == c.Head.Number {
		err = r.propUp(ctx, h.Body)
	}
	if remains.Jobs = store.JobsIn(h.Number, c.Jobs); err == nil && r.ring.GivenUp.Has(h.Number) {
		err = r.bucket.WriteRemains(ctx, remains, r.ring.Disposal)
	}
	if err := cmp.Or(err, r.bucket.Put(ctx, blobs.SegmentName(h.Head()), h.Encode()), r.bucket.WriteJobs(ctx, h.Head(), h.Period, begun, nil)); err != nil {
		return err
	}
	return r.extend(ctx, remains.StandIn(), h.Head())
}

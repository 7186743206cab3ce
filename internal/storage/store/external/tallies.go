package external

// This file is store.Tallies. A segment is counted in the transaction that appends it. Release 0.1.0 counts none,
// so once it has appended any, the whole log is counted again, from the last segment down. Meanwhile the calls wait.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// addUsage ends a statement whose table changed has rows of tallies, with the sign that they are to be added with.
const addUsage = ` INSERT INTO usage AS u SELECT day, tenant, model, class, sum(sign * done), sum(sign * failed), sum(sign * cost) FROM changed GROUP BY 1, 2, 3, 4
	ON CONFLICT (day, tenant, model, class) DO UPDATE SET done = u.done + excluded.done, failed = u.failed + excluded.failed, cost = u.cost + excluded.cost`

// countNext counts the segment that is to follow the head.
func (t *txn) countNext(segment *store.Segment) {
	t.recountIfBehind()
	t.count(segment)
	t.Counted = segment.Number
}

func (t *txn) recountIfBehind() {
	if t.Counted != t.Head.Number {
		t.recount()
	}
}

// recount leaves the whole log to countOld.
func (t *txn) recount() {
	t.Queue(`DELETE FROM tallies`)
	t.Queue(`DELETE FROM usage`)
	t.Uncounted, t.Counted = t.Head.Number, t.Head.Number
}

// isCounted reports whether the tallies should have every segment that has not expired.
func (s state) isCounted() bool { return s.Uncounted == 0 && s.Counted == s.Head.Number }

// readUsageIsShort reads whether the usage lacks outcomes that the tallies have, or all that have expired.
func readUsageIsShort(into *bool) read {
	return readValue(into, `SELECT EXISTS (
			SELECT FROM (SELECT day, tenant, model, class, sum(done + failed) AS outcomes FROM tallies GROUP BY 1, 2, 3, 4) AS sums
			LEFT JOIN usage USING (day, tenant, model, class) WHERE coalesce(done + failed, 0) < outcomes)
		OR `+lacksUsage)
}

const insertTallies = `INSERT INTO tallies SELECT $1::bigint, $2::bigint, $3::integer, *
	FROM unnest($4::integer[], $5::integer[], $6::smallint[], $7::bytea[], $8::bytea[], $9::bigint[])`

func (t *txn) count(segment *store.Segment) {
	t.Queue(`WITH changed AS (`+insertTallies+` RETURNING *, 1 AS sign)`+addUsage, talliesOf(segment)...)
}

// talliesOf returns the arguments of insertTallies.
func talliesOf(segment *store.Segment) []any {
	var done, failed, costs []int64
	var classes []int
	var tenants, models [][]byte
	for _, u := range segment.Usage() {
		done, failed, classes = append(done, u.Done), append(failed, u.Failed), append(classes, int(u.Class))
		tenants, models, costs = append(tenants, []byte(u.Tenant)), append(models, []byte(u.ModelName)), append(costs, int64(u.Cost))
	}
	at := store.PositionAt(segment.Time, segment.Number)
	return []any{at.Time, at.Segment, int(store.DayOf(segment.Time)), done, failed, classes, tenants, models, costs}
}

// ofSegment selects a segment's tallies by their index.
func ofSegment(segment *store.Segment) (condition string, args []any) {
	var tenants [][]byte
	for _, u := range segment.Usage() {
		tenants = append(tenants, []byte(u.Tenant))
	}
	at := store.PositionAt(segment.Time, segment.Number)
	return `tenant = ANY ($1) AND time = $2 AND segment = $3`, []any{tenants, at.Time, at.Segment}
}

// dropPositions deletes the tallies of a segment that has expired. Their sums stay.
func (t *txn) dropPositions(segment *store.Segment) {
	condition, args := ofSegment(segment)
	t.Queue(`DELETE FROM tallies WHERE `+condition, args...)
}

// uncount undoes count for the segments after one, unless they have expired.
func (t *txn) uncount(last uint64) {
	t.Queue(`WITH changed AS (DELETE FROM tallies WHERE segment > $1 RETURNING *, -1 AS sign)`+addUsage, last)
	t.Queue(`DELETE FROM usage WHERE done + failed = 0`)
	t.Uncounted, t.Counted = min(t.Uncounted, last), min(t.Counted, last)
}

// countOld counts the segments that the tallies lack. It returns once there are none, or ctx has ended.
func (s *outcomes) countOld(ctx context.Context) {
	var last uint64
	for s.transact(ctx, func(t *txn) { t.recountIfBehind(); last = t.Uncounted }) == nil && last > 0 {
		segments := make([]*store.Segment, min(readAtOnce, last))
		var reading errgroup.Group
		for i := range segments {
			reading.Go(func() (err error) { segments[i], err = s.segmentOrStandIn(ctx, last-uint64(i)); return err })
		}
		if err := reading.Wait(); err != nil {
			process.Sleep(ctx, time.Second)
			continue
		}
		s.transact(ctx, func(t *txn) { // if that fails, so does the next look
			if t.Uncounted == last {
				for _, segment := range segments {
					t.count(segment)
				}
				t.Uncounted -= uint64(len(segments))
			}
		})
	}
}

// lookAtTallies makes a read once all segments have been counted.
func (s *outcomes) lookAtTallies(ctx context.Context, r read) error {
	return retry(ctx, func() error {
		var seen state
		if err := s.look(ctx, func(t *txn) { seen = t.state }, r); err != nil {
			return err
		}
		if !seen.isCounted() {
			return errors.New("old segments have yet to be counted")
		}
		return s.ensureMarker(ctx, seen.Head)
	})
}

func (s *outcomes) Positions(ctx context.Context, tenant string, from store.Position, limit int) (positions []store.Position, _ error) {
	err := s.lookAtTallies(ctx, func(b batch) {
		positions = nil
		var p store.Position
		each(b, `SELECT DISTINCT time, segment FROM tallies WHERE tenant = $1 AND (time, segment) >= ($2, $3) ORDER BY 1, 2 LIMIT $4`,
			[]any{[]byte(tenant), from.Time, from.Segment, limit}, []any{&p.Time, &p.Segment},
			func() error { positions = append(positions, p); return nil })
	})
	return positions, err
}

func (s *outcomes) Usage(ctx context.Context, q store.UsageQuery) (counts []store.Usage, _ error) {
	whose, args := "", []any{int(q.From), int(q.To), store.MaxUsage + 1}
	if q.Tenant != "" {
		whose, args = "AND tenant = $4", append(args, []byte(q.Tenant))
	}
	err := s.lookAtTallies(ctx, func(b batch) {
		counts = nil
		var u store.Usage
		var tenant, model []byte
		each(b, `SELECT * FROM usage WHERE day BETWEEN $1 AND $2 `+whose+` LIMIT $3`, args,
			[]any{(*uint32)(&u.Day), &tenant, &model, (*uint8)(&u.Class), &u.Done, &u.Failed, (*int64)(&u.Cost)}, func() error {
				u.Tenant, u.ModelName = string(tenant), string(model)
				counts = append(counts, u)
				return nil
			})
	})
	store.SortUsage(counts)
	return counts, err
}

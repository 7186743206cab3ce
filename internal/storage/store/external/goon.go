package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A Resumption says where GoOn has left the log.
type Resumption struct {
	store.Head
	// Begun is the new incarnation.
	Begun store.Incarnation
	// GivenUp counts the segments that the database had and the bucket lacks. Their results are lost.
	GivenUp uint64
	// Rivals counts the unmarked segments that follow the head, if there are several. Nothing says whether one was committed.
	Rivals int
	// DamagedCopies counts the copies of open work that could not be read. Their work is lost, unless it has another copy or an outcome.
	DamagedCopies int
}

// GoOn is GoOnAbove, for a caller that knows of no incarnation but the database's and the bucket's.
func (s *outcomes) GoOn(ctx context.Context) (Resumption, error) { return s.GoOnAbove(ctx, 0) }

// GoOnAbove begins a new incarnation on a database that was restored, or is empty. It indexes the segments that
// the bucket has and the database lacks, so no outcome that was shown is lost while the bucket has it. It opens
// the work that has copies there. Switches and new tokens that the database lost stay lost.
//
// The new counter exceeds the given one. That must be at least any that is in use, since a database, a bucket or a gateway
// is known to have been left behind only by its lower counter.
func (s *outcomes) GoOnAbove(ctx context.Context, above uint64) (done Resumption, _ error) {
	// In a wrong or emptied bucket the log would seem to end where the database says.
	if err := s.bucket.CheckOrMend(ctx); err != nil {
		return done, err
	}
	if _, err := s.Migrate(ctx); err != nil {
		return done, err
	}
	fenced, err := s.bucketIsFenced(ctx)
	if err != nil {
		return done, err
	}
	r := s.newRepair("a go-on has not finished")
	begun, err := s.bucket.LastIncarnation(ctx)
	if err == nil {
		err = r.foreseeGap(ctx)
	}
	if err != nil {
		return done, err
	}
	err = r.step(ctx, func(t *txn) error {
		// With a later incarnation in the bucket the restore did finish, and the database is a copy from before its end.
		if t.Old == loading && begun <= t.Incarnation.Counter {
			return errors.New(loading)
		}
		t.Had, r.origin = max(t.Had, t.Head.Number), t.Incarnation.Counter
		// A go-on of release 0.2.0 counts this release's segments, without their costs, before the bucket's fence stops it.
		if t.Format == store.Unnumbered && t.Old == r.unfinished && fenced {
			t.recount()
		}
		t.setFormat(t.Format.Restored())
		return nil
	})
	if err == nil {
		_, err = s.Migrate(ctx) // further, if the database was an earlier release's
	}
	if err != nil {
		return done, err
	}
	if err = r.bucket.CheckSegment(ctx, r.now.Head); errors.Is(err, blobs.ErrBehind) {
		err = r.backToLastSegment(ctx)
	}
	if err == nil {
		err = r.markOrRewind(ctx)
	}
	if err == nil {
		err = r.hastily(ctx, r.checkIndexed)
	}
	if err == nil {
		err = r.loadKeyring(ctx, datedKeyring{}, nil)
	}
	if err == nil {
		err = r.hastily(ctx, r.rederive)
	}
	if err != nil {
		return done, err
	}
	if done.Rivals, err = r.catchUp(ctx); err != nil {
		return done, err
	}
	done.Head, done.GivenUp = r.now.Head, r.now.Had-min(r.now.Had, r.now.Head.Number)
	err = r.finish(ctx, above)
	done.Begun, done.DamagedCopies = r.now.Incarnation, r.damagedCopies
	return done, err
}

// LastBucket returns the URL through which the database's last segment was stored, or "" if the database does not say.
func (s *ledger) LastBucket(ctx context.Context) string {
	var now state
	patiently(ctx, func(ctx context.Context) error {
		return s.db.Snapshot(ctx, all([]read{readValue(&now, `SELECT record FROM state`)}))
	})
	return now.Bucket
}

// checkIndexed returns errPartial unless the database has outcomes of every segment up to its head, unless it has expired. No segment is empty.
func (r *repair) checkIndexed(ctx context.Context) error {
	var indexed uint64
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		if indexed != t.Head.Number-t.Expired.Segment {
			return errPartial
		}
		return nil
	}, readValue(&indexed, `SELECT count(*) FROM (SELECT DISTINCT segment FROM outcomes WHERE segment > $1) AS indexed`, r.now.Expired.Segment))
}

// errGap tells of a segment that is missing before the log's end. To go on would give up the later ones too.
func errGap(number uint64, later string) error {
	return fmt.Errorf("the bucket has %s, but lacks segment %d: put that back, or give up the results from there on by moving "+
		"every object of that number or a higher one out of %s and %s", later, number, blobs.MarkerFolder, blobs.SegmentFolder)
}

// checkEnd is for a number whose segment is missing. It returns nil if the bucket has no marker for it, and nothing later.
func (r *repair) checkEnd(ctx context.Context, number uint64) error {
	later, err := r.bucket.Next(ctx, blobs.MarkerFolder, blobs.MarkerName(number-1))
	if err == nil && later == "" {
		later, err = r.bucket.Next(ctx, blobs.SegmentFolder, blobs.SegmentPrefix(number+1))
	}
	if err == nil && later != "" {
		err = errGap(number, later)
	}
	return err
}

// scanTime bounds a step whose work grows with the history.
const scanTime = 6 * time.Hour

// backToLastSegment is for a bucket that is behind the database, as its replica may be. The database forgets the
// requests of the segments that the bucket lacks, so that the bucket is again a whole copy of the log.
func (r *repair) backToLastSegment(ctx context.Context) error {
	last, err := r.lastKept(ctx, r.now.Head, r.readInStep)
	if err != nil {
		return err
	}
	if err := r.checkEnd(ctx, last.Number+1); err != nil {
		return err
	}
	return r.backTo(ctx, last)
}

// foreseeGap makes backToLastSegment's refusal before the first step, which stops a cluster that may be serving.
func (r *repair) foreseeGap(ctx context.Context) error {
	peek := func(ctx context.Context, add read) error {
		return patiently(ctx, func(ctx context.Context) error { return r.db.Snapshot(ctx, all([]read{add})) })
	}
	var now state
	if peek(ctx, readValue(&now, `SELECT record FROM state`)) != nil || now.Old != "" || !errors.Is(r.bucket.CheckSegment(ctx, now.Head), blobs.ErrBehind) {
		return nil
	}
	last, err := r.lastKept(ctx, now.Head, peek)
	if err != nil {
		return err
	}
	return r.checkEnd(ctx, last.Number+1)
}

// lastKept returns the last head before some other whose segment the bucket has. query reads the database.
func (r *repair) lastKept(ctx context.Context, last store.Head, query func(context.Context, read) error) (store.Head, error) {
	err := blobs.ErrBehind
	for errors.Is(err, blobs.ErrBehind) {
		if last, err = r.committed(ctx, last.Number-1, query); err == nil {
			err = r.bucket.CheckSegment(ctx, last)
		}
	}
	return last, err
}

func (r *repair) readInStep(ctx context.Context, add read) error {
	return r.step(ctx, func(*txn) error { return nil }, add)
}

// committed returns the database's head of some number. The bucket may have a rival of it, and no marker.
func (r *repair) committed(ctx context.Context, number uint64, query func(context.Context, read) error) (store.Head, error) {
	var summaries map[uint64]store.Summary
	err := query(ctx, readSummaries(&summaries, number, number))
	if summary, ok := summaries[number]; ok || number == 0 || err != nil {
		return store.Head{Number: number, Hash: summary.Hash}, err
	}
	head, err := r.bucket.ReadMarker(ctx, number) // the segment is older than the table
	if err != nil {
		return head, fmt.Errorf("the marker of segment %d: %w", number, err)
	}
	return head, nil
}

// backTo makes an earlier segment the head. It gives up the jobs that had outcomes in the later ones.
func (r *repair) backTo(ctx context.Context, head store.Head) error {
	var jobs, unfiled []store.JobStatus
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		t.Queue(`UPDATE jobs SET filed = 0 WHERE filed > $1`, head.Number)
		t.Queue(`DELETE FROM outcomes WHERE segment > $1`, head.Number)
		t.Queue(`DELETE FROM segments WHERE number > $1`, head.Number)
		t.Queue(`DELETE FROM recent_segments WHERE segment > $1`, head.Number)
		t.uncount(head.Number)
		t.Head, t.Expired.Segment, t.Thinned = head, min(t.Expired.Segment, head.Number), min(t.Thinned, head.Number)
		t.forgetHeaders()
		t.lose(append(jobs, unfiled...), nil)
		return nil
	}, readUnfiledJobs(&jobs), readRecords(&unfiled, `SELECT record FROM jobs WHERE filed > $1`, head.Number))
}

// markOrRewind undoes the last segment if another has its marker. Such a segment was never shown. Its
// requests' inputs are gone, so they are forgotten.
func (r *repair) markOrRewind(ctx context.Context) error {
	err := patiently(ctx, func(ctx context.Context) error { return r.ensureMarker(ctx, r.now.Head) })
	if !errors.Is(err, blobs.ErrForked) {
		return err
	}
	segment, err := parsed(r.bucket.ReadSegment(ctx, r.now.Head))
	if err != nil {
		return err
	}
	return r.backTo(ctx, store.Head{Number: segment.Number - 1, Hash: segment.Parent})
}

// catchUp indexes the segments after the database's head, and opens the work that it lacks. It returns how many rivals it stopped at, if any.
func (r *repair) catchUp(ctx context.Context) (rivals int, _ error) {
	copies, err := r.unknownCopies(ctx)
	if err != nil {
		return 0, err
	}
	for {
		if copies, err = r.reopenUpTo(ctx, r.now.Head.Number, copies); err != nil {
			return 0, err
		}
		heads, err := r.successors(ctx)
		if err != nil {
			return 0, err
		}
		if len(heads) != 1 {
			_, err := r.reopenUpTo(ctx, math.MaxUint64, copies) // whose heads the bucket has lost
			return len(heads), err
		}
		segment, err := parsed(r.bucket.ReadSegment(ctx, heads[0]))
		var remains *store.Remains
		if err != nil {
			if remains, err = r.orBuried(ctx, heads[0], err); err == nil {
				segment = remains.StandIn()
				err = r.knowJobs(ctx, remains.Jobs)
			}
		}
		if errors.Is(err, store.ErrNotFound) {
			return 0, cmp.Or(r.checkEnd(ctx, heads[0].Number), err)
		}
		if err != nil {
			return 0, fmt.Errorf("segment %d: %w", heads[0].Number, err)
		}
		if err := r.extend(ctx, segment, heads[0]); err != nil {
			return 0, err
		}
	}
}

// successors returns the heads that may come after the database's. The marker decides, or else a later segment.
// With neither, a segment may have been shown and have lost its marker. To take
// one that was never committed does no harm, since the scheduler verified it, and its requests were open at this head.
// That is not so if the database had another of that number, or an incarnation has begun without it since it was made.
func (r *repair) successors(ctx context.Context) (heads []store.Head, _ error) {
	number := r.now.Head.Number + 1
	marked, reading := r.bucket.ReadMarker(ctx, number)
	if !errors.Is(reading, store.ErrNotFound) {
		return []store.Head{marked}, reading
	}
	if heads, err := r.namedByChildren(ctx, number); err != nil || len(heads) > 0 {
		return heads, err
	}
	if errors.Is(reading, bucket.ErrDamaged) {
		return nil, fmt.Errorf("the marker %s is damaged: put it back, or delete it to have its segment found without it", blobs.MarkerName(number))
	}
	if err := r.checkEnd(ctx, number); err != nil || number <= r.now.Had {
		return nil, err
	}
	counter, start, err := r.lastBeginning(ctx)
	if err != nil {
		return nil, err
	}
	least := r.now.Incarnation.Counter
	if start.Number < number { // the database may be too old to know of that incarnation
		least = max(least, counter)
	}
	candidates, err := r.numbered(ctx, number)
	for head, segment := range candidates {
		if segment.Parent == r.now.Head.Hash && segment.Incarnation.Counter >= least && (start.Number != number || head == start) {
			// A replica may have got a header and not its body.
			if lacking := r.bucket.CheckSegment(ctx, head); !errors.Is(lacking, blobs.ErrBehind) {
				heads, err = append(heads, head), cmp.Or(err, lacking)
			}
		}
	}
	return heads, err
}

// namedByChildren returns the head of a number that the next segments name, if there are any. A child is committed only once its parent is
// marked, but its header is written sooner. So it decides between rivals only if it is marked, or has a child itself.
func (r *repair) namedByChildren(ctx context.Context, number uint64) ([]store.Head, error) {
	children, err := r.numbered(ctx, number+1)
	if err != nil || len(children) == 0 {
		return nil, err
	}
	rivals, noRivals := r.numbered(ctx, number)
	later, noLater := r.numbered(ctx, number+2)
	marked, err := r.bucket.ReadMarker(ctx, number+1)
	if errors.Is(err, store.ErrNotFound) {
		err = nil
	}
	if err := cmp.Or(noRivals, noLater, err); err != nil {
		return nil, err
	}
	committed, proved, possible := map[store.Digest]bool{marked.Hash: true}, map[store.Head]bool{}, map[store.Head]bool{}
	for _, grandchild := range later {
		committed[grandchild.Parent] = true
	}
	for head, child := range children {
		parent := store.Head{Number: number, Hash: child.Parent}
		if possible[parent] = true; committed[head.Hash] {
			proved[parent] = true
		}
	}
	for head, rival := range rivals {
		if rival.Parent == r.now.Head.Hash {
			possible[head] = true
		}
	}
	if len(proved) > 0 {
		possible = proved
	}
	if len(possible) > 1 {
		return nil, fmt.Errorf("the bucket lacks %s, and any of %d segments may have had it: put that back, or leave only one of them under %s",
			blobs.MarkerName(number), len(possible), blobs.SegmentPrefix(number))
	}
	return slices.Collect(maps.Keys(possible)), nil
}

// lastBeginning returns the bucket's last incarnation, and the head at which it began. Both are zero for the first.
func (r *repair) lastBeginning(ctx context.Context) (counter uint64, start store.Head, _ error) {
	counter, err := r.bucket.LastIncarnation(ctx)
	if err != nil || counter == 1 {
		return 0, start, err
	}
	data, err := r.bucket.ReadIncarnation(ctx, counter)
	if err != nil || len(data) == 0 {
		return 0, start, err
	}
	err = codec.Unmarshal(data, &start)
	return counter, start, err
}

// numbered reads the headers of all the segments that have a number.
func (r *repair) numbered(ctx context.Context, number uint64) (map[store.Head]store.SegmentHeader, error) {
	segments := map[store.Head]store.SegmentHeader{}
	for name, err := range r.bucket.List(ctx, blobs.SegmentPrefix(number), "") {
		if err != nil {
			return nil, err
		}
		header, err := r.bucket.Get(ctx, name)
		if err == nil && len(header) > 0 { // or else Purge has emptied it
			segments[store.Head{Number: number, Hash: store.HeaderHash(header)}], _, err = store.CutHeader(header)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return segments, nil
}

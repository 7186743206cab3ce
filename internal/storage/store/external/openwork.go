package external

// A database that comes back has open work that later segments have decided. As a rule they name it. But an expired segment has lost its
// names, a twin has other names than release 0.1.0 knew, and a job's name may have been used again. This file is how a repair tells.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// openWork is what the database had open when a repair began to extend its log.
type openWork struct {
	requests, plain, jobs map[store.WorkKind][]store.Key // plain are the requests of release 0.1.0
	numbers               map[uint64]bool                // of all jobs
	// survivors are the bucket's. spared are the open jobs that are among those.
	survivors store.Survivors
	spared    map[store.WorkKind][]store.Key
}

func (r *repair) readOpenWork(ctx context.Context) (*openWork, error) {
	var requests []store.Request
	var jobs []store.JobStatus
	if err := r.scan(ctx, readRecords(&requests, `SELECT record FROM open_requests`), readUnfiledJobs(&jobs)); err != nil {
		return nil, err
	}
	survivors, err := r.bucket.ReadSurvivors(ctx)
	if err != nil {
		return nil, err
	}
	w := &openWork{numbers: map[uint64]bool{}, survivors: survivors}
	var spared, others []store.JobStatus
	for _, j := range jobs {
		if w.numbers[j.Number] = true; survivors.Cover(0, &j) {
			spared = append(spared, j)
		} else {
			others = append(others, j)
		}
	}
	w.requests, w.jobs = store.OpenByKind(requests, others)
	_, w.spared = store.OpenByKind(nil, spared)
	w.plain, _ = store.OpenByKind(slices.DeleteFunc(requests, func(r store.Request) bool { return r.Ciphertext != nil }), nil)
	return w, nil
}

// knowJobs adds to the survivors, for a segment that is lost, and so names no line.
func (r *repair) knowJobs(ctx context.Context, jobs []store.JobStatus) (err error) {
	if r.open == nil {
		r.open, err = r.readOpenWork(ctx)
	}
	if err == nil {
		r.open.survivors.Jobs = append(r.open.survivors.Jobs, jobs...)
	}
	return err
}

const dropRequest = `DELETE FROM open_requests WHERE tenant = $1 AND id = $2`
const dropOpenJob = `DELETE FROM jobs WHERE tenant = $1 AND id = $2 AND open`

// dropUnnamed forgets the open work that a segment may have decided without naming it, which would otherwise get a second outcome.
func (r *repair) dropUnnamed(t *txn, segment *store.Segment) {
	drop := func(statement string, open map[store.WorkKind][]store.Key) {
		for _, o := range segment.Outcomes {
			kind := o.Kind()
			for _, key := range open[kind] {
				t.Queue(statement, []byte(key.Tenant), []byte(key.ID))
			}
			delete(open, kind)
		}
	}
	if segment.Twin() && len(r.open.plain) > 0 {
		r.hadPlain = true
		drop(dropRequest, r.open.plain)
	}
	if segment.Expired() {
		drop(dropRequest, r.open.requests)
		drop(dropOpenJob, r.open.jobs)
		if segment.Number > r.open.survivors.Head.Number {
			drop(dropOpenJob, r.open.spared)
		}
	}
}

// matchJobs leaves in known the records that a segment's lines belong to. begun are those that the bucket has beside the segment.
// A job that only the bucket knows has no pieces, so it is lost until its last line is found.
func (r *repair) matchJobs(t *txn, segment *store.Segment, known map[store.Key]*store.JobStatus, begun []store.JobStatus) {
	vouched := map[store.Key]bool{}
	for _, j := range begun {
		vouched[j.Key] = true
		if own := known[j.Key]; own != nil && own.Open() && own.Accepted.Equal(j.Accepted) && bytes.Equal(own.Details, j.Details) {
			continue
		}
		if j.Lost, known[j.Key] = true, &j; r.open.numbers[j.Number] {
			j.Number = 0
		}
		t.Jobs = max(t.Jobs, j.Number)
	}
	// In an incarnation that the database did not see, a job with no outcome may have been lost, and its name taken by another.
	unseen := segment.Incarnation.Counter > r.origin
	for _, o := range segment.Outcomes {
		switch j := known[o.Header.Key]; {
		case o.Line == 0 || j == nil:
		case j.Decided(o.Line), j.Lines > 0 && (o.Line > j.Lines || o.Header.Model != j.Model),
			len(j.Runs) == 0 && !vouched[j.Key] && (unseen || j.Lost):
			delete(known, j.Key)
		case o.Failure == store.Cancelled:
			j.Cancelled = true
		}
	}
}

// isWhole reports whether a job that was given up has its record, and an outcome for every line.
func isWhole(j *store.JobStatus) bool {
	return j.Lines > 0 && j.Done+j.Failed == j.Lines && j.Undecided(store.Span{First: 1, Count: j.Lines}) == 0
}

// dropExpired forgets the open requests and jobs whose inputs have no keys.
func (r *repair) dropExpired(ctx context.Context) error {
	first := r.ring.Disposal.Inputs
	if first == 0 {
		return nil
	}
	var requests []store.Request
	var jobs []store.JobStatus
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		for _, request := range requests {
			if key := request.Header.Key; request.Period.Time < first {
				t.Queue(dropRequest, []byte(key.Tenant), []byte(key.ID))
			}
		}
		for _, j := range jobs {
			if j.Period.Time < first {
				j.Lost, j.LostIn, j.Pieces = true, t.Head.Number+1, nil
				t.putJob(&j)
			}
		}
		return nil
	}, readOpenJobs(&jobs), readRecords(&requests, `SELECT record FROM open_requests WHERE accepted < $1`, first+int64(time.Second)))
}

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

// openWork is what the database had open when a repair began to extend its log, and what the repair has opened since.
type openWork struct {
	// spared is the work that is among the bucket's survivors, and doubtful is the rest. plain are the requests of release 0.1.0.
	spared, doubtful, plain workByKind
	survivors               store.Survivors
	numbers                 map[uint64]bool // of all jobs
}

// A workByKind has, for each kind, the rows that an outcome of that kind may have decided.
type workByKind map[store.WorkKind][]openRow

type openRow struct {
	key  store.Key
	drop string // the statement that deletes it
}

func (w workByKind) add(requests []store.Request, jobs []store.JobStatus) {
	lone, open := store.OpenByKind(requests, jobs)
	for drop, byKind := range map[string]map[store.WorkKind][]store.Key{dropRequest: lone, dropOpenJob: open} {
		for kind, keys := range byKind {
			for _, key := range keys {
				w[kind] = append(w[kind], openRow{key, drop})
			}
		}
	}
}

// drop deletes the rows of a segment's kinds.
func (w workByKind) drop(t *txn, segment *store.Segment) {
	for _, o := range segment.Outcomes {
		for _, row := range w[o.Kind()] {
			t.Queue(row.drop, []byte(row.key.Tenant), []byte(row.key.ID))
		}
		delete(w, o.Kind())
	}
}

func (w *openWork) add(requests []store.Request, jobs []store.JobStatus) {
	var sparedJobs, otherJobs []store.JobStatus
	for _, j := range jobs {
		if w.numbers[j.Number] = true; w.survivors.Cover(0, &j) {
			sparedJobs = append(sparedJobs, j)
		} else {
			otherJobs = append(otherJobs, j)
		}
	}
	spared, others := w.survivors.Split(requests)
	w.spared.add(spared, sparedJobs)
	w.doubtful.add(others, otherJobs)
	w.plain.add(slices.DeleteFunc(requests, func(r store.Request) bool { return r.Ciphertext != nil }), nil)
}

// knowOpenWork reads r.open, unless it has been read.
func (r *repair) knowOpenWork(ctx context.Context) error {
	if r.open != nil {
		return nil
	}
	var requests []store.Request
	var jobs []store.JobStatus
	if err := r.scan(ctx, readRecords(&requests, `SELECT record FROM open_requests`), readUnfiledJobs(&jobs)); err != nil {
		return err
	}
	survivors, err := r.bucket.ReadSurvivors(ctx)
	if err != nil {
		return err
	}
	r.open = &openWork{workByKind{}, workByKind{}, workByKind{}, survivors, map[uint64]bool{}}
	r.open.add(requests, jobs)
	return nil
}

// knowJobs adds to the survivors, for a segment that is lost, and so names no line.
func (r *repair) knowJobs(ctx context.Context, jobs []store.JobStatus) error {
	err := r.knowOpenWork(ctx)
	if err == nil {
		r.open.survivors.Jobs = append(r.open.survivors.Jobs, jobs...)
	}
	return err
}

const dropRequest = `DELETE FROM open_requests WHERE tenant = $1 AND id = $2`
const dropOpenJob = `DELETE FROM jobs WHERE tenant = $1 AND id = $2 AND open`

// dropUnnamed forgets the open work that a segment may have decided without naming it, which would otherwise get a second outcome.
func (r *repair) dropUnnamed(t *txn, segment *store.Segment) {
	if segment.Twin() && len(r.open.plain) > 0 {
		r.hadPlain = true
		r.open.plain.drop(t, segment)
	}
	if segment.Expired() {
		r.open.doubtful.drop(t, segment)
		if segment.Number > r.open.survivors.Head.Number {
			r.open.spared.drop(t, segment)
		}
	}
}

// matchJobs leaves in known the records that a segment's lines belong to. begun and cancelled are what the bucket has beside the segment.
// A job that only its segments tell of has no pieces, so it is lost until its last line is found.
func (r *repair) matchJobs(t *txn, segment *store.Segment, known map[store.Key]*store.JobStatus, begun []store.JobStatus, cancelled []store.Key) {
	vouched := map[store.Key]bool{}
	for _, j := range begun {
		vouched[j.Key] = true
		if own := known[j.Key]; own != nil && own.Open() && own.Accepted.Equal(j.Accepted) && bytes.Equal(own.Details, j.Details) {
			own.Cancelled = own.Cancelled || j.Cancelled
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
	for _, key := range cancelled {
		if j := known[key]; j != nil {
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

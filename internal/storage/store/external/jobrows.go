package external

// This file is the tables jobs and uploads.

import (
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// A holding is what a tenant has of its bounds.
type holding struct {
	jobs  int
	bytes int64
}

func (h *holding) read(tenant string) read {
	return func(b batch) {
		each(b, `SELECT count(*), (coalesce(sum(bytes), 0) + (SELECT coalesce(sum(bytes), 0) FROM uploads WHERE tenant = $1))::bigint
			FROM jobs WHERE open AND tenant = $1`, []any{[]byte(tenant)}, []any{&h.jobs, &h.bytes}, func() error { return nil })
	}
}

const dropUpload = `DELETE FROM uploads WHERE number = $1`

func readUpload(into *[]store.UploadRecord, number uint64) read {
	return readRecords(into, `SELECT record FROM uploads WHERE number = $1`, number)
}

func (t *txn) putUpload(u *store.UploadRecord) {
	t.Queue(`INSERT INTO uploads VALUES ($1, $2, $3, $4) ON CONFLICT (number) DO UPDATE SET bytes = $3, record = $4`,
		u.Number, []byte(u.Tenant), u.Bytes(), codec.Marshal(u))
}

// readJobs reads those of some jobs that are known.
func readJobs(into *map[store.Key]*store.JobStatus, keys []store.Key) read {
	tenants, ids := columns(keys)
	return func(b batch) {
		known := map[store.Key]*store.JobStatus{}
		*into = known
		var record []byte
		each(b, `SELECT record FROM unnest($1::bytea[], $2::bytea[]) AS k(tenant, id),
			LATERAL (SELECT record FROM jobs WHERE tenant = k.tenant AND id = k.id LIMIT 1) AS j`,
			[]any{tenants, ids}, []any{&record}, func() error {
				j := new(store.JobStatus)
				err := codec.Unmarshal(record, j)
				known[j.Key] = j
				return err
			})
	}
}

func readOpenJobs(into *[]store.JobStatus) read {
	return readRecords(into, `SELECT record FROM jobs WHERE open`)
}

// readUnfiledJobs reads the ledger's own. A backup may be taken before the migration that adds the column filed, and then finds the outer one.
func readUnfiledJobs(into *[]store.JobStatus) read {
	return readRecords(into, `SELECT record FROM (SELECT 0 AS filed) AS unmigrated, LATERAL (SELECT record, number FROM jobs WHERE filed = 0) AS j ORDER BY number`)
}

// putJob is the one way that a job's record is written. It numbers a new job.
func (t *txn) putJob(j *store.JobStatus) {
	if t.Jobs = max(t.Jobs+1, j.Number); j.Number == 0 {
		j.Number = t.Jobs
	}
	t.Queue(`INSERT INTO jobs VALUES ($1, $2, $3, $4, $5, $6, $7, $8)
		ON CONFLICT (tenant, id) DO UPDATE SET number = $3, revision = $4, open = $5, bytes = $6, record = $7, ended = $8, filed = 0`,
		[]byte(j.Key.Tenant), []byte(j.Key.ID), j.Number, t.Jobs, j.Open(), j.Bytes(), codec.Marshal(j), j.Ended())
	t.fill("jobs")
}

// expireJobs deletes those whose last lines have expired, which may be all.
func (t *txn) expireJobs() {
	t.Queue(`DELETE FROM jobs WHERE ended > 0 AND ended <= $1`, t.Expired.Segment)
	t.Filled = slices.DeleteFunc(slices.Clone(t.Filled), func(table string) bool { return table == "jobs" })
}

// lineJobs are the jobs that have lines among some outcomes, or that a segment files.
type lineJobs struct {
	known map[store.Key]*store.JobStatus
	// rivals are the jobs that have the numbers of those which are filed.
	rivals []store.JobStatus
	reads  []read // of those jobs, if there are any. A transaction with no read can share its turn with more others
	// Only a repair has survivors, whose lines the outcomes may no longer name.
	survivors store.Survivors
}

func jobsOf(f *store.Finish) *lineJobs { return jobsAmong(f, store.Survivors{}) }

func jobsAmong(f *store.Finish, survivors store.Survivors) *lineJobs {
	l := &lineJobs{survivors: survivors}
	if keys := append(f.JobKeys(), survivors.Keys()...); len(keys) > 0 {
		l.reads = []read{readJobs(&l.known, keys)}
	}
	if len(f.Filed) > 0 {
		l.reads = append(l.reads, readRivals(&l.rivals, f.Filed))
	}
	return l
}

// decideLines is part of appending a segment. After a restore, the database may not know their jobs.
func (t *txn) decideLines(segment *store.Segment, jobs *lineJobs) {
	for _, d := range jobs.survivors.Amend(segment.Number, store.Decisions(segment.Outcomes), jobs.known) {
		j := d.Apply(segment.Number, jobs.known[d.Job])
		j.Lost, jobs.known[d.Job] = j.Lost && !isWhole(j), j
		t.putJob(j)
	}
}

// anyGivenUp reports whether a segment decides a line of a job that has been given up since the segment was made. That moves no head.
func (l *lineJobs) anyGivenUp(segment *store.Segment) bool {
	return slices.ContainsFunc(store.JobKeys(segment.Outcomes), func(key store.Key) bool { return l.known[key] != nil && l.known[key].GivenUp })
}

// begunIn returns those whose first outcomes are in a segment that is yet to be appended.
func (l *lineJobs) begunIn(segment *store.Segment) (begun []store.JobStatus) {
	for _, key := range store.JobKeys(segment.Outcomes) {
		if j := l.known[key]; j != nil && len(j.Runs) == 0 {
			begun = append(begun, *j)
		}
	}
	return begun
}

// cancelledIn returns the cancelled jobs that have lines in a segment.
func (l *lineJobs) cancelledIn(segment *store.Segment) []store.Key {
	return slices.DeleteFunc(store.JobKeys(segment.Outcomes), func(key store.Key) bool { return l.known[key] == nil || !l.known[key].Cancelled })
}

// readJobNews reads what has changed since the state's Jobs had some value, and then the numbers of all the open jobs.
func readJobNews(into *store.JobNews, open *[]uint64, since uint64) []read {
	const changed = `open AND (SELECT (record->>'Jobs')::bigint FROM state) > $1`
	return []read{
		readRecords(&into.Changed, `SELECT record FROM jobs WHERE revision > $1 AND `+changed, since),
		readValue(open, `SELECT ARRAY(SELECT number FROM jobs WHERE `+changed+`)`, since),
	}
}

// loadJobs puts a backup's jobs in place of the records that its segments have left. If an earlier Load
// has gone on to later segments, it had done this first.
func (r *repair) loadJobs(ctx context.Context, c *store.Contents, from store.Blobs) error {
	if r.now.Head != c.Head {
		return nil
	}
	for _, hash := range store.PiecesOf(c.Jobs) {
		data, err := from.Get(ctx, store.Blob{Hash: hash})
		if err == nil {
			err = r.bucket.Put(ctx, blobs.PieceName(hash), data)
		}
		if err != nil && !errors.Is(err, store.ErrGivenUp) {
			return err
		}
	}
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		t.Queue(`DELETE FROM jobs WHERE filed = 0`)
		for _, j := range c.Jobs {
			t.putJob(&j)
		}
		return nil
	})
}

// loseJobs gives up those that had outcomes after the head, or whose pieces the bucket lacks.
func (r *repair) loseJobs(ctx context.Context) error {
	var jobs []store.JobStatus
	if err := r.scan(ctx, readUnfiledJobs(&jobs)); err != nil {
		return err
	}
	lost, err := (&jobCalls{ledger: r.ledger}).LostPieces(ctx, store.PiecesOf(jobs))
	if err != nil {
		return err
	}
	return r.stepWithin(ctx, scanTime, func(t *txn) error { t.lose(jobs, lost); return nil })
}

func (t *txn) lose(jobs []store.JobStatus, lostPieces []store.Digest) {
	for _, j := range jobs {
		if j.Lose(t.Head.Number, lostPieces) {
			t.putJob(&j)
		}
	}
}

func (s *ledger) examinePiece(ctx context.Context, hash store.Digest) (data []byte, _ error) {
	err := examine(ctx, blobs.PieceName(hash), func(ctx context.Context) (err error) { data, err = s.bucket.ReadPiece(ctx, hash); return err })
	return data, err
}

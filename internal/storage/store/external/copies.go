package external

// A gateway answers 202, and then the database and all its standbys lose the commit. The log says nothing of that request, so it would
// never get an outcome. So open work has a copy in the bucket, from which a repair opens it again (reopen.go):
//
//  1. A copy is written only after a durable commit. So a request that was refused has none.
//  2. A gateway says that work is open only once it has written a copy itself, beside the change's marker, and has then made a
//     transaction. A repair lists the copies after it has stopped all transactions, so it misses none that a promise rests on.
//  3. A copy is deleted only once a marked log has decided all of its work, or a later incarnation has begun.
//  4. An incarnation begins with copies of all that is open. So those of earlier incarnations count for nothing.

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const (
	// rememberedCopies is how many requests and jobs a process knows that it has copied. It copies any other again when it is asked for it.
	rememberedCopies = 1 << 17
	// requestsInCopy bounds one object, as it does one commit.
	requestsInCopy = store.MaxTogether
)

// A copiedWork names a request or a job, as one incarnation has it.
type copiedWork struct {
	incarnation      uint64
	key              store.Key
	accepted         int64
	isJob, cancelled bool
}

// An openRequest is a row of the table open_requests.
type openRequest struct {
	store.Request
	sequence int64
}

func readOpenRequests(into *[]openRequest, sql string, args ...any) read {
	return func(b batch) {
		*into = nil
		var sequence int64
		var record []byte
		each(b, sql, args, []any{&sequence, &record}, func() error {
			*into = append(*into, openRequest{sequence: sequence})
			return codec.Unmarshal(record, &(*into)[len(*into)-1].Request)
		})
	}
}

// confirmRequests returns once the bucket has all that the open ones among some statuses rest on. recorded are the requests that
// the statuses' own transaction has added.
func (s *ledger) confirmRequests(ctx context.Context, seen state, statuses []store.Status, recorded []openRequest) error {
	inHand := map[store.Key]bool{}
	for _, r := range recorded {
		inHand[r.Header.Key] = true
	}
	var uncopied []copiedWork
	var toRead []store.Key
	for _, status := range statuses {
		work := copiedWork{incarnation: seen.Incarnation.Counter, key: status.Header.Key, accepted: status.Accepted.UnixNano()}
		if status.State != store.Open || s.copied.Contains(work) {
			continue
		}
		if uncopied = append(uncopied, work); !inHand[work.key] {
			toRead, inHand[work.key] = append(toRead, work.key), true
		}
	}
	if len(uncopied) == 0 {
		return s.markChanges(ctx, seen)
	}
	return s.markBeside(ctx, seen, uncopied, func() error {
		return cmp.Or(s.writeCopies(ctx, seen.Incarnation.Counter, seen.Head, recorded, nil), s.copyFromDatabase(ctx, toRead))
	})
}

// copyFromDatabase is for requests that another call has recorded, perhaps at a gateway that has died since.
func (s *ledger) copyFromDatabase(ctx context.Context, keys []store.Key) error {
	if len(keys) == 0 {
		return nil
	}
	var open []openRequest
	var seen state
	tenants, ids := columns(keys)
	err := s.look(ctx, func(t *txn) { seen = t.state }, readOpenRequests(&open, `SELECT r.* FROM unnest($1::bytea[], $2::bytea[]) AS k(tenant, id),
		LATERAL (SELECT sequence, record FROM open_requests WHERE tenant = k.tenant AND id = k.id LIMIT 1) AS r ORDER BY 1`, tenants, ids))
	if err == nil && len(open) < len(keys) { // the others have been decided meanwhile
		err = s.ensureMarker(ctx, seen.Head)
	}
	if err != nil {
		return err
	}
	return s.writeCopies(ctx, seen.Incarnation.Counter, seen.Head, open, nil)
}

// confirmJob returns once the bucket has all that a job's status rests on.
func (s *ledger) confirmJob(ctx context.Context, seen state, j *store.JobStatus) error {
	work := copiedWork{seen.Incarnation.Counter, j.Key, j.Accepted.UnixNano(), true, j.Cancelled}
	if !j.Open() || s.copied.Contains(work) {
		return s.markAll(ctx, seen)
	}
	if err := s.ensureMarker(ctx, seen.Head); err != nil {
		return err
	}
	return s.markBeside(ctx, seen, []copiedWork{work}, func() error {
		return s.writeCopies(ctx, seen.Incarnation.Counter, seen.Head, nil, []store.JobStatus{*j})
	})
}

// writeCopies takes work that is open at some head. The requests must be in the order of their sequence numbers.
func (s *ledger) writeCopies(ctx context.Context, incarnation uint64, head store.Head, requests []openRequest, jobs []store.JobStatus) error {
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(readAtOnce)
	write := func(first, last int64, c blobs.Copy) {
		name := blobs.CopyName{Incarnation: incarnation, Head: head.Number, IsJob: c.Job != nil, First: first, Last: last}
		writing.Go(func() error {
			return patiently(ctx, func(ctx context.Context) error {
				return retry(ctx, func() error { return s.bucket.WriteCopy(ctx, name, c) })
			})
		})
	}
	for len(requests) > 0 {
		var c blobs.Copy
		for size := 0; len(c.Requests) < min(len(requests), requestsInCopy) && size < store.MaxCodesTogether; {
			r := requests[len(c.Requests)].Request
			c.Requests, size = append(c.Requests, r), size+len(r.Codes)
		}
		write(requests[0].sequence, requests[len(c.Requests)-1].sequence, c)
		requests = requests[len(c.Requests):]
	}
	for _, j := range jobs {
		write(int64(j.Number), int64(j.Number), blobs.Copy{Job: &j})
	}
	return writing.Wait()
}

// readAllOpen reads what an incarnation or a format must begin with copies of.
func readAllOpen(requests *[]openRequest, jobs *[]store.JobStatus) []read {
	return []read{readOpenRequests(requests, `SELECT sequence, record FROM open_requests ORDER BY sequence`), readOpenJobs(jobs)}
}

// copyAllOpen is for the work that an earlier release has accepted.
func (s *ledger) copyAllOpen(ctx context.Context) error {
	var requests []openRequest
	var jobs []store.JobStatus
	seen, err := s.durableSnapshot(ctx, nil, readAllOpen(&requests, &jobs)...)
	if err != nil {
		return store.Unavailable(err)
	}
	return s.writeCopies(ctx, seen.Incarnation.Counter, seen.Head, requests, jobs)
}

// sweepCopies lists the copies before it reads the database, which therefore knows of all their work.
func (s *ledger) sweepCopies(ctx context.Context) error {
	names, err := s.bucket.ListCopies(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	var requests, jobs []int64
	seen, err := s.markedSnapshot(ctx, readValue(&requests, `SELECT ARRAY(SELECT sequence FROM open_requests ORDER BY 1)`),
		readValue(&jobs, `SELECT ARRAY(SELECT number FROM jobs WHERE open ORDER BY 1)`))
	if err != nil {
		return err
	}
	var ended []string
	for _, name := range names {
		open := requests
		if name.IsJob {
			open = jobs
		}
		next, _ := slices.BinarySearch(open, name.First)
		hasOpenWork := next < len(open) && open[next] <= name.Last
		isDecided := name.Incarnation == seen.Incarnation.Counter && name.Head < seen.Head.Number && !hasOpenWork
		if isDecided || name.Incarnation < seen.Incarnation.Counter {
			ended = append(ended, name.String())
		}
	}
	return s.deleteAll(ctx, ended)
}

package external

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/coalesce"
)

// requests are the calls that accept, read and follow them.
type requests struct {
	*ledger
	accepts *coalesce.Coalescer[[]submission, []store.Status]
	reads   *coalesce.Coalescer[store.Key, store.Status]
}

// acceptPatience leaves a gateway time to read the ID of a request that could not be sent.
const acceptPatience = 3 * time.Second

func newRequests(l *ledger) *requests {
	s := &requests{ledger: l}
	s.accepts = &coalesce.Coalescer[[]submission, []store.Status]{
		Size: codesIn, Count: func(set []submission) int { return len(set) }, Send: s.acceptSets, Patience: acceptPatience, OneByOne: true,
		Within: func(set []submission) time.Duration { return set[0].request.Due.Sub(set[0].request.Accepted) },
	}
	s.reads = &coalesce.Coalescer[store.Key, store.Status]{Size: func(store.Key) int { return 0 }, Send: s.readAll, OneByOne: true, Within: coalesce.AsUrgent}
	return s
}

type submission struct {
	request  store.Request
	version  store.Version
	record   []byte    // the request, encoded
	deadline time.Time // the caller's, if any
}

func (s *requests) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	statuses, err := s.AcceptAll(ctx, []store.Request{r}, v)
	if err != nil {
		return store.Status{}, err
	}
	return statuses[0], nil
}

func (s *requests) AcceptAll(ctx context.Context, rs []store.Request, v store.Version) ([]store.Status, error) {
	if err := store.CheckAccept(rs, v); err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	if s.tooLate(deadline) {
		return nil, store.ErrBusy
	}
	set := make([]submission, len(rs))
	for i, r := range rs {
		set[i] = submission{r, v, codec.Marshal(r), deadline}
	}
	s.hurry.Note(rs)
	statuses, err := s.accepts.Do(ctx, set)
	if err == nil && !slices.ContainsFunc(statuses, store.Status.Known) {
		return nil, store.ErrSwitched
	}
	return statuses, err
}

func codesIn(set []submission) (size int) {
	for i := range set {
		size += len(set[i].request.Codes)
	}
	return size
}

func (s *requests) Read(ctx context.Context, key store.Key) (store.Status, error) {
	return s.reads.Do(ctx, key)
}

// acceptSets makes one transaction for several sets, each of which is recorded whole or not at all.
func (s *requests) acceptSets(ctx context.Context, sets [][]submission) (*[][]store.Status, error) {
	var keys, rivals []store.Key
	var headers []store.Header
	for _, in := range slices.Concat(sets...) {
		if s.tooLate(in.deadline) {
			return nil, store.ErrBusy
		}
		keys, headers = append(keys, in.request.Header.Key), append(headers, in.request.Header)
		if in.request.Unless != (store.Key{}) {
			rivals = append(rivals, in.request.Unless)
		}
	}
	tried := make([]bool, len(sets)) // whether an attempt that seemed to fail may have recorded it
	answers := make([][]store.Status, len(sets))
	var active store.Active
	_, err := s.answer(ctx, append(keys, rivals...), s.transact, func(t *txn, statuses []store.Status) []openRequest {
		for i, set := range sets {
			answers[i], statuses = statuses[:len(set)], statuses[len(set):]
		}
		taken := map[store.Key]store.Status{}
		for i, rival := range rivals {
			taken[rival] = statuses[i]
		}
		return t.accept(sets, answers, taken, active, tried)
	}, readActiveFor(&active, headers...))
	return &answers, err
}

func (s *requests) readAll(ctx context.Context, keys []store.Key) (*[]store.Status, error) {
	return s.answer(ctx, keys, s.look, func(*txn, []store.Status) []openRequest { return nil })
}

// prefetch brings the keys' pages into the database's memory, on several connections and with no lock.
// Otherwise every transaction would wait while one reads the disk, a page at a time. No answer rests on it.
func (s *requests) prefetch(ctx context.Context, keys []store.Key) {
	const connections, leastKeys = 4, 8
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var fetching sync.WaitGroup
	for some := range slices.Chunk(keys, max(leastKeys, len(keys)/connections+1)) {
		tenants, ids := columns(some)
		fetching.Go(func() {
			// With no prepared statement, no plan is kept from when the table was small.
			s.db.Pool.Exec(ctx, `SELECT count((SELECT segment FROM sliceproof.outcomes WHERE tenant = k.tenant AND id = k.id))
				FROM unnest($1::bytea[], $2::bytea[]) AS k(tenant, id)`, pgx.QueryExecModeCacheDescribe, tenants, ids)
		})
	}
	fetching.Wait()
}

// A runner is ledger.transact or ledger.look.
type runner func(context.Context, func(*txn), ...read) error

// answer reads the keys' statuses in a transaction, and lets f change them, which returns the requests that it has recorded. It returns
// the statuses once the bucket has all that they show.
func (s *requests) answer(ctx context.Context, keys []store.Key, run runner, f func(*txn, []store.Status) []openRequest, reads ...read) (*[]store.Status, error) {
	if err := s.noticeGoOnLately(ctx); err != nil {
		return nil, err
	}
	s.prefetch(ctx, keys)
	var statuses []store.Status
	var recorded []openRequest
	var seen state
	err := run(ctx, func(t *txn) {
		recorded = f(t, statuses)
		seen = t.state
	}, append(reads, readStatuses(&statuses, keys))...)
	if err == nil && slices.ContainsFunc(statuses, func(s store.Status) bool { return s.Segment == seen.Head.Number }) {
		err = s.ensureMarker(ctx, seen.Head)
	}
	if err == nil && slices.ContainsFunc(statuses, func(s store.Status) bool { return s.State == store.Open }) {
		err = s.confirmRequests(ctx, seen, statuses, recorded)
	}
	return &statuses, err
}

// accept records the sets whose keys are all new and whose versions are active, and updates their statuses. The other new keys stay Absent.
// taken has the status of each request's Unless, and gains the requests that are recorded.
func (t *txn) accept(sets [][]submission, answers [][]store.Status, taken map[store.Key]store.Status, active store.Active, tried []bool) []openRequest {
	var fresh []submission
	for n, set := range sets {
		statuses, wanted := answers[n], true
		for i, in := range set {
			r, known := in.request, statuses[i]
			if known.Known() {
				ours := known.State == store.Decided || known.Accepted.Equal(r.Accepted) && known.Header == r.Header
				statuses[i].Fresh = tried[n] && ours
			} else {
				statuses[i] = taken[r.Header.Key]
			}
			wanted = wanted && r.Period.Time >= t.Expired.Time && !taken[r.Unless].Known()
			wanted = wanted && !statuses[i].Known() && in.version.Since != 0 && active.For(r.Header.ModelName, r.Header.Key.Tenant) == in.version
		}
		if !wanted {
			continue
		}
		for i, in := range set {
			statuses[i] = store.Status{State: store.Open, Header: in.request.Header, Accepted: in.request.Accepted, Generation: in.request.Period.Generation}
			taken[in.request.Header.Key] = statuses[i]
			statuses[i].Fresh = true
		}
		fresh, tried[n] = append(fresh, set...), true
	}
	if len(fresh) == 0 {
		return nil
	}
	t.Changes++
	return t.open(fresh)
}

// open records requests whose keys are known to be new.
func (t *txn) open(fresh []submission) (rows []openRequest) {
	var sequences, times []int64
	var keys []store.Key
	var headers, records [][]byte
	for _, in := range fresh {
		t.Sequence++
		t.Open++
		sequences, times = append(sequences, t.Sequence), append(times, in.request.Accepted.UnixNano())
		keys, headers = append(keys, in.request.Header.Key), append(headers, store.AppendGeneration(withoutKey(in.request.Header), in.request.Period.Generation))
		records, rows = append(records, in.record), append(rows, openRequest{in.request, t.Sequence})
	}
	tenants, ids := columns(keys)
	t.Queue(`INSERT INTO open_requests
		SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::bytea[], $4::bytea[], $5::bytea[], $6::bytea[])`,
		sequences, times, tenants, ids, headers, records)
	return rows
}

// withoutKey encodes a header for a row, which has the key in columns of its own.
func withoutKey(h store.Header) []byte {
	h.Key = store.Key{}
	return codec.Marshal(h)
}

func readStatuses(into *[]store.Status, keys []store.Key) read {
	tenants, ids := columns(keys)
	return func(b batch) {
		statuses := make([]store.Status, len(keys))
		*into = statuses
		var i int
		var accepted int64
		var segment uint64
		var header []byte
		// The LIMIT makes this a lookup in the indexes for each key, whatever the planner believes of the tables.
		each(b, `SELECT k.i - 1, r.* FROM unnest($1::bytea[], $2::bytea[]) WITH ORDINALITY AS k(tenant, id, i),
			LATERAL (
				SELECT header, accepted, 0::bigint FROM open_requests WHERE tenant = k.tenant AND id = k.id
				UNION ALL SELECT '', 0, segment FROM outcomes WHERE tenant = k.tenant AND id = k.id
					AND segment > `+expiredSegment+`
				LIMIT 1) AS r`,
			[]any{tenants, ids}, []any{&i, &header, &accepted, &segment},
			func() error {
				if segment > 0 {
					statuses[i] = store.DecidedIn(segment, keys[i])
					return nil
				}
				statuses[i] = store.Status{State: store.Open, Accepted: time.Unix(0, accepted).UTC()}
				generation, err := store.CutGeneration(header, &statuses[i].Header)
				statuses[i].Header.Key, statuses[i].Generation = keys[i], generation
				return err
			})
	}
}

func columns(keys []store.Key) (tenants, ids [][]byte) {
	for _, key := range keys {
		tenants, ids = append(tenants, []byte(key.Tenant)), append(ids, []byte(key.ID))
	}
	return tenants, ids
}

// write runs one statement.
func (s *requests) write(ctx context.Context, sql string, args ...any) error {
	return s.transact(ctx, func(t *txn) { t.Queue(sql, args...) })
}

func (s *requests) RecordBatch(ctx context.Context, b store.Batch) error {
	return s.write(ctx, `INSERT INTO batches VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET record = $2`,
		[]byte(b.ID), codec.Marshal(b))
}

const dropBatch = `DELETE FROM batches WHERE id = $1`

func (s *requests) DropBatch(ctx context.Context, id string) error {
	return s.write(ctx, dropBatch, []byte(id))
}

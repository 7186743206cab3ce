package external

// This file is the database's part in store/filing.go. A filed job keeps its row, which every call about jobs reads as before.

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func (s *jobCalls) EndedJobs(ctx context.Context, atLeast int) ([]store.JobStatus, error) {
	var ended []store.JobStatus
	var lost int
	for { // which reads on past the lost jobs, since those stay in the ledger
		err := s.look(ctx, onlyRead, readRecords(&ended, `SELECT record FROM jobs WHERE filed = 0 AND ended > 0 ORDER BY ended LIMIT $1`, lost+store.MaxFiled))
		read := len(ended)
		if ended = slices.DeleteFunc(ended, func(j store.JobStatus) bool { return !j.Whole() }); err != nil || read-len(ended) <= lost {
			return store.ToFile(ended[:min(len(ended), store.MaxFiled)], atLeast), err
		}
		lost = read - len(ended)
	}
}

func readRivals(into *[]store.JobStatus, filed []store.JobStatus) read {
	var tenants [][]byte
	var numbers []int64
	for _, j := range filed {
		tenants, numbers = append(tenants, []byte(j.Key.Tenant)), append(numbers, int64(j.Number))
	}
	return readRecords(into, `SELECT record FROM unnest($1::bytea[], $2::bigint[]) AS k(tenant, number),
		LATERAL (SELECT record FROM jobs WHERE tenant = k.tenant AND number = k.number LIMIT 1) AS j`, tenants, numbers)
}

// fileJobs is part of appending a segment. In a repair, the database may lack those records, or may have given their numbers to others.
func (t *txn) fileJobs(segment *store.Segment, jobs *lineJobs) {
	if len(segment.Filed) == 0 {
		return
	}
	var keys []store.Key
	for _, j := range segment.Filed {
		keys, jobs.known[j.Key] = append(keys, j.Key), &j
		t.Jobs, t.JobReach = max(t.Jobs, j.Number), max(t.JobReach, segment.Number-j.Begun())
	}
	tenants, ids := columns(keys)
	const named = ` WHERE ctid = ANY (ARRAY(SELECT (SELECT ctid FROM jobs WHERE tenant = k.tenant AND id = k.id) FROM unnest($1::bytea[], $2::bytea[]) AS k(tenant, id)))`
	t.Queue(`DELETE FROM jobs`+named, tenants, ids)
	for _, rival := range jobs.rivals {
		if rival.Number = 0; !slices.Contains(keys, rival.Key) {
			t.putJob(&rival)
			jobs.known[rival.Key] = &rival
		}
	}
	var numbers, ends []int64
	var records [][]byte
	for _, j := range segment.Filed {
		numbers, ends, records = append(numbers, int64(j.Number)), append(ends, int64(j.Ended())), append(records, codec.Marshal(&j))
	}
	t.Queue(`INSERT INTO jobs SELECT tenant, id, number, 0, false, 0, record, ended, $6::bigint
		FROM unnest($1::bytea[], $2::bytea[], $3::bigint[], $4::bytea[], $5::bigint[]) AS j(tenant, id, number, record, ended)`,
		tenants, ids, numbers, records, ends, segment.Number)
	t.fill("jobs")
}

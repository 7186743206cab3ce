package archive

// This file is the part of the index that has the filed jobs (store/filing.go). It has their whole records, so that reading a job needs no
// segment, and no cold bucket.

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// filedKey has a filedJob.
func filedKey(tenant string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendTenant([]byte("j"), tenant), number)
}

// jobNameKey has the number of the last job that was filed under a name.
func jobNameKey(k store.Key) []byte { return append(appendTenant([]byte("k"), k.Tenant), k.ID...) }

type filedJob struct {
	_       struct{} `cbor:",toarray"`
	Segment uint64
	Record  store.JobStatus
}

// addJobs leaves a name to its later job, since the segments beyond a gap are entered in any order.
func (x *index) addJobs(batch *pebble.Batch, segment uint64, filed []store.JobStatus) error {
	for _, j := range filed {
		var known uint64
		if _, err := x.get(jobNameKey(j.Key), &known); err != nil {
			return err
		}
		batch.Set(jobNameKey(j.Key), codec.Marshal(max(known, j.Number)), nil)
		batch.Set(filedKey(j.Key.Tenant, j.Number), codec.Marshal(filedJob{Segment: segment, Record: j}), nil)
	}
	return nil
}

// forgetJobs spares the names that have been used again.
func (x *index) forgetJobs(batch *pebble.Batch, filed []store.JobStatus) error {
	for _, j := range filed {
		var known uint64
		if _, err := x.get(jobNameKey(j.Key), &known); err != nil {
			return err
		}
		if batch.Delete(filedKey(j.Key.Tenant, j.Number), nil); known == j.Number {
			batch.Delete(jobNameKey(j.Key), nil)
		}
	}
	return nil
}

// job returns nil if none of that name is filed.
func (x *index) job(key store.Key) (*store.JobStatus, error) {
	var number uint64
	if found, err := x.get(jobNameKey(key), &number); !found {
		return nil, err
	}
	var filed filedJob
	if found, err := x.get(filedKey(key.Tenant, number), &filed); !found { // so it has just expired
		return nil, err
	}
	return &filed.Record, nil
}

// eachJob gives f the filed jobs between two keys, until f returns false.
func (x *index) eachJob(from, before []byte, f func(filedJob) bool) error {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: before})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = ok && it.Next() {
		var filed filedJob
		err = codec.Unmarshal(it.Value(), &filed)
		ok = err == nil && f(filed)
	}
	if err = cmp.Or(err, it.Close()); err != nil {
		x.broken.Store(true)
	}
	return err
}

// FiledJob returns the filed job of some name that ended after a segment, or nil. In place of nil
// it returns ErrMissing if the index has fewer than so many segments.
func (a *Archive) FiledJob(segments uint64, key store.Key, after uint64) (j *store.JobStatus, _ error) {
	err := a.withIndex(func(x *index) (err error) {
		if j, err = x.job(key); j != nil && j.Ended() > after || err != nil {
			return err
		}
		if j = nil; a.progress.Head.Number < segments {
			return ErrMissing
		}
		return nil
	})
	return j, err
}

// ListFiled returns some of a tenant's filed jobs that ended after a segment. It returns ErrMissing if the index has fewer than so many segments.
func (a *Archive) ListFiled(segments uint64, l builtin.JobListing, after uint64) (jobs []store.JobStatus, _ error) {
	err := a.withIndex(func(x *index) error {
		if a.progress.Head.Number < segments {
			return ErrMissing
		}
		return x.eachJob(filedKey(l.Tenant, l.After+1), filedKey(l.Tenant, math.MaxUint64), func(f filedJob) bool {
			if f.Record.Ended() > after {
				jobs = append(jobs, f.Record)
			}
			return len(jobs) < l.Limit
		})
	})
	return jobs, err
}

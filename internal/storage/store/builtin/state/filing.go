package state

// This file is the state's part in store/filing.go.

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A FiledJob is what a Commit needs of a record that its segment files.
type FiledJob struct {
	_             struct{} `cbor:",toarray"`
	Key           store.Key
	Number, Begun uint64
}

func filedJobs(records []store.JobStatus) (filed []FiledJob) {
	for _, j := range records {
		filed = append(filed, FiledJob{Key: j.Key, Number: j.Number, Begun: j.Begun()})
	}
	return filed
}

// fileJobs deletes the records that a segment has taken. After a go-on from a state that was behind an archive, the state may lack
// those records, or may have given their numbers to the lost jobs that stood in for others.
func (t *txn) fileJobs(segment uint64, filed []FiledJob) {
	for _, f := range filed {
		t.meta.Filed, t.meta.Reach, t.meta.Jobs = segment, max(t.meta.Reach, segment-f.Begun), max(t.meta.Jobs, f.Number)
		if j := t.job(f.Key); j != nil {
			t.dropJob(*j)
		}
	}
	for _, f := range filed {
		if name, taken := t.get(jobOrderKey(f.Key.Tenant, f.Number)); taken {
			t.renumber(store.Key{Tenant: f.Key.Tenant, ID: string(name)})
		}
	}
}

func (t *txn) renumber(key store.Key) {
	if j := t.job(key); j != nil {
		t.dropJob(*j)
		j.Number = 0
		t.putJob(j)
	}
}

// adopt records the jobs that have lines in the log and whose filing is lost, unless the state has a record of that name.
func (t *txn) adopt(orphans []store.JobStatus) {
	for _, j := range orphans {
		if t.job(j.Key) == nil {
			t.putJob(&j)
		}
	}
}

// WholeJobs returns up to store.MaxFiled of the jobs that may be filed, in the order in which they ended.
func (v *View) WholeJobs() (whole []store.JobStatus, _ error) {
	for from := endedJobTable.key(""); len(whole) < store.MaxFiled; {
		var key store.Key
		err := v.scan(from, (endedJobTable + 1).key(""), func(at, value []byte) error {
			from = append(append([]byte{}, at...), 0)
			if err := codec.Unmarshal(value, &key); err != nil {
				return err
			}
			return errEnough // since the view can't read the job while it scans
		})
		if !errors.Is(err, errEnough) {
			return whole, err
		}
		j, err := v.Job(key)
		if err != nil {
			return nil, err
		}
		if j.Whole() {
			whole = append(whole, j)
		}
	}
	return whole, nil
}

// EndedJobs are what can be read of a state's jobs with no quorum.
type EndedJobs struct {
	Whole map[store.Key]*store.JobStatus
	// Expired is the last segment that has expired.
	Expired uint64
}

// EndedJobsAfter returns those that the state will have once it has applied the next entries. It writes nothing.
func (v *View) EndedJobsAfter(next []Entry) (*EndedJobs, error) {
	t := v.after(next)
	ended := &EndedJobs{Whole: map[store.Key]*store.JobStatus{}, Expired: t.meta.Expired.Segment}
	var keys []store.Key
	t.each(endedJobTable, func(value []byte) { t.fail(appendDecoded(&keys, value)) })
	for _, key := range keys {
		if j := t.job(key); j != nil && j.Whole() {
			ended.Whole[key] = j
		}
	}
	return ended, t.err
}

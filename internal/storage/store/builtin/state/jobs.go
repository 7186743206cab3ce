package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// An Upload command begins one for a tenant, names a piece in one, or else drops one.
type Upload struct {
	BeginFor string
	Number   uint64
	Piece    *store.Piece
}

// AcceptJob records a job whose pieces a majority hold. It is refused unless the epoch is still Epoch.
type AcceptJob struct {
	Epoch uint64
	// Checked is the segment up to which no job of that name has been filed, or else it has expired. The command is refused if that is short of Meta.Filed.
	Checked uint64 `cbor:",omitempty"`
	builtin.NewJob
	// NoteRefusal is unset only in the logs of earlier releases, which must give the state that they gave then.
	NoteRefusal bool `cbor:",omitempty"`
}

// A holding is what a tenant has of its bounds.
type holding struct {
	Jobs  int
	Bytes int64
}

// An openJob is what must be read of every open job at once.
type openJob struct {
	// Revision is Meta.Jobs as of its last change.
	Number, Revision uint64
	Pieces           []store.Digest
}

func (t *txn) upload(c *Upload) Result {
	if c.BeginFor != "" {
		if t.holding(c.BeginFor).Jobs >= store.MaxOpenJobs {
			return Result{Err: store.ErrTooMuch}
		}
		t.meta.Jobs++
		u := store.UploadRecord{Upload: store.Upload{Tenant: c.BeginFor, Number: t.meta.Jobs}, Pieces: map[store.Digest]int{}}
		t.insert(uploadTable.numbered(u.Number), codec.Marshal(u))
		return Result{Upload: u.Upload}
	}
	var u store.UploadRecord
	if !t.decode(uploadTable.numbered(c.Number), &u) {
		return Result{Err: store.ErrUploadGone}
	}
	if c.Piece == nil {
		t.dropUpload(&u)
	} else if _, named := u.Pieces[c.Piece.Hash]; !named {
		if t.holding(u.Tenant).Bytes+int64(c.Piece.Bytes) > store.MaxWaitingBytes {
			return Result{Err: store.ErrTooMuch}
		}
		u.Pieces[c.Piece.Hash] = c.Piece.Bytes
		t.hold(u.Tenant, 0, int64(c.Piece.Bytes))
		t.set(uploadTable.numbered(u.Number), codec.Marshal(u))
	}
	return Result{}
}

func (t *txn) dropUpload(u *store.UploadRecord) {
	t.hold(u.Tenant, 0, -u.Bytes())
	t.delete(uploadTable.numbered(u.Number))
}

func (t *txn) holding(tenant string) (h holding) {
	t.decode(holdingTable.key(tenant), &h)
	return h
}

func (t *txn) hold(tenant string, jobs int, bytes int64) {
	h := t.holding(tenant)
	t.set(holdingTable.key(tenant), codec.Marshal(holding{h.Jobs + jobs, h.Bytes + bytes}))
}

// job returns nil for one that is not known.
func (t *txn) job(key store.Key) (j *store.JobStatus) {
	t.decode(jobTable.of(key), &j)
	return j
}

func (t *txn) acceptJob(a *AcceptJob) Result {
	if first := t.job(a.Job.Key); first != nil {
		return Result{Job: first}
	}
	var u store.UploadRecord
	active := t.activeFor(a.Job.ModelName, a.Job.Key.Tenant)
	t.decode(uploadTable.numbered(a.Job.Upload), &u)
	j := u.Accept(a.Job, t.meta.Expired)
	switch {
	case a.Epoch != t.meta.Epoch, a.Checked < t.meta.Filed:
		return refused
	case active.Since == 0 || active.Model != a.Job.Model || active.Since != a.Since:
		return Result{Err: store.ErrSwitched}
	case j == nil:
		return Result{Err: store.ErrUploadGone}
	case u.Refused, t.holding(u.Tenant).Jobs >= store.MaxOpenJobs:
		if a.NoteRefusal {
			u.Refused = true
			t.set(uploadTable.numbered(u.Number), codec.Marshal(u))
		}
		return Result{Err: store.ErrTooMuch}
	}
	t.dropUpload(&u)
	t.putJob(j)
	t.meta.Promises++
	return Result{Job: j}
}

func (t *txn) cancelJob(key store.Key, accepted *time.Time) Result {
	j := t.job(key)
	if j == nil || accepted != nil && !j.Accepted.Equal(*accepted) {
		return Result{Err: store.ErrNotFound}
	}
	if j.Open() && !j.Cancelled {
		j.Cancelled = true
		t.putJob(j)
		t.meta.Promises++
	}
	return Result{Job: j}
}

// loseJobs is part of a Begin.
func (t *txn) loseJobs(head uint64, pieces []store.Digest) {
	var lost []*store.JobStatus
	t.each(jobTable, func(value []byte) {
		j := new(store.JobStatus)
		if t.fail(codec.Unmarshal(value, j)); j.Lose(head, pieces) {
			lost = append(lost, j)
		}
	})
	slices.SortFunc(lost, func(a, b *store.JobStatus) int { return cmp.Compare(a.Number, b.Number) })
	for _, j := range lost {
		t.putJob(j)
	}
}

// putJob is the one way that a job's record is written, so it keeps the other tables in step. It numbers a new job, unless a backup has.
func (t *txn) putJob(j *store.JobStatus) {
	t.meta.Jobs = max(t.meta.Jobs+1, j.Number)
	was := t.job(j.Key)
	if was == nil {
		was, j.Number = new(store.JobStatus), cmp.Or(j.Number, t.meta.Jobs)
		t.insert(jobOrderKey(j.Key.Tenant, j.Number), []byte(j.Key.ID))
	}
	t.set(jobTable.of(j.Key), codec.Marshal(j))
	if was.Open() || j.Open() {
		t.jobChanges = append(t.jobChanges, jobChange{t.meta.Jobs, j.Key, j.Number})
	}
	if was.Open() {
		t.hold(j.Key.Tenant, -1, -was.Bytes())
		t.delete(openJobTable.of(j.Key))
	}
	if j.Open() {
		t.hold(j.Key.Tenant, 1, j.Bytes())
		t.insert(openJobTable.of(j.Key), codec.Marshal(openJob{j.Number, t.meta.Jobs, store.PiecesOf([]store.JobStatus{*j})}))
	}
	if was.Ended() > 0 {
		t.delete(endedJobKey(was))
	}
	if j.Ended() > 0 {
		t.insert(endedJobKey(j), codec.Marshal(j.Key))
	}
	if len(was.Pieces) != len(j.Pieces) {
		t.meta.Files = t.meta.Applied.Index
	}
}

func endedJobKey(j *store.JobStatus) []byte {
	return binary.BigEndian.AppendUint64(endedJobTable.numbered(j.Ended()), j.Number)
}

// expireJobs deletes those whose last lines have expired.
func (t *txn) expireJobs() {
	var keys []store.Key
	t.eachBefore(endedJobTable, endedJobTable.numbered(t.meta.Expired.Segment+1), func(value []byte) { t.fail(appendDecoded(&keys, value)) })
	for _, key := range keys {
		if j := t.job(key); j != nil {
			t.dropJob(*j)
		}
	}
}

// dropJob takes a record out of all the tables.
func (t *txn) dropJob(j store.JobStatus) {
	if j.Open() { // which only a go-on over a lost segment drops
		j.Lost, j.Pieces = true, nil
		t.putJob(&j)
	}
	t.delete(endedJobKey(&j))
	t.delete(jobOrderKey(j.Key.Tenant, j.Number))
	t.delete(jobTable.of(j.Key))
}

func jobOrderKey(tenant string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(jobOrderTable.of(store.Key{Tenant: tenant}), number)
}

// Job returns a job's status, or store.ErrNotFound. Like Jobs and ListJobs, it leaves the filed jobs to the archive.
func (v *View) Job(key store.Key) (j store.JobStatus, _ error) {
	found, err := v.decode(jobTable.of(key), &j)
	if err == nil && !found {
		err = store.ErrNotFound
	}
	return j, err
}

// Jobs returns those of some jobs that are known.
func (v *View) Jobs(keys []store.Key) (map[store.Key]*store.JobStatus, error) {
	known := map[store.Key]*store.JobStatus{}
	for _, key := range keys {
		var j *store.JobStatus
		if _, err := v.decode(jobTable.of(key), &j); err != nil {
			return nil, err
		}
		known[key] = j
	}
	return known, nil
}

// Survivors reads the record of every job and open request.
func (v *View) Survivors(d store.Disposal) (store.Survivors, error) {
	s := store.Survivors{Head: v.Meta.Head}
	err := v.each(jobTable, func(_, value []byte) error {
		var j store.JobStatus
		err := codec.Unmarshal(value, &j)
		s.Offer(j, v.Meta.Expired, d)
		return err
	})
	if err != nil {
		return s, err
	}
	err = v.each(recordTable, func(_, value []byte) error {
		var r store.Request
		err := codec.Unmarshal(value, &r)
		s.OfferRequest(r, v.Meta.Expired, d)
		return err
	})
	return s, err
}

// ListJobs is that of a store.Store.
func (v *View) ListJobs(l builtin.JobListing) (jobs []store.JobStatus, _ error) {
	var keys []store.Key
	err := v.scan(jobOrderKey(l.Tenant, l.After+1), jobOrderKey(l.Tenant, math.MaxUint64), func(_, name []byte) error {
		if len(keys) >= l.Limit {
			return errEnough
		}
		keys = append(keys, store.Key{Tenant: l.Tenant, ID: string(name)})
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	jobs = make([]store.JobStatus, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		jobs[i], err = v.Job(keys[i])
	}
	return jobs, err
}

// eachOpenJob gives f each job's key, without its table.
func (v *View) eachOpenJob(f func(name []byte, j openJob)) error {
	return v.each(openJobTable, func(name, value []byte) error {
		var j openJob
		err := codec.Unmarshal(value, &j)
		f(name, j)
		return err
	})
}

// OpenJobs returns their records.
func (v *View) OpenJobs() ([]store.JobStatus, error) {
	var keys [][]byte
	err := v.eachOpenJob(func(name []byte, _ openJob) { keys = append(keys, jobTable.key(string(name))) })
	jobs := make([]store.JobStatus, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		_, err = v.decode(keys[i], &jobs[i])
	}
	return jobs, err
}

// Pieces lists those of the open jobs.
func (v *View) Pieces() (pieces []store.Digest, _ error) {
	err := v.eachOpenJob(func(_ []byte, j openJob) { pieces = append(pieces, j.Pieces...) })
	return pieces, err
}

// HasUpload reports whether Uploads would list one.
func (v *View) HasUpload(number uint64) (bool, error) {
	_, found, err := v.get(uploadTable.numbered(number))
	return found, err
}

// Uploads lists those that have neither been dropped nor become jobs.
func (v *View) Uploads() ([]store.UploadRecord, error) {
	return decodeAll[store.UploadRecord](v, uploadTable)
}

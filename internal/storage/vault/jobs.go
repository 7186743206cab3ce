package vault

// This file is the calls about jobs. The stores get a job's name as they get an ID, and have it encrypted in its details.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// jobsKey returns a tenant's key.
func (v *Vault) jobsKey(ctx context.Context, tenant string) (tenantKey, error) {
	ring, err := v.WritingRing(ctx)
	if err != nil {
		return tenantKey{}, err
	}
	return keyOf(ring, tenant)
}

// uploadTime is how far ahead an upload's period is. One that takes longer than this and the retention together is refused.
const uploadTime = 10 * time.Minute

// An envelope is something encrypted, and what names its key.
type envelope struct {
	_          struct{} `cbor:",toarray"`
	Period     store.Period
	Ciphertext []byte
}

func enclose(p store.Period, key keyring.Key, data []byte) []byte {
	return codec.Marshal(envelope{Period: p, Ciphertext: key.Encrypt(data)})
}

func (v *Vault) BeginUpload(ctx context.Context, tenant string) (store.Upload, error) {
	ring, err := v.WritingRing(ctx)
	if err != nil {
		return store.Upload{}, err
	}
	u, err := v.Store.BeginUpload(ctx, tenant)
	if err == nil {
		_, err = v.Expired(ctx)
	}
	u.Period = v.inputPeriod(ring, time.Now().Add(uploadTime))
	return u, err
}

func (v *Vault) PutPiece(ctx context.Context, u store.Upload, data []byte) (store.Digest, error) {
	own, err := v.jobsKey(ctx, u.Tenant)
	if err != nil {
		return store.Digest{}, err
	}
	u.Period.Generation = own.ring.Current()
	key, err := own.forInputs(u.Period, "piece")
	if err != nil {
		return store.Digest{}, store.ErrUploadGone
	}
	return v.Store.PutPiece(ctx, u, enclose(u.Period, key, data))
}

func (v *Vault) Piece(ctx context.Context, tenant string, hash store.Digest) ([]byte, error) {
	data, err := v.Store.Piece(ctx, tenant, hash)
	if err != nil {
		return nil, err
	}
	e, own, err := v.unpack(ctx, tenant, data)
	if err != nil {
		return nil, err
	}
	key, err := own.forInputs(e.Period, "piece")
	if err != nil {
		return nil, err
	}
	return key.Decrypt(e.Ciphertext)
}

func (v *Vault) unpack(ctx context.Context, tenant string, data []byte) (e envelope, own tenantKey, err error) {
	if err = codec.Unmarshal(data, &e); err == nil {
		own, err = v.keyIn(ctx, e.Period.Generation, tenant)
	}
	return e, own, err
}

func (v *Vault) AcceptJob(ctx context.Context, j store.Job, version store.Version) (*store.JobStatus, error) {
	return v.aboutJob(ctx, j.Key, func(key tenantKey, hashed store.Key) (*store.JobStatus, error) {
		p := store.Period{Generation: key.ring.Current()}
		j.Key, j.Details = hashed, enclose(p, key.in(p.Generation, "job"), slices.Concat(withTrace(j.Key.ID, j.Trace), []byte("/"), j.Details))
		j.Trace = ""
		return v.Store.AcceptJob(ctx, j, version)
	})
}

func (v *Vault) Job(ctx context.Context, job store.Key) (*store.JobStatus, error) {
	return v.aboutJob(ctx, job, func(_ tenantKey, hashed store.Key) (*store.JobStatus, error) { return v.Store.Job(ctx, hashed) })
}

func (v *Vault) CancelJob(ctx context.Context, job store.Key, accepted time.Time) (*store.JobStatus, error) {
	return v.aboutJob(ctx, job, func(_ tenantKey, hashed store.Key) (*store.JobStatus, error) {
		return v.Store.CancelJob(ctx, hashed, accepted)
	})
}

func (v *Vault) aboutJob(ctx context.Context, job store.Key, call func(tenantKey, store.Key) (*store.JobStatus, error)) (*store.JobStatus, error) {
	if ring, err := v.readingRing(ctx); ring == nil {
		return nil, cmp.Or(err, error(store.ErrNotFound))
	}
	key, err := v.jobsKey(ctx, job.Tenant)
	if err != nil {
		return nil, err
	}
	hashed, _ := key.hash(job)
	status, err := call(key, hashed)
	if err == nil {
		err = v.showJob(ctx, status)
	}
	if err != nil {
		return nil, err
	}
	return status, nil
}

func (v *Vault) ListJobs(ctx context.Context, tenant string, after uint64, limit int) ([]store.JobStatus, error) {
	jobs, err := v.Store.ListJobs(ctx, tenant, after, limit)
	if err := cmp.Or(err, v.showJobs(ctx, jobs)); err != nil {
		return nil, err
	}
	return jobs, nil
}

func (v *Vault) showJobs(ctx context.Context, jobs []store.JobStatus) error {
	for i := range jobs {
		if err := v.showJob(ctx, &jobs[i]); err != nil {
			return err
		}
	}
	return nil
}

// showJob undoes what AcceptJob has done. A job whose record is lost has no name.
func (v *Vault) showJob(ctx context.Context, j *store.JobStatus) error {
	if j.Lost && j.Details == nil {
		j.Key.ID = ""
		return nil
	}
	e, own, err := v.unpack(ctx, j.Key.Tenant, j.Details)
	if err != nil {
		return err
	}
	data, err := own.in(e.Period.Generation, "job").Decrypt(e.Ciphertext)
	name, details, _ := bytes.Cut(data, []byte("/"))
	j.Key.ID, j.Trace = cutTrace(name)
	j.Details = details
	return err
}

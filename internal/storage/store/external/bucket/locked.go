package bucket

// This file is for a bucket with Object Lock. A lock protects one version of an object, and not its name: whoever has the keys can
// still write over the name, or hide it behind a delete marker. So these calls name versions.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Version is one of an object's, or a delete marker.
type Version struct {
	Name, ID, ETag string
	// Written is by the bucket's own clock. No caller can choose it.
	Written  time.Time
	IsMarker bool
}

// CheckLocks fails unless the bucket has Object Lock. A bucket without it may ignore a lock in silence.
func (b *Bucket) CheckLocks(ctx context.Context) error {
	enabled, _, _, _, err := b.client.GetObjectLockConfig(ctx, b.name)
	if err == nil && enabled != "Enabled" || strings.Contains(minio.ToErrorResponse(err).Code, "ObjectLockConfiguration") {
		return fmt.Errorf("the bucket %s has no Object Lock: make one that has", b.name)
	}
	return b.explain(err)
}

// PutLocked writes a version that nobody can delete or change until some time, and returns its ID.
func (b *Bucket) PutLocked(ctx context.Context, name string, data []byte, until time.Time) (version string, _ error) {
	reply, err := b.upload(ctx, name, data, minio.PutObjectOptions{Mode: minio.Compliance, RetainUntilDate: until})
	if err == nil && cmp.Or(reply.VersionID, "null") == "null" {
		err = fmt.Errorf("%s was written with no version, so no lock protects it", b.key(name))
	}
	return reply.VersionID, b.explain(err)
}

// GetVersion is Get for one version. It also returns the SHA-256 of the data.
func (b *Bucket) GetVersion(ctx context.Context, name, version string) (_ []byte, sum store.Digest, _ error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{VersionID: version})
	if err != nil {
		return nil, sum, b.explain(err)
	}
	defer body.Close()
	// An intruder's object may have any size. None of ours is larger than a pack of one segment.
	const most = store.MaxSegment + 1<<20
	if info.Size > most {
		return nil, sum, fmt.Errorf("%s is %w", b.key(name), ErrDamaged)
	}
	object := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
	if _, err := object.ReadFrom(body); err != nil {
		return nil, sum, b.explain(err)
	}
	data := object.Next(max(0, object.Len()-sha256.Size))
	if sum = sha256.Sum256(data); bytes.Equal(sum[:], object.Bytes()) {
		return data, sum, nil
	} else if info.VersionID != version {
		return nil, sum, b.explain(fmt.Errorf("the bytes that came are not %s", b.key(name)))
	}
	return nil, sum, fmt.Errorf("%s is %w", b.key(name), ErrDamaged)
}

// Lock makes a version's lock last until some time at least.
func (b *Bucket) Lock(ctx context.Context, name, version string, until time.Time) error {
	err := b.client.PutObjectRetention(ctx, b.name, b.key(name),
		minio.PutObjectRetentionOptions{Mode: new(minio.Compliance), RetainUntilDate: &until, VersionID: version})
	if err != nil { // as it is for a lock that lasts longer already
		if had, unread := b.LockedUntil(ctx, name, version); errors.Is(unread, store.ErrNotFound) || unread == nil && !had.Before(until) {
			return unread
		}
	}
	return b.explain(err)
}

// LockedUntil returns zero for a version that has never had a lock.
func (b *Bucket) LockedUntil(ctx context.Context, name, version string) (time.Time, error) {
	_, until, err := b.client.GetObjectRetention(ctx, b.name, b.key(name), version)
	if err == nil && until != nil {
		return *until, nil
	} else if strings.Contains(minio.ToErrorResponse(err).Code, "ObjectLockConfiguration") {
		return time.Time{}, nil
	}
	return time.Time{}, b.explain(err)
}

// Versions yields those of the names that begin with a prefix, in the order of the names. An error is the last that it yields.
func (b *Bucket) Versions(ctx context.Context, prefix string) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(prefix), Recursive: true, WithVersions: true}) {
			v := Version{strings.TrimPrefix(o.Key, b.key("")), o.VersionID, o.ETag, o.LastModified, o.IsDeleteMarker}
			if !yield(v, b.explain(o.Err)) || o.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // at which the client ends its listing in silence
			yield(Version{}, b.explain(ctx.Err()))
		}
	}
}

// DeleteVersion fails while the version is locked.
func (b *Bucket) DeleteVersion(ctx context.Context, name, version string) error {
	return b.explain(b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{VersionID: version}))
}

//go:build linux

package servers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// A Locked is a second bucket of a Bucket's server, which has Object Lock.
type Locked struct {
	// URL is the value for backup --out.
	URL    string
	Client *minio.Client
}

// LockedName is that of every Locked.
const LockedName = "backups"

// CreateLocked makes the bucket, and waits until that takes an object.
func (b Bucket) CreateLocked(ctx context.Context) (*Locked, error) {
	client, err := b.client()
	if err == nil {
		err = client.MakeBucket(ctx, LockedName, minio.MakeBucketOptions{ObjectLocking: true})
	}
	if err != nil {
		return nil, err
	}
	l := &Locked{strings.Replace(b.URL(), bucketName, LockedName, 1), client}
	return l, await(ctx, func(ctx context.Context) error { return l.Put(ctx, "ready", "yes") })
}

// Folder returns the URL of a folder in the bucket.
func (l *Locked) Folder(name string) string { return strings.Replace(l.URL, "?", "/"+name+"?", 1) }

// Put writes a version with no lock.
func (l *Locked) Put(ctx context.Context, name, data string) error {
	_, err := l.Client.PutObject(ctx, LockedName, name, strings.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
	return err
}

// Versions lists those in a folder, but for the delete markers.
func (l *Locked) Versions(ctx context.Context, folder string) (versions []minio.ObjectInfo, _ error) {
	for v := range l.Client.ListObjectsIter(ctx, LockedName, minio.ListObjectsOptions{Prefix: folder, Recursive: true, WithVersions: true}) {
		if v.Err != nil {
			return nil, v.Err
		} else if !v.IsDeleteMarker {
			versions = append(versions, v)
		}
	}
	return versions, nil
}

// Read returns one of the Versions.
func (l *Locked) Read(ctx context.Context, v minio.ObjectInfo) ([]byte, error) {
	body, _, _, err := minio.Core{Client: l.Client}.GetObject(ctx, LockedName, v.Key, minio.GetObjectOptions{VersionID: v.VersionID})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// Wipe does to a folder all that the bucket's keys allow. It deletes each version that is not locked, writes over every name, and then deletes every name.
func (l *Locked) Wipe(ctx context.Context, folder string) error {
	versions, err := l.Versions(ctx, folder)
	for _, v := range versions {
		_, until, _ := l.Client.GetObjectRetention(ctx, LockedName, v.Key, v.VersionID)
		refused := l.Client.RemoveObject(ctx, LockedName, v.Key, minio.RemoveObjectOptions{VersionID: v.VersionID, GovernanceBypass: true})
		if refused == nil && until != nil && time.Until(*until) > time.Second {
			return fmt.Errorf("the server deleted %s, which was locked", v.Key)
		}
		err = errors.Join(err, l.Put(ctx, v.Key, "not a backup"), l.Client.RemoveObject(ctx, LockedName, v.Key, minio.RemoveObjectOptions{}))
	}
	return err
}

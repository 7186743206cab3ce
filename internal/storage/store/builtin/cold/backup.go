package cold

// A locked backup keeps its segments in packs too. A store that has been restored from one reads them there, until it has its own copies.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A BackupPack says where a backup has a pack.
type BackupPack struct {
	_ struct{} `cbor:",toarray"`
	// URL is that of the backup. The backup's own copy of a BackupPack has none, since the bucket may be reached in many ways.
	URL string
	// Version is that of the pack's object.
	Version string
}

// OpenBackup takes the URL that an operator gave. It makes no call.
func OpenBackup(url string) (*bucket.Bucket, error) {
	return bucket.Open(url, "backup", bucket.Persistently)
}

// backups has the *source of each URL, so that all the reads of one backup share their connections.
var backups sync.Map

// Tier returns a Tier that can Read and ReadPack this pack alone.
//
// Suppose that a store has been restored, and the backup goes on being updated. A tenant is erased, so the backup's writer replaces a pack,
// and in the end deletes the version that the store's stubs name. The Tier then reads the segments from the versions that have taken its place.
// Their hashes show that they are those segments, but not what has been deleted from them, which the caller must judge.
func (b BackupPack) Tier() (*Tier, error) {
	known, found := backups.Load(b.URL)
	if !found {
		objects, err := OpenBackup(b.URL)
		if err != nil {
			return nil, err
		}
		known, _ = backups.LoadOrStore(b.URL, newSource(objects))
	}
	if b.Version == "" {
		return nil, errors.New("a backup's pack has no version")
	}
	return &Tier{source: known.(*source), version: b.Version}, nil
}

// ReadExactly is ReadPack for this version and no other.
func (b BackupPack) ReadExactly(ctx context.Context, p Pack) ([][]byte, error) {
	t, err := b.Tier()
	if err != nil {
		return nil, err
	}
	return t.readVersion(ctx, p, t.version)
}

// ProbeBackups makes a small call to each backup that is Silent, since no reader does.
func ProbeBackups(ctx context.Context) {
	for _, known := range backups.Range {
		if t := (Tier{source: known.(*source)}); t.Silent() {
			asking, cancel := context.WithTimeout(ctx, 2*patience)
			t.watch(func() error { _, err := t.objects.GetRange(asking, "probe", "", 0, 1); return err })
			cancel()
		}
	}
}

// A packVersion is one object of a backup.
type packVersion struct {
	pack    Pack
	version string
}

// currentVersion is the one that readSuccessors last found in the place of the Tier's, or else the Tier's.
func (t *Tier) currentVersion(p Pack) string {
	if successor, found := t.successors.Load(packVersion{p, t.version}); found {
		return successor.(string)
	}
	return t.version
}

// readSuccessors takes the fullest copy of each of a pack's segments from all the packs that overlap it. It returns lost if some segment has none.
func (t *Tier) readSuccessors(ctx context.Context, p Pack, lost error) ([][]byte, error) {
	copies, whole := map[store.Digest][]byte{}, map[string][][]byte{}
	for v, err := range t.objects.Versions(ctx, prefix(p.First)) {
		if bucket.IsOutage(err) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w, and its later versions can't be listed: %v", lost, err)
		}
		other, isPack := parseName(v.Name)
		if !isPack || v.IsMarker || other.Last.Number < p.First || other.First > p.Last.Number {
			continue
		}
		segments, err := t.readVersion(ctx, other, v.ID)
		if bucket.IsOutage(err) {
			return nil, err
		} else if other == p {
			whole[v.ID] = segments
		}
		for _, data := range segments {
			if hash := store.SegmentHash(data); len(data) > len(copies[hash]) {
				copies[hash] = data
			}
		}
	}
	segments := make([][]byte, p.Last.Number+1-p.First)
	for i, want := len(segments)-1, p.Last.Hash; i >= 0; i-- {
		if segments[i] = copies[want]; segments[i] == nil {
			return nil, lost
		}
		want, _ = store.ParseParent(segments[i]) // it has a segment's hash
	}
	for version, its := range whole {
		if slices.EqualFunc(its, segments, bytes.Equal) {
			t.successors.Store(packVersion{p, t.version}, version)
		}
	}
	return segments, nil
}

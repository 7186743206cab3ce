package cold

// A locked backup keeps its segments in packs too. A store that has been restored from one reads them there, until it has its own copies.

import (
	"context"
	"errors"
	"sync"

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

func (t *Tier) get(ctx context.Context, p Pack) ([]byte, error) {
	if t.version == "" {
		return t.objects.Get(ctx, p.String())
	}
	object, _, err := t.objects.GetVersion(ctx, p.String(), t.version)
	return object, err
}

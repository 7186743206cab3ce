package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/backup"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// Backup writes a backup of a running cluster to dir, or brings the one there up to date.
func Backup(ctx context.Context, admin *cluster.Config, dir string) (*backup.Manifest, error) {
	credentials, err := admin.Credentials()
	if err != nil {
		return nil, err
	}
	defer credentials.Close()
	return backup.Take(ctx, dir, running{credentials, builtin.NewClient(admin, credentials)}, engine{})
}

// Restore puts the backup in dir in place of some stopped stores' data. admin is nil on a
// host that does not have the operator's folder.
func Restore(ctx context.Context, admin *cluster.Config, dir string, stores []*cluster.Config, acceptLoss bool) (*backup.Restored, error) {
	restore := backup.Restore{Backup: dir, Stores: stores, Engine: engine{}, AcceptLoss: acceptLoss}
	restore.Counter = lastCounter(admin)
	done, err := restore.Run(ctx)
	if err != nil {
		return nil, err
	}
	return done, noteCounter(admin, done.Counter+1)
}

// running is a cluster as a backup sees it.
type running struct {
	credentials *cluster.Credentials
	client      *builtin.Client
}

// backupPatience outlasts an election among the stores.
const backupPatience = 15 * time.Second

func (r running) Snapshot(ctx context.Context, f *os.File) (record incarnation.Record, err error) {
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < backupPatience; {
		for _, peer := range r.credentials.Stores() {
			if record, err = r.snapshotFrom(ctx, peer, f); err == nil || errors.Is(err, errWriting) {
				return record, err
			}
		}
		cluster.Sleep(ctx, 200*time.Millisecond)
	}
	return record, fmt.Errorf("%w: %v", store.ErrUnavailable, errors.Join(err, ctx.Err()))
}

var errWriting = errors.New("the backup can't be written")

func (r running) snapshotFrom(ctx context.Context, peer cluster.Peer, f *os.File) (none incarnation.Record, _ error) {
	asking, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	committed, err := inventoryCall.Call(asking, r.credentials, peer, &builtin.None{})
	if err != nil {
		return none, err
	}
	body, stamp, err := requestSeed(ctx, r.credentials, peer, seedRequest{})
	if err != nil {
		return none, err
	}
	defer body.Close()
	if stamp != committed.Incarnation.Stamp() {
		return none, store.ErrNewIncarnation
	}
	if err := f.Truncate(0); err != nil {
		return none, err
	}
	_, err = io.Copy(io.NewOffsetWriter(f, 0), body)
	if _, local := errors.AsType[*os.PathError](err); local {
		err = fmt.Errorf("%w: %v", errWriting, err)
	}
	return committed.Incarnation, err
}

func (r running) Fetch(ctx context.Context, item archive.Item) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	if item.Number == 0 {
		return r.client.Chunk(ctx, item.Hash)
	}
	return r.client.EncodedSegment(ctx, item.Number)
}

// engine is the backup.Engine of etcd's database.
type engine struct{}

func (engine) Inspect(snapshot string) (inventory archive.Inventory, _ error) {
	isPart := func(key string) bool { return strings.HasPrefix(key, partPrefix) }
	contents, err := replica.ReadDatabase(snapshot, func(key string) bool { return key == headKey || isPart(key) })
	if err != nil {
		return inventory, err
	}
	inventory.Revision = contents.Revision
	for _, key := range slices.Sorted(maps.Keys(contents.Keys)) {
		switch {
		case key == headKey:
			inventory.Head, _, err = decode[store.Head](contents.Keys[key])
		case isPart(key):
			var part builtin.PartList
			part, _, err = decode[builtin.PartList](contents.Keys[key])
			inventory.Parts = append(inventory.Parts, part)
		}
		if err != nil {
			return inventory, err
		}
	}
	return inventory, nil
}

func (engine) Install(config *cluster.Config, record incarnation.Record, snapshot io.Reader) error {
	stores := func() []cluster.Peer { return config.Stores }
	disk, err := replica.OpenDisk(config, record.ID(), stores, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	seed, err := disk.Download(snapshot)
	if err != nil {
		return err
	}
	defer seed.Discard()
	return disk.Install(seed)
}

func (engine) Newer(data, snapshot string) (bool, error) {
	backedUp, err := replica.ReadDatabase(snapshot, func(string) bool { return false })
	if err != nil {
		return false, err
	}
	stopped, pending, err := replica.ReadStopped(data, backedUp.Applied)
	if err != nil {
		return false, err
	}
	// A key that is written again, as a thinned bundle is, says nothing new. The head does.
	for key, kv := range stopped.Keys {
		if acknowledged(key) && (kv.CreateRevision > backedUp.Revision || key == headKey && kv.ModRevision > backedUp.Revision) {
			return true, nil
		}
	}
	return slices.ContainsFunc(pending, acknowledged), nil
}

// acknowledged reports whether a key records something that a caller has been told will last.
func acknowledged(key string) bool {
	prefixes := []string{bundlePrefix, headKey, partPrefix, publishedPrefix, switchPrefix, tokenPrefix}
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

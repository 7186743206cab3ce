package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
	"github.com/sliceproof/sliceproof/internal/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// Backup writes a backup of a running cluster to dir, or brings the one there up to date.
func Backup(ctx context.Context, admin *cluster.Config, dir string) (*backup.Manifest, error) {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return nil, err
	}
	defer credentials.Close()
	return backup.Take(ctx, dir, running{credentials, builtin.NewClient(admin, credentials)})
}

// running is a cluster as a backup sees it.
type running struct {
	credentials *rpc.Credentials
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
		process.Sleep(ctx, 200*time.Millisecond)
	}
	return record, fmt.Errorf("%w: %v", store.ErrUnavailable, errors.Join(err, ctx.Err()))
}

var errWriting = errors.New("the backup can't be written")

func (r running) snapshotFrom(ctx context.Context, peer cluster.Peer, f *os.File) (none incarnation.Record, _ error) {
	asking, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	committed, err := member.InventoryCall.Call(asking, r.credentials, peer, &builtin.None{})
	if err != nil {
		return none, err
	}
	body, stamp, err := member.RequestSnapshot(ctx, r.credentials, peer, member.SnapshotRequest{Barrier: true})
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
	// Checked as it comes, so that another store is asked if this one's is cut short or damaged.
	_, _, err = state.InspectSnapshot(io.TeeReader(body, io.NewOffsetWriter(f, 0)))
	if _, local := errors.AsType[*os.PathError](err); local {
		err = fmt.Errorf("%w: %v", errWriting, err)
	}
	return committed.Incarnation, err
}

func (r running) Fetch(ctx context.Context, item archive.Item) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if item.Number == 0 {
		return r.client.Blob(ctx, item.Hash)
	}
	return r.client.EncodedSegment(ctx, item.Number)
}

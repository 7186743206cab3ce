package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// To etcd each incarnation is a cluster of its own, with its own ID. So members of two
// incarnations refuse each other's messages, and the log of another counts as no log.

func (d *Disk) carried(id uint64) string { return fmt.Sprintf("%s-next-%016x", d.dir, id) }

// Enter moves the member into an incarnation. It has no log there, unless Carry has prepared one.
func (d *Disk) Enter(id uint64) error {
	if exists(d.carried(id)) {
		if err := d.Install(&Seed{d.carried(id)}); err != nil {
			return err
		}
	}
	d.clusterID.Store(id)
	abandoned, _ := filepath.Glob(d.dir + "-next-*")
	for _, path := range abandoned {
		os.RemoveAll(path)
	}
	return nil
}

// Carry prepares the member's log, whole, for an incarnation that is about to begin. It changes
// nothing until Enter, so the store's record of its incarnation alone decides which log counts.
func (d *Disk) Carry(id uint64) error {
	snapshot, state, entries, err := d.readEntries()
	if err != nil {
		return err
	}
	seed, err := d.newSeed()
	if err != nil {
		return err
	}
	defer seed.Discard()
	from, to := datadir.ToSnapDir(d.dir), datadir.ToSnapDir(seed.dir)
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, f := range files {
		if err := os.Link(filepath.Join(from, f.Name()), filepath.Join(to, f.Name())); err != nil {
			return err
		}
	}
	owner := &etcdserverpb.Metadata{NodeID: d.owner().NodeID, ClusterID: &id}
	metadata, err := proto.Marshal(owner)
	if err != nil {
		return err
	}
	w, err := wal.Create(d.log, datadir.ToWALDir(seed.dir), metadata)
	if err != nil {
		return err
	}
	if err := errors.Join(w.SaveSnapshot(snapshot), w.Save(state, entries), w.Close(), cluster.SyncDir(to)); err != nil {
		return err
	}
	return errors.Join(os.Rename(seed.dir, d.carried(id)), cluster.SyncDir(filepath.Dir(d.dir)))
}

// readEntries returns the log from its last snapshot on.
func (d *Disk) readEntries() (*walpb.Snapshot, *raftpb.HardState, []*raftpb.Entry, error) {
	snapshot, err := d.lastSnapshot()
	if err != nil {
		return nil, nil, nil, err
	}
	w, err := wal.OpenForRead(d.log, datadir.ToWALDir(d.dir), snapshot)
	if err != nil {
		return nil, nil, nil, err
	}
	defer w.Close()
	_, state, entries, err := w.ReadAll()
	return snapshot, state, entries, err
}

// Package replica runs one member of etcd inside a store, and reads and writes its
// files while it is off.
//
// It promises that Install replaces a member's state in one step, whenever the
// power fails, and that nothing is read from a damaged database or copied from one. It
// leaves the decision to run etcd to package recovery, and imports only that and package cluster.
package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

// etcd keeps several of these files, each allocated in full.
func init() { wal.SegmentSizeBytes = 16 << 20 }

// A Disk is one member's files. Its methods may be called only while its etcd is
// off, and one at a time, except for Download.
type Disk struct {
	config    *cluster.Config // nil in Check, which takes any store's files
	stores    func() []cluster.Peer
	dir       string
	clusterID atomic.Uint64 // the ID of the incarnation
	log       *zap.Logger
}

// OpenDisk finishes what a crash left half done, and turns a founding marker into
// the first entry of a log. From then on a new cluster is like any stopped one.
func OpenDisk(config *cluster.Config, incarnation uint64, stores func() []cluster.Peer, log *slog.Logger) (*Disk, error) {
	d := &Disk{config: config, stores: stores, dir: filepath.Join(config.Data, "etcd"), log: newLogger(log)}
	if !exists(d.dir) && exists(d.dir+".old") {
		if err := os.Rename(d.dir+".old", d.dir); err != nil {
			return nil, err
		}
	}
	leftovers, _ := filepath.Glob(d.dir + ".*")
	for _, path := range leftovers {
		os.RemoveAll(path)
	}
	if err := d.Enter(incarnation); err != nil {
		return nil, err
	}
	marker := filepath.Join(config.Data, cluster.FoundingMarker)
	if !exists(marker) {
		return d, nil
	}
	if !exists(d.dir) {
		if err := d.found(); err != nil {
			return nil, err
		}
	}
	return d, errors.Join(os.Remove(marker), cluster.SyncDir(config.Data))
}

// found installs the state that every member of a new cluster begins with.
func (d *Disk) found() error {
	seed, err := d.newSeed()
	if err != nil {
		return err
	}
	defer seed.Discard()
	first := recovery.Position{Term: 1, Index: 1}
	if err := d.derive(datadir.ToBackendFileName(seed.dir), summary{Applied: first}); err != nil {
		return err
	}
	if err := d.writeLog(seed, first); err != nil {
		return err
	}
	return d.Install(seed)
}

func member(p cluster.Peer) *membership.Member {
	return &membership.Member{
		ID:             types.ID(id(p.Name)),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{"https://" + p.Addr}},
		Attributes:     membership.Attributes{Name: p.Name},
	}
}

func (d *Disk) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, peer := range d.stores() {
		state.Voters = append(state.Voters, id(peer.Name))
	}
	return state
}

// ErrNoLog means that etcd's files are missing, or too damaged to start from.
var ErrNoLog = errors.New("no usable log")

var errLogCut = errors.New("etcd's log ends before the entries that were applied")

// Position verifies all of the files, and returns the end of the log and the highest term seen.
// An error other than ErrNoLog is a passing one, and is no reason to count the log as lost.
func (d *Disk) Position() (_ recovery.Position, term uint64, err error) {
	defer classify(&err)
	if reason, err := os.ReadFile(filepath.Join(d.dir, damageMarker)); err == nil {
		return recovery.Position{}, 0, errors.New(string(reason))
	}
	start, last, term, err := d.readLog()
	if err != nil {
		return recovery.Position{}, 0, err
	}
	database, index, err := verifyFile(d.database(start))
	switch {
	case err != nil:
	case index < start.Index:
		err = errors.New("etcd's database is older than the start of its log")
	case last.Index < database.Applied.Index:
		err = errLogCut
	default:
		return last, term, nil
	}
	return recovery.Position{}, 0, err
}

// classify, when deferred, turns a panic or any error that is not a passing one into ErrNoLog.
func classify(err *error) {
	if r := recover(); r != nil { // how etcd reports some damage
		*err = fmt.Errorf("etcd's files are damaged: %v", r)
	}
	passing := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT, fs.ErrPermission}
	if *err != nil && !slices.ContainsFunc(passing, func(e error) bool { return errors.Is(*err, e) }) {
		*err = fmt.Errorf("%w: %v", ErrNoLog, *err)
	}
}

// database returns the path of the database that goes with a log. A snapshot from the leader
// waits in a file of its own until it is applied.
func (d *Disk) database(start recovery.Position) string {
	if received := filepath.Join(datadir.ToSnapDir(d.dir), fmt.Sprintf("%016x.snap.db", start.Index)); exists(received) {
		return received
	}
	return datadir.ToBackendFileName(d.dir)
}

// readLog returns the snapshot that the log starts from, its last entry, and the highest term seen.
func (d *Disk) readLog() (start, last recovery.Position, term uint64, err error) {
	snapshot, err := d.lastSnapshot()
	if err != nil {
		return start, last, 0, fmt.Errorf("etcd's log: %w", err)
	}
	w, err := wal.OpenForRead(d.log, datadir.ToWALDir(d.dir), snapshot)
	if err != nil {
		return start, last, 0, fmt.Errorf("etcd's log: %w", err)
	}
	defer w.Close()
	metadata, state, entries, err := w.ReadAll()
	if err != nil {
		return start, last, 0, fmt.Errorf("etcd's log: %w", err)
	}
	var owner etcdserverpb.Metadata
	if d.config != nil && (proto.Unmarshal(metadata, &owner) != nil || !proto.Equal(&owner, d.owner())) {
		return start, last, 0, errors.New("etcd's log is another store's, or another incarnation's")
	}
	// A record's kind has no checksum. A vote that is read as an entry has its term for a type,
	// and the candidate's ID for a term, which would make this the best of all logs.
	if slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetType() > raftpb.EntryConfChange || e.GetType() < 0 }) {
		return start, last, 0, errors.New("etcd's log has an entry of an unknown type")
	}
	start = recovery.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	last = start
	if len(entries) > 0 {
		e := entries[len(entries)-1]
		if p := (recovery.Position{Term: e.GetTerm(), Index: e.GetIndex()}); last.Before(p) {
			last = p
		}
	}
	if last.Index < state.GetCommit() {
		return start, last, 0, errLogCut
	}
	return start, last, max(state.GetTerm(), last.Term), nil
}

// prepareToStart puts the database that goes with the log in its place, ready for etcd.
func (d *Disk) prepareToStart() error {
	snapshot, err := d.lastSnapshot()
	if err != nil {
		return err
	}
	start, path := recovery.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, datadir.ToBackendFileName(d.dir)
	if err := errors.Join(os.Rename(d.database(start), path), cluster.SyncDir(filepath.Dir(path))); err != nil {
		return err
	}
	return d.prepare(path, start)
}

func (d *Disk) owner() *etcdserverpb.Metadata {
	return &etcdserverpb.Metadata{NodeID: new(id(d.config.Name)), ClusterID: new(d.clusterID.Load())}
}

func (d *Disk) lastSnapshot() (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(d.log, datadir.ToWALDir(d.dir))
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, errors.New("etcd's log has no beginning")
	}
	return snapshots[len(snapshots)-1], nil
}

// RaiseTerm makes the member refuse all terms before this one.
func (d *Disk) RaiseTerm(term uint64) error {
	snapshot, err := d.lastSnapshot()
	if err != nil {
		return err
	}
	dir := datadir.ToWALDir(d.dir)
	for repaired := false; ; repaired = true {
		w, err := wal.Open(d.log, dir, snapshot)
		if err != nil {
			return err
		}
		_, state, _, err := w.ReadAll()
		if err == nil && state.GetTerm() < term {
			err = w.Save(&raftpb.HardState{Term: &term, Vote: new(uint64(0)), Commit: state.Commit}, nil)
		}
		err = errors.Join(err, w.Close())
		// A power cut may have torn the last record, which was then never acknowledged.
		if repaired || !errors.Is(err, io.ErrUnexpectedEOF) || !wal.Repair(d.log, dir) {
			return err
		}
	}
}

func id(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

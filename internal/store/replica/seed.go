package replica

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

// A Seed is a whole state for this member, ready beside the one in use. To Raft it
// is a follower that has just been sent a snapshot.
type Seed struct{ dir string }

func (d *Disk) newSeed() (*Seed, error) {
	dir, err := os.MkdirTemp(d.config.Data, "etcd.seed-")
	if err != nil {
		return nil, err
	}
	return &Seed{dir}, cluster.MakeDir(datadir.ToSnapDir(dir))
}

// Discard deletes a seed, unless it has been installed.
func (s *Seed) Discard() { os.RemoveAll(s.dir) }

// Download makes a seed of another member's database, unless that is damaged.
func (d *Disk) Download(database io.Reader) (_ *Seed, err error) {
	seed, err := d.newSeed()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			seed.Discard()
		}
	}()
	path := datadir.ToBackendFileName(seed.dir)
	f, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(f, database)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return nil, err
	}
	s, _, err := verifyFile(path)
	if err != nil {
		return nil, err
	}
	return seed, d.writeLog(seed, s.Applied)
}

// writeLog gives a seed the log that goes with a database that reflects entry at.
func (d *Disk) writeLog(seed *Seed, at recovery.Position) error {
	owner, err := proto.Marshal(d.owner())
	if err != nil {
		return err
	}
	w, err := wal.Create(d.log, datadir.ToWALDir(seed.dir), owner)
	if err != nil {
		return err
	}
	return errors.Join(
		w.SaveSnapshot(&walpb.Snapshot{Index: &at.Index, Term: &at.Term, ConfState: d.confState()}),
		// The member may have voted in this term and forgotten. It spends its vote
		// on itself, which elects nobody.
		w.Save(&raftpb.HardState{Term: &at.Term, Vote: new(id(d.config.Name)), Commit: &at.Index}, nil),
		w.Close(),
		cluster.SyncDir(datadir.ToSnapDir(seed.dir)),
	)
}

// Install makes the seed this member's state. OpenDisk undoes the first rename if
// the power fails before the second. The latest state that was damaged is kept, for a post-mortem.
func (d *Disk) Install(seed *Seed) error {
	old := d.dir + ".old"
	if _, _, err := d.Position(); errors.Is(err, ErrNoLog) && exists(d.dir) {
		aside := filepath.Join(filepath.Dir(d.dir), "damaged-etcd")
		if err := errors.Join(os.RemoveAll(aside), os.Rename(d.dir, aside)); err != nil {
			return err
		}
	}
	if exists(d.dir) {
		if err := errors.Join(os.RemoveAll(old), os.Rename(d.dir, old)); err != nil {
			return err
		}
	}
	if err := os.Rename(seed.dir, d.dir); err != nil {
		return err
	}
	if err := cluster.SyncDir(filepath.Dir(d.dir)); err != nil {
		return err
	}
	return os.RemoveAll(old)
}

// Exists reports whether the member has any files, sound or not.
func (d *Disk) Exists() bool { return exists(d.dir) }

// CopyDatabase writes the database of a member whose etcd is off.
func (d *Disk) CopyDatabase(w io.Writer) error {
	start, _, _, err := d.readLog()
	if err != nil {
		return err
	}
	f, err := os.Open(d.database(start))
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(w, f)
	return err
}

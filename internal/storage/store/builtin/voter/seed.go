package voter

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// A Seed is a whole state, ready beside the one in use. To Raft it is a follower that has just been sent a snapshot, and
// perhaps some entries after that.
type Seed struct {
	dir  string
	db   *kv.DB // nil once it is closed
	at   recovery.Position
	vote consensus.Vote
	// Stop is that of the seed's state.
	Stop state.Stop
	log  *consensus.Log // nil unless the seed has a tail
}

func (d *Disk) newSeed(fill func(*pebble.DB) error) (_ *Seed, err error) {
	s := &Seed{}
	if s.dir, err = os.MkdirTemp(filepath.Dir(d.dir), stateFolder+".seed-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.Discard()
		}
	}()
	if s.db, err = d.open(s.dir, true, nil); err != nil {
		return nil, err
	}
	if err := cmp.Or(fill(s.db.DB), s.db.Err()); err != nil {
		return nil, err
	}
	view, err := state.NewView(s.db.DB)
	if err != nil {
		return nil, err
	}
	s.at, s.Stop = view.Meta.Applied, view.Meta.Stop
	s.vote = consensus.SpentVote(s.at.Term, d.self)
	return s, errors.Join(d.fence(view.Meta), view.Close())
}

// Download makes a seed of a snapshot, unless that is damaged.
func (d *Disk) Download(snapshot io.Reader) (*Seed, error) {
	return d.newSeed(func(db *pebble.DB) error {
		_, err := state.LoadSnapshot(db, snapshot)
		return err
	})
}

// DownloadLog makes a seed of a snapshot with its log's tail, which must end at last. The seed starts in term.
func (d *Disk) DownloadLog(snapshot io.Reader, last recovery.Position, term uint64) (*Seed, error) {
	r := bufio.NewReader(snapshot)
	s, err := d.newSeed(func(db *pebble.DB) error {
		if err := consensus.LoadTail(db, r); err != nil {
			return err
		}
		_, err := state.LoadSnapshot(db, r)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.vote = consensus.Vote{Term: term}
	if err = s.vote.Save(s.db.DB); err == nil {
		s.log, err = consensus.ReadLog(s.db.DB, s.at)
	}
	if err == nil && s.log.Last() != last {
		err = errors.New("the best log has changed since it was reported")
	}
	if err != nil {
		s.Discard()
		return nil, err
	}
	return s, nil
}

// Promised is Disk.Promised for a seed that has not been installed.
func (s *Seed) Promised() (*store.Contents, error) {
	view, err := state.NewView(s.db.DB)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if s.log == nil {
		return view.ContentsAfter(nil)
	}
	return (&contents{view: view, log: s.log}).promised()
}

// Discard deletes a seed, unless it has been installed.
func (s *Seed) Discard() {
	if s.db != nil {
		s.db.Close()
	}
	os.RemoveAll(s.dir)
}

// seal makes a seed durable.
func (d *Disk) seal(s *Seed) error {
	db := s.db
	s.db = nil
	err := errors.Join(d.claim(db.DB, s.vote, pebble.NoSync), db.Flush(), db.Close())
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.dir, watermarkFile), encodeWatermark(s.at.Index))
}

// Install makes the seed this voter's state. OpenDisk undoes the first rename if the power fails before
// the second. Files that can't be used are kept aside.
func (d *Disk) Install(s *Seed) (err error) {
	defer func() {
		if err != nil && d.Fault() == nil { // so that Retry syncs the folder before the files are used
			d.noteFault(fmt.Errorf("%w: %w", kv.ErrDisk, err))
		}
	}()
	if err := d.seal(s); err != nil {
		return err
	}
	old := d.dir + ".old"
	if d.unusable || exists(filepath.Join(d.dir, damageFile)) {
		old = filepath.Join(filepath.Dir(d.dir), damagedFolder)
	}
	if exists(d.dir) {
		if err := errors.Join(os.RemoveAll(old), os.Rename(d.dir, old)); err != nil {
			return err
		}
	}
	d.shown = recovery.Position{}
	d.reading.Store(nil)
	if err := errors.Join(os.Rename(s.dir, d.dir), durable.SyncDir(filepath.Dir(d.dir))); err != nil {
		return err
	}
	d.unusable = false
	return os.RemoveAll(d.dir + ".old")
}

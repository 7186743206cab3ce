// Package voter is one store's copy of the replicated state: a Disk while it is off, and a Voter
// while it votes. The state and its Raft log lie in one Pebble database.
//
// It promises that Install replaces a disk's contents in one step, whenever the power fails, and that
// nothing is started from damaged files or answered from them. It leaves the decision to start to
// package recovery. It imports packages state, consensus, kv, recovery, store and cluster.
package voter

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// These are in a store's data folder. Anything else whose name begins "state." is left from a crash.
const (
	stateFolder   = "state"
	damagedFolder = "damaged-state" // the latest that could not be used, kept for a post-mortem
)

// A Disk is a voter's files. Its methods may be called only while the voter is off, and one
// at a time, except for Download, Carried, Remembers, History, EndedJobs, Intent, Notes, Fault and Retry.
type Disk struct {
	dir         string
	self, count int
	name        string
	incarnation uint64                  // the current one's ID; a log of any other counts as empty
	unusable    bool                    // Position found the log damaged, or another store's
	shown       recovery.Position       // what Position last returned for the present files
	known       recovery.Position       // the log's end when it was last read or written
	meta        state.Meta              // of the state that Position last found
	memory      recovery.Memory         // of the last voter
	remembers   atomic.Bool             // memory.Holds, for callers that hold no lock
	reading     atomic.Pointer[reading] // nil once the log has been started or replaced
	intent      atomic.Pointer[recovery.Intent]
	fault       atomic.Pointer[error]
	carried     atomic.Bool
	fenced      atomic.Bool
	notebook    notebook
	memTable    uint64
	log         *slog.Logger
}

// OpenDisk finishes what a crash left half done, and turns a founding marker into the first entry of a log.
// From then on a new cluster is like any stopped one. diskSize is that of the volume, or zero.
func OpenDisk(config *cluster.Config, incarnation uint64, diskSize int64, log *slog.Logger) (*Disk, error) {
	d := &Disk{
		dir: filepath.Join(config.Data, stateFolder), self: config.StoreIndex(config.Name), count: len(config.Stores),
		name: config.Name, incarnation: incarnation, known: recovery.Unknown, log: log,
		// Pebble keeps a few write-ahead logs of this size. Larger ones mean fewer compactions.
		memTable: uint64(min(max(diskSize/128, 4<<20), 64<<20)),
	}
	if err := cmp.Or(d.undoHalfInstall(), d.loadIntent()); err != nil {
		return nil, err
	}
	for _, path := range durable.Glob(config.Data, stateFolder+".*") {
		os.RemoveAll(path)
	}
	marker := filepath.Join(config.Data, cluster.FoundingMarker)
	if _, err := os.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return d, nil
	} else if err != nil {
		return nil, err
	}
	_, err := os.Stat(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = d.found()
	}
	if err = cmp.Or(err, durable.SyncDir(config.Data)); err != nil { // the log may be from an attempt whose fsync failed
		return nil, err
	}
	return d, errors.Join(os.Remove(marker), durable.SyncDir(config.Data))
}

// undoHalfInstall puts back a state that Install has moved away and not replaced.
func (d *Disk) undoHalfInstall() error {
	_, err := os.Stat(d.dir)
	if errors.Is(err, fs.ErrNotExist) && exists(d.dir+".old") {
		return os.Rename(d.dir+".old", d.dir)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Fault returns the error that the disk last gave, until Retry finds that it works again.
func (d *Disk) Fault() error {
	if fault := d.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

func (d *Disk) noteFault(err error) { d.fault.Store(&err) }

// Retry returns nil if the disk has given no error, or works again.
func (d *Disk) Retry() error {
	fault := d.fault.Load()
	if fault == nil {
		return nil
	}
	if durable.Probe(filepath.Dir(d.dir)) != nil {
		return *fault
	}
	d.fault.CompareAndSwap(fault, nil)
	return nil
}

func (d *Disk) found() error {
	seed, err := d.newSeed(state.Found)
	if err != nil {
		return err
	}
	defer seed.Discard()
	return d.Install(seed)
}

// Exists reports whether the voter has any files, sound or not.
func (d *Disk) Exists() bool { return exists(d.dir) }

// Position verifies all of the files, and returns the end of the log and the highest term seen. An error other
// than ErrNoLog is transient, and is no reason to count the log as lost.
func (d *Disk) Position() (last recovery.Position, term uint64, _ error) {
	carried, read := false, reading{}
	err := classify(d.undoHalfInstall())
	if err == nil {
		err = d.inspect(func(c *contents) (err error) {
			if read, err = c.read(); err != nil {
				return err
			}
			last, term, d.meta = c.log.Last(), c.log.Vote.Term, c.view.Meta
			carried = c.owner.Incarnations[0] != d.incarnation
			return d.notebook.noteDisk(c.view, c.log)
		})
	}
	d.carried.Store(carried)
	d.unusable, d.shown = errors.Is(err, ErrNoLog) && !errors.Is(err, errGivenUp), last
	if !MayPass(err) { // a disk that can't be read has not been seen to forget anything
		d.known = last
		d.reading.Store(&read)
		d.memory.Check(last, term)
	}
	d.remembers.Store(d.memory.Holds())
	return last, term, err
}

// Meta returns that of the state, if Position has just found a log.
func (d *Disk) Meta() state.Meta { return d.meta }

// History returns that of the log, as Position last read it. It is zero if there was none, or the log has been started or replaced since.
func (d *Disk) History() recovery.History { return cmp.Or(d.reading.Load(), new(reading)).history }

// EndedJobs returns those that the log has committed. It is nil when History is zero.
func (d *Disk) EndedJobs() *state.EndedJobs { return cmp.Or(d.reading.Load(), new(reading)).ended }

// Remembers reports whether a voter of this process has stopped with no fault but the disk's errors, and Position has ever since found all that the voter had synced.
func (d *Disk) Remembers() bool { return d.remembers.Load() }

// Known returns how far the log went before the disk's errors hid it. That is recovery.Unknown if it has not been read since the store started.
func (d *Disk) Known() recovery.Position { return d.known }

// Carried reports whether Position found a log that Carry brought into this incarnation, and that has not been started
// or replaced since.
func (d *Disk) Carried() bool { return d.carried.Load() }

// WriteSnapshot verifies the files, and writes the state: for Download, or with the log's tail for DownloadLog.
func (d *Disk) WriteSnapshot(w io.Writer, withTail bool) error {
	var writing error // which is no sign of damage
	err := d.inspect(func(c *contents) error {
		if withTail {
			writing = c.log.WriteTail(w)
		}
		if writing == nil {
			writing = c.view.WriteSnapshot(w)
		}
		return nil
	})
	return errors.Join(err, writing)
}

// Promised verifies the files, and returns what the state will hold once all of the log has been applied.
func (d *Disk) Promised() (p *store.Contents, _ error) {
	err := d.inspect(func(c *contents) (err error) {
		p, err = c.promised()
		return err
	})
	return p, err
}

// Install deletes a state that is errGivenUp, since no erasure would reach its inputs and keys.
var errGivenUp = errors.New("the log is another incarnation's")

func (d *Disk) inspect(f func(*contents) error) error {
	return inspectStopped(d.dir, func(c *contents) error {
		if c.owner.Store != d.name {
			return errors.New("the log is another store's")
		} else if !c.owner.includes(d.name, d.incarnation) {
			return errGivenUp
		}
		return f(c)
	})
}

// Enter moves the voter into an incarnation. It has no log there, unless Carry was called first.
func (d *Disk) Enter(incarnation uint64) {
	d.incarnation = incarnation
	d.reading.Store(nil)
}

// Carry makes the log count in an incarnation that is about to begin, as well as in the present one. The move then
// takes effect in one step, when the store's record of its incarnation is replaced.
func (d *Disk) Carry(incarnation uint64) error {
	db, err := d.open(d.dir, false, nil)
	if err != nil {
		return err
	}
	o, err := readOwner(db.DB)
	if err == nil {
		o.Incarnations = append(o.Incarnations, incarnation)
		err = o.save(db.DB, pebble.Sync)
	}
	return errors.Join(err, db.Close())
}

// open calls unfit, unless that is nil, when the database can no longer be used.
func (d *Disk) open(dir string, seed bool, unfit func(error)) (*kv.DB, error) {
	options := &pebble.Options{
		// Pebble takes its memtables out of its cache.
		CacheSize: int64(6 * d.memTable), MemTableSize: d.memTable, ErrorIfNotExists: !seed, DisableWAL: seed,
		// Nearly all of it is inputs, which are deleted within minutes. So it pays to compact late, and not to compress.
		MemTableStopWritesThreshold: 4, L0CompactionThreshold: 4, L0StopWritesThreshold: 64, LBaseMaxBytes: 2 << 30,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return kv.Open(dir, options, d.log, kv.Owner{Damaged: unfit, Failed: func(err error) {
		d.noteFault(err)
		if unfit != nil {
			unfit(err)
		}
	}})
}

// An owner says whose log a database holds.
type owner struct {
	Store        string
	Incarnations []uint64 // the one in which it was last started or installed, and those that it was carried into
}

var ownerKey = []byte("O")

func (o owner) includes(store string, incarnation uint64) bool {
	return o.Store == store && slices.Contains(o.Incarnations, incarnation)
}

func (o owner) save(db *pebble.DB, sync *pebble.WriteOptions) error {
	return db.Set(ownerKey, codec.Marshal(o), sync)
}

func readOwner(db *pebble.DB) (o owner, _ error) {
	value, closer, err := db.Get(ownerKey)
	if err != nil {
		return o, err
	}
	defer closer.Close()
	return o, codec.Unmarshal(value, &o)
}

// claim writes the owner and the vote of a database that is about to be used.
func (d *Disk) claim(db *pebble.DB, vote consensus.Vote, sync *pebble.WriteOptions) error {
	d.carried.Store(false)
	return errors.Join(vote.Save(db), owner{d.name, []uint64{d.incarnation}}.save(db, sync))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

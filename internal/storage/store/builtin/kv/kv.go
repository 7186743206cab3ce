// Package kv opens Pebble as a store needs it.
//
// It promises that damage and the disk's errors are reported to the owner instead of ending the process, and that a
// database opened for reading is left exactly as it was. It imports nothing of the project.
package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A DB is an open database.
type DB struct {
	*pebble.DB
	dir     string
	options *pebble.Options
	disk    *disk
}

// An Owner says what is to happen when a database meets trouble. Its functions may be nil, and are called from any goroutine.
type Owner struct {
	// Damaged is called when Pebble meets a bad checksum.
	Damaged func(error)
	// Failed is called when the database lets go of its disk, after an error. It must then be closed and opened again.
	Failed func(error)
	// KeepReadable is for a database that is to be read even then. The price is that a flush, and so a write, may wait for
	// as long as the errors last.
	KeepReadable bool
}

// Open opens the database in dir. It adds to options what all of a store's databases share.
func Open(dir string, options *pebble.Options, log *slog.Logger, owner Owner) (*DB, error) {
	return open(vfs.Default, filepath.Clean(dir), options, log, owner)
}

func open(files vfs.FS, dir string, options *pebble.Options, log *slog.Logger, owner Owner) (*DB, error) {
	tell := func(f func(error), err error) {
		if f != nil {
			f(err)
		}
	}
	disk := &disk{FS: files, dir: dir, keepTables: owner.KeepReadable, tell: func(err error) { tell(owner.Failed, err) }}
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.FS = disk
	options.Logger = logger{log.With("database", filepath.Base(dir)), options.ReadOnly}
	options.DisableTableStats = options.ReadOnly
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { tell(owner.Damaged, info.Details) },
		BackgroundError: func(err error) { log.Debug("in the background", "error", err) },
	}
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if err == nil && disk.err() != nil {
		db.Close()
	}
	if err = cmp.Or(disk.err(), err); err != nil {
		return nil, err
	}
	return &DB{db, dir, options, disk}, nil
}

// Err returns why the database has let go of its disk, or nil. A write is durable only if Err is nil after it.
func (db *DB) Err() error { return db.disk.err() }

// Close also returns Err.
func (db *DB) Close() error {
	err := db.DB.Close()
	return cmp.Or(db.Err(), err)
}

// InMemory returns an empty database that uses no disk and logs nothing.
func InMemory() (*pebble.DB, error) {
	return pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: logger{log: slog.New(slog.DiscardHandler)}})
}

// Tables lists the files that hold the database's entries.
func (db *DB) Tables() (paths []string, _ error) {
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, filepath.Join(db.dir, table.BackingSSTNum.String()+".sst"))
	}
	return paths, err
}

// CheckPresent returns an error if the folder or a table has been deleted. Pebble would go on with the open files. It reads nothing.
func (db *DB) CheckPresent() error {
	tables, _ := db.Tables()
	for _, path := range append(tables, db.dir) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			if live, _ := db.Tables(); path == db.dir || slices.Contains(live, path) { // or a compaction has deleted it
				return err
			}
		}
	}
	return nil
}

// CheckTable reads every block of a table from its file. A scan would take them from Pebble's
// cache, and pass over the filters.
func (db *DB) CheckTable(path string) (size int64, _ error) {
	f, err := vfs.Default.Open(path)
	if err != nil {
		return 0, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return 0, errors.Join(err, f.Close())
	}
	size = readable.Size()
	table, err := sstable.NewReader(context.Background(), readable, db.options.MakeReaderOptions())
	if err != nil {
		return size, errors.Join(fmt.Errorf("%s: %w", path, err), readable.Close())
	}
	return size, errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// CheckTables is CheckTable for all of a database that is not being written.
func (db *DB) CheckTables() error {
	tables, err := db.Tables()
	for _, table := range tables {
		_, damage := db.CheckTable(table)
		err = errors.Join(err, damage)
	}
	return err
}

type logger struct {
	log      *slog.Logger
	readOnly bool
}

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. In a read-only database it panics, and the caller may recover. A writable one calls it
// only for damage, from Pebble's own goroutines, where nobody can recover, so the process exits and its supervisor restarts it.
func (l logger) Fatalf(format string, args ...any) {
	if l.readOnly {
		panic(fmt.Errorf(format, args...))
	}
	l.Errorf(format, args...)
	os.Exit(1)
}

// Package kv opens Pebble as a store needs it.
//
// It promises that damage is reported to the owner instead of ending the process, and that a
// database opened for reading is left exactly as it was. It imports nothing of the project.
package kv

import (
	"context"
	"errors"
	"fmt"
	"io"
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
}

// Open opens the database in dir. It adds to options what all of a store's databases share, and
// calls damaged, from any goroutine, when Pebble meets a bad checksum.
func Open(dir string, options *pebble.Options, log *slog.Logger, damaged func(error)) (*DB, error) {
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.FS = fileSystem{vfs.Default}
	options.Logger = logger{log.With("database", filepath.Base(dir)), options.ReadOnly}
	options.DisableTableStats = options.ReadOnly
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EventListener = &pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { damaged(info.Details) },
		BackgroundError: func(err error) { log.Debug("in the background", "error", err) },
	}
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	return &DB{db, dir, options}, nil
}

// InMemory returns an empty database that uses no disk and logs nothing.
func InMemory() (*pebble.DB, error) {
	return pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: logger{log: slog.New(slog.DiscardHandler)}})
}

type fileSystem struct{ vfs.FS }

// Lock leaves out Pebble's lock file. The store's data folder has a lock of its own.
func (fileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create limits what a file reserves. Pebble would reserve 70 MB for a write-ahead log as soon as it has one entry.
func (fs fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return cappedFile{f}, nil
}

type cappedFile struct{ vfs.File }

func (f cappedFile) Preallocate(offset, length int64) error {
	return f.File.Preallocate(offset, min(length, 8<<20))
}

// Tables lists the files that hold the database's entries.
func (db *DB) Tables() (paths []string, _ error) {
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, filepath.Join(db.dir, table.BackingSSTNum.String()+".sst"))
	}
	return paths, err
}

// CheckTable reads every block of a table from its file. A scan would take them from Pebble's
// cache, and pass over the filters.
func (db *DB) CheckTable(path string) error {
	f, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, db.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", path, err), readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// CheckTables is CheckTable for all of a database that is not being written.
func (db *DB) CheckTables() error {
	tables, err := db.Tables()
	for _, table := range tables {
		err = errors.Join(err, db.CheckTable(table))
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
// from Pebble's own goroutines, where nobody can recover, so the process exits and its supervisor restarts it.
func (l logger) Fatalf(format string, args ...any) {
	if l.readOnly {
		panic(fmt.Errorf(format, args...))
	}
	l.Errorf(format, args...)
	os.Exit(1)
}

package kv

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDisk is in the error of a database that has let go of its disk.
var ErrDisk = errors.New("the disk returns errors")

// A disk is the file system of one open database. Pebble ends the process if it can't write its log or its manifest,
// and may take a failed read of either for its end. So a disk lets go at the first error:
//
//  1. The error is recorded, and the owner is told, before the call that met it returns.
//  2. That call and all later changes seem to Pebble to succeed, and none is made. The files stay as a crash would have
//     left them, and nothing is written behind a failed write or synced again after a failed fsync.
//  3. So a write is durable only if DB.Err is nil after it. The owner must ask before it acts on one.
//
// Opening the database again copies what it finds in the log and the manifest to new files, and syncs those. So it
// trusts nothing that only the kernel's cache may hold.
type disk struct {
	vfs.FS
	dir string
	// keepTables leaves the tables out of all this: Pebble gets their errors, and tries again.
	keepTables bool
	tell       func(error)
	failure    atomic.Pointer[error]
}

func (d *disk) err() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// guards is false for a checkpoint's files, whose errors Pebble returns.
func (d *disk) guards(name string) bool {
	return name == d.dir || filepath.Dir(name) == d.dir && !(d.keepTables && isTable(name))
}

func isTable(name string) bool { return filepath.Ext(name) == ".sst" }

func (d *disk) letGo(err error) {
	err = fmt.Errorf("%w: %w", ErrDisk, err)
	if d.failure.CompareAndSwap(nil, &err) {
		d.tell(err)
	}
}

// change makes a change to a file, unless the disk has been let go.
func (d *disk) change(name string, f func() error) error {
	guarded := d.guards(name)
	if guarded && d.err() != nil {
		return nil
	}
	err := f()
	if err == nil {
		return nil
	}
	if guarded {
		d.letGo(err)
		err = nil
	} else if d.keepTables {
		time.Sleep(100 * time.Millisecond) // Pebble tries again at once
	}
	if isTable(name) {
		d.FS.Remove(name) // no manifest names it, and each attempt would leave another
	}
	return err
}

// look reads. It fails once the disk has been let go, since Pebble then believes in files that were never written.
func look[T any](d *disk, name string, f func() (T, error)) (none T, _ error) {
	if err := d.err(); err != nil && d.guards(name) {
		return none, err
	}
	result, err := f()
	if err != nil && err != io.EOF && !errors.Is(err, fs.ErrNotExist) && d.guards(name) {
		d.letGo(err)
	}
	return result, err
}

// Lock leaves out Pebble's lock file. The store's data folder has a lock of its own.
func (*disk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.forWriting(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.forWriting(name, func() (vfs.File, error) { return d.FS.ReuseForWrite(old, name, category) })
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	f, err := look(d, name, func() (vfs.File, error) { return d.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return writer{f, d, name}, nil
}

func (d *disk) forWriting(name string, open func() (vfs.File, error)) (_ vfs.File, err error) {
	var f vfs.File
	if err := d.change(name, func() error {
		opened, err := open()
		if err == nil {
			f = opened
		}
		return err
	}); err != nil {
		return nil, err
	}
	if f == nil {
		f, err = vfs.NewMem().Create("nowhere", vfs.WriteCategoryUnspecified)
	}
	return writer{f, d, name}, err
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := look(d, name, func() (vfs.File, error) { return d.FS.Open(name, options...) })
	if err != nil {
		return nil, err
	}
	return reader{f, d, name}, nil
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	return look(d, name, func() (vfs.FileInfo, error) { return d.FS.Stat(name) })
}

// List hides its error, since Pebble calls it late in opening, when a failure would leave a compaction running on a
// closed cache. Open fails all the same.
func (d *disk) List(name string) ([]string, error) {
	names, err := look(d, name, func() ([]string, error) { return d.FS.List(name) })
	if d.err() != nil && d.guards(name) {
		return nil, nil
	}
	return names, err
}

// Remove spares even the tables once the disk has been let go, since the manifest on disk may still name them.
func (d *disk) Remove(name string) error {
	in := filepath.Dir(name)
	return d.change(in, func() error {
		if err := d.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (d *disk) Rename(old, name string) error {
	return d.change(filepath.Dir(name), func() error { return d.FS.Rename(old, name) })
}

func (d *disk) MkdirAll(name string, perm os.FileMode) error {
	return d.change(name, func() error { return d.FS.MkdirAll(name, perm) })
}

type reader struct {
	vfs.File
	disk *disk
	name string
}

func (f reader) Read(p []byte) (int, error) {
	return look(f.disk, f.name, func() (int, error) { return f.File.Read(p) })
}

func (f reader) ReadAt(p []byte, offset int64) (int, error) {
	return look(f.disk, f.name, func() (int, error) { return f.File.ReadAt(p, offset) })
}

type writer struct {
	vfs.File
	disk *disk
	name string
}

func (f writer) Write(p []byte) (int, error) {
	if err := f.disk.change(f.name, func() error { _, err := f.File.Write(p); return err }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f writer) Sync() error     { return f.disk.change(f.name, f.File.Sync) }
func (f writer) SyncData() error { return f.disk.change(f.name, f.File.SyncData) }

func (f writer) SyncTo(length int64) (full bool, err error) {
	err = f.disk.change(f.name, func() (err error) { full, err = f.File.SyncTo(length); return err })
	return full, err
}

func (f writer) Close() error {
	err := f.File.Close()
	return f.disk.change(f.name, func() error { return err })
}

// Stat is how Pebble measures a log that it reuses.
func (f writer) Stat() (info vfs.FileInfo, err error) {
	if err := f.disk.change(f.name, func() (err error) { info, err = f.File.Stat(); return err }); err != nil || f.disk.err() == nil {
		return info, err
	}
	return vfs.NewMem().Stat("/")
}

// Preallocate limits what a file reserves. Pebble would reserve 70 MB for a write-ahead log as soon as it has one entry.
// It ignores the error.
func (f writer) Preallocate(offset, length int64) error {
	if f.disk.err() != nil {
		return nil
	}
	return f.File.Preallocate(offset, min(length, 8<<20))
}

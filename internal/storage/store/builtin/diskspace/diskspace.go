// Package diskspace watches the free space on a store's disk.
//
// It promises that a disk counts as full while the accepted work can still be finished, and that a store
// whose disk something else has filled gets room to start again. It imports nothing of the project.
package diskspace

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A disk counts as full when less than an eighth of it is free, within these bounds.
	minReserve, maxReserve = 64 << 20, 2 << 30
	ballast                = 64 << 20
)

// A Watch is safe for concurrent use.
type Watch struct {
	data       string
	free, size atomic.Int64
}

// NewWatch measures the disk of a data folder for the first time.
func NewWatch(data string) *Watch {
	w := &Watch{data: data}
	w.Measure()
	return w
}

// Free and Size are in bytes, and zero if they could not be measured.
func (w *Watch) Free() int64 { return w.free.Load() }
func (w *Watch) Size() int64 { return w.size.Load() }

// Full reports whether the disk is down to its reserve.
func (w *Watch) Full() bool { return w.Size() > 0 && w.Free() < reserve(w.Size()) }

// Roomy reports whether a folder's disk has twice its reserve free, or can't be measured.
func Roomy(dir string) bool {
	usage, err := vfs.Default.GetDiskUsage(dir)
	return err != nil || int64(usage.AvailBytes) >= 2*reserve(int64(usage.TotalBytes))
}

func reserve(size int64) int64 { return min(max(size/8, minReserve), maxReserve) }

// Measure looks at the disk again. It keeps a ballast file, and deletes that when another program has nearly
// filled the disk, since Pebble can't even start on a full one.
func (w *Watch) Measure() {
	usage, err := vfs.Default.GetDiskUsage(w.data)
	if err != nil {
		return
	}
	free, size := int64(usage.AvailBytes), int64(usage.TotalBytes)
	w.free.Store(free)
	w.size.Store(size)
	path := filepath.Join(w.data, "ballast")
	if free < minReserve/4 {
		os.Remove(path)
	} else if held(path) < ballast/2 && free > reserve(size)+2*ballast {
		if f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			f.Preallocate(0, ballast) // or else the store does without
			f.Close()
		}
	}
}

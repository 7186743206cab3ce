package node

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

const (
	// A disk counts as full while it still has room for the accepted work to be
	// finished and for etcd to go on: an eighth of it, within these bounds.
	minReserve, maxReserve = 64 << 20, 2 << 30
	ballast                = 64 << 20
	// maxOpenBytes bounds etcd's database, all of which may be in memory.
	maxOpenBytes = 1 << 30
	// HeapLimit is for the Go runtime. With that database it keeps a store under 2 GiB.
	HeapLimit = 832 << 20
)

func diskSpace(dir string) (free, size int64, err error) {
	var fs syscall.Statfs_t
	err = syscall.Statfs(dir, &fs)
	return int64(fs.Bavail) * int64(fs.Bsize), int64(fs.Blocks) * int64(fs.Bsize), err
}

func reserve(size int64) int64 { return min(max(size/8, minReserve), maxReserve) }

// keepBallast holds some room in a file, and gives it up when something else has
// eaten the reserve: neither etcd nor Pebble can so much as start on a disk with none.
func keepBallast(data string) {
	free, size, err := diskSpace(data)
	if err != nil {
		return
	}
	path := filepath.Join(data, "ballast")
	if free < minReserve/4 {
		os.Remove(path)
	} else if held(path) < ballast/2 && free > reserve(size)+2*ballast {
		if f, err := os.Create(path); err == nil {
			fileutil.Preallocate(f, ballast, true) // or else the store does without
			f.Close()
		}
	}
}

// held returns the room that a file really takes. A power cut can leave the ballast
// empty, and a backup can bring it back as one hole.
func held(path string) int64 {
	var file syscall.Stat_t
	if syscall.Stat(path, &file) != nil {
		return 0
	}
	return int64(file.Blocks) * 512
}

func (n *node) measureDisk() {
	free, size, err := diskSpace(n.config.Data)
	if err != nil {
		return
	}
	n.metrics.freeBytes.Set(float64(free))
	full := free < reserve(size)

	s := n.etcd.Load()
	if _, leave, err := s.Enter(context.Background()); err == nil {
		file, used := s.Size()
		leave()
		n.metrics.etcdBytes.Set(float64(file))
		full = full || used > maxOpenBytes
	}
	if n.full.Swap(full) != full {
		n.log.Warn("room for new work has changed", "full", full, "free_bytes", free)
	}
}

// roomForWork reports whether a majority could take another segment. A store that
// is silent is given the benefit of the doubt, unless this one is full too.
func (n *node) roomForWork() bool {
	room, full := 0, n.full.Load()
	reports := n.reports.Load()
	if reports == nil {
		return !full
	}
	for _, r := range *reports {
		if r == nil && !full || r != nil && !r.Full {
			room++
		}
	}
	return room >= recovery.Majority(n.count)
}

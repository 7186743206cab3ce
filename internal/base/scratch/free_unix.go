//go:build unix

package scratch

import (
	"os"
	"syscall"
)

// Free returns the bytes that Files could still put on the disk, which are none if its folder is missing.
func Free() int64 {
	var fs syscall.Statfs_t
	if syscall.Statfs(os.TempDir(), &fs) != nil {
		return 0
	}
	return int64(fs.Bavail) * int64(fs.Bsize)
}

//go:build unix

package diskspace

import "syscall"

// held returns the room that a file really takes. A power cut can leave the ballast
// empty, and a copy can bring it back as one hole.
func held(path string) int64 {
	var file syscall.Stat_t
	if syscall.Stat(path, &file) != nil {
		return 0
	}
	return int64(file.Blocks) * 512
}

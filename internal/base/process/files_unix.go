//go:build unix

package process

import "syscall"

// MaxFiles is how many files and sockets the process may have open.
func MaxFiles() int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 1 << 20
	}
	return int(min(files.Cur, 1<<20))
}

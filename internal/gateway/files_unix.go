//go:build unix

package gateway

import "syscall"

// connectionLimit leaves a quarter of the process's files for the other nodes'
// connections, so that the public can't cut the scheduler off from its provers.
func connectionLimit() int {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return maxConns
	}
	return int(min(files.Cur/4*3, maxConns))
}

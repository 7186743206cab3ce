//go:build !unix

package process

// MaxFiles is how many files and sockets the process may have open.
func MaxFiles() int { return 1 << 20 }

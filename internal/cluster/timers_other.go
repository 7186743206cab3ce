//go:build !linux

package cluster

// RelaxTimers does something only on Linux.
func RelaxTimers() {}

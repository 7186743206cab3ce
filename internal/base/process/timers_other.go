//go:build !linux

package process

// RelaxTimers does something only on Linux.
func RelaxTimers() {}

package process

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const defaultSlack, slack = 50 * time.Microsecond, time.Millisecond

// RelaxTimers lets the kernel end this process's sleeps up to a millisecond late, unless
// the operator has chosen another slack. It is for a node that mostly waits for messages.
//
// Each message wakes Go's monitor thread, which then sleeps 20 µs at a time for as long as
// any goroutine runs. At light load those wake-ups cost more than the work that they watch.
// Sockets and disks still wake a thread at once. A binary linked with cgo goes without.
func RelaxTimers() {
	if now, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && time.Duration(now) == defaultSlack {
		// The slack is a thread's own, and the monitor is running already. Later threads inherit it.
		syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	}
}

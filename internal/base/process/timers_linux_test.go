package process

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRelaxTimers(t *testing.T) {
	set := func(d time.Duration) {
		if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(d), 0); errno != 0 {
			t.Skip("the slack can't be set:", errno)
		}
	}
	defer set(defaultSlack)
	for before, want := range map[time.Duration]time.Duration{defaultSlack: slack, time.Microsecond: time.Microsecond} {
		set(before)
		// Neither thread is the one that relaxes: the first is older than the call, and the second may be new.
		locked, relaxed, got := make(chan struct{}), make(chan struct{}), make(chan time.Duration)
		thread := func() {
			runtime.LockOSThread()
			locked <- struct{}{}
			<-relaxed
			now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			got <- time.Duration(now)
		}
		go thread()
		<-locked
		RelaxTimers()
		go thread()
		<-locked
		close(relaxed)
		if a, b := <-got, <-got; a != want || b != want {
			t.Errorf("from %v the slack became %v and %v, not %v", before, a, b, want)
		}
	}
}

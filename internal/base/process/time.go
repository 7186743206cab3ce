package process

import "time"

// Time runs f, and returns how long that took. It leaves out nearly all of any time in which
// the process was frozen, as by SIGSTOP or the migration of its virtual machine.
func Time(f func()) (took time.Duration) {
	const tick = 50 * time.Millisecond
	last, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	for running := true; running; last = time.Now() {
		select {
		case <-done:
			running = false
		case <-time.After(tick):
		}
		took += min(time.Since(last), 2*tick)
	}
	return took
}

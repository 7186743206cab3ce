package parallel

// A small proof is some hundreds of loops, each of a tenth of a millisecond, and a thread that has gone to sleep takes half of
// that to wake. So the threads of work that is in a hurry stay awake for a moment when they have nothing to do.

import "time"

const (
	// A helper waits awake for the next loop for lingerTime. Four times as long would save a twentieth more time, for a sixth more processor time.
	lingerTime = 30 * time.Microsecond
	// A caller waits awake for its helpers' last calls for tailTime.
	tailTime = 300 * time.Microsecond
)

// hurry stands among the limits for the work that is in a hurry, which has no limit.
var hurry = new(Limit)

// Hurry calls f, whose loops spend a little more processor time in order to end sooner. No Limit binds them.
func Hurry(f func()) { hurry.Do(f) }

// spin reports whether done came to be true within so long.
func spin(longest time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); {
		if time.Since(began) > longest {
			return false
		}
	}
	return true
}

// linger waits a moment for more than so many offers to have been opened. An offer that comes meanwhile counts on this helper, so
// the helper must then look for one.
func (c *offers) linger(opened uint64) {
	add := func(n int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.lingering += n
	}
	add(1)
	defer add(-1)
	spin(lingerTime, func() bool { return c.opened.Load() != opened })
}

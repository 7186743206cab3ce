package wallclock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAJumpOrADisagreementEndsASteadySpell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Clock
		after := func(agreed func() time.Time, want time.Duration) {
			t.Helper()
			time.Sleep(time.Minute)
			c.steadiness.observe(agreed())
			if got := c.Steady(); got != want {
				t.Errorf("steady for %v, want %v", got, want)
			}
		}
		ahead := func() time.Time { return time.Now().Add(time.Hour) }
		after(time.Now, 0)
		after(time.Now, time.Minute)
		after(time.Now, 2*time.Minute)
		after(ahead, 0)
		after(ahead, time.Minute)
		after(func() time.Time { return time.Time{} }, 0)
		after(ahead, 0)
	})
}

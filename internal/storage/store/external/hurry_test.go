package external

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestTimersAreShortOnlyWhileAnUrgentRequestIsNotYetDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h hurry
		note := func(wait time.Duration) { h.Note([]store.Request{{Accepted: time.Now(), Due: time.Now().Add(wait)}}) }
		expect := func(want time.Duration) {
			t.Helper()
			if got := h.Shorten(200 * time.Millisecond).Round(time.Millisecond); got != want {
				t.Errorf("the timer is %v, and not %v", got, want)
			}
		}
		note(0)
		note(5 * time.Second)
		expect(200 * time.Millisecond)
		note(time.Second)
		note(2 * time.Second)
		expect(25 * time.Millisecond)
		time.Sleep(1001 * time.Millisecond)
		expect(200 * time.Millisecond)
		note(2 * time.Second)
		expect(71 * time.Millisecond)
	})
}

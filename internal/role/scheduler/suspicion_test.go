package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
)

func TestAProverIsSuspectedOnlyIfItAloneStopsPolling(t *testing.T) {
	ps, now := pollers{}, time.Unix(1000, 0)
	play := func(lasts time.Duration, polling ...string) (suspected []string) {
		for end := now.Add(lasts); now.Before(end); now = now.Add(pulse.Every / 4) {
			for _, name := range polling {
				ps.begin(name, now, true)
				ps.end(name, now)
			}
			suspected = append(suspected, ps.beat(now)...)
		}
		return suspected
	}
	if suspected := slices.Concat(play(time.Second, "a", "b", "c"), play(4*time.Second), play(time.Second, "a", "b", "c")); suspected != nil {
		t.Errorf("all stopped together, and %v were suspected", suspected)
	}
	ps.begin("c", now, true) // and its poll is held
	if suspected := play(time.Second, "a"); !slices.Equal(suspected, []string{"b"}) || !slices.Equal(ps.suspects(), suspected) {
		t.Errorf("b stopped, and %v were suspected", suspected)
	}
	if play(pulse.Every, "a", "b"); ps.suspects() != nil {
		t.Error("b is back, and still a suspect")
	}
}

package starvation

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyALastingLackOfTimeIsStarvation(t *testing.T) {
	ticks := func(n int, gap time.Duration) []time.Duration { return slices.Repeat([]time.Duration{gap}, n) }
	for name, c := range map[string]struct {
		gaps    []time.Duration
		starved bool
	}{
		"a busy machine":      {ticks(1000, 50*time.Millisecond), false},
		"two long pauses":     {ticks(2, time.Hour), false},
		"a small quota":       {ticks(200, 100*time.Millisecond), true},
		"a sixth, for 4 s":    {ticks(26, 150*time.Millisecond), true},
		"well for one minute": {append(ticks(10, time.Second), ticks(2400, 25*time.Millisecond)...), false},
	} {
		var s Meter
		now := time.Now()
		for _, gap := range c.gaps {
			now = now.Add(gap)
			s.wake(now, gap)
		}
		if s.Starved(now) != c.starved {
			t.Errorf("%s: starved is %t", name, !c.starved)
		}
		if s.GaveWay(now); s.Starved(now) {
			t.Errorf("%s: it would give way again at once", name)
		}
	}
}

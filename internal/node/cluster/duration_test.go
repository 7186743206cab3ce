package cluster

import (
	"testing"
	"time"
)

func TestADurationMayBeginWithDays(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"90s": 90 * time.Second, "7d": 7 * day, "1d12h": 36 * time.Hour, "3650d": 3650 * day,
		"d": 0, "-1d": 0, "1.5d": 0, "7days": 0, "1h1d": 0, "1d-1h": 0, "200000d": 0, "7": 0,
	} {
		if got, err := ParseDuration(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

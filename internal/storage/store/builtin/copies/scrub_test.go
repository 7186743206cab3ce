package copies

import (
	"testing"
	"time"
)

func TestOneSlowScrubDoesNotPutOffTheNextAHundredfold(t *testing.T) {
	for _, c := range []struct {
		took  time.Duration
		read  int64
		pause time.Duration
	}{
		{time.Millisecond, 1e3, 5 * time.Second},
		{4 * time.Second, 200e6, 50 * time.Second}, // on a busy host
		{1000 * time.Second, 1e12, 100_000 * time.Second},
		{1000 * time.Second, 1e9, 10_000 * time.Second}, // on a slow disk
	} {
		if pause := scrubPause(c.took, c.read); pause != c.pause {
			t.Errorf("after %d bytes in %v the pause is %v, and not %v", c.read, c.took, pause, c.pause)
		}
	}
}

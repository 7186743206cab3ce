package latest

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFreshValueIsNeverFromAnEarlierReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var truth, readings atomic.Int64
		l := New(20*time.Millisecond, func(context.Context) (int64, error) {
			readings.Add(1)
			defer time.Sleep(50 * time.Millisecond)
			return truth.Load(), nil
		})
		for range 1000 {
			written := truth.Add(1)
			go func() {
				if got, _ := l.Fresh(t.Context()); got < written {
					t.Errorf("read %d after %d was written", got, written)
				}
			}()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		if readings.Load() > 52 || l.Cached() != 1000 {
			t.Errorf("%d readings in a second left %d", readings.Load(), l.Cached())
		}
	})
}

// A database commits its readings one at a time, so those that pile up delay every other call.
func TestSlowReadingsDoNotPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int64
		l := New(20*time.Millisecond, func(context.Context) (int, error) {
			defer running.Add(-1)
			running.Add(1)
			time.Sleep(time.Second)
			return 0, nil
		})
		most := int64(0)
		for range 1000 {
			go l.Fresh(t.Context())
			time.Sleep(time.Millisecond)
			most = max(most, running.Load())
		}
		time.Sleep(time.Minute)
		if most > 2 {
			t.Errorf("%d readings ran at once", most)
		}
	})
}

package capacity

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

func TestSlowOrdinaryStacksDoNotMoveTheConvoys(t *testing.T) {
	size := shape.StackSize{Units: 1, Seal: shape.Cost{CoreSeconds: 1}}
	m := NewMeter(time.Unix(1_700_000_000, 0), Record{}, shape.StackSizes{size})
	finish := func(lane service.Lane, seconds float64) {
		for range 20 {
			m.Sealed(lane, size, seconds)
			m.Stored(lane, 100, seconds, seconds)
		}
	}
	finish(service.InLine, 0.05)
	before := m.StackTime(size)
	if finish(service.Ordinary, 1); m.StackTime(size) != before || m.Finishing(size, 0) < 0.9 {
		t.Errorf("an in-line stack took %.2f s, and now takes %.2f. Another takes %.2f", before, m.StackTime(size), m.Finishing(size, 0))
	}
	if finish(service.InLine, 0.2); m.StackTime(size) < before+0.25 {
		t.Errorf("slower in-line stacks moved it only from %.2f s to %.2f", before, m.StackTime(size))
	}
}

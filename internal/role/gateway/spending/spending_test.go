package spending

import (
	"math"
	"testing"
)

func TestOnlyAnAcceptedSubmissionsShareIsBilled(t *testing.T) {
	var m Meter
	expect := func(process, want float64) {
		t.Helper()
		if got, _ := m.Share(process); math.Abs(got-want) > 0.01 {
			t.Errorf("of %v core-seconds %v are billed, and not %v", process, got, want)
		}
	}
	expect(1, 1)
	refused, accepted := m.Open(), m.Open()
	refused.Moved(30 << 20)
	accepted.Moved(10 << 20)
	expect(9, 1) // since neither has its verdict
	refused.Close(Free)
	expect(9, 1)
	accepted.Close(Submitting)
	expect(9, 3)
}

package capacity

import (
	"slices"
	"time"
)

// Suppose that 24 provers are alike, and that one of them is timed at twice its true speed, or that one is slowed by its first cold
// task. If each prover were judged against the fastest, 23 would count as slow in the first case, and their tasks would be copied.
// In the second case one prover would get no task, and so never be timed again. So provers are judged against a high quantile of the
// speeds, and a slow prover is soon tried again.

const (
	// SlowBias is how many times slower than the FastSpeed a prover must be to get no task that a batch would wait for.
	SlowBias = 2
	// VerySlow is how many times slower it must be for no batch to be closed for its sake.
	VerySlow = 8
)

// FastSpeed returns the upper quartile of some provers' speeds, in which each prover counts by its speed. So one fast prover sets
// the standard beside a few slow provers, but not beside many. FastSpeed sorts the speeds, and returns 0 if there are none.
func FastSpeed(speeds []float64) float64 {
	slices.Sort(speeds)
	var total, above float64
	for _, speed := range speeds {
		total += speed
	}
	for _, speed := range slices.Backward(speeds) {
		if above += speed; above >= total/4 {
			return speed
		}
	}
	return 0
}

// A slow prover that gets no task is tried again once it has waited for as long as it had been slow, within these bounds.
const firstRetry, lastRetry = 3 * time.Second, 2 * time.Minute

// isDueForRetry reports whether a prover is slow, and other provers have been timed for long enough since it last was.
func (m *Meter) isDueForRetry(s Speed) bool {
	return !s.slowSince.IsZero() && m.timed.Sub(s.timed) > min(max(s.timed.Sub(s.slowSince), firstRetry), lastRetry)
}

package convoy

import "math"

const (
	// A Spread averages over its last memory samples. Before it has any, it takes a step to deviate by firstDeviation of its forecast.
	memory         = 16
	firstDeviation = 0.2
	// The first guess counts for firstSamples samples.
	firstSamples = 3
)

// A Spread is how the times of one step have compared with their forecasts, by the clock. The forecasts know nothing of
// queues, messages or the other processes on a machine, and a target of 1 s has no room for a guess at those. Like TCP's
// estimate of a round trip (Jacobson, 1988), a Spread keeps a mean and a mean deviation. The zero value trusts the forecast.
type Spread struct {
	samples         int
	mean, deviation float64 // of the ratio of a time to its forecast
}

// Of returns the time to expect of a step with the given forecast, and that time's mean deviation.
func (s Spread) Of(forecast float64) (seconds, deviation float64) {
	if s.samples == 0 {
		return forecast, firstDeviation * forecast
	}
	return s.mean * forecast, s.deviation * forecast
}

// Add takes one step's time. A stall counts for no more than a slow step, so one stall can't make every later batch close early.
func (s *Spread) Add(seconds, forecast float64) {
	if forecast <= 0 {
		return
	}
	s.mean, s.deviation = s.Of(1)
	s.samples = min(s.samples+1, memory-firstSamples)
	miss, weight := min(seconds/forecast-s.mean, 3*s.deviation+0.1*s.mean), float64(s.samples+firstSamples)
	s.mean += miss / weight
	s.deviation += (math.Abs(miss) - s.deviation) / weight
}

package queue

import (
	"cmp"
	"math"
	"time"
)

// usualPeriod is the time over which a Rate averages, unless it has its own.
const usualPeriod = 30 * time.Second

// A Rate is how much of something has lately come in a second, as an exponential average.
type Rate struct {
	Period time.Duration

	rate float64
	at   time.Time
}

// Add counts an amount that came at the given time, which may be past.
func (r *Rate) Add(at time.Time, amount float64) {
	if at.After(r.at) {
		r.rate, r.at = r.At(at), at
	}
	r.rate += amount * r.fade(r.at.Sub(at)) / r.period()
}

// At is the rate at the given time.
func (r *Rate) At(now time.Time) float64 { return r.rate * r.fade(now.Sub(r.at)) }

// Count is about the amount that has come in the last period.
func (r *Rate) Count(now time.Time) float64 { return r.At(now) * r.period() }

func (r *Rate) period() float64 { return cmp.Or(r.Period, usualPeriod).Seconds() }

func (r *Rate) fade(age time.Duration) float64 { return math.Exp(-max(0, age.Seconds()) / r.period()) }

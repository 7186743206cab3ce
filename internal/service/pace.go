package service

import "time"

// usualWait is the least target latency for which the timers on a request's way were chosen.
const usualWait = 4 * time.Second

// Pace is the fraction of each of those timers that a request can afford, if it is due within so long. Zero is no hurry.
func Pace(within time.Duration) float64 {
	if within <= 0 {
		return 1
	}
	return min(1, within.Seconds()/usualWait.Seconds())
}

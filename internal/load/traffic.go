package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A burst takes the middle sixth of every period.
const (
	burstPeriod = 30 * time.Second
	burstShare  = 1.0 / 6
	// MaxBurst puts all of the traffic into the bursts.
	MaxBurst = 1 / burstShare
)

// Traffic says when requests arrive, and from whom.
type Traffic struct {
	// Rates are mean requests a second. Each lasts for Duration, one after another.
	Rates    []float64
	Duration time.Duration
	// Count, if not zero, ends the traffic after that many requests.
	Count int
	// Burst is the rate in a burst as a multiple of the mean, from 1 to MaxBurst.
	Burst float64
	// Skew makes the k-th tenant's part of the traffic proportional to k^-Skew.
	Skew float64
	Seed uint64
}

// A lottery holds the running sums of some weights.
type lottery []float64

func newLottery(n int, weight func(i int) float64) lottery {
	l, total := make(lottery, n), 0.0
	for i := range l {
		total += weight(i)
		l[i] = total
	}
	return l
}

func (l lottery) draw(random *rand.Rand) int {
	i, _ := slices.BinarySearch(l, random.Float64()*l[len(l)-1])
	return i
}

// arrivals yields each request's time and tenant: a Poisson process, drawn at the
// highest rate and thinned to the rate of the moment.
func (t Traffic) arrivals(tenants int) iter.Seq2[time.Duration, int] {
	senders := newLottery(tenants, func(k int) float64 { return math.Pow(float64(k+1), -t.Skew) })
	peak := slices.Max(t.Rates) * t.Burst
	return func(yield func(time.Duration, int) bool) {
		random := rand.New(rand.NewPCG(t.Seed, 0))
		for at, sent := time.Duration(0), 0; t.Count == 0 || sent < t.Count; {
			at += time.Duration(random.ExpFloat64() / peak * float64(time.Second))
			if at >= t.length() {
				return
			}
			if random.Float64()*peak >= t.rate(at) {
				continue
			}
			if sent++; !yield(at, senders.draw(random)) {
				return
			}
		}
	}
}

func (t Traffic) length() time.Duration { return time.Duration(len(t.Rates)) * t.Duration }

func (t Traffic) rate(at time.Duration) float64 {
	mean := t.Rates[at/t.Duration]
	if phase := float64(at%burstPeriod) / float64(burstPeriod); math.Abs(phase-0.5) < burstShare/2 {
		return mean * t.Burst
	}
	return mean * (1 - t.Burst*burstShare) / (1 - burstShare)
}

package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/receipt"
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

// arrivals yields each request's time and tenant: a Poisson process, drawn at the
// highest rate and thinned to the rate of the moment.
func (t Traffic) arrivals(tenants int) iter.Seq2[time.Duration, int] {
	cumulative := make([]float64, tenants)
	total := 0.0
	for k := range cumulative {
		total += math.Pow(float64(k+1), -t.Skew)
		cumulative[k] = total
	}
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
			tenant, _ := slices.BinarySearch(cumulative, random.Float64()*total)
			if sent++; !yield(at, tenant) {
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

// freshInputs draws inputs that spread over each port's quantized range, and now
// and then beyond it.
func freshInputs(ports []model.Port) []receipt.Tensor {
	tensors := make([]receipt.Tensor, len(ports))
	for i, p := range ports {
		size := 1
		for _, n := range p.Shape {
			size *= n
		}
		data := make([]float64, size)
		for j := range data {
			code := 128 + 40*rand.NormFloat64()
			switch p.Datatype {
			case "FP32":
				data[j] = float64(float32(code-float64(p.Zero)) * p.Scale)
			case "INT8":
				data[j] = math.Round(min(max(code, 0), 255)) - 128
			default:
				data[j] = math.Round(min(max(code, 0), 255))
			}
		}
		tensors[i] = receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype, Data: data}
	}
	return tensors
}

package load

import (
	"cmp"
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
	// Ramp says that each rate is reached only at the end of its time, in a straight line from the rate before.
	Ramp bool
	// Hours, if not empty, are the hours of a day that each rate stands for.
	Hours []float64
	// Count, if not zero, ends the traffic after that many requests.
	Count int
	// Burst is the rate in a burst as a multiple of the mean, from 1 to MaxBurst.
	Burst float64
	// Skew makes the k-th tenant's part of the traffic proportional to k^-Skew.
	Skew float64
	Seed uint64
	// These are the shares of the requests that come alone in the standard class, in standard jobs, and in
	// bulk jobs. The rest are live.
	Standard, InFiles, Bulk float64
	JobLines                int
	// If Parts is not zero, so many generators share the traffic, and the tenants are dealt to them in turn. This one is Part, from 0.
	Part, Parts int
	// Sudden is how many more live requests arrive at one instant, halfway through.
	Sudden int
	// Beside is the requests a second, by their Ways, that go to the models which are Beside during the first rate. They follow the
	// later rates in proportion. They come from the last BesideTenants, who then send nothing else, or if that is zero from all the tenants.
	Beside        map[string]float64
	BesideTenants int
}

// A way is how a request is sent.
type way uint8

const (
	live way = iota
	standard
	inFile
	bulk
)

var wayNames = [...]string{live: "live", standard: "standard", inFile: "files", bulk: "bulk"}

// Ways names the ways in which a request can be sent.
func Ways() []string { return wayNames[:] }

// plan returns this generator's calls, in the order of their arrival.
func (t Traffic) plan(tenants int, models []Model) [][]record {
	var main, beside []*Model
	for i := range models {
		if m := &models[i]; m.Beside {
			beside = append(beside, m)
		} else {
			main = append(main, m)
		}
	}
	senders := tenants - t.BesideTenants
	calls := slices.Concat(t.draw(senders, main), t.drawSudden(senders, main), t.drawBeside(tenants, beside))
	slices.SortStableFunc(calls, func(a, b []record) int { return cmp.Compare(a[0].arrival, b[0].arrival) })
	return slices.DeleteFunc(calls, func(call []record) bool { return call[0].tenant%max(t.Parts, 1) != t.Part })
}

func (t Traffic) drawSudden(tenants int, models []*Model) [][]record {
	if t.Sudden == 0 {
		return nil
	}
	calls := Traffic{Rates: []float64{float64(t.Sudden)}, Duration: time.Hour, Count: t.Sudden, Burst: 1, Skew: t.Skew, Seed: t.Seed + 1<<32}.draw(tenants, models)
	for _, call := range calls {
		call[0].arrival, call[0].sudden = t.Length()/2, true
	}
	return calls
}

func (t Traffic) drawBeside(tenants int, models []*Model) (calls [][]record) {
	senders := cmp.Or(t.BesideTenants, tenants)
	for w, name := range wayNames {
		if t.Beside[name] == 0 {
			continue
		}
		var shares [len(wayNames)]float64
		shares[w] = 1
		var rates []float64
		for _, rate := range t.Rates {
			rates = append(rates, t.Beside[name]*rate/t.Rates[0])
		}
		calls = append(calls, Traffic{
			Rates: rates, Duration: t.Duration, Ramp: t.Ramp, Burst: 1, Skew: t.Skew, Seed: t.Seed + uint64(2+w)<<32,
			Standard: shares[standard], InFiles: shares[inFile], Bulk: shares[bulk], JobLines: t.JobLines,
		}.draw(senders, models)...)
	}
	for _, call := range calls {
		for i := range call {
			call[i].tenant += tenants - senders
		}
	}
	return calls
}

// draw draws all of a run's requests. Each call is a lone request or a job, which arrives when its first line would have.
func (t Traffic) draw(tenants int, models []*Model) (calls [][]record) {
	shares := [...]float64{live: max(0, 1-t.Standard-t.InFiles-t.Bulk), standard: t.Standard, inFile: t.InFiles, bulk: t.Bulk}
	ways := newLottery(len(shares), func(i int) float64 { return shares[i] })
	byShare := newLottery(len(models), func(i int) float64 { return models[i].Share })
	random := rand.New(rand.NewPCG(t.Seed, 1))
	// A run has few jobs, so chance would give the dearest model far more or less than its share. Steps of the golden ratio don't.
	step := random.Float64()
	filling := map[way]int{}
	for at, tenant := range t.arrivals(tenants) {
		r := record{arrival: at, tenant: tenant, way: way(ways.draw(random)), model: models[byShare.draw(random)]}
		if r.way >= inFile {
			if i, ok := filling[r.way]; ok && len(calls[i]) < t.JobLines {
				calls[i] = append(calls[i], calls[i][0])
				continue
			}
			_, step = math.Modf(step + math.Phi)
			r.model, filling[r.way] = models[byShare.at(step)], len(calls)
		}
		calls = append(calls, []record{r})
	}
	return calls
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

func (l lottery) draw(random *rand.Rand) int { return l.at(random.Float64()) }

func (l lottery) at(fraction float64) int {
	i, _ := slices.BinarySearch(l, fraction*l[len(l)-1])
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
			if at >= t.Length() {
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

// Length is how long requests keep arriving, unless Count ends them sooner.
func (t Traffic) Length() time.Duration { return time.Duration(len(t.Rates)) * t.Duration }

// Limit lowers the rates that pass some rate, and the requests beside them in proportion.
func (t *Traffic) Limit(most float64) {
	beside := map[string]float64{}
	for name, rate := range t.Beside {
		beside[name] = rate * min(1, most/t.Rates[0])
	}
	t.Rates, t.Beside = slices.Clone(t.Rates), beside
	for i, rate := range t.Rates {
		t.Rates[i] = min(rate, most)
	}
}

// rateIn leaves out the bursts. Its second argument is the fraction of the step that has passed.
func (t Traffic) rateIn(step int, done float64) float64 {
	if !t.Ramp || step == 0 {
		return t.Rates[step]
	}
	return t.Rates[step-1] + done*(t.Rates[step]-t.Rates[step-1])
}

// meanRate is that of a step, with the requests beside it.
func (t Traffic) meanRate(step int) float64 {
	first := t.Rates[0]
	for _, name := range wayNames {
		first += t.Beside[name]
	}
	return first * t.rateIn(step, 0.5) / t.Rates[0]
}

func (t Traffic) rate(at time.Duration) float64 {
	mean := t.rateIn(int(at/t.Duration), float64(at%t.Duration)/float64(t.Duration))
	if phase := float64(at%burstPeriod) / float64(burstPeriod); math.Abs(phase-0.5) < burstShare/2 {
		return mean * t.Burst
	}
	return mean * (1 - t.Burst*burstShare) / (1 - burstShare)
}

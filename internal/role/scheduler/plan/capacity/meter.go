// Package capacity measures how fast the provers are and what each version costs, forecasts what
// a batch would take, and chooses a batch's class.
//
// Everything is counted in work. A task's work is its predicted load, corrected by what is measured of
// its version, and a prover's speed is the work that it does in a second. The package promises to take
// only the scheduler's own clock as evidence of either. It does no I/O, reads no clock, and imports
// only service, shape, convoy and timetable.
package capacity

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A task's time is the product of several unknown factors:
//
//	seconds = version · (fixed[kind] · load.Fixed + rows[kind] · load.Rows) / (prover · fleet)
//
// Each task that is timed corrects all of them, each in proportion to how uncertain it is. That is
// a Kalman filter on their logarithms, without the covariances. So a new prover's first tasks
// measure the prover, and a new version's measure the version. The fleet's factor is the quickest to
// move, and takes up what slows all provers at once, such as sharing cores without saying so.

// A Factor is an estimate of one positive number. The zero value is 1.
type Factor struct {
	Log      float64 `json:"log"`
	Variance float64 `json:"variance"`
}

// Variances of logarithms.
const (
	// taskNoise is that of one task's time, when all its factors are known.
	taskNoise = 0.1
	// What is new starts with these.
	// A new prover is more like the others than a new version is like its prediction. Otherwise the provers that a version's
	// trial is the first to time would share that prediction's error.
	unknownVersion, unknownKind, newProver = 2, 0.3, 0.5
	// A prover that has restarted, or is tried again, may have changed by so much.
	unknownProver = 2
	// Each factor is taken to drift by so much with each task, and the provers' also with each idle second.
	versionDrift, kindDrift, proverDrift, fleetDrift = 1e-4, 1e-4, 1e-3, 2e-3
	idleDrift                                        = 2e-3
)

// Costs correct one version's predicted loads.
type Costs struct {
	Version Factor              `json:"version"`
	Fixed   [shape.Kinds]Factor `json:"fixed"`
	Rows    [shape.Kinds]Factor `json:"rows"`
	// Proved says that a whole batch has been timed.
	Proved bool `json:"proved"`
	// Largest is the rows of the largest that has.
	Largest int `json:"largest,omitempty"`
	// Warm is the fraction of the last few batches' slices whose provers had their keys hashed.
	Warm float64 `json:"warm,omitempty"`
}

// CountSlice learns how much of its key one of a batch's slices had to hash.
func (c *Costs) CountSlice(hashed float64, slices int) {
	c.Warm += (1 - hashed - c.Warm) / float64(4*slices)
}

// ResetVariance makes the next tasks count for more than all before them. New Costs must start with it.
func (c *Costs) ResetVariance() {
	c.Version.Variance = unknownVersion
	for kind := range shape.Kinds {
		c.Fixed[kind].Variance, c.Rows[kind].Variance = unknownKind, unknownKind
	}
	c.Fixed[shape.Run].Variance = unknownVersion
}

// Uncertainty is about how many times its Work one of a version's tasks may well take. It falls to 1.
func (m *Meter) Uncertainty(version Costs, kind shape.Kind) float64 {
	c := m.costsOf(&version, kind)
	return 1 + c.Version.Variance + max(c.Fixed[kind].Variance, c.Rows[kind].Variance)
}

// Rates returns the work of one predicted core-second of each kind, fixed and for rows.
func (c *Costs) Rates() (r Rates) {
	for kind := range shape.Kinds {
		r[kind] = c.rate(kind)
	}
	// A run's fixed cost is its messages, whatever the version.
	r[shape.Run].Fixed = math.Exp(c.Fixed[shape.Run].Log)
	return r
}

func (c *Costs) rate(kind shape.Kind) shape.Load {
	return shape.Load{Fixed: math.Exp(c.Version.Log + c.Fixed[kind].Log), Rows: math.Exp(c.Version.Log + c.Rows[kind].Log)}
}

// Rates are Costs as of one moment.
type Rates [shape.Kinds]shape.Load

// Work is that of a task with the given load.
func (r *Rates) Work(kind shape.Kind, load shape.Load) float64 { return r[kind].Work(load) }

// A Record is what a Meter knows, for the next scheduler to start from.
type Record struct {
	Fleet   Factor           `json:"fleet"`
	Provers map[string]Speed `json:"provers"`
	// Known lists the live provers that are no newcomers. The planner fills it in.
	Known []string `json:"known,omitempty"`
	// Relay is the usual seconds from a proof's arrival to its being verified.
	Relay float64 `json:"relay"`
	// Stacks are the costs of stacks, which are no version's.
	Stacks Costs `json:"stacks"`
	// Storing is the usual seconds for which a stack with no rows holds up the next in the stores.
	Storing float64 `json:"storing"`
	// StoringRow is the seconds that each row adds to that, or zero if they have not been measured.
	StoringRow float64 `json:"storing_row,omitempty"`
	// Sealing is the usual seconds that a sealer takes for each predicted core-second of a seal.
	Sealing float64 `json:"sealing"`
}

// A Speed is what is known of one prover.
type Speed struct {
	Factor
	// Shown is its share of the highest throughput that the fleet has been seen to deliver.
	Shown float64 `json:"shown"`
	// Session is the process that was measured, and Cores is how many that process used. A process with other cores is measured afresh.
	// One with as many starts from this speed, so that a cluster which has restarted admits work at once.
	Session uint64 `json:"session,omitempty"`
	Cores   int    `json:"cores,omitempty"`

	// timed is when the prover's speed was last measured.
	timed time.Time
	// slowSince is when the prover came to be SlowBias times slower than the fast provers, or zero if it is not.
	slowSince time.Time
	// sustained is the speed averaged over the last seconds, or 0 if there is no average yet.
	sustained float64
	// overtaken says that its last attempt lost to a copy.
	overtaken bool
}

// A Meter measures the fleet.
type Meter struct {
	record    Record
	timed     time.Time // when any task last was
	live      []Prover
	refreshed time.Time
	// These are the logarithms of the median and the FastSpeed of the live provers that have been timed.
	typical, fast float64
	throughput
	stacks
}

// A Prover is a live one.
type Prover struct {
	Name    string
	Zone    string
	Session uint64
	// Crowding is its speed at one task over its throughput when all provers are busy.
	Crowding float64
	// Cores is how many it says that it uses.
	Cores int
}

// NewMeter starts from an earlier scheduler's record, which may be empty.
func NewMeter(now time.Time, record Record, sizes shape.StackSizes) *Meter {
	m := &Meter{record: record, timed: now, stacks: stacks{sizes: sizes, largest: sizes[0], sealers: 1, overlap: 1}}
	if record.Stacks == (Costs{}) {
		m.RemeasureStacks()
	}
	m.record.Provers = map[string]Speed{}
	for name, s := range record.Provers {
		s.timed = now
		m.record.Provers[name] = s
	}
	return m
}

// Record leaves out the provers that are not alive.
func (m *Meter) Record() Record {
	r := m.record
	r.Provers = map[string]Speed{}
	for _, p := range m.live {
		if s, ok := m.record.Provers[p.Name]; ok {
			r.Provers[p.Name] = s
		}
	}
	return r
}

// Forget drops what is known of a prover.
func (m *Meter) Forget(name string) { delete(m.record.Provers, name) }

// sustainedOver is the time over which speeds are averaged for capacity. A task's time should follow
// every change at once. But an error in capacity is multiplied by all the work that has been admitted.
const sustainedOver = 8 * time.Second

// Refresh says which provers are alive. It should be called a few times a second.
func (m *Meter) Refresh(now time.Time, live []Prover) {
	step := min(float64(now.Sub(m.refreshed))/float64(sustainedOver), 1)
	m.live, m.refreshed = live, now
	var speeds []float64
	for _, p := range live {
		if s := m.record.Provers[p.Name]; s.Session != 0 && s.Session != p.Session && s.Cores != p.Cores {
			m.Forget(p.Name)
		}
		if s, ok := m.record.Provers[p.Name]; ok {
			if s.Session != 0 && s.Session != p.Session { // it may be on another machine
				s.Session, s.Variance = p.Session, unknownProver
			}
			s.Cores = p.Cores
			speeds = append(speeds, math.Exp(s.Log))
			if s.Log+math.Log(SlowBias) >= m.fast {
				s.slowSince = time.Time{}
			} else if s.slowSince.IsZero() {
				s.slowSince = now
			}
			// Until a prover is well known, its latest speed is the best that there is.
			if s.sustained == 0 || s.Variance > taskNoise {
				s.sustained = m.speed(s)
			}
			s.sustained += step * (m.speed(s) - s.sustained)
			m.record.Provers[p.Name] = s
		}
	}
	if len(speeds) > 0 {
		m.fast = math.Log(FastSpeed(speeds))
		m.typical = math.Log(speeds[len(speeds)/2])
	}
}

// Speed is the work that a prover does in a second, with its cores to itself. A prover that is new, or is
// due for a retry, is taken to be fast, so that it gets tasks and is timed.
func (m *Meter) Speed(name string) float64 {
	s, ok := m.record.Provers[name]
	if !ok || m.isDueForRetry(s) {
		s.Log = m.fast
	}
	return m.speed(s)
}

// Measured is a prover's Speed, whether or not it is due for a retry.
func (m *Meter) Measured(name string) float64 {
	if s, ok := m.record.Provers[name]; ok {
		return m.speed(s)
	}
	return m.Speed(name)
}

// Sustained is a prover's Speed over the last seconds, or 0 if it has not been timed.
func (m *Meter) Sustained(name string) float64 { return m.record.Provers[name].sustained }

func (m *Meter) speed(s Speed) float64 { return math.Exp(s.Log + m.record.Fleet.Log) }

// A Timing is one attempt at a task.
type Timing struct {
	Prover  string
	Session uint64
	Kind    shape.Kind
	Load    shape.Load
	// Hashing is the part of the fixed load that is for its key.
	Hashing float64
	// Started is when it was ordered, and Ended when its answer came or it was given up.
	Started, Ended time.Time
	// Service is the seconds for which it had its prover to itself.
	Service float64
	// Trial says that the task is done to measure its version.
	Trial bool
}

// A power is a factor, raised to its exponent in one task's time.
type power struct {
	*Factor
	exponent, drift float64
}

// Finished learns from an attempt that was answered.
func (m *Meter) Finished(costs *Costs, t Timing) {
	costs = m.costsOf(costs, t.Kind)
	rates := costs.Rates()
	work := rates.Work(t.Kind, t.Load)
	if work <= 0 || t.Service <= 0 || m.isAllMessages(t, work) {
		return
	}
	isRetry := m.isDueForRetry(m.record.Provers[t.Prover]) && !m.isBrief(work)
	s := m.age(t, work)
	if s.overtaken = false; isRetry { // so that one task can show that the prover is slow no longer
		s.Factor = Factor{m.fast, unknownProver}
	}
	fixed := rates[t.Kind].Fixed * t.Load.Fixed / work
	powers := []power{
		{&costs.Version, 1, versionDrift},
		{&costs.Fixed[t.Kind], fixed, kindDrift},
		{&costs.Rows[t.Kind], 1 - fixed, kindDrift},
	}
	if t.Kind == shape.Run {
		powers[0].exponent = 1 - fixed
	}
	// A trial can't tell a change in the provers from an error in the prediction. If it moved their
	// factors, that would change the forecast of every other version.
	if !m.isBrief(work) && (!t.Trial || s.Variance > taskNoise) {
		powers = append(powers, power{&s.Factor, -1, proverDrift})
	}
	if !t.Trial {
		powers = append(powers, power{&m.record.Fleet, -1, fleetDrift})
	}
	correct(t.Service, work/m.speed(s), powers...)
	m.record.Provers[t.Prover] = s
	rates = costs.Rates()
	t.Load.Fixed -= t.Hashing // which is in no forecast, so a cold fleet must show less
	if t.Kind == shape.Run {
		t.Load.Fixed = 0 // messages take no cores, so many at once show nothing of the fleet's capacity
	}
	m.recordDone(t.Started, t.Ended, rates.Work(t.Kind, t.Load))
}

// A brief task that is answered within slowMessages says nothing of its version's costs either.
const slowMessages = 0.05

// isAllMessages reports whether an attempt is too short to learn from. A prover's first attempt counts all the same, or the prover would have no speed.
func (m *Meter) isAllMessages(t Timing, work float64) bool {
	_, timedBefore := m.record.Provers[t.Prover]
	return timedBefore && m.isBrief(work) && t.Service < slowMessages
}

// isBrief reports whether a task should take less than its messages do. Suppose that a new prover's first task should take a
// millisecond, and that its answer is 50 ms on the way. The prover would seem fifty times slower than it is. So a brief task never times its prover.
func (m *Meter) isBrief(work float64) bool {
	return work/m.speed(Speed{Factor: Factor{Log: m.fast}}) < messageTime
}

// Overtaken learns from an attempt that lost to its copy. The attempt is taken to have been half done, since a prover
// that always lost would otherwise never be timed. But a single stall says nothing of a prover
// whose speed is known.
func (m *Meter) Overtaken(costs Costs, t Timing) {
	rates := m.costsOf(&costs, t.Kind).Rates()
	work := rates.Work(t.Kind, t.Load)
	s := m.age(t, work)
	expected := work / m.speed(s)
	if !m.isBrief(work) && t.Service > expected && (s.overtaken || s.Variance > taskNoise) {
		correct(2*t.Service, expected, power{&s.Factor, -1, proverDrift})
	}
	s.overtaken = true
	m.record.Provers[t.Prover] = s
}

// age returns a prover's speed, having allowed for the time since it and the fleet were last timed.
func (m *Meter) age(t Timing, work float64) Speed {
	grow := func(f *Factor, timed *time.Time) {
		f.Variance = min(f.Variance+idleDrift*max(0, t.Started.Sub(*timed).Seconds()), unknownProver)
		*timed = t.Ended
	}
	s, ok := m.record.Provers[t.Prover]
	if !ok {
		s.Factor, s.timed = Factor{m.fast, newProver}, t.Started
	}
	s.Session = t.Session
	if !m.isBrief(work) {
		grow(&s.Factor, &s.timed)
	}
	grow(&m.record.Fleet, &m.timed)
	return s
}

// correct is the filter's update.
func correct(seconds, expected float64, powers ...power) {
	// The time of a very short task is mostly that of its messages.
	noise, variance := taskNoise*(1+0.2/max(seconds, expected)), 0.0
	for _, t := range powers {
		t.Variance += t.drift * t.exponent * t.exponent
		variance += t.Variance * t.exponent * t.exponent
	}
	// One task can't skew what is well known, and a real change still shows within a few.
	// The step is linear in the error, so that the estimate is of the mean and not of the median.
	outlier := 4 * (1 + 10*variance)
	ratio := min(max(seconds/expected, 1/outlier), outlier)
	step := math.Log1p((ratio - 1) * variance / (variance + noise))
	for _, t := range powers {
		t.Log += step * t.Variance * t.exponent / variance
		t.Variance *= 1 - t.Variance*t.exponent*t.exponent/(variance+noise)
	}
}

// Relayed learns how long a proof waited to be verified.
func (m *Meter) Relayed(seconds float64) { m.record.Relay += (seconds - m.record.Relay) / 16 }

// Package clock is time as the planner's packages see it: the time of the event in hand, the deadline, the target
// latency, and the marks that divide the deadline.
//
// It promises that time moves only when the planner calls Advance, so that all packages see one time during an
// event. It reads no real clock, and imports nothing of the project.
package clock

import "time"

// A mark is a fraction of the deadline. What lies beyond these is slack for wrong forecasts, lost provers and an election.
const (
	// Any tenant's request is admitted if it should be done by AdmitMark even after the batches that
	// are still open have grown, by GrowthMark or by a whole batch. A light tenant's is admitted if it
	// would be done by DueMark were they all to close now.
	AdmitMark  = 0.66
	GrowthMark = 0.2
	DueMark    = 0.76
	// Standard work gives way to live work until StandardMark, so that it is still on time if a zone is then lost.
	StandardMark = 0.5
	// After that it still lets live work pass that is due within GraceMark, for as long as it has twice that much slack.
	GraceMark = 0.125
	// Open batches close once they have grown by MinGrowthMark, if they would delay a request past CloseMark.
	CloseMark     = 0.8
	MinGrowthMark = 0.15
	// A class is used if a request could wait for one of its batches and be done in the next by SteadyMark.
	// If none can, slack gives way up to LateMark.
	SteadyMark = 0.7
	LateMark   = 0.86
	// So that every request ends, it fails once it has had FailMark of served time.
	FailMark = 40
)

// Tick is how often time passes if nothing else happens.
const Tick = 25 * time.Millisecond

// Warmup is how long a new scheduler waits for the provers to find it, before it
// judges the cluster's capacity or redoes work that they may have kept.
const Warmup = time.Second

// A Clock is one term's time.
type Clock struct {
	Deadline, Target time.Duration
	Started, Now     time.Time
	// AskedTarget is the target latency as the operator set it.
	AskedTarget time.Duration
	warm        bool
}

// New starts a term. A target that admission could not keep is lowered to DueMark.
func New(now time.Time, deadline, target time.Duration) *Clock {
	return &Clock{deadline, min(target, Duration(DueMark*deadline.Seconds())), now, now, target, false}
}

// Advance sets the time of the next event.
func (c *Clock) Advance(now time.Time) { c.Now = now }

// Warm reports whether the provers have had time to find this scheduler.
func (c *Clock) Warm() bool { return c.warm || c.Since(c.Started) >= Warmup }

// EndWarmup says that they all have.
func (c *Clock) EndWarmup() { c.warm = true }

// Mark converts a fraction of the deadline to seconds.
func (c *Clock) Mark(fraction float64) float64 { return fraction * c.Deadline.Seconds() }

// Grace is the earliest place in line of standard work that has slack. Older work keeps its place before younger.
func (c *Clock) Grace(accepted time.Time) time.Time {
	return c.Now.Add(Duration(c.Mark(GraceMark)) + (c.Deadline-c.Since(accepted))/1000)
}

// Since is the time that has passed since t.
func (c *Clock) Since(t time.Time) time.Duration { return c.Now.Sub(t) }

// Duration converts a forecast in seconds, which may be too long for a time.Duration.
func Duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

package fleet

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// A Job is the room that one attempt at a task takes on a prover.
type Job struct {
	ID     uint64
	Memory int64
	// Late says that it is more likely stalled than running, and so takes no slot or memory.
	Late bool
	// Stalled says that its own prover has reported it as making no progress.
	Stalled bool
	// Repeat says that its task has had several attempts already, so it takes none from the start.
	Repeat bool
	// Yields says that it is paused while jobs that don't yield need the cores.
	Yields bool
	// Narrow says that it needs only half the cores of a usual job.
	Narrow bool

	prover  *Prover // nil once it has stopped
	service float64
	travel  float64 // the seconds of service that are only its prover's distance
}

// Any task takes its prover about leastRoundTrips. If those counted as service, a prover in another region would seem several times
// slower than it is, and be left idle. A prover can feign distance by polling late, so maxDistance bounds what that is allowed.
const leastRoundTrips, maxDistance = 2, 250 * time.Millisecond

// A host is the cores and memory that some provers say that they share.
type host struct {
	provers []*Prover
	since   time.Time // up to which service has been counted
}

// Start puts a job on a live prover.
func (p *Prover) Start(now time.Time, j *Job) {
	p.host.serve(now)
	p.jobs, j.prover = append(p.jobs, j), p
	j.travel = leastRoundTrips * min(p.Distance, maxDistance).Seconds()
}

// Stop takes a job off its prover, and reports whether it was still there.
func (j *Job) Stop(now time.Time) bool {
	p := j.prover
	if p != nil {
		p.host.serve(now)
		p.jobs, j.prover = remove(p.jobs, j), nil
	}
	return p != nil
}

// SetLate says that a job has taken too long.
func (j *Job) SetLate() { j.Late = true }

// SetStalled says that a job has stopped making progress, and so is late.
func (j *Job) SetStalled() { j.Stalled, j.Late = true, true }

// Suppose that a host is crowded, so that slow tasks are taken for stalled. The copies would crowd it further. So each late job that still answers
// before its copy lengthens the patience with its prover by half, and each other answer shortens that a little. About one task in a hundred is then copied in vain.
const falseAlarm, quietAnswer, mostPatience = 0.4, 0.004, 8

// Answered says that a job's answer has come.
func (p *Prover) Answered(j *Job) {
	if p.falseAlarms = max(p.falseAlarms-quietAnswer, 0); j.Late {
		p.falseAlarms = min(p.falseAlarms+falseAlarm, math.Log(mostPatience))
	}
}

// Patience is how many times longer than usual a task of the prover may show no progress.
func (p *Prover) Patience() float64 { return math.Exp(p.falseAlarms) }

// SetYields says whether a job that is on a prover yields from now on.
func (j *Job) SetYields(now time.Time, yields bool) {
	j.prover.host.serve(now)
	j.Yields = yields
}

// unpaused lists the jobs that have a share of the cores. One that is late is taken to pause no other.
func (p *Prover) unpaused() (jobs []*Job) {
	var uses []duty.Use
	for _, j := range p.jobs {
		if !j.Late {
			uses = append(uses, duty.Use{Takes: duty.Takes(j.Memory, j.Narrow), Yields: j.Yields})
		}
	}
	next := 0
	for _, j := range p.jobs {
		if j.Late || !duty.Paused(uses, next, duty.Width(p.slots)) {
			jobs = append(jobs, j)
		}
		if !j.Late {
			next++
		}
	}
	return jobs
}

// Jobs lists a prover's jobs, oldest first. The caller must not change or keep the list.
func (p *Prover) Jobs() []*Job { return p.jobs }

// Service is the seconds for which a job has had its prover, as if alone on it and on its host.
// All the jobs that share either are taken to get equal shares. It leaves out the travel, unless a short job must have had less of that.
func (j *Job) Service(now time.Time) float64 {
	if j.prover != nil {
		j.prover.host.serve(now)
	}
	return max(j.service-j.travel, j.service/3)
}

// serve counts service up to now. It must be called before the host's jobs change.
func (h *host) serve(now time.Time) {
	if !now.After(h.since) {
		return
	}
	demand := 0.0
	for _, p := range h.provers {
		demand += p.Share * min(1, float64(len(p.jobs))/p.width())
	}
	seconds := now.Sub(h.since).Seconds() / max(1, demand)
	for _, p := range h.provers {
		jobs := p.unpaused()
		// Any beyond its slots are late, or were done for an earlier scheduler.
		each := seconds / max(1, min(breadth(jobs), float64(p.slots+1))/p.width())
		for _, j := range jobs {
			j.service += each
		}
	}
	h.since = now
}

// breadth counts some jobs, and each narrow job as a half.
func breadth(jobs []*Job) (n float64) {
	for _, j := range jobs {
		if n++; j.Narrow {
			n -= 0.5
		}
	}
	return n
}

// NarrowCrowding is how many times the prover's width the jobs that don't yield would need, with one more narrow job. It is zero if there are none.
func (p *Prover) NarrowCrowding() float64 {
	urgent := slices.DeleteFunc(slices.Clone(p.jobs), func(j *Job) bool { return j.Yields || j.Late })
	if len(urgent) == 0 {
		return 0
	}
	return (breadth(urgent) + 0.5) / p.width()
}

// width is how many tasks a prover runs side by side before they slow each other, since one task keeps only a few cores busy.
func (p *Prover) width() float64 { return max(1, float64(p.slots)/fewSlots) }

// Crowding is a prover's speed at one task over its throughput when all the provers of its host are busy. It is
// above 1 if they share cores, and below 1 if it has the cores for several tasks.
func (p *Prover) Crowding() float64 {
	demand := 0.0
	for _, other := range p.host.provers {
		demand += other.Share
	}
	return max(1, demand) / p.width()
}

// running counts the jobs of some provers that are neither late nor repeats, and their memory.
func running(provers ...*Prover) (jobs int, memory int64) {
	for _, p := range provers {
		for _, j := range p.jobs {
			if !j.Late && !j.Repeat {
				jobs, memory = jobs+1, memory+j.Memory
			}
		}
	}
	return jobs, memory
}

// AllottedSlots is how many tasks the prover is given at once.
func (p *Prover) AllottedSlots() int { return p.slots }

// HasSlot reports whether a prover and its host can take another task, if given so many extra slots.
func (p *Prover) HasSlot(extra int) bool {
	if own, _ := running(p); len(p.jobs) >= 2*p.slots+extra || own >= p.slots+extra {
		return false
	}
	if len(p.host.provers) == 1 {
		return true
	}
	all, _ := running(p.host.provers...)
	return float64(all) < float64(p.slots)/p.Share+float64(extra)
}

// Idle reports whether a task would start on the prover at once, and not be slowed. Repeats would make way.
func (p *Prover) Idle() bool {
	own, _ := running(p)
	return float64(own+1) <= p.width() && (p.HasSlot(0) || slices.ContainsFunc(p.jobs, func(j *Job) bool { return j.Repeat }))
}

// FullOfLateJobs reports whether all of a prover's jobs are late or repeats, and so many that it has no slot left.
func (p *Prover) FullOfLateJobs() bool {
	return len(p.jobs) >= 2*p.slots && !slices.ContainsFunc(p.jobs, func(j *Job) bool { return !j.Late && !j.Repeat })
}

// SharedMemory is what a prover's tasks may use together. It keeps its buffers for a while
// after a task, so those who share a host can't each count on all of the host's.
func (p *Prover) SharedMemory() int64 {
	return min(p.Memory, p.HostMemory/int64(len(p.host.provers)+1)*2)
}

// HasMemory reports whether a task fits beside those that are running. One that fits the
// prover, but is too large for any company, may run alone.
func (p *Prover) HasMemory(need int64) bool {
	own, ownMemory := running(p)
	all, allMemory := running(p.host.provers...)
	return need <= p.Memory && (own == 0 || ownMemory+need <= p.SharedMemory()) && (all == 0 || allMemory+need <= p.HostMemory)
}

// RoomForVersions is the memory in which a live prover can keep versions loaded.
func (p *Prover) RoomForVersions() int64 {
	return max(0, min(p.VersionMemory, p.HostMemory/int64(len(p.host.provers))))
}

// RoomForPair is the memory that its first two versions may take.
func (p *Prover) RoomForPair() int64 {
	if p.PairMemory <= 0 {
		return math.MaxInt64
	}
	return max(p.PairMemory, p.RoomForVersions())
}

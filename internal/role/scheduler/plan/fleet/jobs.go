package fleet

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// A Job is the room that one attempt at a task takes on a prover.
type Job struct {
	ID     uint64
	Memory int64
	// Lane says whose slots and memory it takes.
	Lane service.Lane
	// Late says that it is more likely stalled than running, and so takes no slot or memory.
	Late bool
	// Stalled says that its own prover has reported it as making no progress.
	Stalled bool
	// Repeat says that its task has had several attempts already, so it takes none from the start.
	Repeat bool
	// Yields says that it is paused while ordinary jobs that don't yield need the cores.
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
	p.jobs, p.lanes[j.Lane], j.prover = append(p.jobs, j), append(p.lanes[j.Lane], j), p
	j.travel = leastRoundTrips * min(p.Distance, maxDistance).Seconds()
}

// Stop takes a job off its prover, and reports whether it was still there.
func (j *Job) Stop(now time.Time) bool {
	p := j.prover
	if p != nil {
		p.host.serve(now)
		p.jobs, p.lanes[j.Lane], j.prover = remove(p.jobs, j), remove(p.lanes[j.Lane], j), nil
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

// unpaused lists the ordinary jobs that have a share of the cores. One that is late is taken to pause no other.
func (p *Prover) unpaused() []*Job {
	computing := slices.DeleteFunc(slices.Clone(p.lanes[service.Ordinary]), func(j *Job) bool { return j.Late })
	uses := make([]duty.Use, len(computing))
	for i, j := range computing {
		uses[i] = duty.Use{Takes: duty.Takes(j.Memory, j.Narrow), Yields: j.Yields}
	}
	return slices.DeleteFunc(slices.Clone(p.lanes[service.Ordinary]), func(j *Job) bool {
		return !j.Late && duty.Paused(uses, slices.Index(computing, j), duty.Width(p.slots))
	})
}

// Jobs lists a prover's jobs, oldest first. The caller must not change or keep the list.
func (p *Prover) Jobs() []*Job { return p.jobs }

// JobsIn lists those of one lane.
func (p *Prover) JobsIn(lane service.Lane) []*Job { return p.lanes[lane] }

// Service is the seconds for which a job has had its prover, as if alone on it and on its host.
// The in-line jobs get equal shares, and the others share what is left. It leaves out the travel, unless a short job must have had less of that.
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
		left := p.width()
		for _, j := range p.lanes[service.InLine] {
			if !j.Late {
				left -= duty.Takes(j.Memory, j.Narrow)
			}
		}
		p.share(seconds, p.lanes[service.InLine], p.width())
		p.share(seconds, p.unpaused(), max(left, leastWidth))
	}
	h.since = now
}

// In-line tasks leave the others at least leastWidth, so that none of those starves.
const leastWidth = 0.25

// share serves some jobs, which share a part of the prover's width.
func (p *Prover) share(seconds float64, jobs []*Job, width float64) {
	// Any beyond its slots are late, or were done for an earlier scheduler.
	each := seconds / max(1, min(breadth(jobs), float64(p.slots+1))/width)
	for _, j := range jobs {
		j.service += each
	}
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

// running counts a lane's jobs on some provers that are neither late nor repeats, and their memory.
func running(lane service.Lane, provers ...*Prover) (jobs int, memory int64) {
	for _, p := range provers {
		for _, j := range p.lanes[lane] {
			if !j.Late && !j.Repeat {
				jobs, memory = jobs+1, memory+j.Memory
			}
		}
	}
	return jobs, memory
}

// AllottedSlots is how many tasks the prover is given at once.
func (p *Prover) AllottedSlots() int { return p.slots }

// HasSlot reports whether a prover and its host can take another task of a lane, if given so many extra slots. The lanes
// don't take each other's slots. The in-line lane has four times as many, since a convoy's tasks all come at once and most are brief.
func (p *Prover) HasSlot(lane service.Lane, extra int) bool {
	if lane == service.InLine {
		extra += 3 * p.slots
	}
	if own, _ := running(lane, p); len(p.lanes[lane]) >= 2*p.slots+extra || own >= p.slots+extra {
		return false
	}
	if len(p.host.provers) == 1 {
		return true
	}
	all, _ := running(lane, p.host.provers...)
	return float64(all) < float64(p.slots)/p.Share+float64(extra)
}

// Idle reports whether an ordinary task would start on the prover at once, and not be slowed by others. Repeats would make way.
func (p *Prover) Idle() bool {
	own, _ := running(service.Ordinary, p)
	return float64(own+1) <= p.width() && (p.HasSlot(service.Ordinary, 0) || slices.ContainsFunc(p.jobs, func(j *Job) bool { return j.Repeat }))
}

// FullOfLateJobs reports whether all of a lane's jobs on a prover are late or repeats, and so many that the lane has no slot left.
func (p *Prover) FullOfLateJobs(lane service.Lane) bool {
	own, _ := running(lane, p)
	return own == 0 && !p.HasSlot(lane, 0) && len(p.lanes[lane]) >= 2*p.slots
}

// SharedMemory is what a prover's tasks may use together. It keeps its buffers for a while
// after a task, so those who share a host can't each count on all of the host's.
func (p *Prover) SharedMemory() int64 {
	return min(p.Memory, p.HostMemory/int64(len(p.host.provers)+1)*2)
}

// HasMemory reports whether a task fits beside those that are running. One that fits the prover, but is too large
// for any company, may run alone. In-line tasks have a part of their own, and beyond that they share the ordinary tasks' memory.
func (p *Prover) HasMemory(lane service.Lane, need int64) bool {
	if _, inLine := running(service.InLine, p); lane == service.InLine {
		if need -= max(0, duty.InLineMemory(p.Memory)-inLine); need <= 0 {
			return true
		}
	}
	own, all := p.sharedInUse(), int64(0)
	for _, other := range p.host.provers {
		all += other.sharedInUse()
	}
	return need <= p.Memory && (own == 0 || own+need <= p.SharedMemory()) && (all == 0 || all+need <= p.HostMemory)
}

// sharedInUse is the memory of the running tasks, less what fits in the in-line lane's own part.
func (p *Prover) sharedInUse() int64 {
	_, ordinary := running(service.Ordinary, p)
	_, inLine := running(service.InLine, p)
	return ordinary + max(0, inLine-duty.InLineMemory(p.Memory))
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

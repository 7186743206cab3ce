package batcher

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A Backlog is the live and standard work that one team of provers has to do, in seconds. Bulk work waits for all of
// that, and so is no part of it.
type Backlog struct {
	Total float64
	// Ahead is the part that a new live request would wait for. It would pass the rest, which has Slack for so much more.
	Ahead, Slack float64
	// InLine is the part that a new in-line request would wait for.
	InLine float64
}

// A pending batch is consecutive requests of a tier, up to a full batch of them, or else a job's lines that are not loaded.
type pending struct {
	version       *catalog.Version
	tier          queue.Tier
	first, length int       // first is negative if they are not loaded
	accepted, due time.Time // of its first request
}

func (c *Batcher) place(p pending) workload.Place { return c.work.Place(p.tier, p.due) }

func (p pending) waiting() *queue.Waiting { return p.version.Queue.Tier(p.tier) }

// menu has no long tasks for standard and bulk work, since those take the memory of live ones, and are slow to pause.
func (p pending) menu() *capacity.Menu {
	if p.tier >= queue.Standard {
		return p.version.Menu.Short()
	}
	return p.version.Menu
}

// pendingBatches divides all the queues, and lists the batches in the order in which they would be proved.
func (c *Batcher) pendingBatches() (list []pending) {
	for _, v := range c.catalog.Versions {
		for tier := range queue.Tiers {
			w := v.Queue.Tier(tier)
			for first := 0; first < w.Len() && v.Menu != nil; {
				p := pending{version: v, tier: tier, first: first, accepted: w.Accepted(first), due: w.Due(first)}
				p.length = min(p.menu().Bulk.Rows, w.Len()-first)
				list, first = append(list, p), first+p.length
			}
		}
	}
	for _, j := range c.requests.Jobs() {
		if unloaded, _ := j.Left(); j.Tier != queue.Bulk && unloaded > 0 && c.catalog.Version(j.Model).Menu != nil {
			list = append(list, pending{c.catalog.Version(j.Model), j.Tier, -1, unloaded, j.Accepted, j.Place})
		}
	}
	slices.SortStableFunc(list, func(a, b pending) int { return c.place(a).Compare(c.place(b)) })
	return list
}

// A line is the pending batches. Those before overdue are overdue, or delay one that is. Those before frozen have
// also grown enough to be worth their fixed costs, and so are closed now.
type line struct {
	list            []pending
	overdue, frozen int
	// flood is when the oldest of the overflowing requests that wait was accepted, or zero.
	flood time.Time
}

// Measure brings the backlogs up to date.
func (c *Batcher) Measure() { c.measure() }

// measure goes through all the batches, closed or pending, by due time, and forecasts when each will be done.
func (c *Batcher) measure() line {
	c.measureCapacity()
	l := line{list: c.pendingBatches()}
	if i := slices.IndexFunc(l.list, func(p pending) bool { return p.tier == queue.Overflow }); i >= 0 {
		l.flood = l.list[i].accepted
	}
	c.backlogs, c.pressed, c.behind = map[*catalog.Team]*Backlog{}, false, false
	closed := slices.DeleteFunc(slices.Clone(c.work.Batches), func(b *workload.Batch) bool { return b.Passed || b.Service == service.Bulk })
	// The sealers and the stores work beside the provers, so only what they need beyond those adds to the backlog.
	storing := c.work.StoringBacklog()
	for _, b := range c.work.Batches {
		storing -= b.Left
	}
	for _, team := range c.catalog.Teams {
		c.backlogs[team] = &Backlog{Total: max(0, storing), Ahead: max(0, storing), Slack: math.Inf(1)}
	}
	addClosed := func(until *workload.Place) {
		for ; len(closed) > 0 && (until == nil || c.work.PlaceOf(closed[0]).Compare(*until) <= 0); closed = closed[1:] {
			if b := closed[0]; b.Trial() {
				c.add(b.Version, b.Due, false, b.Left, 0, math.Inf(1))
			} else {
				done := b.Tail + c.add(b.Version, b.Due, b.Lane == service.InLine, b.Left, 0, c.timeLeft(b.Oldest, b.Tail))
				c.behind = c.behind || b.Service != service.Live && done > b.Due.Sub(c.clock.Now).Seconds()
			}
		}
	}
	// Admission leaves room for one open batch to be filled or padded, but not for those of many versions.
	grown, mostPadding, lines := 0.0, 0.0, unloadedLines{}
	for i, next := range l.list {
		if next.tier == queue.Bulk {
			break
		}
		place := c.place(next)
		addClosed(&place)
		menu := next.menu()
		f, share := menu.Cover(next.length), menu.Share(next.length)
		own, padding := share-menu.Share(1), max(0, menu.Closed(next.length)-share)
		if next.first < 0 {
			share, own, padding = lines.add(next), 0, 0
		}
		done := f.Tail + c.add(next.version, next.due, next.tier == queue.InLine, share+min(padding, mostPadding), f.Storing/f.Busy, c.timeLeft(next.accepted, f.Tail))
		c.behind = c.behind || next.tier > queue.Live && done > next.due.Sub(c.clock.Now).Seconds()
		grown, mostPadding = grown+own, max(mostPadding, padding)
		c.work.Expect(next.accepted, next.due, done)
		if c.clock.Since(next.accepted).Seconds()+done <= c.clock.Mark(clock.CloseMark) {
			continue
		}
		switch l.overdue = i + 1; {
		case own >= c.clock.Mark(clock.MinGrowthMark):
			l.frozen = i + 1
		case grown-own >= c.clock.Mark(clock.MinGrowthMark):
			l.frozen = i
		}
	}
	addClosed(nil)
	return l
}

// unloadedLines are those of each tier's jobs so far, with the open batch that they will join, and the seconds that all those take.
type unloadedLines map[*queue.Waiting]struct {
	rows    int
	seconds float64
}

// leastForJob is the seconds that even the smallest job is charged, unless a batch costs less. It bounds their number.
const leastForJob = 0.1

// add returns the seconds that one more job's lines add. Small jobs share batches.
func (u unloadedLines) add(p pending) float64 {
	sum, ok := u[p.waiting()]
	if open := p.waiting().Len() % p.menu().Bulk.Rows; !ok && open > 0 {
		sum.rows, sum.seconds = open, p.menu().Share(open)
	}
	added := max(0, p.menu().Closed(sum.rows+p.length)-sum.seconds)
	sum.rows, sum.seconds = sum.rows+p.length, sum.seconds+added
	u[p.waiting()] = sum
	return max(added, min(p.menu().Share(1), leastForJob))
}

// timeLeft is the seconds in which the provers must come to a batch with so long a tail, for it to be done by LateMark.
func (c *Batcher) timeLeft(accepted time.Time, tail float64) float64 {
	return c.clock.Mark(clock.LateMark) - c.clock.Since(accepted).Seconds() - tail
}

// add puts a batch at the end of the line, and returns how soon its own team will be through it. Another team is held up by as
// much as it shares: some of the provers, and the sealers and stores, which the batch takes for a fraction of its time.
func (c *Batcher) add(v *catalog.Version, due time.Time, inLine bool, seconds, storing, timeLeft float64) float64 {
	own := c.backlogs[v.Team]
	if own == nil {
		return 0
	}
	done, passed := own.Total+seconds, !inLine && due.Sub(c.clock.Now) > c.clock.Target
	if !inLine && done > timeLeft {
		c.pressed = true
	}
	for team, b := range c.backlogs {
		overlap := max(team.Overlap(v.Team), storing)
		if b.Total += overlap * seconds; inLine {
			b.InLine = b.Total
		}
		if !passed {
			b.Ahead = b.Total
		} else if overlap > 0 {
			b.Slack = min(b.Slack, timeLeft-min(done, b.Total))
		}
	}
	return done
}

// FloodIsBehind reports whether standard or overflowing work will be done after its due time, and yet has time to give: the target
// is far below the deadline, and nothing is about to miss the deadline.
func (c *Batcher) FloodIsBehind() bool {
	return c.behind && !c.pressed && c.clock.Target <= c.clock.Deadline/10
}

// Postpone lets live work pass a flood that is behind. It is called after each refresh.
func (c *Batcher) Postpone() {
	var by time.Duration
	if c.FloodIsBehind() {
		by = clock.Duration(c.clock.Mark(clock.DueMark - clock.StandardMark))
	}
	c.work.Postpone(by)
}

// Backlog is that of the provers which can take a version, as it was last measured.
func (c *Batcher) Backlog(v *catalog.Version) Backlog { return c.backlogOf(v.Team) }

// Outstanding is that of the whole fleet.
func (c *Batcher) Outstanding() Backlog { return c.backlogOf(c.catalog.Fleet()) }

func (c *Batcher) backlogOf(team *catalog.Team) Backlog {
	if team == nil {
		return Backlog{}
	}
	if c.backlogs[team] == nil { // the catalog has been refreshed since the last tick
		c.measure()
	}
	return *c.backlogs[team]
}

// closedBefore is the seconds for which the closed batches that stand no later than a pending one hold up its provers.
// Bulk work is never overdue, so it must not wait for batches that aren't moving.
func (c *Batcher) closedBefore(p pending) (seconds float64) {
	for _, b := range c.work.Batches {
		if c.work.PlaceOf(b).Compare(c.place(p)) <= 0 && (p.tier != queue.Bulk || b.Version == p.version || b.Version.Menu != nil && !b.Stuck()) {
			seconds += b.Left * p.version.Team.Overlap(b.Version.Team)
		}
	}
	return seconds
}

// Load is the fraction of the cluster's time that the batches of the tiers before this one have lately taken.
func (c *Batcher) Load(before queue.Tier) float64 { return c.load(queue.InLine, before) }

func (c *Batcher) load(from, before queue.Tier) (load float64) {
	for tier := from; tier < before; tier++ {
		load += c.fraction(&c.loads[tier])
	}
	return min(load, maxLoad)
}

// LeftForBulk is the fraction of the cluster's time that the other tiers would leave, if only a fraction of the fleet were kept.
func (c *Batcher) LeftForBulk(kept float64) float64 {
	return kept - min(c.Load(queue.Bulk), maxLoad*kept)
}

// PeakLiveLoad is about the highest that the live tier's has been in the last peakFades. A flood holds it down for a while.
func (c *Batcher) PeakLiveLoad() float64 {
	return min(c.peakLive/c.capacity, maxLoad) * math.Exp(-c.clock.Since(c.peaked).Seconds()/peakFades.Seconds())
}

const peakFades = 30 * time.Minute

// maxLoad bounds Load. Batches grow when work is backed up, so some time is always left.
const maxLoad = 0.85

// Waits say when new requests are due. The more live work there is, and the longer a batch's tail, the less time other work has to give way.
func (c *Batcher) Waits() queue.Waits {
	// A load that takes half of the cluster holds half of its latency in work. Where the target can't be met, that is more.
	budget, tail := c.clock.Target.Seconds()/2, 0.0
	for _, v := range c.catalog.Versions {
		if v.Menu != nil && (len(v.Queue.Held()) > 0 || c.requests.Len() == 0) {
			budget, tail = max(budget, v.Menu.Quickest.Latency()), max(tail, v.Menu.Steady.Tail)
			if w := v.Queue.Tier(queue.Live); w.Len() > 0 {
				budget = max(budget, min(w.Asked(0).Seconds(), c.clock.Mark(clock.GrowthMark))/2)
			}
		}
	}
	wait := func(less float64) time.Duration {
		return max(c.clock.Target, clock.Duration(c.clock.Mark(clock.StandardMark)-less))
	}
	return queue.Waits{Budget: budget, Longest: wait(c.Outstanding().Ahead + tail), Most: wait(0)}
}

// PassingLoad is the fraction of the cluster's time that live work would take from a flood.
func (c *Batcher) PassingLoad() float64 {
	return min(c.Load(queue.Overflow), c.fraction(&c.liveRows)+passingShare+c.InLineLoad())
}

// InLineLoad is the fraction of the provers' time that in-line batches have lately taken.
func (c *Batcher) InLineLoad() float64 { return min(c.fraction(&c.inLineLoad), maxLoad) }

// ComingInLineLoad is the fraction of the provers' time that in-line calls are expected to take. It follows a rise
// within seconds, since standard work that was admitted in those seconds would otherwise fall behind, and then hold up live work.
func (c *Batcher) ComingInLineLoad() float64 { return min(c.fraction(&c.comingInLine), maxLoad) }

const comingPeriod = 8 * time.Second

package capacity

import "github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"

const (
	// An attempt is late once it has taken LateFactor times as long as it should, and LateSlack seconds more.
	LateFactor = 1.6
	LateSlack  = 0.2
	// messageTime is the seconds that it takes to order a task, beyond what is measured.
	messageTime = 0.02
	// A task of under narrowTime seconds is narrow, and keeps no more than narrowCores busy.
	narrowTime, narrowCores = 0.15, 2
)

// A Forecast is what one batch of a class would take. Its times are in seconds.
type Forecast struct {
	*shape.Class
	Pool *Pool
	Work float64
	// Busy is how long the batch holds up the next, at whichever stage is the bottleneck.
	Busy float64
	// Makespan is the time from its first task to its results, on an idle cluster.
	Makespan float64
	// Drain is how long it goes on beyond Busy, with too few tasks for all the provers.
	Drain float64
	// Tail is the most that it should take beyond Busy, if other batches' tasks hold the provers that it needs.
	Tail float64
	// Stall is what one stalled task and its copy would add.
	Stall float64
	// redo is what a stall would add if its prover reported it, as a prover does of live tasks unless it is frozen or lies.
	redo float64
	// Fixed is the fraction of the provers' time that a batch of any size would take, and Storing
	// is its share of the sealers' or the stores' time.
	Fixed, Storing float64
	// Narrow says that the tasks before the stack are so short that they are mostly serial steps and messages. Two of them then
	// share the cores of one usual task.
	Narrow bool
	// FillsMemory says that no prover has the memory for a stack beside the largest of the tasks. The caller of Meter.Forecast sets it.
	FillsMemory bool
	// rowShare is the fraction of the work that is for the rows.
	rowShare float64
	// lead is the time from its first task until it is ready for a stack, on an idle cluster. leadWork is the work of those tasks.
	lead, leadWork float64
}

// Latency is the time from a batch's turn to its results, on a crowded cluster.
func (f *Forecast) Latency() float64 { return f.Busy + f.Tail }

// Overhead is the seconds of the provers' time that a batch of so many requests spends on none of them:
// its fixed cost and its padding.
func (f *Forecast) Overhead(requests int) float64 {
	padding := max(0, 1-float64(requests)/float64(f.Rows))
	return f.Fixed + padding*f.rowShare*f.Work/f.Pool.Capacity
}

// spent is the seconds that the batch takes of the provers, and of the sealers or the stores.
func (f *Forecast) spent() float64 { return f.Work/f.Pool.Capacity + f.Storing }

// cost is what a queue that can't wait minimizes: the time at the bottleneck, and among equals the rest.
func (f *Forecast) cost() float64 { return f.Busy + f.spent()/10 }

// Work is that of a full batch of a class, with its share of a stack. Unlike a Forecast, it needs no provers.
func (m *Meter) Work(c *shape.Class, rates *Rates) float64 {
	work := m.MemberWork(c.Units)
	for _, s := range c.Stages {
		if s.Kind != shape.Stack {
			work += rates.Work(s.Kind, s.Total)
		}
	}
	return work
}

// Forecast takes the levels of a class's tree one after another. In truth they overlap, so this errs
// on the safe side. At most inFlight batches are proved at once.
func (m *Meter) Forecast(c *shape.Class, rates *Rates, pool *Pool, inFlight int) Forecast {
	f := Forecast{Class: c, Pool: pool, Storing: m.finishingShare(c)}
	stack, share := m.usualStack(c.Units)
	// path is the longest chain of tasks through a slice, and sharing is what crowding adds to its joins.
	var fixed, computing, path, sharing, longestSoFar float64
	// The more of its stack others take, the longer a batch has waited for them. Bulk work makes stacks more frequent, but a live
	// batch that counted on that would stay open for longer than it gains.
	outside := (1-share)*max(m.headway(m.notBulk).Seconds(), m.Finishing(stack, 0)/MaxStoringShare) + m.Sealing(stack) + m.Storing(c.Rows)
	for stages := c.Stages; len(stages) > 0; {
		var work, spread, longest float64
		if stages[0].Kind == shape.Stack {
			f.lead, f.leadWork = computing+float64(stages[0].Level)*(messageTime/4+m.record.Relay), f.Work
			f.Narrow = pool.wide && longestSoFar < narrowTime
		}
		for level := stages[0].Level; len(stages) > 0 && stages[0].Level == level; stages = stages[1:] {
			s := &stages[0]
			total, least, one := rates.Work(s.Kind, s.Total), rates[s.Kind].Fixed*s.Total.Fixed, pool.seconds(1, rates.Work(s.Kind, s.Longest))
			if s.Kind == shape.Stack {
				whole := m.sizeWork(stack)
				total, least, one = share*whole, share*whole, pool.seconds(1, whole)
			}
			work, fixed = work+total, fixed+least
			spread, longest = max(spread, pool.seconds(s.Tasks, total/float64(s.Tasks))), max(longest, one)
			if s.Kind != shape.Ends {
				path += one
			}
			// A join starts beside another batch's task. And it may have been timed only while the other provers
			// were idle. If they share its cores in secret, it will slow down as much as the slices have.
			if s.Level > 1 {
				sharing += max(one/2, pool.seconds(1, rates.Work(shape.Slice, s.Longest))-one)
			}
		}
		f.Work, longestSoFar = f.Work+work, max(longestSoFar, longest)
		computing += max(longest, spread, work/pool.total)
		outside += messageTime + m.record.Relay
		f.redo = max(f.redo, longest+LateSlack)
		f.Stall = max(f.Stall, LateFactor*longest+LateSlack)
	}
	f.Makespan = computing + outside
	f.Drain = f.Makespan - f.Work/pool.total + sharing
	// A batch's last slice may find a prover only as the last of the work before it does. That gives Graham's
	// bound for list scheduling (1966): the path, less its share of the work.
	f.Tail = max(f.Drain, path*(pool.slowdown-pool.speeds[0]/pool.total)+sharing+outside)
	f.Fixed, f.rowShare = fixed/pool.Capacity, 1-fixed/f.Work
	f.Busy = max(f.Work/pool.Capacity, f.Storing, f.Makespan/float64(inFlight))
	return f
}

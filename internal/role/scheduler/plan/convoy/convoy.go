// Package convoy decides when the batches of callers who wait on the line close, and which of them share a stack.
//
// Suppose that six versions each have a target of 1 s, and that each closes its batches by its own clock. A request then
// waits for its batch to fill, and again for other batches to share a stack with, and the stack that has gathered them all
// takes most of the second. So these batches close together, as a convoy, and the convoy's stack leaves as soon as they are
// proved. A request waits only once, in its open batch:
//
//	accepted ── open batch ──▶ closed ── lead ──▶ stack, seal and commit ──▶ margin ──▶ due
//
// A batch's fixed cost is paid once for each time that it closes, so a convoy closes at the last moment that leaves its members
// on time. Each further member shares the seal, but lengthens the stack, which brings that moment forward for all of them. Plan
// weighs the two.
//
// The package promises that the same arguments give the same plan. It reads no clock, and imports nothing of the project.
// All its times and costs are in seconds.
package convoy

import (
	"cmp"
	"math"
	"slices"
"github.com/sliceproof/sliceproof/internal/base/parallel"
)

var (
	// A batch stays open for minOpen of the time that the rest of its way takes, even if that makes it late. A cluster that can't meet a target would otherwise
	// close a batch for every few requests, and fall further behind.
	minOpen = 1/(lateness-1)
	// Being on time is worth missPenalty times the cost. Among late plans, a tenth more time must save a fifth of the cost.
	missPenalty, lateness = 1.0, parallel.Knob("P",3)
	// The margin is so many of the steps' deviations.
	deviations = parallel.Knob("DEV",3)
)

var usualP, heldP = parallel.Knob("P",3), parallel.Knob("PH",parallel.Knob("P",3))

// A Batch is one version's open batch.
type Batch struct {
	Requests int
	// Flow is the requests that are expected to join in a second.
	Flow float64
	// Age is how long the first request has waited, and Wait the time in which it is due.
	Age, Wait float64
	// Classes are those in which the batch could close.
	Classes []Class
	// Leads is how the version's leads have compared with their forecasts.
	Leads Spread
	// Held says that the batch may close only along with another.
	Held bool
}

// A Class is one way to prove a batch as far as its stack.
type Class struct {
	Rows, Units int
	// Lead is the forecast from the batch's closing until it is ready for a stack, if it has the provers to itself.
	Lead float64
	// Busy is how long the same tasks occupy all the provers, and Cost is the sum of the tasks' times.
	Busy, Cost float64
}

// A Stack is one size of stack.
type Stack struct {
	Units int
	// Time is the forecast from the stack's leaving until its results are stored. Cost is the sum of the times of its tasks.
	Time, Cost float64
}

// A Cluster is what a plan needs to know beyond the batches.
type Cluster struct {
	// Stacks ascend by their units. Batches share none of more than Shared units.
	Stacks []Stack
	Shared int
	// Times is how the stacks' times have compared with their forecasts.
	Times Spread
	// Answer is what a request spends outside the scheduler's view: being sent, and its result being fetched and verified.
	Answer float64
	// Tick is the time between two plans. A convoy that closes so much too late still counts as on time.
	Tick float64
}

// A Member is a batch and one of its classes, as indices.
type Member struct {
	Batch, Class int
	// Lead is the class's forecast, with the other members' tasks beside its own.
	Lead float64
	// Late is by how much the batch's first request is expected to miss its target, or zero if that request is on time.
	Late float64
}

// A Convoy is the batches that should close next.
type Convoy struct {
	Members []Member
	// CloseIn is how long they may still stay open.
	CloseIn float64
	// Patience is how long after their closing the stack waits for a member that is not ready.
	Patience float64
	// Stack is the size that holds the members.
	Stack Stack
}

// Plan returns the next convoy of some open batches, of which at least one is not held. It begins with the batch that must close first, and adds each
// other batch that makes the convoy's requests cheaper, as compared with what they would cost in convoys of one.
func (c *Cluster) Plan(batches []Batch) Convoy {
	lateness = usualP
	if slices.ContainsFunc(batches, func(b Batch) bool { return b.Held && b.Age > b.Wait/2 }) {
		lateness = heldP
	}
	prices, alone := make([]price, len(batches)), make([]Convoy, len(batches))
	for i := range batches {
		alone[i], prices[i] = c.alone(batches, i)
	}
	slices.SortStableFunc(alone, func(a, b Convoy) int { return cmp.Compare(a.CloseIn, b.CloseIn) })
	first := slices.IndexFunc(alone, func(c Convoy) bool { return !batches[c.Members[0].Batch].Held })
	best := alone[first]
	lowest := c.score(batches, best, prices)
	for _, other := range slices.Delete(alone, first, first+1) {
		grown, fits := c.schedule(batches, slices.Concat(best.Members, other.Members))
		if score := c.score(batches, grown, prices); fits && score < lowest {
			best, lowest = grown, score
		}
	}
	return best
}

// A price is what each of a batch's requests costs in a convoy of one, and that convoy's penalty for being late.
type price struct{ each, penalty float64 }

// alone returns a batch's convoy of one, in its best class.
func (c *Cluster) alone(batches []Batch, i int) (best Convoy, lowest price) {
	b := &batches[i]
	lowest = price{math.Inf(1), 1}
	largest := slices.MaxFunc(b.Classes, func(a, b Class) int { return a.Rows - b.Rows }).Rows
	for j, class := range b.Classes {
		// Requests that don't fit share the next batch with those yet to come. If none are coming, they would pay for it alone.
		if leavesSome := class.Rows < min(b.Requests, largest); leavesSome && b.Flow*b.Wait < 2*float64(class.Rows) && (b.Flow == 0 || 3*class.Rows < 2*b.Requests) {
			continue
		}
		plan, _ := c.schedule(batches, []Member{{Batch: i, Class: j}})
		if class.Rows == largest && b.Requests >= largest {
			plan.CloseIn = 0
		}
		p := price{(class.Cost + plan.Stack.Cost) / b.fill(class, plan.CloseIn), penalty(plan.Members[0].Late, b.Wait)}
		if p.each*p.penalty < lowest.each*lowest.penalty {
			best, lowest = plan, p
		}
	}
	return best, lowest
}

// fill is how many requests the batch would have in a class, if it stayed open for so much longer.
func (b *Batch) fill(class Class, open float64) float64 {
	return min(float64(class.Rows), float64(b.Requests)+b.Flow*open)
}

// schedule works out the times of a convoy, whose first member is the most urgent. It reports whether the members fit one stack.
func (c *Cluster) schedule(batches []Batch, members []Member) (_ Convoy, fits bool) {
	units, busy := 0, 0.0
	for _, m := range members {
		class := batches[m.Batch].Classes[m.Class]
		units, busy = units+class.Units, busy+class.Busy
	}
	plan := Convoy{Members: members, Stack: c.stackFor(units)}
	stack, stackDeviation := c.Times.Of(plan.Stack.Time)
	path, left := 0.0, math.Inf(1)
	for i, m := range members {
		b := &batches[m.Batch]
		members[i].Lead = max(b.Classes[m.Class].Lead, busy)
		lead, deviation := b.Leads.Of(members[i].Lead)
		plan.Patience = max(plan.Patience, lead+(deviations+1)*deviation)
		path, left = max(path, lead+stack+deviations*math.Hypot(deviation, stackDeviation)+c.Answer), min(left, b.Wait-b.Age)
	}
	first := &batches[members[0].Batch]
	plan.CloseIn = max(left-path, minOpen*path-first.Age, 0)
	for i, m := range members {
		members[i].Late = 0
		if b := &batches[m.Batch]; b.Age+plan.CloseIn+path > b.Wait+c.Tick {
			members[i].Late = b.Age + plan.CloseIn + path - b.Wait
		}
	}
	return plan, units <= c.Shared
}

func (c *Cluster) stackFor(units int) Stack {
	i, _ := slices.BinarySearchFunc(c.Stacks, units, func(s Stack, units int) int { return s.Units - units })
	return c.Stacks[min(i, len(c.Stacks)-1)]
}

// score is a convoy's cost over what its requests would cost in convoys of one. The member that the convoy delays most sets
// the penalty, so a batch that can be on time is not made late for the sake of a dearer batch that can't.
func (c *Cluster) score(batches []Batch, plan Convoy, prices []price) float64 {
	cost, worth, delay := plan.Stack.Cost, 0.0, 1.0
	for _, m := range plan.Members {
		b, alone := &batches[m.Batch], prices[m.Batch]
		class := b.Classes[m.Class]
		cost, worth = cost+class.Cost, worth+alone.each*b.fill(class, plan.CloseIn)
		delay = max(delay, penalty(m.Late, b.Wait)/alone.penalty)
	}
	return cost / worth * delay
}

func penalty(late, wait float64) float64 {
	if late == 0 {
		return 1
	}
	return missPenalty * math.Pow(1+late/wait, lateness)
}

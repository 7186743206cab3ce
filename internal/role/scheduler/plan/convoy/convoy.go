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
)

const (
	// Suppose that a host is crowded, so that the steps take nearly all of the target. To stay on time, convoys would close ever sooner and have ever fewer
	// members. Each pays for a stack and a seal, so they would crowd the host further. So time has a price. A hundredth of the target is worth
	// lateness hundredths of what a convoy costs that is on time, and no more. The later a convoy is, the less that counts, and the larger the convoy grows.
	lateness = 3.0
	// For the same reason a batch stays open for at least minOpen of the time that its quickest way takes, even if that makes it late. So slower steps make fewer convoys.
	minOpen = 0.6
	// But steps may be slow only because the nodes are far apart. So a batch may close sooner while all the versions could do so with
	// spareShare of the provers' idle time. Below leastOpen of its quickest way, twice the convoys would gain its callers next to nothing.
	spareShare, leastOpen = 0.4, 0.2
	// The margin is so many of the steps' deviations. Their times have a long tail, so that is about their slowest fiftieth.
	deviations = 4.0
)

// A Batch is one version's open batch.
type Batch struct {
	Requests int
	// Flow is the requests that are expected to join in a second.
	Flow float64
	// Age is how long the first request has waited, and Wait the time in which it is due.
	Age, Wait float64
	// Open is how long the scheduler has had the batch. Age is longer by the time that the first request took to be recorded.
	Open float64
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
	// Taken is the fraction of the provers' time that ordinary work takes. It must be under 1.
	Taken float64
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
		if class.Rows < min(b.Requests, largest) && !b.mayLeaveSome(class) {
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

// mayLeaveSome reports whether a batch may close in a class that is too small for it. The requests that don't fit share the next batch
// with those yet to come. If too few are coming, they would pay for that batch alone.
func (b *Batch) mayLeaveSome(class Class) bool {
	leavesFew, nextFillsSoon := 3*class.Rows >= 2*b.Requests, b.Flow*b.Wait/2 >= float64(class.Rows)
	return b.Flow > 0 && leavesFew || nextFillsSoon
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
		plan.Patience = max(plan.Patience, lead+deviations*deviation)
		path, left = max(path, lead+stack+deviations*math.Hypot(deviation, stackDeviation)+c.Answer), min(left, b.Wait-b.Age)
	}
	plan.CloseIn = max(left-path, c.mustStayOpen(&batches[members[0].Batch], len(batches)), 0)
	for i, m := range members {
		members[i].Late = 0
		if b := &batches[m.Batch]; b.Age+plan.CloseIn+path > b.Wait+c.Tick {
			members[i].Late = b.Age + plan.CloseIn + path - b.Wait
		}
	}
	return plan, units <= c.Shared
}

// mustStayOpen is how much longer one of so many batches stays open, even if that makes it late. It goes by the batch's quickest way:
// the least mean time from its closing to its answers. That is the same in every plan, or a slower plan would stay open for
// longer, and so seem cheaper. It has no margin, or one slow moment would keep the next batches open for long.
func (c *Cluster) mustStayOpen(b *Batch, batches int) float64 {
	class := slices.MinFunc(b.Classes, func(a, b Class) int { return cmp.Compare(a.Lead, b.Lead) })
	alone := c.stackFor(class.Units)
	lead, _ := b.Leads.Of(class.Lead)
	stack, _ := c.Times.Of(alone.Time)
	busy := class.Busy * (class.Cost + alone.Cost) / class.Cost // with a stack of its own
	way, affordable := lead+stack+c.Answer, float64(batches)*busy/(spareShare*(1-c.Taken))
	return max(min(minOpen*way-b.Age, affordable-b.Open), leastOpen*way-b.Open)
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

func penalty(late, wait float64) float64 { return 1 + lateness*late/wait }

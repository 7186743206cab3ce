package capacity

import (
	"cmp"
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/timetable"
)

// A stack is proved, sealed and stored as one, whichever versions share it. So those three are measured for the whole
// cluster, and a batch is charged its units' share.

// The seconds that each row adds to storing a stack are measured, on stacks of at least manyRows. They start at the most, and any
// time beyond that counts as the stack's own.
const (
	leastPerRow, mostPerRow = 1e-6, 30e-6
	manyRows                = 2048
)

// Stacks of urgent members leave as often as keeps their fixed costs to headwayShare of the provers' work. On a large
// cluster they would otherwise all be of the largest size, which takes four times as long as a small one.
const headwayShare = 0.05

// stacks is what a Meter knows of stacks besides its record.
type stacks struct {
	sizes shape.StackSizes
	// largest is the size up to which members share a stack, and usual the units that they have lately taken in one.
	largest shape.StackSize
	usual   float64
	// versions is how many are in use.
	versions int
	// sealers is how many seals can be made at once.
	sealers float64
	// overlap is how many stacks the stores work on at once.
	overlap int
	// busy is the predicted core-seconds of the batches that have lately closed in a second. notBulk leaves out the bulk ones.
	busy, notBulk float64
	// inLine has the in-line lane's own Sealing and Storing, as in a Record, or zero until they are measured. The sealers and the stores
	// keep a part for that lane, so a slow bulk segment says nothing of when a convoy must close.
	inLine struct{ sealing, storing float64 }
	// convoyTimes is how the stacks of convoys have kept to StackTime.
	convoyTimes convoy.Spread
}

// StackSizes are all the sizes that there are.
func (m *Meter) StackSizes() shape.StackSizes { return m.sizes }

// LargestStack is the size up to which members should share a stack.
func (m *Meter) LargestStack() shape.StackSize { return m.largest }

// LimitStacks keeps shared stacks to so much memory, and to so many seconds of a fast prover's time. The second
// bound gives way while the sealers or the stores would take longer than that prover does. So many versions may share them.
func (m *Meter) LimitStacks(memory int64, seconds float64, versions int) {
	m.largest, m.versions = m.sizes[0], versions
	for _, size := range m.sizes {
		if size.Stack.Memory <= memory && m.stacking(size) <= max(seconds, m.Finishing(size, 0)) {
			m.largest = size
		}
	}
}

// SetBusy says how many predicted core-seconds of batches have lately closed in a second, and how many of those were not bulk.
func (m *Meter) SetBusy(cores, notBulk float64) { m.busy, m.notBulk = cores, notBulk }

// Headway is how long after one stack urgent members wait for company.
func (m *Meter) Headway() time.Duration { return m.headway(m.busy) }

func (m *Meter) headway(busy float64) time.Duration {
	fixed := m.sizes[0].Stack.CoreSeconds + m.sizes[0].Seal.CoreSeconds
	return time.Duration(float64(timetable.MaxHeadway) / max(1, headwayShare*busy*timetable.MaxHeadway.Seconds()/fixed))
}

// costsOf returns those by which one of a version's tasks is measured.
func (m *Meter) costsOf(version *Costs, kind shape.Kind) *Costs {
	if kind == shape.Stack {
		return &m.record.Stacks
	}
	return version
}

// RemeasureStacks makes the next stacks count for more than all before them.
func (m *Meter) RemeasureStacks() { m.record.Stacks.ResetVariance() }

// StackWork is the work of proving a stack.
func (m *Meter) StackWork(load shape.Load) float64 {
	return m.record.Stacks.rate(shape.Stack).Work(load)
}

// sizeWork is that of a stack whose wirings its prover has hashed.
func (m *Meter) sizeWork(size shape.StackSize) float64 { return m.StackWork(m.sizes.Load(size, 0)) }

// stacking is the seconds that a fast prover takes for a stack.
func (m *Meter) stacking(size shape.StackSize) float64 {
	return m.sizeWork(size) / m.speed(Speed{Factor: Factor{Log: m.fast}})
}

// usualStack is the size in which a member can expect to ride, and its share of that.
func (m *Meter) usualStack(units int) (_ shape.StackSize, share float64) {
	taken := max(units, min(int(math.Round(m.usual)), m.largest.Units))
	return m.sizes.For(taken), float64(units) / float64(taken)
}

// MemberWork is a member's share of the work of its stack.
func (m *Meter) MemberWork(units int) float64 {
	size, share := m.usualStack(units)
	return share * m.sizeWork(size)
}

// Stacked learns how many units the members of a stack took.
func (m *Meter) Stacked(units int) { m.usual += (float64(units) - m.usual) / 4 }

// Notice is how many seconds before it is due a member's stack should leave. That allows for a slow one, and for a stall.
func (m *Meter) Notice() float64 {
	proving := m.stacking(m.largest)
	return outsideTime + makespanMargin*(proving+m.Sealing(m.largest)+m.Storing(0)) + LateFactor*proving + LateSlack
}

// SetStoringOverlap says how many stacks the stores work on at once. Any number under 1 counts as 1.
func (m *Meter) SetStoringOverlap(stacks int) { m.overlap = max(stacks, 1) }

// StoringOverlap is what SetStoringOverlap last said.
func (m *Meter) StoringOverlap() int { return m.overlap }

func (m *Meter) perRow() float64 { return cmp.Or(m.record.StoringRow, mostPerRow) }

// Storing is the seconds that storing a stack with so many rows takes.
func (m *Meter) Storing(rows int) float64 { return m.record.Storing + m.perRow()*float64(rows) }

// StoreEvery is the seconds for which storing such a stack holds up the next. Only the round trips overlap, and not the work on the rows.
func (m *Meter) StoreEvery(rows int) float64 {
	return m.record.Storing/float64(m.overlap) + m.perRow()*float64(rows)
}

// Stored learns how long a stack took, and for how long it held up the next. The first is too long if the stack had to queue, and
// the second is a whole stack's time if none overlapped.
func (m *Meter) Stored(lane service.Lane, rows int, took, heldUp float64) {
	if lane == service.InLine {
		m.inLine.storing = follow(m.inLineStoring(), took)
	}
	if rows >= manyRows {
		each := min(took-m.record.Storing, heldUp-m.record.Storing/float64(m.overlap)) / float64(rows)
		m.record.StoringRow = m.perRow() + (min(max(leastPerRow, each), mostPerRow)-m.perRow())/8
	}
	forRows := m.perRow() * float64(rows)
	seconds := min(took-forRows, (heldUp-forRows)*float64(m.overlap))
	m.record.Storing = follow(m.record.Storing, max(0, seconds))
}

// follow moves a step's usual time towards its latest. One stall or outage must not seem to be the step's speed.
func follow(usual, seconds float64) float64 { return usual + (min(seconds, 2*usual+1)-usual)/4 }

func (m *Meter) inLineStoring() float64 { return cmp.Or(m.inLine.storing, m.record.Storing) }

func (m *Meter) inLineSealing(size shape.StackSize) float64 {
	return cmp.Or(m.inLine.sealing, m.record.Sealing) * size.Seal.CoreSeconds
}

// SetSealers says how many seals can be made at once.
func (m *Meter) SetSealers(slots float64) { m.sealers = slots }

// Sealers is what SetSealers last said.
func (m *Meter) Sealers() float64 { return m.sealers }

// Sealing is the seconds that one seal takes.
func (m *Meter) Sealing(size shape.StackSize) float64 {
	return m.record.Sealing * size.Seal.CoreSeconds
}

// SealEvery is the seconds for which a seal holds up the next. With no sealer it is that of one, which may soon be back.
func (m *Meter) SealEvery(size shape.StackSize) float64 { return m.Sealing(size) / max(m.sealers, 1) }

// Sealed learns how long a seal took.
func (m *Meter) Sealed(lane service.Lane, size shape.StackSize, seconds float64) {
	learn := func(usual float64) float64 {
		return follow(cmp.Or(usual, min(seconds, 2)), seconds) / size.Seal.CoreSeconds
	}
	if lane == service.InLine {
		m.inLine.sealing = learn(m.inLineSealing(size))
	}
	m.record.Sealing = learn(m.Sealing(size))
}

// Finishing is the seconds for which a stack holds up the next, at the sealers or at the stores.
func (m *Meter) Finishing(size shape.StackSize, rows int) float64 {
	return max(m.SealEvery(size), m.StoreEvery(rows))
}

// finishingShare is a batch's part of that. Stacks are full whenever the sealers or the stores are the bottleneck.
// But a version gains nothing by having two batches in one.
func (m *Meter) finishingShare(c *shape.Class) float64 {
	size := m.sizes.For(max(c.Units, m.largest.Units))
	batches := max(1, min(size.Units/c.Units, m.versions))
	return m.Finishing(size, batches*c.Rows) / float64(batches)
}

package capacity

import (
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// ConvoyShare is the fraction of the provers' time that the fixed costs of convoys may take. It must not depend on other work, or
// that work would lengthen the callers' wait. With the light versions' rows it leaves a fifth of the time to all other work.
const ConvoyShare = 0.65

// answerTime is the seconds in which a gateway and a client parse a request, and verify its result. The gateway must also hear of
// the result and fetch it. The farthest gateway, whose callers are the slowest, takes fetchTime times as long as storing it did.
const answerTime, fetchTime = 0.04, 1.5

// Convoys describes the cluster to a planner of convoys, which plans once in each tick. Ordinary work has taken a fraction of the provers' time.
func (m *Meter) Convoys(tick, taken float64) *convoy.Cluster {
	var stacks []convoy.Stack
	for _, size := range m.sizes {
		cost := m.stacking(size) + m.Sealing(size) + m.Finishing(size, 0)
		stacks = append(stacks, convoy.Stack{Units: size.Units, Time: m.StackTime(size), Cost: cost})
	}
	return &convoy.Cluster{Stacks: stacks, Shared: m.largest.Units, Times: m.convoyTimes, Answer: answerTime + fetchTime*m.inLineStoring(), Taken: taken, Tick: tick}
}

// StackTime is the seconds from an in-line stack's leaving until its results are stored, if nothing is in its way.
func (m *Meter) StackTime(size shape.StackSize) float64 {
	return m.stacking(size) + m.record.Relay + m.inLineSealing(size) + m.inLineStoring()
}

// StackSteps divides the time that a stack of so many units has lately taken into its proving and the rest.
func (m *Meter) StackSteps(units int) (proving, finishing float64) {
	size := m.sizes.For(units)
	whole, _ := m.convoyTimes.Of(m.StackTime(size))
	finishing = min(whole, m.inLineSealing(size)+m.inLineStoring())
	return whole - finishing, finishing
}

// ConvoyStored learns how long a convoy's stack took by the clock, against its StackTime when it had been proved.
func (m *Meter) ConvoyStored(seconds, forecast float64) { m.convoyTimes.Add(seconds, forecast) }

// Shown is the fraction of the provers' speeds that the Capacity counts on. A pool that has only had a light load has shown little.
func (p *Pool) Shown() float64 { return min(1, p.Capacity/p.total) }

// Shared is the seconds of the provers' time that a member of a convoy saves, because its narrow tasks run two at a time.
func (f *Forecast) Shared() float64 {
	if !f.Narrow {
		return 0
	}
	return f.leadWork / 2 / f.Pool.Capacity
}

// ForConvoys lists the menu's classes. Class returns the forecast of each.
func (m *Menu) ForConvoys() []convoy.Class {
	if m.forConvoys == nil {
		for _, f := range m.all {
			m.forConvoys = append(m.forConvoys, convoy.Class{
				Rows: f.Rows, Units: f.Units, Lead: f.lead, Busy: f.leadWork/f.Pool.total - f.Shared()*f.Pool.Capacity/f.Pool.total, Cost: f.leadWork / f.Pool.speeds[0],
			})
		}
	}
	return m.forConvoys
}

// Class takes an index into ForConvoys.
func (m *Menu) Class(i int) *Forecast { return m.all[i] }

package workload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A shared stack should take a prover no more than stackShare of the target latency. Two smaller ones cost
// only a seal more, and are proved side by side.
const stackShare = 0.25

// The headway follows the work of the batches that closed in the last busyPeriod, so that it shortens as soon as the load jumps.
const busyPeriod = 5 * time.Second

// stackProvers lists those that may be given a stack. It needs no weights, so any version will do to show that a prover works.
// If all of them are suspended, those are still used.
func (w *Workload) stackProvers() []*fleet.Prover {
	ready := slices.DeleteFunc(slices.Clone(w.fleet.Live()), func(p *fleet.Prover) bool { return len(p.Loaded) == 0 })
	if eligible := slices.DeleteFunc(slices.Clone(ready), func(p *fleet.Prover) bool { return p.Suspended(w.clock.Now) }); len(eligible) > 0 {
		return eligible
	}
	return ready
}

// limitStacks lets members share only the stacks that are quick, and for which most provers have the memory.
func (w *Workload) limitStacks() {
	memory := []int64{0}
	for _, p := range w.stackProvers() {
		memory = append(memory, min(p.SharedMemory(), cmp.Or(p.BatchMemory, p.Memory)))
	}
	slices.Sort(memory)
	inUse := 0
	for _, v := range w.catalog.Versions {
		if v.Queue.Open() > 0 || w.clock.Since(v.Wanted) < w.clock.Target {
			inUse++
		}
	}
	w.meter.SetBusy(w.closed.At(w.clock.Now), w.notBulk.At(w.clock.Now))
	w.meter.LimitStacks(memory[len(memory)/2], stackShare*w.clock.Target.Seconds(), inUse)
}

// Crowded reports whether a batch is live, and has as many requests as all the live ones of half a headway.
func (w *Workload) Crowded(b *Batch) bool {
	return b.Service == service.Live && float64(b.Requests) >= w.live.At(w.clock.Now)*w.meter.Headway().Seconds()/2
}

// Stack returns the assignment of some batches' last joins, which are listed with the most urgent first. The one that has
// had the most attempts stands for them all, so that the provers which have left it out get it no more often than others.
func (w *Workload) Stack(joins []*Task, size shape.StackSize) Assignment {
	lead := slices.MaxFunc(joins, func(a, b *Task) int { return a.setbacks() - b.setbacks() })
	return Assignment{Task: lead, Tasks: joins, Memory: size.Stack.Memory, Size: size}
}

// A Stack is batches that have been proved together, and are sealed and stored as one.
type Stack struct {
	*command.Stack
	Batches []*Batch
	size    shape.StackSize
	rows    int
	// A convoy's stack could leave at ready, and should then have taken forecast seconds. Both are zero for other stacks.
	ready    time.Time
	forecast float64
	// sealed is when the stack's storing began.
	sealed time.Time
}

// Finish stops all work on the members of a stack that has verified, and has the driver seal and store it.
// It returns their batches, but for those that have ended meanwhile.
func (w *Workload) Finish(by *fleet.Prover, members []command.Member, proof []byte) []*Batch {
	stack, units := command.Stack{Proof: proof, Lane: members[0].Batch.Lane}, 0
	s := &Stack{Stack: &stack}
	for place, m := range members {
		units += m.Units
		b := w.InFlight(m.Batch)
		if b == nil {
			continue
		}
		if stack.Due.IsZero() || b.Due.Before(stack.Due) {
			stack.Due = b.Due
		}
		stack.Batches = append(stack.Batches, command.Proved{
			Batch: m.Batch, Pass: m.Pass, Place: place, Took: w.clock.Since(b.closed), Forecast: b.forecast,
			Open: b.closed.Sub(b.Began()), Stacking: w.clock.Since(b.Advanced), Live: b.Service == service.Live,
		})
		s.Batches, s.rows = append(s.Batches, b), s.rows+b.Rows
		w.hashed.add(by, b.LastJoin().key())
		if b.Version.CountProof(b.Rows); b.Service == service.Live {
			b.Version.SetOnTime(w.clock.Now.Before(b.Due))
		}
		w.end(b)
		w.pass(b)
	}
	if len(s.Batches) == 0 {
		return nil
	}
	s.size = w.meter.StackSizes().For(units)
	stack.Units, stack.Taken = s.size.Units, units
	w.meter.Stacked(units)
	w.timeConvoy(s)
	if len(w.Sealing) == 0 {
		w.sealingSince = w.clock.Now
	}
	w.Sealing = append(w.Sealing, s)
	w.out.Emit(command.Finish{Stack: s.Stack})
	return s.Batches
}

// Sealed says that a stack has its seal, which took so many seconds.
func (w *Workload) Sealed(of *command.Stack, seconds float64) {
	s := w.stopSealing(of)
	w.meter.Sealed(s.Lane, s.size, seconds)
	if len(w.Storing) == 0 {
		w.storingSince = w.clock.Now
	}
	s.sealed, w.Storing = w.clock.Now, append(w.Storing, s)
}

// Unsealed gives up a stack, and leaves its requests to new batches.
func (w *Workload) Unsealed(of *command.Stack) { w.giveUp(w.stopSealing(of)) }

// Unstored does the same for one that has its seal. A refusal says nothing of how long storing takes.
func (w *Workload) Unstored(of *command.Stack) {
	s := findStack(w.Storing, of)
	w.giveUp(s)
	w.stopStoring(s)
}

func (w *Workload) giveUp(s *Stack) {
	for _, b := range s.Batches {
		if !b.Trial() {
			b.members.Disband()
		}
		w.out.Emit(command.Drop{Batch: b.Batch})
	}
}

func (w *Workload) stopSealing(of *command.Stack) *Stack {
	s := findStack(w.Sealing, of)
	w.Sealing, w.sealingSince = remove(w.Sealing, s), w.clock.Now
	return s
}

// Stored says that a sealed stack has been stored.
func (w *Workload) Stored(of *command.Stack) {
	s := findStack(w.Storing, of)
	w.meter.ConvoyStored(w.clock.Since(s.ready).Seconds(), s.forecast)
	w.meter.Stored(s.Lane, s.rows, w.clock.Since(s.sealed).Seconds(), w.clock.Since(w.storingSince).Seconds())
	w.stopStoring(s)
}

func (w *Workload) stopStoring(s *Stack) {
	w.Storing, w.storingSince = remove(w.Storing, s), w.clock.Now
}

func findStack(stacks []*Stack, of *command.Stack) *Stack {
	return stacks[slices.IndexFunc(stacks, func(s *Stack) bool { return s.Stack == of })]
}

// WaitsForStoring reports whether a stack is waiting for a sealer or for the stores.
func (w *Workload) WaitsForStoring() bool {
	return len(w.Storing) > w.meter.StoringOverlap() || float64(len(w.Sealing)) > math.Ceil(w.meter.Sealers())
}

// StoringBacklog is how many seconds it will take to seal and store all the batches, proved or not. The sealers make several
// seals at once, and the stores commit several stacks at once, each in a few syncs whatever their size.
func (w *Workload) StoringBacklog() float64 {
	// A seal or a commit that is overdue may well take as long again.
	var storing, sealing, coming float64
	for i, s := range w.Storing {
		if usual := w.meter.Storing(s.rows); i == 0 {
			storing += math.Abs(usual - w.clock.Since(w.storingSince).Seconds())
		} else {
			storing += w.meter.StoreEvery(s.rows)
		}
	}
	for _, s := range w.Sealing {
		storing, sealing = storing+w.meter.StoreEvery(s.rows), sealing+w.meter.SealEvery(s.size)
	}
	if len(w.Sealing) > 0 {
		sealing += max(0, w.clock.Since(w.sealingSince).Seconds()-w.meter.Sealing(w.Sealing[0].size))
	}
	for _, b := range w.Batches {
		if !b.Passed {
			coming += b.storing
		}
	}
	return max(storing, sealing) + coming
}

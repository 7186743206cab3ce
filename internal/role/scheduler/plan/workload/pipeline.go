package workload

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A live batch has no time for a keeper. It may still run the model only once, in a pipeline. Each slice's prover runs that slice's layers
// in its turn, and keeps their witness until the last leg has given the outputs. Then the slices are proved side by side.
//
// A leg is never tried twice. If it is late, lost or fails, the pipeline ends, and the chunks are run as in any batch.

// planPipeline gives a new batch its legs, if they save a greater share of its work than they take of its requests' wait, and
// little work is ahead of the batch, which would still be on time in a crowded cluster.
func (w *Workload) planPipeline(b *Batch, f *capacity.Forecast) {
	v, c := b.Version, b.Class
	isRisky := w.fleet.LiedLately(w.clock.Now) || w.clock.Now.Before(w.pipelinesFrom)
	isBackedUp := v.Queue.Len() > b.Requests // as a flood starts, before the cluster's load shows it
	if b.Service != service.Live || b.Whole || isRisky || isBackedUp || !v.Shape.WorthKeeping(c) {
		return
	}
	run, message := v.Rates.Work(shape.Run, shape.Load{Rows: c.Run.CoreSeconds}), v.Rates.Work(shape.Run, shape.Load{Fixed: shape.Messages})
	sideBySide := func(tasks int) float64 { return float64(max(1, min(tasks, len(v.Eligible)))) }
	// Without a pipeline, the chunks are run side by side, and then the slices make their witnesses side by side.
	spared := run/sideBySide(len(b.Chunks)) + shape.WitnessFactor*run/sideBySide(b.Slices) + message
	delay := (shape.WitnessFactor*run + float64(b.Slices)*message - spared) / v.FastSpeed
	isMostlyMessages := run < float64(b.Slices)*message
	isWorthIt := !isMostlyMessages && delay/b.Due.Sub(b.Oldest).Seconds() <= run/f.Work
	hasTime := b.Before <= f.Makespan/2 && b.Before+f.Latency()+delay <= b.Due.Sub(w.clock.Now).Seconds()
	if !isWorthIt || !hasTime {
		return
	}
	for _, slice := range c.Cut.InTurn {
		load, memory := c.Leg(slice)
		b.legs = append(b.legs, &Task{Task: dispute.LegOf(slice, len(b.Chunks)), Batch: b, Memory: memory, load: load})
	}
	b.keepUntil = w.clock.Now.Add(clock.Duration(b.Before + max(delay, 0) + f.Makespan/2))
}

// NextLeg returns the leg that the batch waits for, or nil if the batch is not being pipelined.
func (b *Batch) NextLeg() *Task {
	if next := b.Ledger.LegsDone(); next < len(b.legs) {
		return b.legs[next]
	}
	return nil
}

// EndPipeline leaves the forward pass to the chunks' runs. No batch is pipelined for a while, so that a prover which spoils every leg costs little.
func (w *Workload) EndPipeline(b *Batch) {
	w.CancelAll(b.NextLeg())
	b.legs, b.keepUntil, w.pipelinesFrom = nil, time.Time{}, w.clock.Now.Add(w.clock.Target)
}

// Awaiting is the seconds of work that a leg's prover would have before that leg's slice: the slices of the batch's earlier legs that it ran.
func (t *Task) Awaiting(prover *fleet.Prover) (work float64) {
	if _, isLeg := t.Leg(); !isLeg {
		return 0
	}
	for _, leg := range t.Batch.legs[:t.Batch.Ledger.LegsDone()] {
		if _, author := t.Batch.Ledger.Answer(leg.Task); author == prover.Name {
			slice, _ := leg.Leg()
			work += t.Batch.Nodes[slice].Work()
		}
	}
	return work
}

// legHolders lists the live provers whose legs made what a slice reads of a chunk.
func (w *Workload) legHolders(b *Batch, chunk, slice int) (holders []duty.Holder) {
	for _, name := range b.Ledger.LegsOf(chunk, b.Class.Cut.Nodes[slice].Reads) {
		if prover := w.fleet.Prover(name); prover.Alive() && !prover.Suspected() {
			holders = append(holders, duty.Holder{Name: name, Addr: prover.Addr})
		}
	}
	return holders
}

// Leg returns the slice whose leg the task is. It returns 0 and false for any other task.
func (t *Task) Leg() (slice int, isLeg bool) { return t.Batch.Leg(t.Task) }

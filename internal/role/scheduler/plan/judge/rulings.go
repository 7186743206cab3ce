package judge

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// enforce carries out the rulings of a batch's ledger.
func (j *Judge) enforce(b *workload.Batch) {
	for _, r := range b.Ledger.Rulings() {
		switch t := b.Task(r.Task); r.Action {
		case dispute.Cancel:
			j.work.CancelAll(t)
		case dispute.Referee:
			j.out.Emit(command.Referee{Batch: b.Batch, Chunk: t.Index})
		case dispute.Arbitrate:
			j.out.Emit(command.Arbitrate{Batch: b.Batch, Tensors: r.Tensors, Ledger: b.Ledger})
		case dispute.Verify:
			j.out.Emit(command.Check{Batch: b.Batch, Pass: b.Ledger.Pass(), Node: t.Index, Answer: t.Answer()})
		default:
			j.enforceBlame(b.Batch, r)
		}
	}
}

// enforceBlame carries out a ruling if it blames a prover, and that prover has not been forgotten.
func (j *Judge) enforceBlame(b *command.Batch, r dispute.Ruling) {
	prover, task := j.fleet.Prover(r.Prover), b.TaskName(r.Task)
	if prover == nil {
		return
	}
	switch r.Action {
	case dispute.BlameProof:
		j.blame(prover, fleet.BadProof, task, r.Why)
	case dispute.BlameSlice:
		j.fleet.RecordLie(j.clock.Now)
		j.blame(prover, fleet.BadSlice, task, r.Why)
	case dispute.BlameRun:
		prover.SetProven(false)
		j.fleet.RecordLie(j.clock.Now)
		j.blame(prover, fleet.BadRun, task, r.Why)
	}
}

// blame is for what a prover has certainly done wrong.
func (j *Judge) blame(prover *fleet.Prover, penalty fleet.Penalty, task, why string) {
	j.out.Emit(command.Incident{Prover: prover.Name, What: command.Cheated, Detail: task + ": " + why})
	for _, b := range j.work.Batches {
		b.Ledger.Distrust(prover.Name)
		j.enforce(b)
	}
	if ban := prover.Penalize(j.clock.Now, penalty); ban > 0 {
		for _, a := range j.work.Ordered(prover) {
			j.work.Abandon(a)
		}
		j.out.Emit(command.Incident{Prover: prover.Name, What: command.Banned, Detail: fmt.Sprint("for ", ban)})
		j.work.Refresh()
	}
}

// miss is for a task that a prover did not deliver, which may be no fault of its own.
func (j *Judge) miss(prover *fleet.Prover) {
	if rest := prover.Miss(j.clock.Now); rest > 0 {
		j.out.Emit(command.Incident{Prover: prover.Name, What: command.Rested, Detail: fmt.Sprint("for ", rest)})
		j.work.Refresh()
		for _, a := range j.work.Ordered(prover) {
			if !slices.Contains(j.work.Eligible(a.Task), prover) {
				j.work.Abandon(a)
			}
		}
	}
}

// WantsCheck reports whether a second prover should run a chunk. The slices don't wait for it. A false pass that
// is found only by its slices costs the whole batch, and a check costs a few percent. So a chunk is checked
// whenever there is any reason to suspect it.
func (j *Judge) WantsCheck(run *workload.Task) bool {
	l := run.Batch.Ledger
	isNew := func(prover string) bool { return !j.fleet.Prover(prover).Proven }
	return l.Unconfirmed(run.Index) && (l.Disputed() || j.fleet.LiedLately(j.clock.Now) || slices.ContainsFunc(l.Runners(run.Index), isNew))
}

// ReferUncheckable sends the referee each disputed chunk that no prover can check.
func (j *Judge) ReferUncheckable() {
	for _, b := range j.work.Batches {
		if !b.Ledger.Disputed() {
			continue
		}
		for _, t := range b.Runs {
			suits := func(prover *fleet.Prover) bool { return t.Suits(j.clock.Now, prover) }
			if j.WantsCheck(t) && len(t.Attempts) == 0 && !slices.ContainsFunc(b.Version.Eligible, suits) {
				b.Ledger.Refer(t.Index)
			}
		}
		j.enforce(b)
	}
}

// Refereed takes the true answer for one of a batch's chunks.
func (j *Judge) Refereed(b *workload.Batch, chunk int, truth *dispute.Answer) {
	restarted := b.Ledger.Refereed(chunk, truth)
	j.enforce(b)
	if restarted {
		b.Restart()
	}
}

// Arbitrated takes what the scheduler has computed of a batch. If that has ended, only the blame is left to give.
func (j *Judge) Arbitrated(c command.Arbitrate, v dispute.Verdict) {
	restarted := c.Ledger.Arbitrated(v)
	b := j.work.InFlight(c.Batch)
	if b == nil {
		for _, r := range c.Ledger.Rulings() {
			j.enforceBlame(c.Batch, r)
		}
		return
	}
	j.enforce(b)
	if restarted {
		b.Restart()
	}
}

// Checked takes the verdict on an answer that had been passed on unchecked. It has verified if why is empty.
func (j *Judge) Checked(b *workload.Batch, c command.Check, why string) {
	b.Ledger.Verified(c.Node, c.Answer, why)
	j.enforce(b)
}

package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// A slice that comes in less than minPlausibleTimeRatio of the usual time is verified whoever
// sent it. Junk takes no time, and would be measured as if it were work.
const minPlausibleTimeRatio = 0.25

// A judge takes the provers' answers. It records them in their batch's ledger, carries out the ledger's
// rulings, and tells the meter and the fleet how each prover did. It starts no task.
type judge struct {
	*frame
	fleet    *fleet.Fleet
	meter    *capacity.Meter
	storing  *storing
	work     *workload
	examiner *examiner

	// Until waryUntil every forward pass is done twice.
	waryUntil time.Time
}

func (j *judge) trusts(a *Attempt) bool {
	return a.Kind == shape.Slice && !a.Batch.Trial() && !a.task.batch.ledger.Disputed() && a.prover.Trusted() &&
		a.delivered.Sub(a.started).Seconds() >= minPlausibleTimeRatio*j.work.expected(a)
}

func (j *judge) answered(a *Attempt, answer *dispute.Answer) {
	t, b := a.task, a.task.batch
	if t.Kind != shape.Run && !b.ledger.FitsChildren(t.Index, answer) {
		const why = "it joined other proofs than it was given"
		j.blame(a.prover, fleet.BadSlice, t, why)
		j.setBack(a, why)
		return
	}
	j.measure(a)
	a.prover.Commend()
	j.work.cancelAll(t)
	t.keepers = nil
	if t.Kind == shape.Slice {
		j.noteRecomputed(a, answer.Recomputed)
		if !answer.Unchecked {
			a.prover.NoteVerified()
		}
	}
	if t.Kind == shape.Run {
		b.ledger.Ran(t.Index, a.prover.Name, answer)
	} else {
		// The prover may have been caught elsewhere while this answer was being read.
		b.ledger.Proved(t.Index, a.prover.Name, answer, a.prover.Trusted())
	}
	j.enforce(b)
	if t.Kind == shape.Root {
		j.proved(b, answer)
	}
}

// measure learns from a task's first good answer, and from the attempts that it overtook.
func (j *judge) measure(a *Attempt) {
	costs := &a.task.batch.version.costs
	for _, loser := range slices.Clone(a.task.attempts) {
		if loser.job.Late && loser.delivered.IsZero() && loser.started.Before(a.started) {
			j.overtake(loser)
		}
	}
	if a.atypical {
		return
	}
	if a.Kind != shape.Run {
		j.meter.Relayed(j.age(a.delivered))
	}
	j.meter.Finished(costs, a.timing(a.delivered))
	a.task.batch.version.rates = costs.Rates()
}

// noteRecomputed makes a prover a holder of the chunks that it had to run itself.
func (j *judge) noteRecomputed(a *Attempt, chunks []int) {
	for chunk, holders := range a.Holders {
		if slices.Contains(chunks, chunk) && a.task.batch.ledger.AddHolder(chunk, a.prover.Name) {
			for _, h := range holders {
				j.fleet.Prover(h.Name).Complain(j.now, a.prover.Name)
			}
		}
	}
}

func (j *judge) rejected(a *Attempt, why string, wanted bool) {
	j.blame(a.prover, fleet.BadProof, a.task, why)
	if wanted {
		j.setBack(a, why)
	}
}

func (j *judge) failed(a *Attempt, why string) {
	b := a.task.batch
	j.emit(Incident{a.prover.Name, Failed, fmt.Sprintf("%v: %s", a.task, why)})
	// A join that was given a false proof can only fail, so that is not its prover's fault.
	if a.Kind == shape.Run || !b.ledger.VerifyChildren(a.Index) {
		j.miss(a.prover)
	}
	j.enforce(b)
	j.setBack(a, why)
}

func (j *judge) disputed(a *Attempt, chunk int) {
	a.task.retry = j.now.Add(500 * time.Millisecond) // for the referee to rule
	a.task.batch.ledger.Contest(a.Task, a.prover.Name, chunk)
	j.enforce(a.task.batch)
}

// setBack has a task tried again, elsewhere if possible. No number of failures fails a request, only its deadline
// does. Otherwise bad provers could fail requests at will.
func (j *judge) setBack(a *Attempt, why string) {
	t := a.task
	t.batch.ledger.Exclude(t.Task, a.prover.Name)
	t.failures++
	if t.failures >= 3 {
		t.retry = j.now.Add(min(time.Duration(t.failures)*50*time.Millisecond, 2*time.Second))
	}
	if t.batch.Trial() && j.examiner.hopeless(t) {
		j.examiner.endTrial(t.batch.version, fmt.Sprintf("%v: %s", t, why))
	}
}

// overtake notes that a late attempt is given up. Its prover has missed it only if it was much slower than usual.
func (j *judge) overtake(a *Attempt) {
	if a.Resume {
		for _, b := range j.work.batches {
			b.forgetKept(a.prover)
		}
	}
	service, expected := a.job.Service(j.now), j.work.expected(a)
	if service > expected {
		j.meter.Overtaken(&a.task.batch.version.costs, a.timing(j.now))
	}
	if service > 2*expected+capacity.LateSlack {
		j.miss(a.prover)
	}
}

func (j *judge) proved(b *batch, root *dispute.Answer) {
	for chunk := range b.runs {
		for _, name := range b.ledger.Holders(chunk) {
			j.fleet.Prover(name).Proven = true
		}
	}
	j.emit(Finish{b.Batch, b.ledger.Pass(), root.Data, j.now.Sub(b.closed), b.forecast})
	j.storing.begin(j.now, b.Batch)
	j.work.end(b)
	b.version.costs.Proved, b.version.largest = true, max(b.version.largest, b.Rows)
	if b.Trial() {
		j.examiner.trialProved(b.version)
	} else {
		j.emit(Measured{b.Model, b.version.costs})
	}
}

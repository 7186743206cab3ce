package judge

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// stacked takes a stack that has verified. The batches that it holds are proved. For each of the others
// it is a join that has failed, whatever its prover gives as the reason.
func (j *Judge) stacked(a *workload.Attempt, r command.Result) {
	var held []command.Member
	var left []*workload.Task
	for i, m := range a.Order.Members {
		if r.Held[i] {
			held = append(held, m)
		} else if k := slices.IndexFunc(a.Tasks, func(t *workload.Task) bool { return t.Batch.Batch == m.Batch }); k >= 0 {
			left = append(left, a.Tasks[k])
		}
	}
	// A prover that leaves members out must not seem quick, or reliable.
	if len(held) == len(a.Order.Members) {
		j.measure(a)
		a.Prover.RecordSuccess()
	}
	for _, b := range j.work.Finish(a.Prover, held, r.Answer.Data) {
		j.proved(b)
	}
	if len(left) > 0 {
		j.failed(a, left, fmt.Sprint("it was left out of its stack: ", r.Failure))
	}
}

func (j *Judge) proved(b *workload.Batch) {
	for chunk := range b.Runs {
		for _, name := range b.Ledger.Vouchers(chunk) {
			j.fleet.Prover(name).SetProven(true)
		}
	}
	b.Version.SetProved()
	if b.Trial() {
		j.trials.Proved(b.Version)
	} else {
		j.out.Emit(command.Measured{Model: b.Version.Model, Costs: b.Version.Costs})
	}
}

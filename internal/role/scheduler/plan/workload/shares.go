package workload

import "github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"

// requestSeconds is about the core-seconds that the gateways, the scheduler and the stores spend on each request.
const requestSeconds = 0.0003

// weight is the batch's predicted core-seconds.
func (b *Batch) weight() float64 { return b.Class.CoreSeconds() + requestSeconds*float64(b.Requests) }

// Shares returns the fraction that each batch of a stack has of all the work which has been done for batches with no seal yet.
// The stack must be one of Sealing.
func (w *Workload) Shares(of *command.Stack) (shares []float64) {
	var done float64
	for _, b := range w.Batches {
		done += b.weight() * (1 - b.fraction)
	}
	for _, s := range w.Sealing {
		for _, b := range s.Batches {
			done += b.weight()
		}
	}
	for _, b := range findStack(w.Sealing, of).Batches {
		shares = append(shares, b.weight()/done)
	}
	return shares
}

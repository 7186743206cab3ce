// Package command is the plain data that passes between the planner and its driver: the commands, the batches and
// attempts that they name, and the outbox in which they wait.
//
// It promises that a batch or an attempt never changes, so the driver may read one without the planner's lock.
// It may import shape, queue, capacity, dispute, duty and service.
package command

import (
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Command is something for the driver to do, or to report. None needs to be
// finished before the next event.
type Command interface{ command() }

// Open says to draw a new batch's seed.
type Open struct {
	Batch *Batch
	// Record says to keep the batch in the storage too, so that the next scheduler can go on with it.
	Record bool
}

// Wake says that a prover's Orders have changed.
type Wake struct{ Prover string }

// Referee says to have a sealer run one chunk of a forward pass,
// and to call Refereed with the answer.
type Referee struct {
	Batch *Batch
	Chunk int
}

// Arbitrate says to have a sealer run a whole batch and commit to some of its tensors,
// and to call Arbitrated. If the batch has ended meanwhile, that only finds who cheated, and may be left out.
type Arbitrate struct {
	Batch   *Batch
	Tensors []int
	Ledger  *dispute.Ledger
}

// Check says to verify a slice's Unchecked answer after all, and to call Checked.
type Check struct {
	Batch  *Batch
	Pass   *dispute.Pass
	Node   int
	Answer *dispute.Answer
}

// Finish says that a stack has verified, and to have it sealed and stored. The planner keeps its
// requests open until it hears that they are decided.
type Finish struct{ Stack *Stack }

// Drop says that a batch has been given up.
type Drop struct {
	Batch *Batch
	// Requeued says that its requests are still open, and will be in other batches.
	Requeued bool
}

// Expire says to fail requests that have had their time, or whose job has been cancelled.
type Expire struct {
	Keys      []queue.Key
	Cancelled bool
}

// Feed says to load about so many more of a job's lines, give them to Accept, and call Fed, even if none could be loaded.
type Feed struct {
	Job   queue.Key
	Lines int
}

// Unload says to let go of some lines. They stay open, and count as their jobs' Unloaded again.
type Unload struct{ Keys []queue.Key }

// Measured says to save a version's costs for the next scheduler.
type Measured struct {
	Model shape.Digest
	Costs capacity.Costs
}

// Tried ends a version's trial. Failure is empty if the version can be proved.
type Tried struct {
	Model   shape.Digest
	Costs   capacity.Costs
	Failure string
}

// Forget says that the planner no longer knows a version.
type Forget struct{ Model shape.Digest }

// A Refusal says why every request for a version is answered busy, however idle the provers are.
// As a command it reports that this has begun. No decision depends on it.
type Refusal struct {
	Model shape.Digest
	Why   string
}

// Incident reports something that a prover did or suffered.
type Incident struct {
	Prover string
	What   Event
	Detail string
}

// An Event is a kind of Incident.
type Event string

const (
	Joined    Event = "joined"
	Left      Event = "left"
	Straggled Event = "straggled" // one of its tasks is late
	Failed    Event = "failed"    // it gave up on a task
	Cheated   Event = "cheated"
	Banned    Event = "banned"
	Rested    Event = "rested" // it gets no work for a while, having delivered none
)

func (Open) command()      {}
func (Wake) command()      {}
func (Check) command()     {}
func (Arbitrate) command() {}
func (Referee) command()   {}
func (Finish) command()    {}
func (Drop) command()      {}
func (Expire) command()    {}
func (Unload) command()    {}
func (Feed) command()      {}
func (Measured) command()  {}
func (Tried) command()     {}
func (Forget) command()    {}
func (Refusal) command()   {}
func (Incident) command()  {}

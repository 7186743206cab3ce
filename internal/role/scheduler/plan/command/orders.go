package command

import (
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Batch is requests that are proved together. It never changes.
type Batch struct {
	ID           string
	Model        shape.Digest
	Rows, Slices int
	// Cut is its cut's Number.
	Cut int
	// Members are in the order of their acceptance. A trial has none: the driver makes up
	// as many claims as Requests says.
	Members  []queue.Key
	Requests int
	Chunks   []shape.Chunk
	// Lane is the lane of all its members. A trial's lane is Ordinary.
	Lane service.Lane
	// Whole says that it has one chunk, whose prover should keep the slices' witnesses.
	Whole bool
	// Contents is the driver's, which sets it as soon as it hears of the batch. A stack may need it after the batch has ended.
	Contents any
}

// Trial reports whether the batch is one of made-up claims.
func (b *Batch) Trial() bool { return len(b.Members) == 0 }

// Leg returns the slice whose leg of a pipeline a task is. It returns 0 and false for any other task.
func (b *Batch) Leg(t shape.Task) (slice int, isLeg bool) {
	if t.Kind != shape.Run || t.Index < len(b.Chunks) {
		return 0, false
	}
	return t.Index - len(b.Chunks), true
}

// TaskName names one of the batch's tasks for the log.
func (b *Batch) TaskName(t shape.Task) string {
	if slice, isLeg := b.Leg(t); isLeg {
		return fmt.Sprintf("leg %d of batch %s", slice, b.ID)
	}
	return fmt.Sprintf("%v of batch %s", t, b.ID)
}

// Orders are all that a prover should be doing. They are sent whole every time,
// so a lost message needs no repair.
type Orders struct {
	// Revision grows when there is news.
	Revision uint64
	Load     []shape.Digest
	Placed   bool // whether Load has been decided
	// Stay asks a draining prover not to exit yet.
	Stay bool
	// Batches are those that have closed and are not proved.
	Batches []string
	// Finishing are the batches that are being sealed or stored. A new scheduler would need their proofs again.
	Finishing []string
	Attempts  []*Attempt
	// Yielding are those of them, by ID, that should pause while others need the cores.
	Yielding map[uint64]bool
}

// An Attempt is one task as assigned to one prover. It never changes.
type Attempt struct {
	ID     uint64
	Prover string
	Batch  *Batch
	shape.Task
	Memory int64
	// Resume says that the prover may answer with what it kept.
	Resume bool
	// Narrow says that the task needs only half the cores of a usual one.
	Narrow bool
	// MaxGap, unless it is zero, is how long the task may compute with no progress before its prover reports it as stalled.
	MaxGap time.Duration
	// Pass is nil for a chunk's run or a stack, and for a leg has what the earlier legs gave. Holders, for a slice or a leg, says who has each chunk's
	// boundaries. Children are the proofs to be joined.
	Pass     *dispute.Pass
	Holders  [][]duty.Holder
	Children [][]byte
	// Members, for a stack, are the batches whose last joins it proves. Batch is one of them, and only names it.
	Members []Member
}

// A Member is a batch whose last join is to be proved in a stack, for the outputs of Pass.
type Member struct {
	Batch    *Batch
	Pass     *dispute.Pass
	Children [][]byte
	Units    int
}

// A Stack is one that has verified. It never changes.
type Stack struct {
	Proof []byte
	// Batches are those of its members that are still wanted, and Due is the first of their places in the order of proving.
	Batches []Proved
	Due     time.Time
	// Lane is the lane of all its batches.
	Lane service.Lane
	// Its members have Taken so many of its Units.
	Units, Taken int
}

// Requests counts the requests that wait for the stack.
func (s *Stack) Requests() (n int) {
	for _, b := range s.Batches {
		n += len(b.Batch.Members)
	}
	return n
}

// Proved is a batch that a stack holds, for the outputs of Pass.
type Proved struct {
	Batch *Batch
	Pass  *dispute.Pass
	// Place counts the stack's members before it.
	Place int
	// Took is the time since the batch closed, and Forecast what was expected then.
	// A recovered batch counts from its recovery, and has no forecast.
	Took, Forecast time.Duration
	// Open is how long its first request had waited when it closed, and Stacking the part of Took since it was ready for a stack.
	Open, Stacking time.Duration
	Live           bool
}

// A Result is what came of an attempt, once the driver has checked it. One field is set,
// but for a stack that has verified: that has its Answer, Held, and a Failure if any member is left out.
type Result struct {
	// Answer has passed its checks.
	Answer *dispute.Answer
	// Held says which of the attempt's Members are in the stack.
	Held []bool
	// Invalid says how the answer was malformed, or why its proof did not verify for the attempt's statement.
	Invalid string
	// Failure says why the prover gave up.
	Failure string
	// Disputed is a chunk that a slice's prover ran itself, having failed to fetch its boundaries, and
	// for which it got others than the pass names.
	Disputed *int
}

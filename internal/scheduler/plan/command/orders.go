package command

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// A Batch is requests that are proved together. It never changes.
type Batch struct {
	ID           string
	Model        shape.Digest
	Rows, Slices int
	// Members are in the order of their acceptance. A trial has none: the driver makes up
	// as many claims as Requests says.
	Members  []queue.Key
	Requests int
	Chunks   []shape.Chunk
}

// Trial reports whether the batch is one of made-up claims.
func (b *Batch) Trial() bool { return len(b.Members) == 0 }

// TaskName names one of the batch's tasks for the log.
func (b *Batch) TaskName(t shape.Task) string { return fmt.Sprintf("%v of batch %s", t, b.ID) }

// Orders are all that a prover should be doing. They are sent whole every time,
// so a lost message needs no repair.
type Orders struct {
	// Revision grows when there is news.
	Revision uint64
	Load     []shape.Digest
	// Batches are those that have closed and are not proved. What is kept for any other may go.
	Batches  []string
	Attempts []*Attempt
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
	// Pass is nil for a run. Holders, for a slice, says who has each chunk's
	// boundaries. Children are the proofs to be joined.
	Pass     *dispute.Pass
	Holders  [][]duty.Holder
	Children [][]byte
}

// A Result is what came of an attempt, once the driver has checked it. Exactly one field is set.
type Result struct {
	// Answer has passed its checks.
	Answer *dispute.Answer
	// Invalid says how the answer was malformed, or why its proof did not verify for the attempt's statement.
	Invalid string
	// Failure says why the prover gave up.
	Failure string
	// Disputed is a chunk that a slice's prover ran itself, having failed to fetch its boundaries, and
	// for which it got others than the pass names.
	Disputed *int
}

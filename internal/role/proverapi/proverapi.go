// Package proverapi is what provers say to the scheduler and to each other.
//
// It promises that a prover makes every call to the scheduler, so it can join from anywhere and needs nothing of
// the stores. The package holds the messages and their limits, and may import rpc, cluster, duty, proof and model.
package proverapi

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

var provers, workers = []cluster.Role{cluster.Prover}, []cluster.Role{cluster.Prover, cluster.Sealer}

// The calls that the scheduler answers.
var (
	PollCall   = rpc.Method[Poll, Orders]{Path: "/scheduler/poll", Callers: provers, MaxRequest: 128 << 10, MaxReply: 1<<20 + 2*MaxWithOrders}
	InputCall  = rpc.Method[Ref, Input]{Path: "/scheduler/input", Callers: provers, MaxRequest: 256, MaxReply: maxInput}
	ClaimsCall = rpc.Method[ChunkRef, [][]byte]{Path: "/scheduler/claims", Callers: provers, MaxRequest: 256, MaxReply: maxInput}
	FileCall   = rpc.Method[FileRef, FilePiece]{Path: "/scheduler/file", Callers: workers, MaxRequest: 256, MaxReply: PieceSize + 256}
	MemoCall   = rpc.Method[Memo, None]{Path: "/scheduler/memo", Callers: provers, MaxRequest: PieceSize + 256}
	// ResultCall must be made through ResultOf.
	ResultCall = rpc.Method[Result, None]{Path: "/scheduler/result", Callers: provers, MaxRequest: 16 << 20}
)

// BoundaryCall fetches one tensor of one chunk from the prover that ran it.
var BoundaryCall = rpc.Method[BoundaryRef, []byte]{Path: "/prover/boundary", Callers: provers, MaxRequest: 256}

const (
	// PollTime is the longest that the scheduler holds a poll while it has no news.
	PollTime = time.Second
	// MaxBulkCalls is how many calls besides polls a prover may have open at the scheduler. InLineCalls of them are kept for in-line tasks.
	MaxBulkCalls, InLineCalls = 8, 4
	// MaxKept bounds Poll.Kept, and the batches in Poll.KeptStacks.
	MaxKept = 1000
	// MaxSuspects bounds Orders.Suspects.
	MaxSuspects = 64
	// MaxBroken bounds Offer.Broken.
	MaxBroken = 16
	// MaxWithOrders is about the most bytes of inputs that come with one poll's orders.
	MaxWithOrders = 512 << 10

	PieceSize = 1 << 20
	maxInput  = 512 << 20
)

// ErrNameTaken refuses a poll while another process is polling with the same certificate.
var ErrNameTaken = &rpc.Error{Code: "name-taken", Message: "another prover with this certificate is running"}

// A Poll is a heartbeat, and waits for orders newer than those it names.
type Poll struct {
	Offer duty.Offer
	// Kept are the tasks that the prover has done, or is doing, for an earlier scheduler.
	Kept []duty.TaskID
	// KeptStacks are the stacks that the prover has made, or is making, for an earlier scheduler. Each lists its members' batches.
	KeptStacks [][]string `cbor:",omitempty"`
	Term       int64
	Revision   uint64
	Leaving    bool
	// Brief says that it has no Offer, and is no heartbeat. An offer lists hundreds of versions, and orders change with every task.
	Brief bool
	// AtOnce says that the poll follows the last one's answer with no pause, so that the scheduler can time the round trip.
	AtOnce bool `cbor:",omitempty"`
	// Spent is what the prover's process has spent since its last poll.
	Spent Spending
	// Stalled are the attempts of that Term which have stopped making progress.
	Stalled []uint64 `cbor:",omitempty"`
}

// Spending is a prover's own word on its costs. Nobody has a list of the replicas' addresses, and a replica may be gone
// before its metrics are read, so the scheduler adds these up for its own metrics and the tenants' bills. No decision depends on them.
type Spending struct {
	CPU       time.Duration
	BytesSent int64
}

// Orders are all that a prover should be doing: see command.Orders.
type Orders struct {
	Term      int64
	Revision  uint64
	Load      []duty.Digest
	Placed    bool // whether Load has been decided
	Batches   []string
	Finishing []string `cbor:",omitempty"`
	Tasks     []Order
	// Stay asks a draining prover not to exit yet, even if it has no task.
	Stay bool `cbor:",omitempty"`
	// Suspects are the provers that have stopped polling.
	Suspects []string `cbor:",omitempty"`
}

// An Order is one attempt at a task.
type Order struct {
	Attempt uint64
	Model   duty.Digest
	Task    duty.TaskID
	Memory  int64
	// Resume says to answer with what was kept from an earlier term, if it fits.
	Resume bool
	// Stack says that it is for several batches' last joins. Model and Task then only name one of those.
	Stack bool
	// Members are a stack's batches, in order.
	Members []string `cbor:",omitempty"`
	// Lane is the lane of the task's batch, or of all the members of a stack.
	Lane service.Lane `cbor:",omitempty"`
	// Yields says to pause it while others need the cores. That ends when its batch is nearly due.
	Yields bool
	// Input, unless it is nil, spares the prover its InputCall. It is sent once.
	Input *Input `cbor:",omitempty"`
	// Narrow says that the task needs only half the cores of a usual one.
	Narrow bool `cbor:",omitempty"`
	// MaxGap, unless it is zero, is how long the task may compute with no progress before its prover reports it as stalled.
	MaxGap time.Duration `cbor:",omitempty"`
}

// A Ref names an attempt.
type Ref struct {
	Term    int64
	Attempt uint64
}

// An Input is the data that a task needs. Which fields are set depends on its kind.
type Input struct {
	// Claims, for a run, are its rows' codes.
	Claims [][]byte
	// Task is the statement of any other kind but a stack. For a run it names only the cut.
	Task proof.Task
	// Sources, for a slice, are the chunks of the forward pass. That ran the requests in the order of their
	// acceptance, and then one row of padding. Row i of the batch is row Order[i] of the forward pass.
	// A run has an Order too if it is of a whole batch, whose witnesses its prover should keep.
	// A run that has Sources is a leg of a pipeline: it runs the layers of Task's slice on all the rows. Only the first leg has Claims.
	Sources []Source
	Order   []int
	// Rows are for the ends.
	Rows []proof.Row
	// Members are for a stack. Children are the proofs to be joined, member after member.
	Members  []Member
	Children [][]byte
}

// A Member is one of a stack's batches, whose last join has so many Children.
type Member struct {
	Model                  duty.Digest
	Rows, Slices, Children int
	BatchRoot              duty.Digest
}

// Detach and Attach let package rpc pass on the proofs without copying them.
func (in *Input) Detach() (any, [][]byte) {
	rest := *in
	rest.Children = nil
	return rest, in.Children
}

func (in *Input) Attach(blobs [][]byte) { in.Children = blobs }

// A Source says where a slice finds one chunk's rows of the tensors that it reads.
type Source struct {
	Rows    int
	Hashes  map[model.TensorID]duty.Digest
	Holders []duty.Holder
}

// A Result is an attempt's answer, or else has an Error or a Dispute.
type Result struct {
	// Data is a proof, or a run's outputs, row after row.
	Data []byte
	// Hashes, for a run, are those of its tensors, in the order of their IDs. A leg has them chunk after chunk.
	Hashes []byte
	// Witnesses, for a run, is how many of the first slices' witnesses its prover has kept.
	Witnesses int
	// HadMemo says that the prover did not have to hash the task's key.
	HadMemo bool
	// Recomputed lists the chunks that a slice's prover had to run itself.
	Recomputed []byte
	// Dispute names one that then came out differently, or one that a leg could not fetch.
	Dispute *int
	// LeftOut says why a stack lacks some of its members.
	LeftOut string
	Error   string
}

// Detach and Attach are as Input's.
func (r *Result) Detach() (any, [][]byte) {
	rest := *r
	rest.Data = nil
	return rest, [][]byte{r.Data}
}

func (r *Result) Attach(blobs [][]byte) {
	if len(blobs) == 1 {
		r.Data = blobs[0]
	}
}

// RefFormat is the query that names the attempt of a result or an input.
const RefFormat = "term=%d&attempt=%d"

// ResultOf names the attempt in the call's URL, so that the scheduler can drop a
// result that it doesn't want without reading it.
func ResultOf(ref Ref) rpc.Method[Result, None] { return naming(ref, ResultCall) }

// InputOf is InputCall with the attempt in its URL, so that the scheduler knows the call's lane before it reads the call.
func InputOf(ref Ref) rpc.Method[Ref, Input] { return naming(ref, InputCall) }

func naming[Request, Reply any](ref Ref, call rpc.Method[Request, Reply]) rpc.Method[Request, Reply] {
	call.Path += "?" + fmt.Sprintf(RefFormat, ref.Term, ref.Attempt)
	return call
}

// RunResult is the answer to a run.
func RunResult(tensors map[model.TensorID]*model.Matrix, outputs [][]byte) (*Result, map[model.TensorID]duty.Digest) {
	r, hashes := &Result{Data: slices.Concat(outputs...)}, map[model.TensorID]duty.Digest{}
	for _, id := range slices.Sorted(maps.Keys(tensors)) {
		sum := hash.SHA256(tensors[id].Codes)
		r.Hashes, hashes[id] = append(r.Hashes, sum[:]...), sum
	}
	return r, hashes
}

// A ChunkRef asks for the claims of a chunk whose boundaries are lost. Only a
// prover with an attempt in the batch may.
type ChunkRef struct {
	Ref   Ref
	Chunk int
}

// A FileRef asks for a piece of a version's compiled model, or of the memo of a task's key, or else of its manifest.
// A memo that the scheduler lacks is empty.
type FileRef struct {
	Model    duty.Digest
	Compiled bool
	MemoOf   *proof.Task
	Offset   int
	// Length, unless it is 0, is the most bytes that are wanted.
	Length int `cbor:",omitempty"`
}

// A Memo is that of a task's key, which its sender has hashed: see proof.Key.
type Memo struct {
	Model duty.Digest
	Of    proof.Task
	Data  []byte
}

// A FilePiece is up to PieceSize bytes of a file of the given size.
type FilePiece struct {
	Data []byte
	Size int
}

// A BoundaryRef names a tensor's codes by their SHA-256.
type BoundaryRef struct {
	Batch string
	Hash  duty.Digest
}

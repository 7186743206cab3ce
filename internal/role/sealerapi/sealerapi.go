// Package sealerapi is what sealers are asked, and what they say to the schedulers.
//
// It promises that every task is one call which carries all that is needed, or names a file that the caller serves. So a
// sealer holds no state, and any task may be given to several. It may import rpc, cluster, proverapi and proof.
package sealerapi

import (
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// OfferCall is a sealer's greeting, which it makes to every scheduler. They learn of sealers in no other way.
var OfferCall = rpc.Method[Offer, proverapi.None]{Path: "/scheduler/offer", Callers: []cluster.Role{cluster.Sealer}, MaxRequest: 1 << 10}

// An Offer says where a sealer is called, and how many seals it makes at once. One that is stopping has no slots.
type Offer struct {
	Addr  string
	Slots int
	// CoreSeconds is the processor time that its process has used, for the tenants' bills.
	CoreSeconds float64
}

var schedulers = []cluster.Role{cluster.Scheduler}

// The calls that a sealer answers.
var (
	SealCall    = rpc.Method[proof.SealTask, proof.Sealed]{Path: "/sealer/seal", Callers: schedulers, MaxRequest: 64 << 20, MaxReply: 16 << 20}
	RefereeCall = rpc.Method[Dispute, Truth]{Path: "/sealer/referee", Callers: schedulers, MaxRequest: 512 << 20, MaxReply: 256 << 20}
)

// MaxCommitted is the memory in which a referee commits to a batch's tensors. No class is used that has a tensor which needs more.
const MaxCommitted = 256 << 20

// A Dispute asks for what provers disagree on.
type Dispute struct {
	Model        duty.Digest
	Rows, Slices int
	// Chunks are the inputs of some chunks of the forward pass, row by row.
	Chunks [][][]byte
	// Tensors are those to commit to. If there are any, Chunks must be all of the batch's, and row i of the batch is row
	// Order[i] of the forward pass.
	Tensors []int
	Order   []int
}

// The Truth has an answer for each of a Dispute's Chunks, and the commitment to each of its Tensors.
type Truth struct {
	Chunks []Run
	Links  map[int]duty.Digest
}

// A Run is a chunk's outputs, row after row, and the hashes of its boundaries.
type Run struct {
	Outputs []byte
	Hashes  map[int]duty.Digest
}

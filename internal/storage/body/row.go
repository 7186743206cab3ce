package body

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// A Row is an outcome with all that was encrypted of it. Its header is the request's own, for a line too.
type Row struct {
	store.Outcome
	// Index is its place among the segment's Outcomes.
	Index int
	// Batch says which of the segment's has a result.
	Batch  int
	Output []byte

	secret [32]byte // of its tenant in that batch
	nonce  logproof.Nonce
	twin   bool // secret is the receipt's nonce itself
}

// logNonce is that of a section's i-th row.
func logNonce(nonces keyring.Key, i int) logproof.Nonce {
	return sha256.Sum256(binary.LittleEndian.AppendUint32(append(make([]byte, 0, 36), nonces[:]...), uint32(i)))
}

// Status is the request's, given the number of the row's segment.
func (r *Row) Status(segment uint64) store.Status {
	return store.Status{State: store.Decided, Header: r.Header, Segment: segment, Row: r.Row, Failure: r.Failure}
}

// Entry is what a result's leaf in its batch must say.
func (r *Row) Entry() receipt.Entry {
	return receipt.Entry{Tenant: r.Header.Key.Tenant, ID: r.Header.Key.ID, InputCommitment: r.Header.InputCommitment, Output: r.Output}
}

// In reports whether a batch's tree holds this result.
func (r *Row) In(tree *receipt.Tree) bool {
	if r.twin {
		return tree.HoldsWith(r.Row, r.Entry(), r.secret)
	}
	return tree.Holds(r.Row, r.Entry(), r.secret)
}

// Receipt is that of a result which is In the tree.
func (r *Row) Receipt(tree *receipt.Tree) *receipt.Receipt {
	whole := tree.ReceiptOf(r.Row, r.Entry(), r.secret)
	if r.twin {
		whole.Nonce = r.secret
	}
	return whole
}

// Record is the row's leaf in the transparency log. A result must be In the tree, and a failure needs none.
func (r *Row) Record(tree *receipt.Tree) []byte {
	h := r.Header
	if r.Failure == "" {
		return r.resultRecord(r.Receipt(tree).Own())
	}
	return logproof.Failure{
		Fingerprint: h.Fingerprint, Model: h.Model, InputCommitment: h.InputCommitment, Tenant: h.Key.Tenant, ID: h.Key.ID, Reason: r.Failure,
	}.Record(r.nonce)
}

func (r *Row) resultRecord(own []byte) []byte {
	return logproof.ResultRecord(r.nonce, r.Header.Fingerprint, r.Header.Model, own)
}

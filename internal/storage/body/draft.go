// Package body turns outcomes and their batches into the body of a segment, and back (docs/design/archive.md).
//
// It promises that a request's ID, input and output can be read, or a guess at them tested, only with the keys of its tenant and its
// period, and that its receipt and its place in the log need no other tenant's key. It imports keyring, store, receipt, logproof and zk.
package body

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Draft is what one segment is to decide.
type Draft struct {
	Members  []Member // which all have the same seal
	Failures []Failure
	// These are as in store.Segment.
	Notices [][]byte
	Expiry  store.Position
}

// A Member is one batch of a stack.
type Member struct {
	Card     *receipt.Card
	Batch    *receipt.Batch
	Requests []*store.Request // one for each of the batch's entries
	// Cost is the processor time that the batch took, which its requests share equally.
	Cost time.Duration
}

// A Failure ends a request with no result.
type Failure struct {
	Request *store.Request
	Reason  string
}

// Check returns store.ErrInvalid unless the draft is as its types say. Its results' receipts then verify if each member's seal does.
func (d Draft) Check() error {
	for i, m := range d.Members {
		ok := len(m.Requests) == len(m.Batch.Entries) && bytes.Equal(m.Batch.Proof, d.Members[0].Batch.Proof)
		for slot := 0; ok && slot < len(m.Requests); slot++ {
			h, e := &m.Requests[slot].Header, &m.Batch.Entries[slot]
			ok = h.Model == m.Card.Commitment() && h.Key == store.Key{Tenant: e.Tenant, ID: e.ID} && h.InputCommitment == e.InputCommitment
		}
		if !ok {
			return fmt.Errorf("%w: batch %d of a segment has other requests, or another seal", store.ErrInvalid, i)
		}
	}
	if slices.ContainsFunc(d.Failures, func(f Failure) bool { return f.Reason == "" }) {
		return fmt.Errorf("%w: a failure has no reason", store.ErrInvalid)
	}
	return nil
}

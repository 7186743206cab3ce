package translog

// This file is the leaves of a segment of release 0.1.0: one for each row of its batch, in the rows' order, and then one for each failure.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// newBlock1 gives no leaf to a result that is not in the segment's batch. That is for an audit to report: one bad segment must not stop the log.
func newBlock1(ctx context.Context, s *store.Segment, cards Cards) (*Block, error) {
	b := &Block{Entry: logproof.Entry{Time: s.Time, Incarnation: s.Incarnation.Counter}, positions: map[store.Key]uint32{}}
	if err := b.addRows(ctx, s, cards); err != nil {
		return nil, err
	}
	b.addFailures(s)
	for _, record := range b.records {
		b.tree.Append(tlog.RecordHash(record))
	}
	b.Entry.Leaves, b.Entry.Root = uint32(len(b.records)), b.tree.Root(b.tree.Size())
	return b, nil
}

// nonce is that of the i-th row, or else of the i-th outcome.
func nonce(s *store.Segment, kind string, i int) logproof.Nonce {
	b := append([]byte("sliceproof log "+kind), s.Seed[:]...)
	return sha256.Sum256(binary.LittleEndian.AppendUint32(b, uint32(i)))
}

// addRows gives each row of the batch a leaf. A row that decides no request gets a padding leaf, even if it holds
// a request that had an outcome already. Otherwise the log would vouch for a second score for that request.
func (b *Block) addRows(ctx context.Context, s *store.Segment, cards Cards) error {
	first := slices.IndexFunc(s.Outcomes, func(o store.Outcome) bool { return o.Failure == "" })
	batch, err := receipt.ParseBatch(s.Payload)
	if first < 0 || err != nil {
		return nil
	}
	model := s.Outcomes[first].Header.Model
	card, err := cards(ctx, model)
	if err != nil {
		return err
	}
	b.Entry.Seal, b.records = sha256.Sum256(batch.Proof), make([][]byte, batch.Rows)
	tree := batch.Tree(card)
	for _, o := range s.Outcomes {
		if o.Failure != "" || o.Row < 0 || o.Row >= len(batch.Entries) {
			continue
		}
		r, h := tree.Receipt(o.Row), o.Header
		if h.Model == model && h.Key.Tenant == r.Entry.Tenant && h.Key.ID == r.Entry.ID {
			b.records[r.Row] = logproof.ResultRecord(nonce(s, "row", r.Row), h.Fingerprint, model, r.Own())
			b.positions[h.Key] = uint32(r.Row)
		}
	}
	for row, record := range b.records {
		if record == nil {
			b.records[row] = logproof.PaddingRecord(nonce(s, "row", row))
		}
	}
	return nil
}

// addFailures sorts the failures by their records, which begin with their nonces. So a failure's position reveals
// nothing about when its request arrived.
func (b *Block) addFailures(s *store.Segment) {
	type leaf struct {
		key    store.Key
		record []byte
	}
	var leaves []leaf
	for i, o := range s.Outcomes {
		if o.Failure == "" {
			continue
		}
		h := o.Header
		f := logproof.Failure{
			Fingerprint: h.Fingerprint, Model: h.Model, InputCommitment: h.InputCommitment,
			Tenant: h.Key.Tenant, ID: h.Key.ID, Reason: o.Failure,
		}
		leaves = append(leaves, leaf{h.Key, f.Record(nonce(s, "failure", i))})
	}
	slices.SortFunc(leaves, func(a, b leaf) int { return bytes.Compare(a.record, b.record) })
	for _, l := range leaves {
		b.positions[l.key] = uint32(len(b.records))
		b.records = append(b.records, l.record)
	}
}

// leaf1 returns the leaf of a request's outcome, if the block has one.
func (b *Block) leaf1(key store.Key) (logproof.Leaf, error) {
	position, ok := b.positions[key]
	if !ok {
		return logproof.Leaf{}, ErrNoLeaf
	}
	path, _ := tlog.ProveRecord(b.tree.Size(), int64(position), &b.tree) // the tree has every hash
	return logproof.Leaf{Position: position, Record: b.records[position], Path: path}, nil
}

// Records returns the leaves of a block of format 1, and each request's position among them. The caller must not change them.
func (b *Block) Records() ([][]byte, map[store.Key]uint32) { return b.records, b.positions }

package receipt

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
)

// A Batch is requests that share one root proof. It holds what it takes to write
// any of their receipts, and is the operator's to keep: its seed is secret.
//
// The rows after the entries are padding. Their input is all zero codes without a
// salt, and they are proved like any other.
type Batch struct {
	Rows, Slices  int // of one of the card's classes
	Seed          [32]byte
	Entries       []Entry
	PaddingOutput []byte
	Proof         []byte
}

// Bytes encodes the batch.
func (b *Batch) Bytes() []byte {
	out := appendInt(append(appendInt(appendInt(nil, b.Rows), b.Slices), b.Seed[:]...), len(b.Entries))
	for _, e := range b.Entries {
		out = e.append(out)
	}
	return appendBytes(appendBytes(out, b.PaddingOutput), b.Proof)
}

// ParseBatch inverts Bytes. The batch shares memory with encoded.
func ParseBatch(encoded []byte) (*Batch, error) {
	r := reader{rest: encoded}
	b := &Batch{Rows: r.int(), Slices: r.int(), Seed: r.digest()}
	for n := r.int(); n > 0 && !r.short; n-- {
		b.Entries = append(b.Entries, r.entry())
	}
	b.PaddingOutput, b.Proof = r.bytes(), r.bytes()
	if r.short || len(r.rest) > 0 || b.Rows < max(1, len(b.Entries)) || b.Rows > MaxRows || b.Rows&(b.Rows-1) != 0 {
		return nil, errors.New("not a well-formed batch")
	}
	return b, nil
}

func (b *Batch) nonce(row int) [32]byte {
	return sha256.Sum256(appendInt(append([]byte("sliceproof nonce"), b.Seed[:]...), row))
}

// Header is all that a prover learns of a row's nonce, tenant and ID.
func (b *Batch) Header(row int) Digest { return hash.Bytes(b.header(row)) }

func (b *Batch) header(row int) hash.Digest {
	if row >= len(b.Entries) {
		return paddingHeader
	}
	return b.Entries[row].header(b.nonce(row))
}

// A Tree is a batch with its leaves hashed.
type Tree struct {
	card  *Card
	batch *Batch
	nodes merkle.Tree
}

// Tree hashes the batch's leaves.
func (b *Batch) Tree(card *Card) *Tree {
	t := &Tree{card, b, make(merkle.Tree, 2*b.Rows)}
	blank := Claim{Codes: make([]byte, Width(card.Inputs))}
	padding := Entry{InputCommitment: blank.Commitment(), Output: b.PaddingOutput}.leaf(paddingHeader)
	leaves := t.nodes.Leaves()
	parallel.Ranges(b.Rows, 512, func(lo, hi int) {
		for row := max(lo, len(b.Entries)); row < hi; row++ {
			leaves[row] = padding
		}
		if hi = min(hi, len(b.Entries)); lo < hi {
			b.hashLeaves(leaves[lo:hi], lo)
		}
	})
	t.nodes.Build()
	return t
}

// hashLeaves is Entry.leaf for the rows from first on. It hashes them side by side, which is
// several times faster, unless their outputs differ in length, as no model's do.
func (b *Batch) hashLeaves(leaves []hash.Digest, first int) {
	entries := b.Entries[first : first+len(leaves)]
	width := len(entries[0].Output)
	if slices.ContainsFunc(entries, func(e Entry) bool { return len(e.Output) != width }) {
		for i, e := range entries {
			leaves[i] = e.leaf(b.header(first + i))
		}
		return
	}
	hash.SumEach(leaves, hash.IV(hash.BatchLeaf, width), func(i int) []field.Ext { return entries[i].words(b.header(first + i)) })
}

// Root is the batch root, to which every proof of the batch is bound.
func (t *Tree) Root() Digest { return hash.Bytes(t.nodes.Root()) }

// Receipt is the receipt of one entry, with the proof that the batch has now.
func (t *Tree) Receipt(row int) *Receipt {
	b := t.batch
	r := &Receipt{Card: t.card, Entry: b.Entries[row], Nonce: b.nonce(row), Slices: b.Slices, Rows: b.Rows, Row: row, Proof: b.Proof}
	for _, sibling := range t.nodes.Path(row, 0) {
		r.Path = append(r.Path, hash.Bytes(sibling))
	}
	return r
}

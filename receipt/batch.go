package receipt

import (
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
)

// A Batch is requests of one model that are proved together. It holds what it takes to write any of their
// receipts, and is the operator's to keep: its seed is secret.
//
// A batch has as many slots as rows. The first hold the entries, and the rest are padding, whose
// input is all zero codes with a zero raw digest. The seed shuffles the slots into the rows, and
// gives each a nonce. So a receipt shows neither where its request came among the others, nor
// how many they were.
type Batch struct {
	Rows, Slices  int // the Rows and the Cut of one of the card's classes
	Seed          [32]byte
	Entries       []Entry
	PaddingOutput []byte
	Place         Place
	Proof         []byte // the seal, which all batches of a stack share

	format1 bool // it was parsed, and has no Place
}

// Bytes encodes the batch.
func (b *Batch) Bytes() []byte {
	out := appendInt(append(appendInt(appendInt(nil, b.Rows), b.Slices), b.Seed[:]...), len(b.Entries))
	for _, e := range b.Entries {
		out = e.append(out)
	}
	return b.Place.append(appendBytes(appendBytes(out, b.PaddingOutput), b.Proof))
}

// ParseBatch inverts Bytes. The batch shares memory with encoded.
func ParseBatch(encoded []byte) (*Batch, error) {
	r := reader{rest: encoded}
	b := &Batch{Rows: r.int(), Slices: r.int(), Seed: r.digest()}
	for n := r.int(); n > 0 && !r.short; n-- {
		b.Entries = append(b.Entries, r.entry())
	}
	b.PaddingOutput, b.Proof = r.bytes(), r.bytes()
	if b.format1 = len(r.rest) == 0; !b.format1 {
		b.Place = r.place()
	}
	if r.short || len(r.rest) > 0 || b.Rows < max(1, len(b.Entries)) || b.Rows > MaxRows || b.Rows&(b.Rows-1) != 0 {
		return nil, errors.New("not a well-formed batch")
	}
	return b, nil
}

// Secret is what a tenant's nonces come from, and for the empty name, the order and the padding's nonces. No secret shows
// another, so an archive that keeps these and not the seed can forget one tenant's nonces. Format 1 has only the seed.
func (b *Batch) Secret(tenant string) [32]byte {
	if b.format1 {
		return b.Seed
	}
	return sha256.Sum256(slices.Concat([]byte("sliceproof secret"), b.Seed[:], []byte(tenant)))
}

// Order lists the slot of each row. It is a Fisher-Yates shuffle, and must never change: a stored
// batch's seal holds for this order alone.
func (b *Batch) Order() []int {
	secret := b.Secret("")
	random := sha3.SumSHAKE256(append([]byte("sliceproof shuffle"), secret[:]...), 8*b.Rows)
	order := make([]int, b.Rows)
	for i := range order {
		j := binary.LittleEndian.Uint64(random[8*i:]) % uint64(i+1) // within 2^-44 of uniform
		order[i] = order[j]
		order[j] = i
	}
	return order
}

func (b *Batch) nonce(slot int) [32]byte {
	var tenant string
	if slot < len(b.Entries) {
		tenant = b.Entries[slot].Tenant
	}
	return slotNonce(b.Secret(tenant), slot)
}

func slotNonce(secret [32]byte, slot int) [32]byte {
	return sha256.Sum256(appendInt(append([]byte("sliceproof nonce"), secret[:]...), slot))
}

// Header is all that a prover learns of a slot's nonce, tenant and ID.
func (b *Batch) Header(slot int) Digest { return hash.Bytes(b.header(slot)) }

func (b *Batch) header(slot int) hash.Digest {
	if slot >= len(b.Entries) {
		return paddingHeader(b.nonce(slot))
	}
	return b.Entries[slot].header(b.nonce(slot))
}

// A Tree is a batch with its leaves hashed.
type Tree struct {
	card  *Card
	batch *Batch
	rows  []int32 // by slot
	nodes merkle.Tree
}

// Tree hashes the batch's leaves.
func (b *Batch) Tree(card *Card) *Tree {
	t := &Tree{card, b, make([]int32, b.Rows), make(merkle.Tree, 2*b.Rows)}
	padding := b.padding(card)
	order, leaves := b.Order(), t.nodes.Leaves()
	parallel.Ranges(b.Rows, 512, func(lo, hi int) {
		entries, headers := slices.Repeat([]Entry{padding}, hi-lo), make([]hash.Digest, hi-lo)
		for i, slot := range order[lo:hi] {
			t.rows[slot], headers[i] = int32(lo+i), b.header(slot)
			if slot < len(b.Entries) {
				entries[i] = b.Entries[slot]
			}
		}
		hashLeaves(leaves[lo:hi], entries, headers)
	})
	t.nodes.Build()
	return t
}

func (b *Batch) padding(card *Card) Entry {
	return Entry{InputCommitment: card.Padding(0).Commitment(), Output: b.PaddingOutput}
}

// hashLeaves is Entry.leaf for many rows. It hashes them side by side, which is several times faster. That needs
// outputs of one length, so for a malformed batch it hashes them one by one.
func hashLeaves(leaves []hash.Digest, entries []Entry, headers []hash.Digest) {
	width := len(entries[0].Output)
	if slices.ContainsFunc(entries, func(e Entry) bool { return len(e.Output) != width }) {
		for i, e := range entries {
			leaves[i] = e.leaf(headers[i])
		}
		return
	}
	hash.SumEach(leaves, hash.IV(hash.BatchLeaf, width), func(i int) []field.Ext { return entries[i].exts(headers[i]) })
}

// Root is the batch root, to which every proof of the batch is bound.
func (t *Tree) Root() Digest { return hash.Bytes(t.nodes.Root()) }

// Statement is what the batch's seal must prove.
func (t *Tree) Statement() (Statement, error) {
	return t.card.statement(t.batch.Rows, t.batch.Slices, t.Root(), t.batch.Place)
}

// Verify checks the batch's seal (protocol.md, section 3, step 3).
func (t *Tree) Verify() error {
	s, err := t.Statement()
	if err != nil {
		return err
	}
	return s.Verify(t.batch.Proof)
}

// Receipt is the receipt of one entry, with the seal that the batch has now.
func (t *Tree) Receipt(entry int) *Receipt {
	e := t.batch.Entries[entry]
	return t.ReceiptOf(entry, e, t.batch.Secret(e.Tenant))
}

// ReceiptOf is Receipt for an entry that the tree Holds.
func (t *Tree) ReceiptOf(slot int, e Entry, secret [32]byte) *Receipt {
	b, row := t.batch, int(t.rows[slot])
	r := &Receipt{Card: t.card, Entry: e, Nonce: slotNonce(secret, slot), Slices: b.Slices, Rows: b.Rows, Row: row, Place: b.Place, Proof: b.Proof}
	path := t.nodes.Path(row, 0)
	r.Path = slices.Grow(r.Path, len(path))
	for _, sibling := range path {
		r.Path = append(r.Path, hash.Bytes(sibling))
	}
	return r
}

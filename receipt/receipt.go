package receipt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
)

const magic = "sliceproof receipt\n"

// MaxSize bounds a receipt, so that a reader knows when to stop.
const MaxSize = MaxCardSize + MaxWidth + 1<<20

// A Receipt is one request's leaf, its path to the batch root, and the batch's
// seal. It holds nothing of the other requests but hashes.
type Receipt struct {
	Card      *Card
	Entry     Entry
	Nonce     [32]byte
	Slices    int
	Rows, Row int
	Path      []Digest
	Proof     []byte
}

// Bytes encodes the receipt. It ends with the proof, which all receipts of a batch
// share.
func (r *Receipt) Bytes() []byte {
	b := make([]byte, 0, len(r.Card.Bytes())+len(r.Proof)+1024)
	b = appendBytes(appendInt(append(b, magic...), Format), r.Card.Bytes())
	return append(r.appendOwn(b), r.Proof...)
}

// Own is the part of Bytes between the card and the seal.
func (r *Receipt) Own() []byte { return r.appendOwn(make([]byte, 0, 1024)) }

func (r *Receipt) appendOwn(b []byte) []byte {
	b = append(r.Entry.append(b), r.Nonce[:]...)
	b = appendInt(appendInt(appendInt(b, r.Slices), r.Rows), r.Row)
	for _, sibling := range r.Path {
		b = append(b, sibling[:]...)
	}
	return b
}

// ErrMalformed rejects a file that is no receipt.
var ErrMalformed = errors.New("not a well-formed receipt")

// decode takes a file apart, and leaves its card as bytes.
func decode(file []byte) (r *Receipt, card []byte, _ error) {
	rest, ok := bytes.CutPrefix(file, []byte(magic))
	if !ok || len(file) > MaxSize {
		return nil, nil, ErrMalformed
	}
	in := reader{rest: rest}
	if format := in.int(); format != Format && !in.short {
		return nil, nil, fmt.Errorf("%w: it is of format %d, and this verifier reads %d", ErrMalformed, format, Format)
	}
	card = in.bytes()
	r = &Receipt{Entry: in.entry(), Nonce: in.digest(), Slices: in.int(), Rows: in.int(), Row: in.int()}
	for range bits.Len(uint(r.Rows)) - 1 {
		r.Path = append(r.Path, in.digest())
	}
	r.Proof = in.rest
	if in.short {
		return nil, nil, fmt.Errorf("%w: it is cut short", ErrMalformed)
	}
	return r, card, nil
}

const commitmentAdvice = "two commitments are equal only for the same model, the same --slices and --exact, and the same release"

// parse inverts Bytes. It looks into the card only if that is the one committed to.
func parse(file []byte, model Digest, parseCard func([]byte) (*Card, error)) (*Receipt, error) {
	r, card, err := decode(file)
	if err != nil {
		return nil, err
	}
	if err := r.Entry.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}

	if got := Digest(sha256.Sum256(card)); got != model {
		return nil, fmt.Errorf("%w: its model is %v, not %v (%s)", ErrMismatch, got, model, commitmentAdvice)
	}
	if r.Card, err = parseCard(card); err != nil {
		return nil, err
	}
	if uint(r.Row) >= uint(r.Rows) || len(r.Entry.Output) != Width(r.Card.Outputs) {
		return nil, fmt.Errorf("%w: its leaf does not fit its batch or its model", ErrMalformed)
	}
	return r, nil
}

// batchRoot climbs from the leaf.
func (r *Receipt) batchRoot() (Digest, error) {
	path := make([]hash.Digest, len(r.Path))
	for i, sibling := range r.Path {
		var err error
		if path[i], err = hash.FromBytes(sibling); err != nil {
			return Digest{}, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
	return hash.Bytes(merkle.Climb(r.Entry.leaf(r.Entry.header(r.Nonce)), r.Row, path)), nil
}

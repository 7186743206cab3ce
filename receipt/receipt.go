package receipt

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
)

const magic = "sliceproof receipt\n"

// MaxSize bounds a receipt, so that a reader knows when to stop.
const MaxSize = MaxCardSize + MaxWidth + 1<<20

// A Receipt is one request's leaf, its path to the batch root, the batch's place in its stack, and the stack's
// seal. It holds nothing of the other requests but hashes.
type Receipt struct {
	Card      *Card
	Entry     Entry
	Nonce     [32]byte
	Slices    int // the Cut of one of the card's classes
	Rows, Row int
	Path      []Digest
	Place     Place
	Proof     []byte
}

// Bytes encodes the receipt. It ends with the proof, which all receipts of a stack
// share.
func (r *Receipt) Bytes() []byte {
	b := make([]byte, 0, len(r.Card.Bytes())+len(r.Proof)+1024)
	b = appendBytes(appendInt(append(b, magic...), r.Card.Format), r.Card.Bytes())
	return append(r.appendOwn(b), r.Proof...)
}

// Own is the part of Bytes between the card and the seal.
func (r *Receipt) Own() []byte { return r.appendOwn(make([]byte, 0, 1024)) }

func (r *Receipt) appendOwn(b []byte) []byte {
	b = append(r.Entry.append(b), r.Nonce[:]...)
	b = appendInt(appendInt(appendInt(b, r.Slices), r.Rows), r.Row)
	return r.Place.append(appendDigests(b, r.Path))
}

// ErrMalformed rejects a file that is no receipt.
var ErrMalformed = errors.New("not a well-formed receipt")

var errShort = fmt.Errorf("%w: it is cut short", ErrMalformed)

// start reads all that comes up to the end of the card.
func (r *reader) start() (format int, card []byte, _ error) {
	if len(r.rest) > MaxSize || string(r.take(len(magic))) != magic {
		return 0, nil, ErrMalformed
	}
	if format = r.int(); (format < 1 || format > Format) && !r.short {
		return 0, nil, fmt.Errorf("%w: it is of format %d, and this verifier reads 1 to %d", ErrMalformed, format, Format)
	}
	if card = r.bytes(); r.short {
		return 0, nil, errShort
	}
	return format, card, nil
}

// own inverts appendOwn.
func (r *reader) own(format int) (*Receipt, error) {
	own := &Receipt{Entry: r.entry(), Nonce: r.digest(), Slices: r.int(), Rows: r.int(), Row: r.int()}
	own.Path = r.digests(bits.Len(uint(own.Rows)) - 1)
	if format > 1 {
		own.Place = r.place()
	}
	if r.short {
		return nil, errShort
	}
	return own, nil
}

const commitmentAdvice = "two commitments are equal only for the same model, the same --slices and --exact, and the same release"

// parse inverts Bytes. It looks into the card only if that is the one committed to.
func parse(parts Parts, model Digest, parseCard func([]byte) (*Card, error)) (*Receipt, error) {
	start, own := reader{rest: parts.Start.bytes}, reader{rest: parts.Own}
	format, card, err := start.start()
	if err != nil {
		return nil, err
	}
	r, err := own.own(format)
	if err != nil {
		return nil, err
	}
	if r.Proof = parts.Seal.bytes; len(start.rest) > 0 || len(own.rest) > 0 || len(r.Proof) > MaxSize {
		return nil, fmt.Errorf("%w: a part has bytes to spare", ErrMalformed)
	}
	if err := r.Entry.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}

	if got := parts.Start.model(); got != model {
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
	path, err := fromBytes(r.Path)
	if err != nil {
		return Digest{}, err
	}
	return hash.Bytes(merkle.Climb(r.Entry.leaf(r.Entry.header(r.Nonce)), r.Row, path)), nil
}

package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// An attached message is mostly a few long byte strings, such as proofs. They are sent raw, after the CBOR of the
// rest and a list of their lengths. Inside CBOR each would be copied several times, and the scheduler passes on a
// hundred megabytes of proofs a second.
type attached interface {
	// Detach returns the byte strings, and a copy of the message without them.
	Detach() (rest any, parts [][]byte)
	Attach(parts [][]byte)
}

const maxAttached = 1024

// encodeMessage returns the pieces of a message, to be sent one after another.
func encodeMessage(message any) (pieces [][]byte, size int) {
	// A message that is one long byte string is not copied either. In CBOR this is its head, and then itself.
	if b, ok := message.(*[]byte); ok && b != nil && len(*b) > math.MaxUint16 && uint64(len(*b)) <= math.MaxUint32 {
		head := binary.BigEndian.AppendUint32([]byte{0x5a}, uint32(len(*b)))
		return [][]byte{head, *b}, len(head) + len(*b)
	}
	pieces = [][]byte{nil}
	var lengths []int
	if a, ok := message.(attached); ok {
		rest, parts := a.Detach()
		for _, part := range parts {
			lengths, size = append(lengths, len(part)), size+len(part)
		}
		message, pieces = rest, append(pieces, parts...)
	}
	if pieces[0] = codec.Marshal(message); lengths != nil {
		pieces[0] = append(pieces[0], codec.Marshal(lengths)...)
	}
	return pieces, size + len(pieces[0])
}

var errAttached = errors.New("its attachments are not as it lists them")

// decodeMessage may leave v pointing into body.
func decodeMessage(body []byte, v any) error {
	a, ok := v.(attached)
	if !ok {
		return codec.Unmarshal(body, v)
	}
	rest, err := codec.UnmarshalFirst(body, v)
	if err != nil || len(rest) == 0 {
		return err
	}
	var lengths []uint32
	if rest, err = codec.UnmarshalFirst(rest, &lengths); err != nil || len(lengths) > maxAttached {
		return errAttached
	}
	if len(rest) < len(body)/8*7 {
		rest = bytes.Clone(rest) // so that a small part, if it is kept, does not keep a large body alive
	}
	parts := make([][]byte, len(lengths))
	for i, n := range lengths {
		if uint64(n) > uint64(len(rest)) {
			return errAttached
		}
		parts[i], rest = rest[:n:n], rest[n:]
	}
	if len(rest) > 0 {
		return errAttached
	}
	a.Attach(parts)
	return nil
}

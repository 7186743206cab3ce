package rpc

import (
	"bytes"
	"errors"

	"github.com/sliceproof/sliceproof/internal/codec"
)

// A message that is mostly a few long strings of bytes can have them follow it as they
// are, after a list of their lengths. They are then sent from where they lie, and left
// where they arrive. Inside CBOR each would be copied several times, and the scheduler
// passes on a hundred megabytes of proofs a second.
type attached interface {
	// Detach returns a copy of the message that lacks them, and the strings.
	Detach() (rest any, parts [][]byte)
	Attach(parts [][]byte)
}

const maxAttached = 1024

// encodeMessage returns the pieces of a message, to be sent one after another.
func encodeMessage(message any) (pieces [][]byte, size int) {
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
		rest = bytes.Clone(rest) // or whoever keeps a part would keep all that padding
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

package store

// A body is a list of parts, each after its length in 4 bytes, and its hash is the SHA-256 of their SHA-256s. So a part
// can be replaced by its hash, to free its space, and neither the body nor its segment gets another hash.

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
)

// The parts of a body, in order. The first stays for good.
const (
	listPart = iota
	namesPart
	payloadPart
	firstSection
)

// removedPart stands for the length of a part whose hash follows in its place.
const removedPart = math.MaxUint32

// A part has its bytes or, if it has been removed, their hash.
type part struct {
	data    []byte
	removed bool
}

type parts []part

var errMalformedBody = errors.New("a segment's body is malformed")

func (p part) hash() Digest {
	if p.removed {
		return Digest(p.data)
	}
	return sha256.Sum256(p.data)
}

func (ps parts) hash() Digest {
	all := sha256.New()
	for _, p := range ps {
		hash := p.hash()
		all.Write(hash[:])
	}
	return Digest(all.Sum(nil))
}

func (ps parts) append(out []byte) []byte {
	for _, p := range ps {
		length := uint32(len(p.data))
		if p.removed {
			length = removedPart
		}
		out = append(binary.LittleEndian.AppendUint32(out, length), p.data...)
	}
	return out
}

// splitBody undoes append. The parts share memory with the body.
func splitBody(body []byte) (ps parts, _ error) {
	for len(body) >= 4 {
		length, p := uint64(binary.LittleEndian.Uint32(body)), part{}
		if body, p.removed = body[4:], length == removedPart; p.removed {
			length = sha256.Size
		}
		if length > uint64(len(body)) {
			return nil, errMalformedBody
		}
		if length > 0 {
			p.data = body[:length:length]
		}
		ps, body = append(ps, p), body[length:]
	}
	if len(body) > 0 || len(ps) < firstSection || ps[listPart].removed || ps[namesPart].removed != ps[payloadPart].removed {
		return nil, errMalformedBody
	}
	return ps, nil
}

// BodyHash returns the hash by which a header names a body, or zero if the bytes are none.
func BodyHash(body []byte) Digest {
	ps, err := splitBody(body)
	if err != nil {
		return Digest{}
	}
	return ps.hash()
}

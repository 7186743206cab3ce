package store

// A segment's bytes are its format, a header and a body (docs/design/archive.md). The chain covers only the headers, each of
// which has its body's hash. A body names no parent, so it can be stored before its place in the log is known.
//
// A twin is a segment of release 0.1.0, encrypted. It must keep the hash that its child names, so it is the byte 3, a mask, and then a
// segment of format 2, whose hash the mask turns into the old one. That guards against damage, but anyone can make a twin for any hash.

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// A Segment is one immutable entry in the log of outcomes: the results of the batches that share a seal, or
// some failures. Segments are numbered from 1, and each names its parent's hash.
type Segment struct {
	Number uint64
	Parent Digest
	Time   time.Time
	// Clock is what the scheduler's clock said, if that was before the parent's time. Otherwise it is nil.
	Clock *time.Time
	// Incarnation is the incarnation in which the segment was made.
	Incarnation Incarnation
	// Seal and Root complete the segment's entry in the transparency log. They are the hash of its seal, and the root of its Leaves.
	Seal, Root Digest
	// Seed is kept from tenants. It places the segment's leaves.
	Seed Digest
	// Outcomes are those that this segment decides.
	Outcomes []Outcome
	// Overtaken are the body's other outcomes, by their index in it. They decide nothing: their requests had outcomes already.
	Overtaken map[int]Outcome
	// Notices are the operator's records in the transparency log, as of an erasure.
	Notices [][]byte
	// Expiry, unless zero, is the last segment whose outcomes this one deletes. One of its notices says so too.
	Expiry Position
	// Filed are the records of ended jobs that the segment takes from the ledger. They are deleted when it expires.
	Filed []JobStatus
	// Payload and Sections are opaque to the stores. See package body. Each tenant has a section, in the order of the
	// outcomes, which is encrypted under Period. It is nil once it has been deleted.
	Payload  []byte
	Sections [][]byte
	Period   Period
	// Only a twin has these: the hash that it stands for, and all the leaves of its entry in the transparency log.
	Was   Digest
	Dense []Digest
	// Format1 says that release 0.1.0 made the segment. It is then one piece, which is not encrypted, and has no Seal, Root or Leaves.
	Format1 bool

	removed map[int]Digest // the hashes of the body's parts that have been deleted
	// Only an expired segment has runStarts, among its Listed. It no longer has the names that set one job's run apart from the next.
	runStarts map[int]bool
}

// Twin reports whether the segment stands for one of format 1.
func (s *Segment) Twin() bool { return s.Was != Digest{} }

// A Head names a segment, and so the whole log up to it. The zero Head names the
// empty log.
type Head struct {
	Number uint64
	Hash   Digest
}

// A Summary is what the transparency log needs of a segment. Leaf is the hash of its entry there, or zero if that is not known.
type Summary struct{ Hash, Leaf Digest }

// segmentFormat is a segment's first byte. It covers the payload's encoding too.
const segmentFormat = 2

// twinFormat is a twin's, and twinPrefix the length of that and the mask.
const twinFormat, twinPrefix = 3, 1 + sha256.Size

// A SegmentHeader has the Segment's fields of the same names, and the hash of its body.
type SegmentHeader struct {
	Number      uint64
	Parent      Digest
	Time        time.Time
	Clock       *time.Time `cbor:",omitempty"`
	Incarnation Incarnation
	Seal, Root  Digest
	Leaves      uint32 // the LeafCount
	Period      Period
	Expiry      Position `cbor:",omitzero"`
	Body        Digest
	Overtaken   []int `cbor:",omitempty"`
}

// Listed returns all the outcomes in the segment's body, in order: those that it decides, and the overtaken.
func (s *Segment) Listed() []Outcome {
	if len(s.Overtaken) == 0 {
		return s.Outcomes
	}
	listed, rest := make([]Outcome, len(s.Outcomes)+len(s.Overtaken)), s.Outcomes
	for i := range listed {
		if o, overtaken := s.Overtaken[i]; overtaken {
			listed[i] = o
		} else {
			listed[i], rest = rest[0], rest[1:]
		}
	}
	return listed
}

// Encode returns the segment's bytes, and the head that they make.
func (s *Segment) Encode() ([]byte, Head) {
	if s.Format1 {
		return s.encodeFormat1()
	}
	body := s.parts()
	header, head := s.Header(body.hash())
	return body.append(header), head
}

// Header returns the bytes that come before the segment's body, given that body's hash.
func (s *Segment) Header(body Digest) ([]byte, Head) {
	h := SegmentHeader{
		s.Number, s.Parent, s.Time, s.Clock, s.Incarnation, s.Seal, s.Root, s.LeafCount(), s.Period, s.Expiry,
		body, slices.Sorted(maps.Keys(s.Overtaken)),
	}
	return h.encode(s.Was)
}

// encode takes a Segment's Was.
func (h SegmentHeader) encode(was Digest) ([]byte, Head) {
	data := append([]byte{segmentFormat}, codec.Marshal(h)...)
	if was != (Digest{}) {
		mask := sha256.Sum256(data)
		subtle.XORBytes(mask[:], mask[:], was[:])
		data = slices.Concat([]byte{twinFormat}, mask[:], data)
	}
	return data, Head{h.Number, HeaderHash(data)}
}

func isTwin(data []byte) bool {
	return len(data) > twinPrefix && data[0] == twinFormat && data[twinPrefix] == segmentFormat
}

// HeaderHash is SegmentHash for the bytes that come before the body.
func HeaderHash(header []byte) Digest {
	if !isTwin(header) {
		return sha256.Sum256(header)
	}
	hash := sha256.Sum256(header[twinPrefix:])
	subtle.XORBytes(hash[:], hash[:], header[1:twinPrefix])
	return hash
}

// ParseSegment undoes Encode. It does not check the body against its hash: SegmentHash does.
func ParseSegment(data []byte) (*Segment, error) {
	if isFormat1(data) {
		return parseFormat1(data)
	}
	h, body, err := CutHeader(data)
	if err != nil {
		return nil, err
	}
	s := &Segment{
		Number: h.Number, Parent: h.Parent, Time: h.Time, Clock: h.Clock, Incarnation: h.Incarnation,
		Seal: h.Seal, Root: h.Root, Period: h.Period, Expiry: h.Expiry,
	}
	if isTwin(data) {
		s.Was = HeaderHash(data[:len(data)-len(body)])
	}
	if err := s.parseBody(body); err != nil || len(h.Overtaken) == 0 {
		return s, err
	}
	listed := s.Outcomes
	s.Outcomes, s.Overtaken = nil, map[int]Outcome{}
	for i, o := range listed {
		if len(h.Overtaken) > 0 && h.Overtaken[0] == i {
			s.Overtaken[i], h.Overtaken = o, h.Overtaken[1:]
		} else {
			s.Outcomes = append(s.Outcomes, o)
		}
	}
	if len(h.Overtaken) > 0 {
		return nil, errors.New("a segment's header names outcomes that its body lacks")
	}
	return s, nil
}

// CutHeader parses the header of a segment, and returns the bytes after it. In format 1 there are none.
func CutHeader(data []byte) (h SegmentHeader, body []byte, err error) {
	if isTwin(data) {
		data = data[twinPrefix:]
	}
	if len(data) == 0 || data[0] != segmentFormat && !isFormat1(data) {
		return h, nil, fmt.Errorf("a segment is not of a format up to %d, so this program may need an upgrade", twinFormat)
	}
	body, err = codec.UnmarshalFirst(data[1:], &h)
	return h, body, err
}

// SegmentHash returns the Hash of the head that a segment's bytes make. Bytes that are not a whole segment make no segment's.
func SegmentHash(data []byte) Digest {
	if isFormat1(data) {
		return sha256.Sum256(data)
	}
	if h, body, err := CutHeader(data); err == nil && h.Body != (Digest{}) && BodyHash(body) == h.Body {
		return HeaderHash(data[:len(data)-len(body)])
	}
	return sha256.Sum256(append([]byte{0}, data...))
}

// BodyOf returns the hash of the body that must follow a header. A segment of format 1 has none.
func BodyOf(header []byte) (hash Digest, needed bool) {
	if isFormat1(header) {
		return hash, false
	}
	h, _, err := CutHeader(header)
	return h.Body, err == nil
}

// ParseParent reads just a segment's Parent, since the rest takes long to parse.
func ParseParent(data []byte) (Digest, error) {
	h, _, err := CutHeader(data)
	return h.Parent, err
}

// SalvageParent is ParseParent for bytes that may be damaged. Its result means nothing until a segment is found to
// have that hash.
func SalvageParent(data []byte) (parent Digest, found bool) {
	const within = 256 // the fields before it are short
	_, rest, _ := bytes.Cut(data[:min(len(data), within)], append(codec.Marshal("Parent"), codec.Marshal(parent)[:2]...))
	return parent, copy(parent[:], rest) == len(parent)
}

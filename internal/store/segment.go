package store

import (
	"crypto/sha256"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// A Segment is one immutable entry in the log of outcomes: a batch's results, or
// some failures. Segments are numbered from 1, and each names its parent's hash.
type Segment struct {
	Number uint64
	Parent Digest
	Time   time.Time
	// Outcomes are the requests that this segment decides. A row of the payload
	// that is not listed decides nothing: its request had an outcome already.
	Outcomes []Outcome
	// Payload is opaque to the stores, and empty if there are only failures.
	Payload []byte
}

// A Head names a segment, and so the whole log up to it. The zero Head names the
// empty log.
type Head struct {
	Number uint64
	Hash   Digest
}

// Encode returns the segment's bytes, and the head that they make.
func (s *Segment) Encode() ([]byte, Head) {
	data := cluster.Marshal(s)
	return data, Head{s.Number, sha256.Sum256(data)}
}

// ParseSegment undoes Encode.
func ParseSegment(data []byte) (*Segment, error) {
	var s Segment
	if err := cluster.Unmarshal(data, &s); err != nil {
		return nil, err
	}
	return &s, nil
}

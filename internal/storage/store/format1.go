package store

// This file reads the segments of release 0.1.0. They stay as they are for good, since audits have kept their hashes.

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

type segment1 struct {
	Number      uint64
	Parent      Digest
	Time        time.Time
	Clock       *time.Time `cbor:",omitempty"`
	Incarnation Incarnation
	Seed        Digest
	Outcomes    []outcome1
	Payload     []byte
}

type outcome1 struct {
	_       struct{} `cbor:",toarray"`
	Header  Header
	Row     int
	Failure string
}

func isFormat1(data []byte) bool { return len(data) > 0 && data[0] == 1 }

func parseFormat1(data []byte) (*Segment, error) {
	var old segment1
	if err := codec.Unmarshal(data[1:], &old); err != nil {
		return nil, err
	}
	s := &Segment{
		Number: old.Number, Parent: old.Parent, Time: old.Time, Clock: old.Clock, Incarnation: old.Incarnation,
		Seed: old.Seed, Outcomes: make([]Outcome, len(old.Outcomes)), Payload: old.Payload, Format1: true,
	}
	for i, o := range old.Outcomes {
		s.Outcomes[i] = Outcome{Header: o.Header, Row: o.Row, Failure: o.Failure}
	}
	return s, nil
}

func (s *Segment) encodeFormat1() ([]byte, Head) {
	old := segment1{s.Number, s.Parent, s.Time, s.Clock, s.Incarnation, s.Seed, nil, s.Payload}
	for _, o := range s.Outcomes {
		old.Outcomes = append(old.Outcomes, outcome1{Header: o.Header, Row: o.Row, Failure: o.Failure})
	}
	data := append([]byte{1}, codec.Marshal(old)...)
	return data, Head{s.Number, sha256.Sum256(data)}
}

// A Converter is storage in which a migration can replace those segments by their twins.
type Converter interface {
	// PutTwin puts one in its segment's place, as durably as any write. It may be repeated.
	PutTwin(ctx context.Context, twin []byte) error
	// Purge deletes what the index and the ledger still hold in the clear. Call it once the keyring says that all is converted.
	// It returns the names of the stores that will do so only when they come back.
	Purge(ctx context.Context) (absent []string, _ error)
}

package store

import (
	"bytes"
	"testing"
)

// An audit encodes each segment again, so that its hash vouches for all that was read.
func TestAThinnedSegmentIsEncodedAsItWas(t *testing.T) {
	outcome := func(tenant, id string, line int) Outcome {
		return Outcome{Header: Header{Key: Key{Tenant: tenant, ID: id}}, Line: line}
	}
	s := Segment{Number: 1, Period: Period{Time: 1}, Payload: []byte("seal"), Sections: [][]byte{[]byte("hers"), []byte("his")}}
	s.Outcomes = []Outcome{outcome("alice", "a", 0), outcome("alice", "day", 1), outcome("alice", "day", 2), outcome("alice", "night", 1), outcome("bob", "a", 0)}
	s.Overtaken = map[int]Outcome{1: outcome("alice", "b", 0)}
	whole, head := s.Encode()
	for _, d := range []Disposal{{}, {Erased: []string{"alice"}}, {Before: 2}} {
		thin, _ := d.Thin(whole)
		parsed, err := ParseSegment(thin)
		if err != nil {
			t.Fatal(err)
		}
		if again, got := parsed.Encode(); got != head || !bytes.Equal(again, thin) {
			t.Errorf("it has changed under %+v", d)
		}
	}
}

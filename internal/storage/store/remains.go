package store

// A bucket may lose a segment's body before any backup has it. The ledger still has its heading, its IDs and its counts. A backup takes
// those in the segment's place, so that the later segments can follow, and a restored cluster lacks only what the old one did.

import (
	"context"
	"slices"
)

// Remains are what is known of a segment without its body.
type Remains struct {
	Heading Heading
	Keys    []Key // of the lone requests
	Usage   []Usage
	// Jobs are the ledger's records of those with lines in the segment. Only a bucket keeps them.
	Jobs  []JobStatus `cbor:",omitempty"`
	Filed []JobStatus `cbor:",omitempty"`
	// LacksIDs says that the Keys are lost, though the Usage may be known.
	LacksIDs bool `cbor:",omitempty"`
}

// A LostBody is the error with which Blobs give what they can of a segment.
type LostBody struct {
	Cause   error
	Heading Heading
	// Read may be slow.
	Read func(context.Context) (Remains, error)
}

func (l *LostBody) Error() string { return l.Cause.Error() }
func (l *LostBody) Unwrap() error { return l.Cause }

// Lost returns the error for remains that are at hand.
func (r Remains) Lost(cause error) *LostBody {
	return &LostBody{cause, r.Heading, func(context.Context) (Remains, error) { return r, nil }}
}

// StandIn returns a segment with the same header, Keys, Usage and Filed, for an index. It has no body to encode.
func (r Remains) StandIn() *Segment {
	h := r.Heading
	s := &Segment{
		Number: h.Number, Parent: h.Parent, Time: h.Time, Clock: h.Clock, Incarnation: h.Incarnation,
		Seal: h.Seal, Root: h.Root, Period: h.Period, Expiry: h.Expiry, Filed: r.Filed,
	}
	if h.Twin() {
		s.Was, s.Dense = h.Hash, make([]Digest, h.Leaves)
	}
	ids := map[string][]string{}
	for _, key := range r.Keys {
		ids[key.Tenant] = append(ids[key.Tenant], key.ID)
	}
	for _, u := range r.Usage {
		result := Outcome{Header: Header{Key: Key{Tenant: u.Tenant}, ModelName: u.ModelName}, Class: u.Class}
		failure := result
		failure.Failure = "lost"
		for i, o := range append(slices.Repeat([]Outcome{result}, int(u.Done)), slices.Repeat([]Outcome{failure}, int(u.Failed))...) {
			if i == 0 {
				o.Cost = u.Cost // only the sum is known
			}
			if left := ids[u.Tenant]; len(left) > 0 {
				o.Header.Key.ID, ids[u.Tenant] = left[0], left[1:]
			}
			s.Outcomes = append(s.Outcomes, o)
		}
	}
	for _, key := range r.Keys { // those of a segment whose counts are lost
		if left := ids[key.Tenant]; len(left) > 0 {
			s.Outcomes, ids[key.Tenant] = append(s.Outcomes, Outcome{Header: Header{Key: Key{Tenant: key.Tenant, ID: left[0]}}}), left[1:]
		}
	}
	return s
}

// JobsIn returns those of some jobs that have lines in a segment, without their pieces.
func JobsIn(segment uint64, jobs []JobStatus) []JobStatus {
	in := Survivors{Jobs: jobs}.In(segment).Jobs
	for i := range in {
		in[i].Pieces = nil
	}
	return slices.DeleteFunc(in, func(j JobStatus) bool { return j.Lost })
}

package store

// This file is how bytes whose keys have been destroyed are deleted. It needs no key, and any copy of a segment can be thinned by itself.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// ErrExpired means that an outcome has been deleted for its age.
var ErrExpired = errors.New("it is older than the cluster's retention, and has been deleted")

// A Disposal says what a keyring can no longer read. It only grows.
type Disposal struct {
	// Before is the Time of the first Period whose outcomes still have keys.
	Before int64 `cbor:",omitempty"`
	// Inputs is the same for inputs.
	Inputs int64 `cbor:",omitempty"`
	// Erased are the tenants that have none, in the order of their erasure.
	Erased []string `cbor:",omitempty"`
	// Converted is the length that the log had when each segment of format 1 had been replaced by its twin.
	Converted uint64 `cbor:",omitempty"`
}

// Expires reports whether all of a segment's keys are gone. Periods follow the log's order to within a second.
func (d Disposal) Expires(h SegmentHeader) bool { return h.Period.Time > 0 && h.Period.Time < d.Before }

// Stale reports whether a segment's bytes are in the clear, though it has a twin that should take their place.
func (d Disposal) Stale(data []byte) bool { return d.Converted > 0 && isFormat1(data) }

// Thin returns a segment without the parts that nobody can read, and whether it had any. Its SegmentHash stays.
// Bytes that it can't parse are returned as they are.
func (d Disposal) Thin(data []byte) (thinner []byte, changed bool) {
	h, body, badHeader := CutHeader(data)
	ps, badBody := splitBody(body)
	var l list
	if badHeader != nil || badBody != nil || len(d.Erased) > 0 && codec.Unmarshal(ps[listPart].data, &l) != nil {
		return data, false
	}
	tenants := l.tenants()
	for i := namesPart; i < len(ps); i++ {
		erased := uint(i-firstSection) < uint(len(tenants)) && slices.Contains(d.Erased, tenants[i-firstSection])
		if (erased || d.Expires(h)) && !ps[i].removed {
			hash := ps[i].hash()
			ps[i], changed = part{hash[:], true}, true
		}
	}
	if !changed {
		return data, false
	}
	return ps.append(slices.Clone(data[:len(data)-len(body)])), true
}

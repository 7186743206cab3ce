package store

// One hash stands for a segment of release 0.1.0, for its twin, and for every thinned copy of that. So a copy that matches its hash
// may still be of no use, or hold what should be gone. The keyring says which form is the right one.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// A Form says what is wrong with a copy of a segment. A copy can be both too full and too thin.
type Form struct {
	// Plain says that it is in the clear, though it has a twin.
	Plain bool
	// TooFull says that it has parts whose keys have been destroyed. Thin deletes them.
	TooFull bool
	// TooThin says that it lacks parts which the keyring can read. A later keyring may account for that. So this shows a loss only
	// if the keyring is the LatestKeyring, and was read after the segment.
	TooThin bool
}

// FormOf returns the zero Form if a segment's bytes are as the disposal leaves them.
func (d Disposal) FormOf(data []byte) Form {
	_, tooFull := d.Thin(data)
	return Form{Plain: d.Stale(data), TooFull: tooFull, TooThin: !d.Covers(Deleted(data))}
}

// Deleted returns the least disposal that accounts for the parts which a segment's bytes lack.
func Deleted(data []byte) (least Disposal) {
	h, body, _ := CutHeader(data)
	ps, _ := splitBody(body) // bytes that can't be parsed have none
	if !slices.ContainsFunc(ps, func(p part) bool { return p.removed }) {
		return least
	}
	if ps[payloadPart].removed {
		return Disposal{Before: h.Period.Time + 1}
	}
	var l list
	codec.Unmarshal(ps[listPart].data, &l)
	for i, tenant := range l.tenants() {
		if firstSection+i < len(ps) && ps[firstSection+i].removed {
			least.Erased = append(least.Erased, tenant)
		}
	}
	return least
}

// Covers reports whether d deletes all the parts of segments that other does.
func (d Disposal) Covers(other Disposal) bool {
	return d.Before >= other.Before && !slices.ContainsFunc(other.Erased, func(tenant string) bool { return !slices.Contains(d.Erased, tenant) })
}

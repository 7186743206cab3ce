package fsck

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Forms sum up the store.Form of many segments, so that a keyring which is read after them can judge it. The zero value has none.
type Forms struct {
	// Each of these names one segment of its kind.
	plain, twin, expired uint64
	erased               map[string]uint64 // by the tenant whose rows it lacks
	before               int64             // what the expired one needs of a store.Disposal
	generations          map[uint32]uint64 // by the keys that it needs
	encrypted            bool
	// lost are those that have only their store.Remains.
	lost []lostSegment
}

type lostSegment struct {
	number uint64
	period store.Period
}

// Add takes a segment's heading, and what store.Deleted says of it.
func (f *Forms) Add(h store.Heading, deleted store.Disposal) {
	if h.Format1 {
		f.plain = h.Number
	} else if h.Twin() {
		f.twin = h.Number
	}
	if deleted.Before > f.before {
		f.expired, f.before = h.Number, deleted.Before
	}
	if f.erased == nil {
		f.erased, f.generations = map[string]uint64{}, map[uint32]uint64{}
	}
	if !h.Format1 && deleted.Before == 0 {
		f.generations[h.Period.Generation], f.encrypted = h.Number, f.encrypted || h.Period.Time > 0
	}
	for _, tenant := range deleted.Erased {
		f.erased[tenant] = h.Number
	}
}

// AddLost takes the heading of a segment that has only its store.Remains.
func (f *Forms) AddLost(h store.Heading) {
	f.lost = append(f.lost, lostSegment{h.Number, h.Period})
}

// Lost says which segment's body is missing, unless all such have expired or been given up.
func (f *Forms) Lost(ring store.Keyring) string {
	var last uint64
	for _, s := range f.lost {
		if !ring.GivenUp.Has(s.number) && !ring.Disposal.Expires(store.SegmentHeader{Period: s.period}) {
			last = max(last, s.number)
		}
	}
	if last == 0 {
		return ""
	}
	return fmt.Sprintf("segment %d, and perhaps earlier ones, were lost by a bucket before they were backed up, and `store give-up` has not recorded that", last)
}

// Misfits says why a cluster with some keyring could not use the segments.
func (f *Forms) Misfits(ring store.Keyring) (problems []string) {
	if f.twin > 0 && ring.IsNone() {
		problems = append(problems, fmt.Sprintf("segment %d is encrypted, and there is no keyring for it", f.twin))
	}
	if f.plain > 0 && ring.Disposal.Converted > 0 {
		problems = append(problems, fmt.Sprintf("segment %d is in the clear, though the migration is complete: if release 0.1.0 has run since, run `store migrate` again", f.plain))
	}
	return problems
}

// Encrypted reports whether some segment has outcomes under a keyring's keys.
func (f *Forms) Encrypted() bool { return f.encrypted }

// Deleted returns all that any of the segments lacks.
func (f *Forms) Deleted() store.Disposal {
	return store.Disposal{Before: f.before, Erased: slices.Collect(maps.Keys(f.erased))}
}

// Losses says what the segments lack, though some keyring can read it. It names one segment for each cause.
func (f *Forms) Losses(ring store.Keyring) (problems []string) {
	if lost := f.Lost(ring); lost != "" {
		problems = append(problems, lost)
	}
	if f.before > ring.Disposal.Before {
		problems = append(problems, fmt.Sprintf("segment %d, and perhaps earlier ones, have been emptied, though they have not expired", f.expired))
	}
	for _, tenant := range slices.Sorted(maps.Keys(f.erased)) {
		if !slices.Contains(ring.Disposal.Erased, tenant) {
			problems = append(problems, fmt.Sprintf("segment %d, and perhaps others, lack the rows of %s, which has not been erased", f.erased[tenant], tenant))
		}
	}
	return problems
}

// CheckForms judges the segments that CheckLog has read. The keyring must have been read after them.
func (f *Findings) CheckForms(ring store.Keyring) {
	f.Keyring = ring
	for _, problem := range append(f.Forms.Misfits(ring), f.Forms.Losses(ring)...) {
		f.Problem("%s", problem)
	}
}

// CheckKeys is for a caller that has opened f.Keyring, and so can tell whether it has a generation.
func (f *Findings) CheckKeys(has func(generation uint32) bool) {
	for _, generation := range slices.Sorted(maps.Keys(f.Forms.generations)) {
		if !has(generation) {
			f.Problem("segment %d, and perhaps others, can't be read: the keyring lacks their key", f.Forms.generations[generation])
		}
	}
}

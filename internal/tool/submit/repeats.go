package submit

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// idHashes find a repeated or missing ID in eight bytes a request. A set of the IDs would take ten times that.
type idHashes []uint64

var idSeed = maphash.MakeSeed()

func (h idHashes) with(id string) idHashes {
	if id == "" {
		return h
	}
	return append(h, maphash.String(idSeed, id))
}

// lacks reports whether one of the others is not among h.
func (h idHashes) lacks(others idHashes) bool {
	slices.Sort(h)
	return slices.ContainsFunc(others, func(other uint64) bool { return !h.hasHash(other) })
}

// has and hasHash need h to be sorted.
func (h idHashes) has(id string) bool { return h.hasHash(maphash.String(idSeed, id)) }

func (h idHashes) hasHash(hash uint64) bool {
	_, found := slices.BinarySearch(h, hash)
	return found
}

// checkRepeats reads the input again if two hashes are equal, and compares those IDs themselves.
func (h idHashes) checkRepeats(in *input) error {
	slices.Sort(h)
	suspect := map[uint64]bool{}
	for i := 1; i < len(h); i++ {
		if h[i] == h[i-1] {
			suspect[h[i]] = true
		}
	}
	if len(suspect) == 0 {
		return nil
	}
	lines := map[string]int{}
	written := func(index int) (bool, error) { return index < in.count, nil }
	return in.eachRow(written, func(_ int, r row) error {
		id := r.Request.ID
		if first, seen := lines[id]; seen {
			return fmt.Errorf("line %d repeats the ID %s of line %d", r.Line, id, first)
		}
		if id != "" && suspect[maphash.String(idSeed, id)] {
			lines[id] = r.Line
		}
		return nil
	})
}

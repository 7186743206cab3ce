package state

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// GiveUp follows the notice of a loss (store/losses.go). It ends the jobs that wait only for lost Pieces, and records the Orphans, whose filing is lost.
type GiveUp struct {
	Pieces  []store.Digest    `cbor:",omitempty"`
	Orphans []store.JobStatus `cbor:",omitempty"`
}

// giveUp goes through the open jobs in the order of their keys, so that every store numbers the changes alike.
func (t *txn) giveUp(g *GiveUp) {
	for _, name := range slices.Sorted(slices.Values(t.after(openJobTable.key("")))) {
		var j store.JobStatus
		if t.decode(jobTable.key(name), &j) && j.GiveUp(t.meta.Head.Number, g.Pieces) {
			t.putJob(&j)
			t.meta.Epoch++ // or a Commit that was made before could still decide one of its lines
		}
	}
	t.adopt(g.Orphans)
	t.meta.Promises++
}

// DecidedBy returns the lone requests of a segment, if that is after the horizon.
func (v *View) DecidedBy(segment uint64) (keys []store.Key, known bool, _ error) {
	known, err := v.decode(recentTable.numbered(segment), &keys)
	return keys, known, err
}

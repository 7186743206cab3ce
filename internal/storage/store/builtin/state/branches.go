package state

// This file keeps the branches, by which a state can tell whether it has made another's promises. recovery/rollback.go says why.

import (
	"cmp"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// Point names the promises that the state has made.
func (m Meta) Point() recovery.Point { return recovery.Point{Branch: m.Branch, Promises: m.Promises} }

// Restart is that of recovery.History.
func (m Meta) Restart() uint64 { return cmp.Or(m.NextBranch, m.Branch) }

// countPromises comes after each command, with the state's point before it. A branch begins with its first promise, so idle restarts leave nothing behind.
func (t *txn) countPromises(before recovery.Point) {
	if t.meta.Promises > before.Promises && t.meta.NextBranch != 0 {
		t.set(branchTable.numbered(before.Branch), codec.Marshal(before))
		t.meta.Branch, t.meta.NextBranch = t.meta.NextBranch, 0
	}
}

// Has is recovery.History.Has for the state.
func (v *View) Has(p recovery.Point) (bool, error) {
	end := v.Meta.Point()
	if p.Branch == end.Branch {
		return p.Promises <= end.Promises, nil
	}
	end = recovery.Point{}
	_, err := v.decode(branchTable.numbered(p.Branch), &end)
	return p.Promises <= end.Promises, err
}

// HistoryAfter returns the history of a log whose next entries are yet to be applied, and are committed up to some index. It writes nothing.
func (v *View) HistoryAfter(next []Entry, committed uint64) (recovery.History, error) {
	t := v.after(nil)
	h := recovery.History{Committed: t.meta.Point()}
	for _, e := range next {
		if t.applyEntry(e); e.Position.Index <= committed {
			h.Committed = t.meta.Point()
		}
	}
	h.Last, h.Missed, h.Ends = t.meta.Point(), t.meta.Stop.Missed, map[uint64]uint64{t.meta.Branch: t.meta.Promises}
	h.Restart = t.meta.Restart()
	t.each(branchTable, func(value []byte) {
		var end recovery.Point
		t.fail(codec.Unmarshal(value, &end))
		h.Ends[end.Branch] = end.Promises
	})
	return h, t.err
}

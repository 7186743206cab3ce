package lease

// The failure. All the stores stop, and restart from old disks. Gateway A remembers how far they had got, but is still down. Scheduler B has
// an empty disk, so B can't tell. If B were elected, the cluster would accept again an ID that already has an outcome.
//
// So a scheduler stands for election only as a rollback guard: a node that knows that the stores have not gone back, and keeps their
// high-water mark on its disk. A node becomes a guard once a guard has shown its mark to a running store, or once every node that could be
// a guard has. Until then no work is accepted.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// A rollCaller is the built-in stores' client. With PostgreSQL, the bucket shows a rollback.
type rollCaller interface {
	CallRoll(ctx context.Context, isGuard bool) builtin.Roll
}

// AwaitGuard returns true once the node is a rollback guard, or false if ctx ends first.
func (h *Holder) AwaitGuard(ctx context.Context) bool {
	for !h.isGuard.Load() {
		if !process.Sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}

func (h *Holder) keepCallingRoll(ctx context.Context) {
	stores, ok := h.Direct.(rollCaller)
	if ok && !h.isGuard.Load() && !h.awaitRoll(ctx, stores) {
		return
	}
	for h.isGuard.Store(true); ok && process.Sleep(ctx, time.Second); {
		if h.EverHeld() { // and so the calls carry the saved mark
			stores.CallRoll(ctx, true)
		}
	}
}

// possibleGuards lists every gateway and scheduler, since stores that have gone back can't say which have run. But until an
// incarnation has its first segment, it lists only those that have run in it, so that a new or a restored cluster can start without some.
func (h *Holder) possibleGuards(ctx context.Context) ([]string, error) {
	settings, unread := retention.ReadSettings(ctx, h.Stores, h.Credentials.Roster())
	now, unknown := h.Stores.Incarnation(ctx)
	head, err := h.Stores.Head(ctx)
	if err := cmp.Or(unread, unknown, err); err != nil || head == 0 {
		return settings.Declarers(), err
	}
	if last, err := h.Stores.Headings(ctx, head, 1); err == nil && last[0].Incarnation != now {
		return settings.Declarers(), nil
	}
	return slices.Sorted(maps.Keys(settings)), nil
}

// awaitRoll returns false if ctx ends first.
func (h *Holder) awaitRoll(ctx context.Context, stores rollCaller) bool {
	sometimes := rate.Sometimes{Interval: time.Minute}
	for start := time.Now(); process.Sleep(ctx, 100*time.Millisecond); {
		if !h.EverHeld() {
			continue
		}
		soon, cancel := context.WithTimeout(ctx, limit.StoreTime)
		expected, err := h.possibleGuards(soon)
		cancel()
		roll := stores.CallRoll(ctx, false)
		absent := slices.DeleteFunc(expected, func(node string) bool { return slices.Contains(roll.Present, node) })
		if roll.Guarded || err == nil && len(absent) == 0 {
			return true
		}
		if err == nil && time.Since(start) > limit.StoreTime {
			sometimes.Do(func() {
				h.Log.Warn("no work is accepted, since all the stores have restarted, and only these nodes could tell whether they have gone back: "+
					"start them, even with empty disks, or revoke them", "nodes", absent)
			})
		}
	}
	return false
}

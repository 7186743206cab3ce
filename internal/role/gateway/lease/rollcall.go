package lease

// Stores that have all restarted may have gone back, and a node with an empty disk can't tell. So a node is a witness only once it
// knows that they have not, and keeps that on its disk. It knows if a witness has shown one of the running stores its mark, or if
// every node that could be a witness has. A scheduler stands for election only as a witness, so no work is accepted until then.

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

// A rollCaller is the built-in stores' client. A database has its bucket for a witness.
type rollCaller interface {
	CallRoll(ctx context.Context, witness bool) builtin.Roll
}

// AwaitWitness returns true once the node is one, or false if ctx ends first.
func (h *Holder) AwaitWitness(ctx context.Context) bool {
	for !h.witness.Load() {
		if !process.Sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}

func (h *Holder) keepCallingRoll(ctx context.Context) {
	stores, ok := h.Direct.(rollCaller)
	if ok && !h.witness.Load() && !h.awaitRoll(ctx, stores) {
		return
	}
	for h.witness.Store(true); ok && process.Sleep(ctx, time.Second); {
		if h.EverHeld() { // and so the calls carry the saved mark
			stores.CallRoll(ctx, true)
		}
	}
}

// possibleWitnesses lists every gateway and scheduler, since stores that have gone back can't say which have run. But until an
// incarnation has its first segment, it lists only those that have run in it, so that a new or a restored cluster can start without some.
func (h *Holder) possibleWitnesses(ctx context.Context) ([]string, error) {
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
		expected, err := h.possibleWitnesses(soon)
		cancel()
		roll := stores.CallRoll(ctx, false)
		absent := slices.DeleteFunc(expected, func(node string) bool { return slices.Contains(roll.Present, node) })
		if roll.Witnessed || err == nil && len(absent) == 0 {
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

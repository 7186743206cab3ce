package lease

// Stores that have all restarted may have gone back, and a node with an empty disk can't tell. So a node is a witness only once it
// knows that they have not, and keeps that on its disk. It knows if a witness has shown one of the running stores its mark, or if
// every node that could be a witness has. A scheduler stands for election only as a witness, so no work is accepted until then.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/retention"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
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

// awaitRoll returns false if ctx ends first.
func (h *Holder) awaitRoll(ctx context.Context, stores rollCaller) bool {
	sometimes := rate.Sometimes{Interval: time.Minute}
	for start := time.Now(); process.Sleep(ctx, 100*time.Millisecond); {
		if !h.EverHeld() {
			continue
		}
		soon, cancel := context.WithTimeout(ctx, limit.StoreTime)
		settings, err := retention.ReadSettings(soon, h.Stores, h.Credentials.Roster())
		cancel()
		roll := stores.CallRoll(ctx, false)
		absent := slices.DeleteFunc(settings.Declarers(), func(node string) bool { return slices.Contains(roll.Present, node) })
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

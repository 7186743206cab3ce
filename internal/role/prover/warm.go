package prover

// The first proof under a key hashes that key, which makes a live batch of a large model several times slower. So a prover that has
// loaded a version hashes its keys ahead of their use, or borrows their memos. It does so in the background.
//
// It offers a large version only when the large keys of its coarsest cut are done, or after warmTime. A version is tried, and so can be activated, once any one prover
// offers it. So no slow prover holds up an activation, and a fleet that is all cold starts work after warmTime.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	warmTime = 6 * time.Second
	// warmLimit is when a prover gives up warming a version. The tasks have hashed the keys that matter by then.
	warmLimit = 2 * time.Minute
	// A version is large from this resident memory on. A smaller one's first batch waits about a tenth of a second.
	largeFrom = 32 << 20
	// A key is large if its proofs need this much memory. A smaller one takes under a third of a core-second to hash.
	largeKeyFrom = 256 << 20
	// A small version is warmed only if it is among the first busiest of the scheduler's list, where those in use are.
	busiest = 8
	// roomEvery is how often a prover that has a key to hash looks for the memory.
	roomEvery = 5 * time.Millisecond
)

// startWarming returns when the version may be offered.
func (n *node) startWarming(ctx context.Context, v *version, manifest *proof.Manifest, prover *proof.Prover) {
	n.mu.Lock()
	large, place, memory := manifest.Resident() >= largeFrom, slices.Index(n.versions, v), cmp.Or(n.batchMemory, n.machine.Memory)
	n.mu.Unlock()
	if !large && place >= busiest {
		return
	}
	warming, done := context.WithTimeout(ctx, warmLimit)
	withheld, offer := context.WithCancel(warming)
	n.running.Go(func() {
		defer done()
		defer offer()
		start := time.Now()
		if n.warm(warming, manifest, prover, memory, offer) != nil {
			return
		}
		n.log.Debug("warmed a version", "model", receipt.Digest(v.commitment), "took", time.Since(start).Round(time.Millisecond))
		n.mu.Lock()
		defer n.mu.Unlock()
		v.warm = true
	})
	if large {
		process.Sleep(withheld, warmTime)
	}
}

// keysToWarm leaves out the keys whose proofs need more than so much memory. A small version is seldom proved in any cut but its coarsest.
func keysToWarm(manifest *proof.Manifest, memory int64) []proof.Task {
	return append(manifest.SliceKeys(duty.WarmRows, memory, manifest.Resident() >= largeFrom), manifest.CircuitKeys(duty.WarmUnits)...)
}

// warm calls offer once it has done the coarsest cut's large keys.
func (n *node) warm(ctx context.Context, manifest *proof.Manifest, prover *proof.Prover, memory int64, offer func()) (err error) {
	defer failOnPanic(&err)
	n.inBackground(ctx, 0, func() { prover.CompileSteps(func() bool { return ctx.Err() == nil }) })
	for _, task := range manifest.SliceKeys(duty.WarmRows, memory, false) {
		if manifest.Cost(task).Memory >= largeKeyFrom {
			n.warmKey(ctx, manifest, prover, task)
		}
	}
	offer()
	for _, task := range keysToWarm(manifest, memory) {
		n.warmKey(ctx, manifest, prover, task)
	}
	return ctx.Err()
}

func (n *node) warmKey(ctx context.Context, manifest *proof.Manifest, prover *proof.Prover, task proof.Task) {
	if !n.borrowMemo(ctx, manifest, task) {
		n.inBackground(ctx, manifest.Cost(task).Memory, func() {
			n.giveWay()
			prover.HashKey(task)
			n.lendMemo(manifest, task)
		})
	}
}

// inBackground runs f with so much memory, after the other warming, unless ctx ends first.
func (n *node) inBackground(ctx context.Context, memory int64, f func()) {
	select {
	case n.warming <- struct{}{}:
		defer func() { <-n.warming }()
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil {
		if n.memory.take(memory) {
			defer n.memory.leave(memory)
			n.cores.inBackground(f)
			return
		}
		process.Sleep(ctx, roomEvery)
	}
}

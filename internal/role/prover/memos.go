package prover

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// Provers pass their keys' memos to each other through the scheduler, so that a cluster hashes each key about once.
// A memo that is late, missing or false costs only the hashing.

// A task waits for a memo for at most fetchMemoTime. Nothing waits while one is sent.
const fetchMemoTime, sendMemoTime = 500 * time.Millisecond, 10 * time.Second

// borrowMemo gets the memo of a task's key from the scheduler, unless this prover has it. It reports whether it does then.
func (n *node) borrowMemo(ctx context.Context, manifest *proof.Manifest, task proof.Task) (known bool) {
	key, err := manifest.Key(task)
	if err != nil || key.Known() {
		return err == nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchMemoTime)
	defer cancel()
	memo, err := n.download(ctx, proverapi.FileRef{Model: manifest.Card().Commitment(), MemoOf: &task})
	if err != nil || key.Learn(memo) != nil {
		return false
	}
	n.metrics.borrowed.Inc()
	return true
}

// lendMemo starts to send the scheduler the memo of a task's key, if this prover has it.
func (n *node) lendMemo(manifest *proof.Manifest, task proof.Task) {
	n.running.Go(func() { n.sendMemo(manifest, task) })
}

func (n *node) sendMemo(manifest *proof.Manifest, task proof.Task) {
	if key, err := manifest.Key(task); err == nil && key.Known() {
		ctx, cancel := context.WithTimeout(n.ctx, sendMemoTime)
		defer cancel()
		call(ctx, n, proverapi.MemoCall, &proverapi.Memo{Model: manifest.Card().Commitment(), Of: task, Data: key.Memo()})
	}
}

// restockAfter leaves a new scheduler the time to take over. Each prover waits for up to as long again, so that few send the same memo.
const restockAfter = 3 * time.Second

// restock sends a new scheduler the warm versions' memos that it lacks. Otherwise the next prover to start would have to hash them all.
func (n *node) restock(term int64) {
	if !process.Sleep(n.ctx, restockAfter+rand.N(restockAfter)) {
		return
	}
	var manifests []*proof.Manifest
	n.mu.Lock()
	for _, v := range n.versions {
		if v.warm && v.manifest != nil && n.term == term {
			manifests = append(manifests, v.manifest)
		}
	}
	n.mu.Unlock()
	for _, manifest := range manifests {
		for _, task := range keysToWarm(manifest, n.machine.Memory) {
			if _, err := manifest.Key(task); err != nil { // a last join's memo is not passed on
				continue
			}
			ctx, cancel := context.WithTimeout(n.ctx, sendMemoTime)
			end, err := call(ctx, n, proverapi.FileCall, &proverapi.FileRef{Model: manifest.Card().Commitment(), MemoOf: &task, Offset: proverapi.PieceSize})
			if cancel(); err != nil {
				break
			}
			if end.Size == 0 {
				n.sendMemo(manifest, task)
			}
		}
	}
}

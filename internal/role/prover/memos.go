package prover

import (
	"context"
	"time"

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
	if key, err := manifest.Key(task); err == nil && key.Known() {
		n.running.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, sendMemoTime)
			defer cancel()
			call(ctx, n, proverapi.MemoCall, &proverapi.Memo{Model: manifest.Card().Commitment(), Of: task, Data: key.Memo()})
		})
	}
}

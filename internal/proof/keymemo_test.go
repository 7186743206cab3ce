package proof

import (
	"bytes"
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// forget makes this process one that has never met a key.
func forget(k Key) {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	kept.entry(k.name).memos = make([]whir.Memo, 1)
}

func TestALearnedMemoChangesNoProofAndAFalseOneIsRefused(t *testing.T) {
	p := newProver(generate(synth.Sized(300_000, 10)), 10, 4)
	batch, claims := newBatch(p, 3, 4, 1)
	tensors, rows := p.fill(batch, claims)
	root, tree := batch.Tree(p.manifest.card).Root(), p.manifest.Tree(batch.Slices)
	if tree[len(tree)-2].Kind != Join {
		t.Fatal("the tree has no join but the last")
	}
	if _, err := p.manifest.Key(Task{4, batch.Slices, root, len(tree) - 1}); err == nil {
		t.Error("a stack's prover could be told the root of a member's wiring")
	}
	proofs := make([][]byte, len(tree)-1)
	var previous []byte
	for node := range proofs {
		task := Task{4, batch.Slices, root, node}
		proofs[node] = must(p.prove(t.Context(), task, tensors, rows, proofs))
		key := must(p.manifest.Key(task))
		memo := key.Memo()
		top, flipped := must(key.parse(memo)), bytes.Clone(memo)
		flipped[len(memo)-4] ^= 1
		forget(key)
		for name, other := range map[string][]byte{
			"empty": nil, "flipped": flipped, "another key's": previous, "out of the field": bytes.Repeat([]byte{255}, len(memo)),
			"a higher level": hash.Encode(nil, hash.Exts(top[:len(top)/2].Leaves()...)...),
		} {
			if !errors.Is(key.Check(other), whir.ErrMemo) || !errors.Is(key.Learn(other), whir.ErrMemo) || key.Known() {
				t.Errorf("node %d took a memo that is %s", node, name)
			}
		}
		if err := key.Learn(memo); err != nil || !key.Known() {
			t.Fatalf("node %d did not take its own memo: %v", node, err)
		}
		if previous = memo; !bytes.Equal(must(p.prove(t.Context(), task, tensors, rows, proofs)), proofs[node]) {
			t.Errorf("the proof of node %d has changed", node)
		}
	}
}

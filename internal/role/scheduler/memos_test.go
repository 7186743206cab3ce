package scheduler_test

import (
	"bytes"
	"testing"

	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

func TestTheSchedulerPassesOnOnlyTrueMemos(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	credentials, to := r.Credentials("prover-1"), r.Config("scheduler-1").Self()
	task := demo().manifest.LargeKeys(0, 1<<30)[0]
	must(proof.NewProver(demo().manifest, demo().model)).HashKey(task)
	memo := must(demo().manifest.Key(task)).Memo()
	send := func(of proof.Task, data []byte) error {
		_, err := proverapi.MemoCall.Call(t.Context(), credentials, to, &proverapi.Memo{Model: r.commitment, Of: of, Data: data})
		return err
	}
	fetch := func(of *proof.Task) (*proverapi.FilePiece, error) {
		return proverapi.FileCall.Call(t.Context(), r.Credentials("prover-2"), to, &proverapi.FileRef{Model: r.commitment, MemoOf: of})
	}
	r.eventually("the scheduler has read the version", func() bool {
		_, err := fetch(nil)
		return err == nil
	})
	missing := proof.Task{Rows: task.Rows, Slices: task.Slices, Node: -1}
	if send(task, make([]byte, len(memo))) == nil || send(missing, memo) == nil {
		t.Error("a false memo was taken")
	}
	if must(fetch(&task)).Size != 0 || must(fetch(&missing)).Size != 0 {
		t.Error("a false memo was passed on")
	}
	if r.check(send(task, memo)); !bytes.Equal(must(fetch(&task)).Data, memo) {
		t.Error("the true memo was not passed on")
	}
}

package scheduler_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

func TestTheSchedulerPassesOnOnlyTrueMemos(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	credentials, to := r.Credentials("prover-1"), r.Config("scheduler-1").Self()
	task := demo().manifest.SliceKeys(1, 1<<30, false)[0]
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

// No request comes, so only warming can make the memos. The second scheduler starts with none.
func TestAnIdleProverHashesItsKeysAndGivesEachSchedulerTheirMemos(t *testing.T) {
	t.Parallel()
	spec := synth.Demo
	spec.Seed += 2000 // so that no other test has hashed its keys
	fresh, r := compiled(spec, 2)(), newRigWithNoScheduler(t, deploy.Plan{Gateways: 1, Provers: 2, Deadline: roomy})
	r.publish("fresh", fresh)
	r.startCandidate("scheduler-1")
	r.startProver("prover-1", "")
	credentials, to := r.Credentials("prover-2"), r.Config("scheduler-1").Self()
	hasAll := func() bool {
		return !slices.ContainsFunc(fresh.manifest.SliceKeys(duty.WarmRows, 1<<30, false), func(task proof.Task) bool {
			piece, err := proverapi.FileCall.Call(t.Context(), credentials, to, &proverapi.FileRef{Model: fresh.manifest.Card().Commitment(), MemoOf: &task})
			return err != nil || piece.Size == 0
		})
	}
	r.eventually("the first scheduler has the memos", hasAll)
	r.stop("scheduler-1")
	r.startCandidate("scheduler-1")
	r.eventually("the second scheduler has the memos", hasAll)
}

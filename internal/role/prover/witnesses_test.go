package prover

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestKeptWitnessesChangeNoAnswerAndGiveWay(t *testing.T) {
	const rows, requests = 16, 11
	for _, file := range [][]byte{synth.Generate(synth.Sized(4000, 3)), synth.Forest{Inputs: 8, Trees: 6, Depth: 3}.Generate()} {
		m := must(importer.Import(file))
		manifest := must(proof.Compile(t.Context(), m, []int{2}, nil))
		cut, v := manifest.Card().Slices, &version{manifest: manifest, prover: must(proof.NewProver(manifest, m))}
		run := &proverapi.Input{Task: proof.Task{Slices: cut}}
		for i := range requests + 1 {
			run.Claims = append(run.Claims, make([]byte, receipt.Width(manifest.Card().Inputs)))
			rand.NewChaCha8([32]byte{byte(i)}).Read(run.Claims[i])
		}
		for _, slot := range (&receipt.Batch{Rows: rows}).Order() {
			run.Order = append(run.Order, min(slot, requests))
		}
		a := &attempt{node: newNode(t, http.NotFoundHandler()), version: v}
		a.witnesses.setRoom(1 << 30)
		plain, hashes := proverapi.RunResult(v.prover.Run(cut, run.Claims))
		if got := must(a.runChunk(t.Context(), run)); got.Witnesses != cut || !bytes.Equal(got.Data, plain.Data) || !bytes.Equal(got.Hashes, plain.Hashes) {
			t.Fatalf("the run kept %d witnesses, or its answer is not a plain run's", got.Witnesses)
		}

		slice := &proverapi.Input{Task: proof.Task{Rows: rows, Slices: cut}, Order: run.Order, Sources: []proverapi.Source{{Rows: requests + 1, Hashes: hashes}}}
		if a.witnesses.take(duty.TaskID{}, []proverapi.Source{{Hashes: map[model.TensorID]duty.Digest{m.Input: {1}}}}) != nil {
			t.Error("a witness was taken for another forward pass")
		}
		for node := range cut {
			slice.Task.Node = node
			witness := a.witnesses.take(duty.TaskID{Index: node}, slice.Sources)
			tensors, _, err := a.gather(t.Context(), slice)
			if err != nil || !bytes.Equal(must(witness.Prove(t.Context(), slice.Task)), must(v.prover.ProveSlice(t.Context(), slice.Task, tensors))) {
				t.Errorf("slice %d has another proof: %v", node, err)
			}
			witness.Release()
		}

		must(a.runChunk(t.Context(), run))
		a.witnesses.setRoom(a.witnesses.kept[0].Bytes())
		if len(a.witnesses.kept) != 1 || must(a.runChunk(t.Context(), run)).Witnesses != 0 {
			t.Error("witnesses have passed their room")
		}
		if a.witnesses.forgetAllBut(nil); len(a.witnesses.kept) > 0 {
			t.Error("a witness has outlasted its batch")
		}
	}
}

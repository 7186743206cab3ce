package prover

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/receipt"
)

// A pass may be checked, replaced or resumed by chunks, however it was made.
func TestTheLegsNameWhatTheChunksWouldAndChangeNoProof(t *testing.T) {
	const rows, requests = 16, 11
	m := programs.Tangle()
	manifest := must(proof.Compile(t.Context(), m, []int{4}, nil))
	cut, v := manifest.Card().Slices, &version{manifest: manifest, prover: must(proof.NewProver(manifest, m))}
	claims := programs.Inputs(m, requests+1, 1)
	var order []int
	for _, slot := range (&receipt.Batch{Rows: rows}).Order() {
		order = append(order, min(slot, requests))
	}
	var outputs []byte
	var chunks []proverapi.Source
	for chunk := range slices.Chunk(claims, 5) {
		result, hashes := proverapi.RunResult(v.prover.Run(cut, chunk))
		outputs, chunks = append(outputs, result.Data...), append(chunks, proverapi.Source{Rows: len(chunk), Hashes: hashes})
	}
	input := func(slice int) *proverapi.Input {
		in := &proverapi.Input{Task: proof.Task{Rows: rows, Slices: cut, Node: slice}, Order: order, Sources: slices.Clone(chunks)}
		for i := range in.Sources {
			in.Sources[i].Hashes = maps.Clone(chunks[i].Hashes)
			maps.DeleteFunc(in.Sources[i].Hashes, func(id model.TensorID, _ duty.Digest) bool {
				return !slices.Contains(manifest.Tree(cut)[slice].Reads, id)
			})
		}
		if slice == 0 {
			in.Claims = claims
		}
		return in
	}

	a := &attempt{node: newNode(t, http.NotFoundHandler()), version: v}
	a.Task.Run = true
	a.witnesses.setRoom(1 << 30)
	if _, err := a.runLeg(t.Context(), t.Context(), input(1), false); !errors.As(err, new(dispute)) {
		t.Errorf("a leg whose input nobody has ends with %v", err)
	}
	var named []model.TensorID
	for slice := range cut {
		var hashes, data []byte
		for _, chunk := range chunks {
			for _, id := range manifest.Made(cut, slice) {
				hash := chunk.Hashes[id]
				hashes = append(hashes, hash[:]...)
			}
		}
		if named = append(named, manifest.Made(cut, slice)...); slice == cut-1 {
			data = outputs
		}
		if got := must(a.runLeg(t.Context(), t.Context(), input(slice), false)); got.Witnesses != 1 || !bytes.Equal(got.Hashes, hashes) || !bytes.Equal(got.Data, data) {
			t.Fatalf("leg %d kept no witness, or names other values than the chunks do", slice)
		}
	}
	if slices.Sort(named); cut < 3 || !slices.Equal(named, manifest.Boundaries(cut)) {
		t.Errorf("%d legs name %v, and the boundaries are %v", cut, named, manifest.Boundaries(cut))
	}

	for slice := range cut {
		in, other := input(slice), input(slice)
		other.Sources[1].Hashes[manifest.Tree(cut)[slice].Reads[0]] = duty.Digest{1}
		if a.witnesses.take(duty.TaskID{Index: slice}, other.Sources) != nil {
			t.Fatalf("slice %d took the witness of another forward pass", slice)
		}
		witness := a.witnesses.take(duty.TaskID{Index: slice}, in.Sources)
		tensors, _, err := a.gather(t.Context(), in)
		if err != nil || !bytes.Equal(must(witness.Prove(t.Context(), in.Task)), must(v.prover.ProveSlice(t.Context(), in.Task, tensors))) {
			t.Errorf("slice %d has another proof: %v", slice, err)
		}
		witness.Release()
	}
}

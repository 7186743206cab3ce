package prover

import (
	"bytes"
	"context"
	"maps"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// runLeg runs one slice's layers on all the rows, and keeps the witness for that slice's proof. It holds and names what it has made
// chunk by chunk, just as the chunks' own runs would.
func (a *attempt) runLeg(ctx, ordered context.Context, in *proverapi.Input, lie bool) (_ *proverapi.Result, err error) {
	m, manifest, slice := a.version.prover.Of(in.Task.Slices).Model(), a.version.manifest, in.Task.Node
	var tensors map[model.TensorID]*model.Matrix
	if slice == 0 {
		tensors = map[model.TensorID]*model.Matrix{m.Input: model.MatrixOf(m.Width(m.Input), pick(in.Claims, in.Order))}
	} else if tensors, _, err = a.gather(ordered, in); err != nil {
		return nil, err
	}
	if lie {
		corruptOne(tensors[manifest.Tree(in.Task.Slices)[slice].Reads[0]].Codes)
	}
	witness, err := a.version.prover.RunSlice(ctx, in.Task, tensors)
	if err != nil {
		return nil, err
	}
	result, kept := new(proverapi.Result), &keptWitness{Witness: witness, task: duty.TaskID{Batch: a.Task.Batch, Index: slice}}
	if a.witnesses.add(kept) {
		result.Witnesses = 1
	}

	rowOf, ids := inverse(in.Order), manifest.Made(in.Task.Slices, slice)
	if outputs := tensors[m.Output]; outputs != nil {
		result.Data = bytes.Join(pickRows(outputs, rowOf).Requests(), nil)
	}
	var sources []proverapi.Source
	for _, chunk := range in.Sources {
		made := map[model.TensorID]*model.Matrix{}
		for _, id := range ids {
			made[id] = pickRows(tensors[id], rowOf[:chunk.Rows])
		}
		part, hashes := a.hold(made, nil)
		result.Hashes, rowOf = append(result.Hashes, part.Hashes...), rowOf[chunk.Rows:]
		if slice > 0 { // The first leg reads the input, which it has just named itself.
			maps.Copy(hashes, chunk.Hashes)
		}
		sources = append(sources, proverapi.Source{Hashes: hashes})
	}
	a.witnesses.setSources([]*keptWitness{kept}, sources...)
	return result, nil
}

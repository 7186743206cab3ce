package sealer

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
)

// A class is sized for the provers' memory, and a sealer may have less. Besides one model, the referee keeps at most
// maxKept bytes of a chunk's boundaries, or one of them. It runs a chunk in maxRunning, or in what one request takes.
const (
	maxKept    = 64 << 20
	maxRunning = 64 << 20
)

// A version is one that has been loaded.
type version struct {
	manifest *proof.Manifest
	prover   *proof.Prover
}

// referee computes what provers disagree on.
func (n *node) referee(ctx context.Context, from pki.Identity, d *sealerapi.Dispute) (*sealerapi.Truth, error) {
	if err := n.refereeing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.refereeing.Release(1)
	v, err := n.load(ctx, from, d.Model)
	if err != nil {
		return nil, err
	}
	return v.settle(ctx, d, sealerapi.MaxCommitted)
}

// settle runs the chunks once for each group of the disputed tensors that fits in so many bytes.
func (v *version) settle(ctx context.Context, d *sealerapi.Dispute, bytes int64) (*sealerapi.Truth, error) {
	truth := &sealerapi.Truth{Chunks: make([]sealerapi.Run, len(d.Chunks)), Links: map[int]duty.Digest{}}
	m, memory := v.prover.Of(d.Slices).Model(), v.manifest.LinkMemory(d.Rows, d.Slices)
	var ids []model.TensorID
	for _, tensor := range d.Tensors {
		ids = append(ids, model.TensorID(tensor))
	}
	for _, group := range inGroups(ids, bytes, func(id model.TensorID) int64 { return memory[id] }) {
		whole := map[model.TensorID]*model.Matrix{}
		for _, id := range group {
			whole[id] = model.NewMatrix(m.Width(id), d.Rows)
		}
		first := 0
		for i, codes := range d.Chunks {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			truth.Chunks[i], first = run(m, codes, v.manifest.Boundaries(d.Slices), whole, first), first+len(codes)
		}
		for id, x := range whole {
			reorder(x, d.Order)
			link, err := v.prover.CommitLink(d.Slices, id, x)
			if err != nil {
				return nil, err
			}
			truth.Links[int(id)] = link
		}
	}
	return truth, nil
}

// reorder makes row i of x what row order[i] was.
func reorder(x *model.Matrix, order []int) {
	was := make([]byte, len(order))
	for c := range x.Width {
		channel := x.Channel(c)
		copy(was, channel)
		for row, from := range order {
			channel[row] = was[from]
		}
	}
}

// run returns a chunk's true answer, and copies its rows of some tensors into those of the whole batch, from row first on.
// It runs the chunk once for each group of tensors that fits in maxKept.
func run(m *model.Model, codes [][]byte, boundaries []model.TensorID, whole map[model.TensorID]*model.Matrix, first int) sealerapi.Run {
	answer := sealerapi.Run{Hashes: map[int]duty.Digest{}}
	tensors := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(boundaries), maps.Keys(whole)))))
	for _, group := range inGroups(tensors, maxKept, func(id model.TensorID) int64 { return int64(len(codes) * m.Width(id)) }) {
		kept, outputs := m.ForwardWithin(context.Background(), maxRunning, codes, group)
		result, hashes := proverapi.RunResult(kept, outputs)
		answer.Outputs = result.Data
		for id, part := range kept {
			if slices.Contains(boundaries, id) {
				answer.Hashes[int(id)] = hashes[id]
			}
			for c := 0; whole[id] != nil && c < part.Width; c++ {
				copy(whole[id].Channel(c)[first:], part.Channel(c))
			}
		}
	}
	return answer
}

// inGroups divides tensors into one or more groups that fit in so many bytes, or have one member.
func inGroups(tensors []model.TensorID, bytes int64, size func(model.TensorID) int64) [][]model.TensorID {
	groups, room := make([][]model.TensorID, 1), bytes
	for _, id := range tensors {
		if room -= size(id); room < 0 && len(groups[0]) > 0 {
			groups, room = append(groups, nil), bytes-size(id)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], id)
	}
	return groups
}

// load fetches a version from the scheduler that needs it.
func (n *node) load(ctx context.Context, from pki.Identity, commitment [32]byte) (*version, error) {
	schedulers := n.credentials.Schedulers()
	i := slices.IndexFunc(schedulers, func(p cluster.Peer) bool { return p.Name == from.Name })
	if i < 0 {
		return nil, fmt.Errorf("this sealer has yet to hear of %s", from.Name)
	}
	fetch := func(ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
		return proverapi.FileCall.Call(ctx, n.credentials, schedulers[i], ref)
	}
	file, err := proverapi.Download(proverapi.FileRef{Model: commitment}, fetch)
	if err != nil {
		return nil, err
	}
	manifest, err := proof.ParseManifest(file)
	if err != nil {
		return nil, err
	}
	if file, err = proverapi.Download(proverapi.FileRef{Model: commitment, Compiled: true}, fetch); err != nil {
		return nil, err
	}
	prover, err := proof.LoadProver(manifest, file)
	return &version{manifest, prover}, err
}

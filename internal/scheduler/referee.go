package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/receipt"
)

// A class is sized for the provers' memory, and a gateway has less. Besides one model, the referee keeps at most
// maxKept bytes of a chunk's boundaries, or one of them. It runs a chunk in maxRunning, or in what one request takes,
// and takes at most maxCommitted for a batch's commitments.
const (
	maxKept      = 64 << 20
	maxRunning   = 64 << 20
	maxCommitted = 256 << 20
)

// checkable reports whether the referee can commit to each link of a class in so many bytes. No other class is used,
// since nobody could be blamed for a false commitment in it.
func checkable(m *proof.Manifest, rows, cut int, bytes int64) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(m.LinkMemory(rows, cut))), func(need int64) bool { return need > bytes })
}

// whyUncheckable returns an error if no class of a version is checkable.
func whyUncheckable(m *proof.Manifest, bytes int64) error {
	if slices.ContainsFunc(m.Card().Classes, func(c receipt.Class) bool { return checkable(m, c.Rows, c.Slices, bytes) }) {
		return nil
	}
	return fmt.Errorf("a boundary of even its smallest batch is too large for a gateway to check in %d MiB; "+
		"cut it into fewer slices, or make its widest layers narrower", bytes>>20)
}

// A referee computes for itself what provers disagree on. It does one thing at a time, and holds a model only while it has work.
type referee struct {
	// turn holds a token while the referee is at work, and guards the fields after waiting.
	turn    chan struct{}
	waiting atomic.Int32

	version *version
	prover  *proof.Prover
	release func()
}

func (r *referee) dropModel() {
	if r.release != nil {
		r.release()
	}
	r.version, r.prover, r.release = nil, nil, nil
}

// refereeChunk runs a chunk on which provers disagree.
func (t *term) refereeChunk(b *batch, c command.Referee) {
	t.inTurn(b, false, func(prover *proof.Prover) error {
		truth := b.run(prover.Model(), c.Chunk, nil)
		t.metrics.refereed.Inc()
		t.step(func(p *plan.Planner, now time.Time) { p.Refereed(now, c, truth) })
		return nil
	})
}

// arbitrate runs a batch whose leaves disagree, and commits to the tensors in dispute.
func (t *term) arbitrate(b *batch, c command.Arbitrate) {
	t.inTurn(b, true, func(prover *proof.Prover) error {
		v, err := b.verdict(prover, c.Tensors, maxCommitted)
		if err == nil {
			t.metrics.refereed.Add(float64(len(v.Chunks)))
			t.step(func(p *plan.Planner, now time.Time) { p.Arbitrated(now, c, v) })
		}
		return err
	})
}

// inTurn calls work with the batch's model until it succeeds or the batch has ended. Work that outlasts
// its batch is tried once even then, unless other work is waiting.
func (t *term) inTurn(b *batch, outlasts bool, work func(*proof.Prover) error) {
	r := &t.referee
	try := func() error {
		r.waiting.Add(1)
		r.turn <- struct{}{}
		alone := r.waiting.Add(-1) == 0
		defer func() {
			if r.waiting.Load() == 0 {
				r.dropModel()
			}
			<-r.turn
		}()
		t.mu.Lock()
		wanted := t.batches[b.Batch] != nil
		t.mu.Unlock()
		if t.ctx.Err() != nil || !wanted && !(outlasts && alone) {
			return nil
		}
		if err := t.loadModel(b.version); err != nil {
			return err
		}
		return work(r.prover)
	}
	for err := try(); err != nil; err = try() {
		t.Log.Error("can't referee a batch", "batch", b.ID, "error", err)
		outlasts = false
		process.Sleep(t.ctx, time.Second)
	}
}

// loadModel gives the referee a version's model. It goes on even if no room is made, since accepted requests may wait for it.
func (t *term) loadModel(v *version) error {
	r := &t.referee
	if r.version == v {
		return nil
	}
	r.dropModel()
	file, err := t.weights(v)
	if err != nil {
		return err
	}
	if t.MakeRoom != nil {
		r.release, _ = t.MakeRoom(t.ctx, int64(file.Size))
	}
	compiled, err := t.files.All(t.ctx, file)
	if err != nil {
		return err
	}
	if r.prover, err = proof.LoadProver(v.manifest, compiled); err == nil {
		r.version = v
	}
	return err
}

// run returns a chunk's true answer, and copies its rows of some tensors into those of the whole batch, in the order of
// the slots. It runs the chunk once for each group of tensors that fits in maxKept.
func (b *batch) run(m *model.Model, chunk int, whole map[model.TensorID]*model.Matrix) *dispute.Answer {
	codes, answer := b.codes(chunk), &dispute.Answer{Links: map[int]shape.Digest{}}
	tensors := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(b.boundaries), maps.Keys(whole)))))
	for _, group := range inGroups(tensors, maxKept, func(id model.TensorID) int64 { return int64(len(codes) * m.Width(id)) }) {
		kept, outputs := m.ForwardWithin(maxRunning, codes, group)
		result, hashes := proverapi.RunResult(kept, outputs)
		answer.Data = result.Data
		for id, part := range kept {
			if slices.Contains(b.boundaries, id) {
				answer.Links[int(id)] = hashes[id]
			}
			for c := 0; whole[id] != nil && c < part.Width; c++ {
				copy(whole[id].Channel(c)[b.Chunks[chunk].Lo:], part.Channel(c))
			}
		}
	}
	return answer
}

// inGroups divides tensors into groups that fit in so many bytes, or have one member.
func inGroups(tensors []model.TensorID, bytes int64, size func(model.TensorID) int64) (groups [][]model.TensorID) {
	var room int64
	for _, id := range tensors {
		if room -= size(id); room < 0 || groups == nil {
			groups, room = append(groups, nil), bytes-size(id)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], id)
	}
	return groups
}

// verdict commits to all the tensors. It runs the whole batch once for each group of them that fits in so many bytes.
func (b *batch) verdict(prover *proof.Prover, tensors []int, bytes int64) (dispute.Verdict, error) {
	v := dispute.Verdict{Chunks: make([]*dispute.Answer, len(b.Chunks)), Links: map[int]shape.Digest{}}
	m := prover.Model()
	var ids []model.TensorID
	for _, tensor := range tensors {
		ids = append(ids, model.TensorID(tensor))
	}
	memory := b.version.manifest.LinkMemory(b.Rows, b.Slices)
	order, slots := (&receipt.Batch{Rows: b.Rows, Seed: b.seed}).Order(), make([]byte, b.Rows)
	for _, group := range inGroups(ids, bytes, func(id model.TensorID) int64 { return memory[id] }) {
		whole := map[model.TensorID]*model.Matrix{}
		for _, id := range group {
			whole[id] = model.NewMatrix(m.Width(id), b.Rows)
		}
		for chunk := range b.Chunks {
			v.Chunks[chunk] = b.run(m, chunk, whole)
		}
		for id, x := range whole {
			for c := range x.Width {
				channel := x.Channel(c)
				copy(slots, channel)
				for row, slot := range order {
					channel[row] = slots[min(slot, b.Requests)] // all padding is alike
				}
			}
			link, err := prover.CommitLink(b.Slices, id, x)
			if err != nil {
				return v, err
			}
			v.Links[int(id)] = link
		}
	}
	return v, nil
}

package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/wire"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// noteTimes is the note on a version that holds its plan.Times, as JSON.
	noteTimes = "times"
	saveEvery = 20 * time.Second
	// shedAfter is how long a version's weights stay in memory after their last use.
	shedAfter = 30 * time.Second
)

var errUnreadable = errors.New("the version's manifest is missing or wrong")

// A version is what the scheduler needs of one model commitment.
type version struct {
	commitment plan.Digest
	// The next fields are fixed once described is closed.
	described  chan struct{}
	err        error
	file       []byte
	manifest   *proof.Manifest
	boundaries []model.TensorID
	times      plan.Times

	// These belong to the term's lock.
	trials     []chan<- plan.Tried
	longest    int // of the answers that have passed their checks
	saved      time.Time
	savedTimes plan.Times

	// The weights are needed only to pass to provers, and to referee.
	weights sync.Mutex
	onnx    []byte
	model   *model.Model
	used    time.Time
}

func newVersion(commitment plan.Digest) *version {
	return &version{commitment: commitment, described: make(chan struct{})}
}

// version returns what is known of a commitment, and starts to find out if that
// is nothing. The caller holds the term's lock.
func (t *term) version(commitment plan.Digest) *version {
	if v := t.versions[commitment]; v != nil {
		return v
	}
	v := newVersion(commitment)
	t.versions[commitment] = v
	go func() {
		v.read(t.ctx, t.Store)
		t.step(func(m *plan.Machine, now time.Time) { t.describe(m, now, v) })
	}()
	return v
}

func (v *version) read(ctx context.Context, s store.Store) {
	if v.file, v.err = s.Part(ctx, v.commitment, PartManifest); v.err == nil {
		v.manifest, v.err = proof.ParseManifest(v.file)
	}
	if v.err == nil && v.manifest.Card().Commitment() != v.commitment {
		v.err = errors.New("it is another version's")
	}
	if v.err != nil {
		if ctx.Err() == nil {
			v.err = fmt.Errorf("%w: %v", errUnreadable, v.err)
		}
		return
	}
	v.boundaries = v.manifest.Boundaries(v.manifest.Card().Slices)
	// Times can be measured again, so any trouble with them is no reason to stop.
	if data, err := s.Note(ctx, v.commitment, noteTimes); err != nil || json.Unmarshal(data, &v.times) != nil {
		v.times = nil
	}
}

func (t *term) describe(m *plan.Machine, now time.Time, v *version) {
	defer close(v.described)
	if v.err != nil {
		if t.ctx.Err() == nil && t.chatter.Allow() {
			t.Log.Error("can't read a version", "model", receipt.Digest(v.commitment), "error", v.err)
		}
		delete(t.versions, v.commitment)
		return
	}
	t.versions[v.commitment] = v
	m.Describe(now, v.commitment, shapeOf(v.manifest), v.times)
}

func (v *version) wait(ctx context.Context) error {
	select {
	case <-v.described:
		return v.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func shapeOf(m *proof.Manifest) plan.Shape {
	kinds := map[proof.Kind]plan.Kind{proof.Slice: plan.Slice, proof.Ends: plan.Ends, proof.Join: plan.Join, proof.Root: plan.Root}
	ints := func(ids []model.TensorID) (s []int) {
		for _, id := range ids {
			s = append(s, int(id))
		}
		return s
	}
	s := plan.Shape{RowBytes: receipt.Width(m.Card().Inputs) + receipt.Width(m.Card().Outputs), Resident: m.Resident()}
	cut := m.Card().Slices
	for _, node := range m.Tree(cut) {
		s.Nodes = append(s.Nodes, plan.Node{Kind: kinds[node.Kind], Children: node.Children, Links: ints(node.Links), Reads: ints(node.Reads)})
	}
	for _, rows := range m.Classes(cut) {
		if !s.Deliverable(rows) {
			break
		}
		class := plan.Class{Rows: rows, Run: plan.Cost(m.RunCost(rows))}
		for node := range s.Nodes {
			class.Nodes = append(class.Nodes, plan.Cost(m.Cost(proof.Task{Rows: rows, Slices: cut, Node: node})))
		}
		s.Classes = append(s.Classes, class)
	}
	return s
}

// measured saves a version's times once they have moved. A successor admits by them
// until it has its own.
func (t *term) measured(c plan.Measured) {
	if v := t.versions[c.Model]; time.Since(v.saved) > saveEvery && c.Times.Unlike(v.savedTimes) {
		v.saved, v.savedTimes = time.Now(), c.Times
		go t.saveTimes(t.ctx, c.Model, c.Times)
	}
}

func (t *term) saveTimes(ctx context.Context, model plan.Digest, times plan.Times) error {
	data, err := json.Marshal(times)
	if err != nil {
		return err
	}
	return t.Store.PutNote(ctx, model, noteTimes, data)
}

// withWeights calls f, alone, once v.onnx is there.
func (t *term) withWeights(v *version, f func() error) (err error) {
	v.weights.Lock()
	defer v.weights.Unlock()
	if v.onnx == nil {
		if v.onnx, err = t.Store.Part(t.ctx, v.commitment, PartONNX); err != nil {
			return err
		}
	}
	v.used = time.Now()
	return f()
}

func (v *version) shed(now time.Time) {
	if v.weights.TryLock() {
		defer v.weights.Unlock()
		if now.Sub(v.used) > shedAfter {
			v.onnx, v.model = nil, nil
		}
	}
}

// file serves a piece of a version that the provers have been told to load.
func (t *term) file(ctx context.Context, from cluster.Identity, ref *wire.FileRef) (*wire.FilePiece, error) {
	var v *version
	t.step(func(m *plan.Machine, _ time.Time) {
		for _, model := range m.Orders(from.Name).Load {
			if model == ref.Model {
				v = t.versions[model]
			}
		}
	})
	if v == nil {
		return nil, errors.New("that version is not one to load")
	}
	data := v.file
	if ref.ONNX {
		if err := t.withWeights(v, func() error { data = v.onnx; return nil }); errors.Is(err, store.ErrNotFound) {
			return &wire.FilePiece{}, nil // for the prover to report, as it would any bad file
		} else if err != nil {
			return nil, err
		}
	}
	rest := data[min(max(ref.Offset, 0), len(data)):]
	return &wire.FilePiece{Data: rest[:min(len(rest), wire.PieceSize)], Size: len(data)}, nil
}

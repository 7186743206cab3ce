package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/sealerapi"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// weightsIdleAfter is how long a version's weights stay in memory after their last use.
const weightsIdleAfter = 10 * time.Second

var errUnreadable = errors.New("the version's manifest is missing or wrong")

// A version is what the scheduler needs of one model commitment.
type version struct {
	commitment shape.Digest
	// The next fields are fixed once described is closed.
	described chan struct{}
	err       error
	file      []byte
	manifest  *proof.Manifest
	costs     capacity.Costs

	// These belong to the term's lock.
	trials  []chan<- command.Tried
	longest int // of the answers that have passed their checks
	saved   time.Time

	// The weights are needed only to pass on.
	weights  sync.Mutex
	compiled *modelfile.File
	used     time.Time
}

func newVersion(commitment shape.Digest) *version {
	return &version{commitment: commitment, described: make(chan struct{})}
}

// version returns what is known of a commitment, and starts to find out if that
// is nothing. The caller holds the term's lock.
func (t *term) version(commitment shape.Digest) *version {
	if v := t.versions[commitment]; v != nil {
		return v
	}
	v := newVersion(commitment)
	t.versions[commitment] = v
	go func() {
		v.read(t.ctx, t)
		t.step(func(p *plan.Planner, now time.Time) { t.describe(p, now, v) })
	}()
	return v
}

func (v *version) read(ctx context.Context, t *term) {
	v.file, v.err = t.Store.File(ctx, v.commitment, store.ManifestFile)
	if v.err == nil {
		v.manifest, v.err = proof.ParseManifest(v.file)
	}
	if v.err == nil && v.manifest.Card().Commitment() != v.commitment {
		v.err = errors.New("it is another version's")
	}
	if v.err == nil {
		t.loadMeasured(v.commitment, costsName, &v.costs)
	} else if t.ctx.Err() == nil {
		v.err = fmt.Errorf("%w: %v", errUnreadable, v.err)
	}
}

func (t *term) describe(p *plan.Planner, now time.Time, v *version) {
	defer close(v.described)
	if v.err != nil {
		if t.ctx.Err() == nil && t.logLimiter.Allow() {
			t.Log.Error("can't read a version", "model", receipt.Digest(v.commitment), "error", v.err)
		}
		delete(t.versions, v.commitment)
		t.unread = true
		return
	}
	t.versions[v.commitment] = v
	p.Describe(now, v.commitment, shapeOf(v.manifest, sealerapi.MaxCommitted), v.costs)
}

// readAgain asks once more for the manifests that could not be read, if open requests need them. The caller holds the term's lock.
func (t *term) readAgain() {
	if t.unread {
		t.unread = false
		for _, r := range t.requests {
			t.version(r.Header.Model)
		}
	}
}

func (v *version) wait(ctx context.Context) error {
	select {
	case <-v.described:
		return v.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// shapeOf leaves out the classes that are not checkable in so many bytes. If none is, the version can't be published. One
// that was published before keeps its first class.
func shapeOf(m *proof.Manifest, bytes int64) *shape.Model {
	kinds := map[proof.Kind]shape.Kind{proof.Slice: shape.Slice, proof.Ends: shape.Ends, proof.Join: shape.Join, proof.Root: shape.Root}
	ints := func(ids []model.TensorID) (s []int) {
		for _, id := range ids {
			s = append(s, int(id))
		}
		return s
	}
	var classes []*shape.Class
	anyCheckable := whyUncheckable(m, bytes) == nil
	for _, slices := range m.Cuts() {
		var nodes []shape.Node
		for _, n := range m.Tree(slices) {
			nodes = append(nodes, shape.Node{Kind: kinds[n.Kind], Children: n.Children, Links: ints(n.Links), Reads: ints(n.Reads)})
		}
		cut := shape.NewCut(nodes)
		for _, rows := range m.Classes(slices) {
			if !checkable(m, rows, slices, bytes) && (anyCheckable || len(classes) > 0) {
				continue
			}
			class := &shape.Class{Cut: cut, Rows: rows, Run: shape.Cost(m.RunCost(rows))}
			for node := range nodes {
				class.Nodes = append(class.Nodes, shape.Cost(m.Cost(proof.Task{Rows: rows, Slices: slices, Node: node})))
			}
			classes = append(classes, class)
		}
	}
	return shape.NewModel(classes, receipt.Width(m.Card().Inputs)+receipt.Width(m.Card().Outputs), m.Resident())
}

// weights opens the version's compiled model, unless it is open.
func (t *term) weights(v *version) (*modelfile.File, error) {
	v.weights.Lock()
	defer v.weights.Unlock()
	if v.compiled == nil {
		list, err := t.files.Open(t.ctx, v.commitment)
		if err != nil {
			return nil, err
		}
		v.compiled = &list.Compiled
	}
	v.used = time.Now()
	return v.compiled, nil
}

func (v *version) dropIdleWeights(now time.Time) {
	if v.weights.TryLock() {
		defer v.weights.Unlock()
		if now.Sub(v.used) > weightsIdleAfter {
			v.compiled = nil
		}
	}
}

// file serves a piece of a version that the prover has been told to load, or to a sealer of any that is in use.
func (t *term) file(ctx context.Context, from pki.Identity, ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
	var v *version
	t.step(func(p *plan.Planner, _ time.Time) {
		if from.Role == cluster.Sealer || slices.Contains(p.Orders(from.Name).Load, ref.Model) {
			v = t.versions[ref.Model]
		}
	})
	if v == nil || v.wait(ctx) != nil {
		return nil, errors.New("that version is not one to load")
	}
	if !ref.Compiled {
		return pieceOf(v.file[min(max(ref.Offset, 0), len(v.file)):], len(v.file)), nil
	}
	var rest []byte
	compiled, err := t.weights(v)
	if err == nil {
		rest, err = t.files.From(ctx, compiled, ref.Offset)
	}
	if errors.Is(err, store.ErrNotFound) {
		return &proverapi.FilePiece{}, nil // for the prover to report, as it would any bad file
	} else if err != nil {
		return nil, err
	}
	return pieceOf(rest, compiled.Size), nil
}

func pieceOf(rest []byte, size int) *proverapi.FilePiece {
	return &proverapi.FilePiece{Data: rest[:min(len(rest), proverapi.PieceSize)], Size: size}
}

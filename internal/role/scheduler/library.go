package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// weightsIdleAfter is how long a version's weights stay in memory after their last use.
const weightsIdleAfter = 10 * time.Second

var errUnreadable = errors.New("the version's manifest is missing or wrong")

// A library reads the versions' manifests for the planner, and passes their files on to provers and sealers.
type library struct {
	*tenure
	step, stepInLine stepper
	measurements     *measurements
	files            *modelfile.Reader
	memos            *memos

	// These belong to the term's lock.
	versions map[shape.Digest]*version
	queues   map[shape.Digest]*lengthClass // of the versions that have been described
	// unread is set if a manifest could not be read since readAgain last looked.
	unread bool
}

// A version is what the scheduler needs of one model commitment.
type version struct {
	commitment shape.Digest
	// The next fields are fixed once described is closed.
	described chan struct{}
	err       error
	file      []byte
	manifest  *proof.Manifest
	lengths   []*lengthClass // the longest first

	// These belong to the term's lock.
	trials  []chan<- command.Tried
	longest int // of the answers that have passed their checks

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
func (l *library) version(commitment shape.Digest) *version {
	if v := l.versions[commitment]; v != nil {
		return v
	}
	v := newVersion(commitment)
	l.versions[commitment] = v
	go func() {
		l.read(l.ctx, v)
		l.step(func(p *plan.Planner, now time.Time) { l.describe(p, now, v) })
	}()
	return v
}

func (l *library) read(ctx context.Context, v *version) {
	// A new term waits for this, and each read takes round trips between regions. So the costs that every version has are read meanwhile.
	var longest capacity.Costs
	var reading sync.WaitGroup
	reading.Go(func() { l.measurements.load(v.commitment, costsName, &longest) })
	v.file, v.err = l.Store.File(ctx, v.commitment, store.ManifestFile)
	if v.err == nil {
		v.manifest, v.err = proof.ParseManifest(v.file)
	}
	if v.err == nil && v.manifest.Card().Commitment() != v.commitment {
		v.err = errors.New("it is another version's")
	}
	if v.err == nil {
		v.lengths, v.err = l.readLengths(v)
	}
	if v.err == nil {
		reading.Wait()
		v.lengths[0].costs = longest
	} else if l.ctx.Err() == nil {
		v.err = fmt.Errorf("%w: %v", errUnreadable, v.err)
	}
}

func (l *library) describe(p *plan.Planner, now time.Time, v *version) {
	defer close(v.described)
	if v.err != nil {
		if l.ctx.Err() == nil && l.logLimiter.Allow() {
			l.Log.Error("can't read a version", "model", receipt.Digest(v.commitment), "error", v.err)
		}
		delete(l.versions, v.commitment)
		l.unread = true
		return
	}
	l.versions[v.commitment] = v
	for _, c := range v.lengths {
		queue := service.QueueOf(v.commitment, c.shortened)
		l.queues[queue] = c
		if c.shortened == 0 {
			p.Describe(now, queue, c.shape, c.costs)
		} else {
			p.DescribeShorter(now, queue, v.commitment, c.shape, c.costs)
		}
	}
}

// readAgain asks once more for the manifests that could not be read, if open requests or jobs need them. The caller holds the term's lock.
func (l *library) readAgain(open map[queue.Key]*store.Request, jobs map[queue.Key]*job) {
	if l.unread {
		l.unread = false
		for _, r := range open {
			l.version(r.Header.Model)
		}
		for _, j := range jobs {
			l.version(j.Model)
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

func stackSizes() (sizes shape.StackSizes) {
	for _, size := range proof.StackSizes() {
		sizes = append(sizes, shape.StackSize{Units: size.Units, Stack: shape.Cost(size.Stack), Seal: shape.Cost(size.Seal), Wiring: size.Wiring})
	}
	return sizes
}

// shapeOf takes one class of length. It leaves out the classes that are not checkable in so many bytes. If none is, the version can't be published. One
// that was published before keeps its first class.
func shapeOf(m *proof.Manifest, bytes int64) *shape.Model {
	kinds := map[proof.Kind]shape.Kind{proof.Slice: shape.Slice, proof.Ends: shape.Ends, proof.Join: shape.Join, proof.LastJoin: shape.Stack}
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
		cut.Number = slices
		for _, rows := range m.Classes(slices) {
			if !checkable(m, rows, slices, bytes) && (anyCheckable || len(classes) > 0) {
				continue
			}
			class := &shape.Class{Cut: cut, Rows: rows, Units: m.Units(rows, slices), Lowering: m.Lowering(rows, slices), Run: shape.Cost(m.RunCost(rows))}
			for node := range nodes {
				class.Nodes = append(class.Nodes, shape.Cost(m.Cost(proof.Task{Rows: rows, Slices: slices, Node: node})))
			}
			classes = append(classes, class)
		}
	}
	described := shape.NewModel(classes, receipt.WidthAt(m.Card().Inputs, m.Lengths()[0])+receipt.Width(m.Card().Outputs), m.Resident())
	described.Hashing = shape.UsualHashing
	return described
}

// weights opens the version's compiled model, unless it is open.
func (l *library) weights(v *version) (*modelfile.File, error) {
	v.weights.Lock()
	defer v.weights.Unlock()
	if v.compiled == nil {
		list, err := l.files.Open(l.ctx, v.commitment)
		if err != nil {
			return nil, err
		}
		v.compiled = &list.Compiled
	}
	v.used = time.Now()
	return v.compiled, nil
}

// dropIdleWeights needs the term's lock.
func (l *library) dropIdleWeights(now time.Time) {
	for _, v := range l.versions {
		if v.weights.TryLock() {
			if now.Sub(v.used) > weightsIdleAfter {
				v.compiled = nil
			}
			v.weights.Unlock()
		}
	}
}

// file serves a piece of a version that the prover has been told to load, or to a sealer of any that is in use.
// Any prover may need any manifest, for a stack.
func (l *library) file(ctx context.Context, from pki.Identity, ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
	var v *version
	l.stepInLine(func(p *plan.Planner, _ time.Time) { // since an in-line task may lack a manifest or a memo
		if from.Role == cluster.Sealer || !ref.Compiled || slices.Contains(p.Orders(from.Name).Load, ref.Model) {
			v = l.versions[ref.Model]
		}
	})
	if v == nil || v.wait(ctx) != nil {
		return nil, errors.New("that version is not one to load")
	}
	if !ref.Compiled {
		file := v.file
		if ref.MemoOf != nil {
			file = l.memos.get(v.manifest, *ref.MemoOf)
		}
		return pieceOf(file[min(max(ref.Offset, 0), len(file)):], len(file)), nil
	}
	var rest []byte
	compiled, err := l.weights(v)
	if err == nil {
		rest, err = l.files.From(ctx, compiled, ref.Offset)
	}
	if errors.Is(err, store.ErrNotFound) || store.IsLoss(err) {
		return &proverapi.FilePiece{}, nil // for the prover to report, as it would any bad file
	} else if err != nil {
		return nil, err
	}
	if ref.Length > 0 {
		rest = rest[:min(len(rest), ref.Length)]
	}
	return pieceOf(rest, compiled.Size), nil
}

// takeMemo keeps a prover's memo of a key for the others.
func (l *library) takeMemo(ctx context.Context, _ pki.Identity, memo *proverapi.Memo) (*proverapi.None, error) {
	var v *version
	l.step(func(*plan.Planner, time.Time) { v = l.versions[memo.Model] })
	if v == nil || v.wait(ctx) != nil {
		return nil, errors.New("that version is not in use")
	}
	return &proverapi.None{}, l.memos.put(ctx, v.manifest, memo.Of, memo.Data)
}

func pieceOf(rest []byte, size int) *proverapi.FilePiece {
	return &proverapi.FilePiece{Data: rest[:min(len(rest), proverapi.PieceSize)], Size: size}
}

package prover

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/receipt"
)

// A version is one that the scheduler has asked the prover to have ready. It is
// loading until it has a prover or an error.
type version struct {
	commitment duty.Digest
	cancel     context.CancelFunc // nil until its turn to be loaded has come
	resident   int64              // known before the weights are fetched
	manifest   *proof.Manifest
	prover     *proof.Prover
	shelf      *model.Shelf // keeps the model's constants, and those of a large model on the disk
	warm       bool         // see duty.Offer.Warm
	err        error
	failed     time.Time
}

// drop stops the version's loading and warming, and frees its keys. Tasks that are under way may finish.
func (v *version) drop() {
	if v.cancel != nil {
		v.cancel()
	}
	if v.prover != nil {
		v.prover.DropKeys()
	}
}

// load starts to load the wanted versions, and keeps as many of the others as fit, since
// a new scheduler will soon want them again. It needs the node's lock.
func (n *node) load(wanted []duty.Digest) {
	for _, commitment := range slices.Backward(wanted) {
		var v *version
		if i := slices.IndexFunc(n.versions, func(v *version) bool { return v.commitment == commitment }); i >= 0 {
			v = n.versions[i]
			n.versions = slices.Delete(n.versions, i, i+1)
		}
		if v != nil && v.err != nil && time.Since(v.failed) > duty.ReloadAfter {
			v.drop()
			v = nil
		}
		// A constant that the disk has damaged would fail every task that reads it.
		if v != nil && v.prover != nil && v.shelf.Err() != nil {
			n.log.Error("loading a version again, since the disk has damaged it", "model", receipt.Digest(commitment), "error", v.shelf.Err())
			v.drop()
			v = nil
		}
		if v == nil {
			v = &version{commitment: commitment}
		}
		n.versions = slices.Insert(n.versions, 0, v)
	}
	room, kept := n.machine.VersionMemory, 0
	n.versions = slices.DeleteFunc(n.versions, func(v *version) bool {
		if v.prover != nil {
			room -= v.manifest.Resident()
		}
		if kept < len(wanted) || v.prover != nil && room >= 0 && kept < duty.MaxLoads {
			kept++
			return false
		}
		v.drop()
		return true
	})
	n.divideMemory()
	n.startLoading()
}

// loadedAll passes over a broken version, which must not stop every rollout, unless all are broken. It needs the node's lock.
func (n *node) loadedAll() bool {
	loading := slices.ContainsFunc(n.versions, func(v *version) bool { return v.prover == nil && v.err == nil })
	return len(n.versions) == 0 || !loading && slices.ContainsFunc(n.versions, func(v *version) bool { return v.prover != nil })
}

// divideMemory asks for smaller batches, and keeps fewer boundaries, while several versions leave too little for the
// largest. The batches that have been cut are still taken, or their work would be lost. It needs the node's lock.
func (n *node) divideMemory() {
	var resident int64
	held := 0
	for _, v := range n.versions {
		if v.resident > 0 {
			resident, held = resident+v.resident, held+1
		}
	}
	tasks, boundaries := n.memory.tasks, boundaryShare(n.memory.tasks)
	if held > 1 {
		tasks, boundaries = n.memory.beside(resident, n.memory.inUse())
	}
	if n.batchMemory = 0; tasks < n.memory.tasks {
		n.batchMemory = tasks
	}
	n.boundaries.held.setLimit(int(boundaries))
}

func (n *node) setResident(v *version, bytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	v.resident = bytes
	n.divideMemory()
}

// startLoading gives the free turns to the first versions of the scheduler's list, where those in use are. It needs the node's lock.
func (n *node) startLoading() {
	for _, v := range n.versions {
		if v.cancel != nil || n.ctx.Err() != nil {
			continue
		}
		select {
		case n.loading <- struct{}{}:
		default:
			return
		}
		ctx, cancel := context.WithCancel(n.ctx)
		v.cancel = cancel
		n.running.Go(func() {
			n.fetchVersion(ctx, v)
			n.mu.Lock()
			defer n.mu.Unlock()
			<-n.loading
			n.startLoading()
		})
	}
}

// ready returns a version if it is loaded. It needs the node's lock.
func (n *node) ready(commitment duty.Digest) *version {
	for _, v := range n.versions {
		if v.commitment == commitment && v.prover != nil {
			return v
		}
	}
	return nil
}

func (n *node) fetchVersion(ctx context.Context, v *version) {
	start, shelf := time.Now(), model.NewShelf(n.heldBytes)
	manifest, prover, err := n.build(ctx, v, shelf)
	if err != nil {
		shelf = nil
		n.setResident(v, 0)
	} else {
		n.startWarming(ctx, v, manifest, prover)
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		n.log.Error("can't load a version", "model", receipt.Digest(v.commitment), "error", err)
	} else {
		n.log.Info("loaded a version", "model", receipt.Digest(v.commitment), "took", time.Since(start).Round(time.Millisecond))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	v.manifest, v.prover, v.shelf, v.err, v.failed = manifest, prover, shelf, err, time.Now()
	n.repoll()
}

func (n *node) build(ctx context.Context, v *version, shelf *model.Shelf) (_ *proof.Manifest, _ *proof.Prover, err error) {
	defer failOnPanic(&err)
	manifest, err := n.fetchManifest(ctx, v.commitment)
	if err != nil {
		return nil, nil, err
	}
	n.setResident(v, manifest.Resident())
	n.giveWay()
	file, err := proverapi.Open(proverapi.FileRef{Model: v.commitment, Compiled: true}, n.fetchWeights(ctx))
	if err != nil {
		return nil, nil, err
	}
	var prover *proof.Prover
	n.cores.inBackground(func() { prover, err = proof.LoadProver(manifest, file, shelf) })
	return manifest, prover, err
}

func (n *node) fetchManifest(ctx context.Context, commitment duty.Digest) (_ *proof.Manifest, err error) {
	defer failOnPanic(&err)
	file, err := n.download(ctx, proverapi.FileRef{Model: commitment})
	if err != nil {
		return nil, err
	}
	manifest, err := proof.ParseManifest(file)
	if err == nil && manifest.Card().Commitment() != commitment {
		return nil, errors.New("the manifest is another version's")
	}
	return manifest, err
}

func (n *node) download(ctx context.Context, ref proverapi.FileRef) ([]byte, error) {
	return proverapi.Download(ref, func(ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
		return call(ctx, n, proverapi.FileCall, ref)
	})
}

// maxWeightCalls leaves some of the bulky calls to the tasks, however many versions are being loaded.
const maxWeightCalls = (proverapi.MaxBulkCalls - proverapi.InLineCalls) / 2

func (n *node) fetchWeights(ctx context.Context) proverapi.Fetch {
	return func(ref *proverapi.FileRef) (*proverapi.FilePiece, error) {
		select {
		case n.weightCalls <- struct{}{}:
			defer func() { <-n.weightCalls }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		return call(ctx, n, proverapi.FileCall, ref)
	}
}

package prover

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

const (
	// A holder has fetchTime, and as long as fetchRate bytes a second would take.
	fetchTime = 2 * time.Second
	fetchRate = 2 << 20
	// fetchWidth is how many chunks of a slice's input are fetched at once.
	fetchWidth = 8
)

// A dispute is a chunk whose boundaries, when this prover ran it, differed from those that the scheduler named.
type dispute int

func (d dispute) Error() string { return fmt.Sprintf("chunk %d of the forward pass is false", int(d)) }

// forward runs a chunk, and holds its boundaries for whoever asks.
func (a *attempt) forward(ctx context.Context, cut int, claims [][]byte) (*proverapi.Result, map[duty.Digest][]byte) {
	tensors, outputs := a.version.prover.RunPausing(ctx, cut, claims)
	result, hashes := a.hold(tensors, outputs)
	byHash := map[duty.Digest][]byte{}
	for id, hash := range hashes {
		byHash[hash] = tensors[id].Codes
	}
	return result, byHash
}

// hold keeps a chunk's boundaries, and returns its result and their hashes.
func (a *attempt) hold(tensors map[model.TensorID]*model.Matrix, outputs [][]byte) (*proverapi.Result, map[model.TensorID]duty.Digest) {
	result, hashes := proverapi.RunResult(tensors, outputs)
	for id, hash := range hashes {
		a.boundaries.held.put(proverapi.BoundaryRef{Batch: a.Task.Batch, Hash: hash}, tensors[id].Codes)
	}
	return result, hashes
}

// gather assembles the tensors that a slice reads, and lists the chunks that had
// to be run again.
func (a *attempt) gather(ctx context.Context, in *proverapi.Input) (_ map[model.TensorID]*model.Matrix, recomputed []byte, _ error) {
	tensors := map[model.TensorID]*model.Matrix{}
	for _, id := range a.version.manifest.Tree(in.Task.Slices)[in.Task.Node].Reads {
		tensors[id] = model.NewMatrix(a.version.manifest.Of(in.Task.Slices).Width(id), in.Task.Rows)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchWidth)
	var mu sync.Mutex
	rows := 0
	for chunk, source := range in.Sources {
		first := rows
		rows += source.Rows
		group.Go(func() (err error) {
			defer failOnPanic(&err)
			var own map[duty.Digest][]byte
			for id, whole := range tensors {
				ref := proverapi.BoundaryRef{Batch: a.Task.Batch, Hash: source.Hashes[id]}
				size := whole.Width * source.Rows
				codes := own[ref.Hash]
				if own == nil {
					codes = a.fetch(ctx, ref, size, source.Holders)
				}
				if own == nil && codes == nil && !a.Task.Run { // A leg gives up, since the chunks are then run side by side.
					if codes, own, err = a.recompute(ctx, in.Task.Slices, chunk, ref); err != nil {
						return err
					}
					mu.Lock()
					recomputed = append(recomputed, byte(chunk))
					mu.Unlock()
				}
				if len(codes) != size {
					return dispute(chunk)
				}
				for c := range whole.Width {
					copy(whole.Channel(c)[first:], codes[c*source.Rows:][:source.Rows])
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	unshuffled := make([]byte, rows)
	for _, whole := range tensors {
		for c := range whole.Width {
			channel := whole.Channel(c)
			copy(unshuffled, channel)
			for row, from := range in.Order {
				channel[row] = unshuffled[from]
			}
		}
	}
	return tensors, recomputed, nil
}

// fetch returns the codes that have a hash, or nil.
func (a *attempt) fetch(ctx context.Context, ref proverapi.BoundaryRef, size int, holders []duty.Holder) []byte {
	if codes := a.boundaries.get(ref); codes != nil {
		return codes
	}
	get := proverapi.BoundaryCall
	get.MaxReply = int64(size) + 16
	for _, h := range holders {
		if h.Name == a.config.Name || a.boundaries.silent(h.Name) {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, fetchLimit(size))
		unguard := a.suspects.guard(h.Name, cancel)
		codes, err := get.Call(limited, a.credentials, cluster.Peer{Name: h.Name, Addr: h.Addr}, &ref)
		if unguard(); limited.Err() == context.DeadlineExceeded && ctx.Err() == nil {
			a.boundaries.recordSilent(h.Name)
		}
		cancel()
		if err == nil && hash.SHA256(*codes) == ref.Hash {
			a.metrics.fetched.Add(float64(len(*codes)))
			a.boundaries.borrowed.put(ref, *codes)
			return *codes
		}
	}
	return nil
}

// recompute runs a chunk for the sake of one of its tensors, unless another task
// has done so meanwhile. If it runs it, it returns the other tensors too.
func (a *attempt) recompute(ctx context.Context, cut, chunk int, ref proverapi.BoundaryRef) ([]byte, map[duty.Digest][]byte, error) {
	release, err := a.awaitRecomputing(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	if codes := a.boundaries.get(ref); codes != nil {
		return codes, nil, nil
	}
	claims, err := call(ctx, a.node, proverapi.ClaimsCall, &proverapi.ChunkRef{Ref: a.ref, Chunk: chunk})
	if err != nil {
		return nil, nil, err
	}
	_, all := a.forward(ctx, cut, *claims)
	return all[ref.Hash], all, nil
}

// awaitRecomputing waits for the attempt's turn to run chunks again.
func (a *attempt) awaitRecomputing(ctx context.Context) (release func(), _ error) {
	if a.Yields {
		return a.boundaries.recomputingSlowly.Take(ctx, 1)
	}
	return a.boundaries.recomputing.Take(ctx, 1)
}

package prover

import (
	"context"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// A prover that is given a whole batch's forward pass keeps the slices' witnesses, so that it need not run their layers again
// to prove them. They take only the memory that tasks, versions, boundaries and whole keys leave, and give way to all of those.

// witnessShare is the least fraction of a slice's memory that its witness takes.
const witnessShare = 1.0 / 16

type keptWitness struct {
	*proof.Witness
	task duty.TaskID
	// sources has, for each chunk of its forward pass, the hashes of at least those boundaries that it read.
	sources []proverapi.Source
}

type witnesses struct {
	mu   sync.Mutex
	room int64
	kept []*keptWitness // oldest first
}

// setRoom drops the newest that no longer fit.
func (ws *witnesses) setRoom(bytes int64) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for ws.room = max(bytes, 0); ws.left() < 0; {
		last := len(ws.kept) - 1
		ws.kept[last].Release()
		ws.kept = slices.Delete(ws.kept, last, last+1)
	}
}

// left needs the lock.
func (ws *witnesses) left() int64 {
	left := ws.room
	for _, w := range ws.kept {
		left -= w.Bytes()
	}
	return left
}

func (ws *witnesses) hasRoom(bytes int64) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return bytes <= ws.left()
}

// add releases a witness that doesn't fit, and reports whether it did fit. It can't be taken until it has its sources.
func (ws *witnesses) add(w *keptWitness) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.Bytes() > ws.left() {
		w.Release()
		return false
	}
	ws.kept = append(ws.kept, w)
	return true
}

func (ws *witnesses) setSources(of []*keptWitness, sources ...proverapi.Source) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range of {
		w.sources = sources
	}
}

// take returns a slice's witness if that was made of the boundaries which the scheduler names, or else nil. The caller must release it.
func (ws *witnesses) take(task duty.TaskID, sources []proverapi.Source) *proof.Witness {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for i, w := range ws.kept {
		if w.task == task && len(sources) > 0 && slices.EqualFunc(w.sources, sources, includes) {
			ws.kept = slices.Delete(ws.kept, i, i+1)
			return w.Witness
		}
	}
	return nil
}

// includes reports whether one source has all the hashes of another.
func includes(all, some proverapi.Source) bool {
	for id, hash := range some.Hashes {
		if all.Hashes[id] != hash {
			return false
		}
	}
	return true
}

func (ws *witnesses) forgetAllBut(batches []string) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.kept = slices.DeleteFunc(ws.kept, func(w *keptWitness) bool {
		over := !slices.Contains(batches, w.task.Batch)
		if over {
			w.Release()
		}
		return over
	})
}

// runChunk answers a run. The answer is the same whether or not it keeps any witnesses, but for their count.
func (a *attempt) runChunk(ctx context.Context, in *proverapi.Input) (*proverapi.Result, error) {
	if len(in.Order) == 0 || !a.witnesses.hasRoom(int64(witnessShare*float64(a.Memory))*int64(in.Task.Slices)) {
		result, _ := a.forward(in.Task.Slices, in.Claims)
		return result, nil
	}
	rowOf := inverse(in.Order)
	var kept []*keptWitness
	tensors, shuffled, err := a.version.prover.RunSlices(ctx, in.Task.Slices, pick(in.Claims, in.Order), func(w *proof.Witness) {
		if own := (&keptWitness{Witness: w, task: duty.TaskID{Batch: a.Task.Batch, Index: w.Node}}); w.Node > len(kept) {
			w.Release()
		} else if a.witnesses.add(own) {
			kept = append(kept, own)
		}
	})
	if err != nil {
		return nil, err
	}
	for id, x := range tensors {
		tensors[id] = pickRows(x, rowOf)
	}
	result, hashes := a.hold(tensors, pick(shuffled, rowOf))
	a.witnesses.setSources(kept, proverapi.Source{Hashes: hashes})
	result.Witnesses = len(kept)
	return result, nil
}

// inverse takes each row of a batch to its row of the forward pass, and returns a row of the batch for each of those.
func inverse(order []int) []int {
	rowOf := make([]int, slices.Max(order)+1)
	for row, from := range order {
		rowOf[from] = row
	}
	return rowOf
}

func pick(requests [][]byte, rows []int) (picked [][]byte) {
	for _, row := range rows {
		picked = append(picked, requests[row])
	}
	return picked
}

func pickRows(x *model.Matrix, rows []int) *model.Matrix {
	picked := model.NewMatrix(x.Width, len(rows))
	for c := range x.Width {
		from, to := x.Channel(c), picked.Channel(c)
		for i, row := range rows {
			to[i] = from[row]
		}
	}
	return picked
}

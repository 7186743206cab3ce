package lower

import (
	"crypto/sha256"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// softmax commits to each query's level, and to the run that holds each key's distance from it. The weight is a Read at that
// index, and so is the weight at the level below. Their two sums show that the level is the least (protocol.md, Lemma 11).
//
// Its steps compute the op's result too, so that the levels are searched for only once.
func (b *builder) softmax(op *model.Op, f *model.Softmax) ID {
	shape, layout := b.model.Tensors[op.Out].Shape, f.Layout(b.model.Tensors[f.In].Range())
	rank, total, near := len(shape), f.Powers[0], int32(len(f.Powers))
	keys := shape[rank-2]
	level, index, hidden := b.committed(model.LevelShape(shape)), b.committed(shape), b.name(f.Hidden)
	b.step(func(w *witness) {
		w.Arrays[level] = tensor.NewArray(w.Alloc, b.shape(level), w.Rows, tensor.Int32)
		w.model[op.Out] = tensor.NewArray(w.Alloc, shape, w.Rows, b.model.Tensors[op.Out].Range())
		f.Levels(w.Arrays[level], w.model[f.In], w.model[f.Hidden], int32(layout.Levels.Lo))
		f.Weigh(w.model[op.Out], w.model[f.In], w.model[f.Hidden], w.Arrays[level])
	})
	b.small(b.shifted(level, -layout.Levels.Lo), layout.Levels.Len()-1)

	runs := int(near) + int((layout.End-layout.Near)>>layout.FarLog)
	read := func(name string, entry func(run int32) int32) ID {
		return b.readList(index, fmt.Sprint(name, f.Log, layout.FarLog, runs, sha256.Sum256(tensor.Ints(nil, f.Powers).Memory())), runs, entry)
	}
	logOf := func(run int32) int32 {
		if run < near {
			return f.Log
		}
		return layout.FarLog
	}
	startOf := func(run int32) int32 { return min(run, near)<<f.Log + max(run-near, 0)<<layout.FarLog }
	// A run's last distance, less the distance, is in the run's remainders too. So the scores keep their sign.
	length := read("lengths", func(run int32) int32 { return 1 << logOf(run) })
	terms := []tensor.Term{
		b.whole(1, read("lasts", func(run int32) int32 { return startOf(run) + 1<<logOf(run) - 1 })),
		tensor.Times(-1<<f.Log, tensor.At(level, append(tensor.Count(0, rank-2), rank-1)...)), tensor.Times(-layout.Hide, tensor.At(hidden, rank-2, rank-1)),
	}
	b.remainder(f.In, terms, index, length, layout.FarLog, shape[:rank-1].Len(), func(w *witness) divider {
		buffer := make([]int32, tensor.LineLen)
		return func(l tensor.Line, indices, rows []int32) {
			isHidden, levels := model.SoftmaxLine(l, w.model[f.Hidden], w.Arrays[level], buffer)
			for i, s := range w.model[f.In].Line(rows, l.Offset) {
				distance := levels[i]<<(f.Log&31) - s + isHidden[i]*int32(layout.Hide)
				beyond := distance - int32(layout.Near)
				far := ^beyond >> 31
				log := f.Log + (layout.FarLog-f.Log)&far
				distance -= int32(layout.Near) & far
				indices[i], rows[i] = near&far+distance>>(log&31), rowOf(^distance, log)
			}
		}
	})

	weights := read("weights", func(run int32) int32 { return f.Powers[min(run, near-1)] })
	b.holds(weights, op.Out)
	lower := read("weights below", func(run int32) int32 {
		if run == 0 { // at the level below, this key would have no place
			return total + 1
		}
		return f.Powers[min(run-1, near-1)]
	})
	overKeys := func(coef int64, id ID) tensor.Term {
		return tensor.Term{Coef: coef, Summed: []int{keys}, Factors: []tensor.View{tensor.At(id, append(tensor.Count(0, rank-2), rank-1, rank-2)...)}}
	}
	b.small(b.sum(b.shape(level), tensor.Times(int64(total)), overKeys(-1, weights)), int64(total))
	excuse := tensor.Times(int64(total)+1, tensor.At(b.blind(f, hidden), rank-2))
	b.small(b.sum(b.shape(level), overKeys(1, lower), tensor.Times(-int64(total)-1), excuse), int64(total)+int64(keys))
	return weights
}

// blind commits to a value for each query, which must be 0 unless all the query's keys are hidden. It is then 1 in an honest witness.
func (b *builder) blind(f *model.Softmax, hidden ID) ID {
	if id, ok := b.blinds[hidden]; ok {
		return id
	}
	keys, queries := b.shape(hidden)[0], b.shape(hidden)[1:]
	seen := b.sum(queries, tensor.Times(int64(keys)), tensor.Term{Coef: -1, Summed: []int{keys}, Factors: []tensor.View{tensor.At(hidden, 1, 0)}})
	isBlind := b.committed(queries)
	b.step(func(w *witness) {
		w.Arrays[isBlind] = tensor.NewArray(w.Alloc, queries, w.Rows, tensor.Byte)
		for i, n := range w.Array(seen).Ints {
			w.Arrays[isBlind].Bytes[i] = uint8(1 - min(n, 1))
		}
	})
	b.zero(queries, tensor.Times(1, tensor.Whole(isBlind, 1), tensor.Whole(seen, 1)))
	b.blinds[hidden] = isBlind
	return isBlind
}

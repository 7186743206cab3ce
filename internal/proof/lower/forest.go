package lower

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
)

// forest commits to a leaf of each tree, and shows that the request is in that leaf's box, which it is for only one
// leaf. The leaf's values are Reads, and so are its conditions: for each a feature's number, and an offset on the tape.
// The prover commits to each condition's feature. One Member shows that it is that request's feature of that
// number, and another that the tape has a mark at the feature plus the offset.
//
// Features are numbered from 1. So an index that names no leaf, and reads zeros, meets no condition.
func (b *builder) forest(op *model.Op, f *model.Forest) (ID, error) {
	outputs, trees := b.model.Tensors[op.Out].Shape, len(f.Trees)
	listed, err := b.compiler.leaves[op.Out]()
	if err != nil {
		return 0, err
	}
	leaf := b.committed(tensor.Shape{trees})
	read := func(table *tensor.Array) ID { return b.read(b.constant(table), leaf, true, 0) }
	values, number, offset := read(listed.values), read(listed.numbers), read(listed.offsets)
	feature := b.committed(tensor.Shape{f.Depth, trees})

	features := b.featureTable(f.In)
	b.member(features, b.requests(b.shape(feature)), number, feature)
	tape := b.newTable(b.constant(tensor.Ints(tensor.Shape{len(listed.marks)}, listed.marks)))
	b.member(tape, b.sum(b.shape(feature), b.whole(1, feature), b.whole(1, offset)))

	factors := []tensor.View{tensor.At(b.constant(listed.targets), 0, 1, 2), tensor.At(values, 1, 2)}
	y := b.sum(outputs, tensor.Term{Coef: 1, Summed: []int{f.Width, trees}, Factors: factors})
	b.holds(y, op.Out)

	b.step(func(w *witness) {
		x, rows := w.model[f.In], w.Rows
		leaves := tensor.NewArray(w.Alloc, b.shape(leaf), rows, tensor.Int32)
		seen := tensor.NewArray(w.Alloc, b.shape(feature), rows, tensor.Int32)
		uses := w.Arrays[features.counts].Ints
		f.Reach(x, func(tree, first int, reached []int32) {
			copy(leaves.Ints[tree*rows+first:], reached)
			for line := tree; line < f.Depth*trees; line += trees {
				tested := seen.Ints[line*rows+first:][:len(reached)]
				copy(tested, reached)
				listed.numbers.Select(tested, line*f.Leaves, f.Leaves)
				for k, number := range tested {
					at := int(number-1)*rows + first + k
					tested[k] = x.At(at)
					uses[at]++
				}
			}
		})
		w.tally(tape, seen.Len(), f.Depth*trees, func(counts []int32) func(tensor.Line) {
			return func(l tensor.Line) {
				offsets, reached := listed.offsets.Ints[l.Channel*f.Leaves:], leaves.Ints[l.Offset%leaves.Len():]
				for i, v := range seen.Ints[l.Offset:][:l.Len] {
					counts[listed.rows[v+offsets[reached[i]]]]++
				}
			}
		})
		w.Arrays[leaf], w.Arrays[feature] = leaves, seen
	})
	return y, nil
}

// featureTable has the row (request, number, value) for each feature of each request. A slice's forests share it.
func (b *builder) featureTable(in model.TensorID) *table {
	name := fmt.Sprint("features ", in)
	if b.tables[name] == nil {
		x := b.name(in)
		numbers := make([]int32, b.shape(x)[0])
		for i := range numbers {
			numbers[i] = int32(i + 1)
		}
		batched := b.sum(b.shape(x), b.whole(1, b.constant(tensor.Ints(b.shape(x), numbers))))
		b.tables[name] = b.newTable(b.requests(b.shape(x)), batched, x)
	}
	return b.tables[name]
}

// requests is the tensor whose every element is the number of its request.
func (b *builder) requests(shape tensor.Shape) ID {
	request := b.add(slice.Tensor{Kind: slice.Request, Shape: tensor.Shape{1}})
	return b.sum(shape, tensor.Times(1, tensor.At(request, tensor.First)))
}

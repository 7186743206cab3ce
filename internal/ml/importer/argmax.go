package importer

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// maxCardScores bounds the scores that a receipt carries for the sake of an ArgMax. A vocabulary has far more.
const maxCardScores = 1 << 10

func (im *importer) argMax(n *onnx.Node, in []value) (value, error) {
	x, ok := in[0].(*activation)
	if !ok {
		return nil, errConstant
	}
	axis, err := im.axis(x, onnx.Attribute(n, "axis", 0))
	if err != nil {
		return nil, err
	}
	if onnx.Attribute(n, "select_last_index", 0) != 0 {
		return nil, errors.New("select_last_index is not supported: take the first of equal values")
	}
	if x.hasLargeLabels() {
		return nil, errLargeLabels
	}
	kept := reducedDims(x.dims, []int{axis})
	dims := slices.Clone(kept)
	if onnx.Attribute(n, "keepdims", 1) == 0 {
		dims = slices.Delete(dims, axis, axis+1)
	}
	last, ok := im.inCard(n, "ArgMax", x, axis)
	if ok && (x.size <= maxCardScores || x.has(ending)) {
		return im.then(x, dims, onnx.Int64, last)
	}
	c, err := im.integers(x)
	if err != nil {
		return nil, err
	}
	r := c.rows(axis)
	search := r.firstGreatest
	if r.n > longRow && len(r.axes)+2 <= tensor.MaxRank {
		search = r.firstGreatestByBlocks
	}
	return &activation{dims, onnx.Int64, im.hold(search(), kept, r.axes, 1).expr}, nil
}

// firstGreatest returns the place of each row's first maximum. Every maximum bids its distance from the row's end, so
// the first of them bids the most.
func (r rows) firstGreatest() model.TensorID {
	b := r.b
	isGreatest := monotone(b, r.belowMax(), func(d int64) int64 { return max(0, 1-d) })
	bids := b.Sum(b.Shape(r.x), tensor.Times(1, r.counting(int(r.n)-1, -1), b.Whole(isGreatest)))
	return b.Linear(b.Max(bids, r.axis), -1, r.n-1)
}

// counting is the view that has first + step·i at the i-th place of every row.
func (r rows) counting(first, step int) tensor.View {
	shape := tensor.Shape{int(r.n)}
	return tensor.At(r.b.Constant(tensor.Ints(shape, strided(shape, []int{step}, first))), r.axis)
}

// longRow is the length beyond which a row is searched by blocks.
const longRow = 1 << 10

// firstGreatestByBlocks is a cheaper firstGreatest for long rows. It cuts each row into about √n blocks, finds the
// first block that has the row's maximum, and searches that block alone. So only one Max pays for the whole row.
func (r rows) firstGreatestByBlocks() model.TensorID {
	b, shape, values := r.b, r.b.Shape(r.x), r.b.Range(r.x)
	width := 1 << (bits.Len64(uint64(r.n)) / 2)
	blocks := (int(r.n) + width - 1) / width
	split := func(blocks, width int) tensor.Shape {
		return slices.Replace(slices.Clone(shape), r.axis, r.axis+1, blocks, width)
	}
	axes := tensor.Count(0, len(shape)+1)

	// The values are shifted to start at zero, which is what a view gives past a row's end. So the last block's padding
	// is never the first maximum.
	x := tensor.At(r.x, slices.Delete(slices.Clone(axes), r.axis+1, r.axis+2)...)
	x.Indices[r.axis].Steps = []tensor.Step{{Var: r.axis, Stride: width}, {Var: r.axis + 1, Stride: 1}}
	ones := tensor.View{Tensor: r.counting(1, 0).Tensor, Indices: x.Indices[r.axis:][:1]}
	shifted := tensor.Range{Hi: values.Len() - 1}
	grid := b.BoundedSum(shifted, split(blocks, width), tensor.Times(1, x), tensor.Times(-values.Lo, ones))

	maxima := rows{b, b.Max(grid, r.axis+1), axes, r.axis, int64(blocks)}
	block := maxima.firstGreatest()
	distance := b.Sum(split(blocks, 1), tensor.Times(1, maxima.counting(0, 1)), tensor.Times(-1, maxima.across(block)))
	isBlock := b.Table(distance, func(d int32) int32 { return max(0, 1-d*d) })

	// isBlock is 1 for at most one block of a row, and otherwise 0. So the sum is one of the grid's values, or 0.
	whole := slices.Replace(slices.Clone(axes), r.axis, r.axis+1, len(axes))
	chosen := tensor.At(isBlock, slices.Replace(slices.Clone(whole), r.axis+1, r.axis+2, tensor.First)...)
	pick := tensor.Term{Coef: 1, Summed: []int{blocks}, Factors: []tensor.View{chosen, tensor.At(grid, whole...)}}
	place := rows{b, b.BoundedSum(shifted, split(1, width), pick), axes, r.axis + 1, int64(width)}.firstGreatest()

	// The first maximum is no padding, so it is within the row.
	first := b.BoundedSum(tensor.Range{Hi: r.n - 1}, split(1, 1), tensor.Times(int64(width), b.Whole(block)), tensor.Times(1, b.Whole(place)))
	return b.Reshape(first, r.shape()...)
}

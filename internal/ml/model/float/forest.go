package float

import (
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Forest takes a vector down some trees, whose edges are from 1 to greatest. Each tree has an output of its own, with values
// from 0 to 2^24. A NaN raises the flag.
func (b *Builder) Forest(x Float, trees []model.Tree, greatest int) Float {
	features := b.Index(b.Min(b.Max(x, b.Like(x, 0)), b.Like(x, float32(greatest))), greatest+1)
	shape := tensor.Shape{len(trees)}
	leaves := b.whole(b.ops.Forest(features, len(trees), trees), shape)
	if !leaves.Within(between(0, 2*one)) {
		b.ops.Refuse("a tree has values in %v", leaves.Range)
		leaves = number(0)
	}
	return b.roundNormal(result{shape, number(0), number(154), leaves})
}

package slice

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Each shape is that of a Member's tuples and of a Read's index. The last two are large enough for twins.
func TestTheMostPaddedAxisGoesFirstInAList(t *testing.T) {
	for _, c := range []struct {
		shape      tensor.Shape
		rows, each int
	}{
		{tensor.Shape{4, 7, 7}, 4, 7 * 4 * 8},
		{tensor.Shape{4, 7, 7}, 2, 4 * 8 * 8},
		{tensor.Shape{3, 5}, 32, 5 * 4},
		{tensor.Shape{3, 7, 5, 2}, 16, 5 * 4 * 8 * 2},
		{tensor.Shape{2, 5, 3, 9}, 1, 5 * 2 * 4 * 16},
		{tensor.Shape{4, 96}, 1, 96 * 4},
		{tensor.Shape{7, 160}, 2, 160 * 8},
		{tensor.Shape{2048, 384}, 1, 384 * 2048},
		{tensor.Shape{64, 28, 28}, 16, 28 * 64 * 32},
	} {
		t.Run(fmt.Sprint(c.shape, c.rows), func(t *testing.T) {
			a, entries, three := &attempt{T: t, rows: c.rows}, []int32{10, 20, 30}, tensor.Shape{3}
			index, y, counts := make([]int32, c.shape.Len()*c.rows), make([]int32, c.shape.Len()*c.rows), make([]int32, 3)
			for i := range index {
				j := i * i % 11 % 3
				index[i], y[i] = int32(j), entries[j]
				counts[j]++
			}
			table, result, values := a.constant(three, entries...), a.committed(c.shape, y...), slices.Clone(y)
			read := a.add(Tensor{Kind: Read, Shape: c.shape, Table: table, Index: a.committed(c.shape, index...), Limit: 3}, values...)
			a.equal(result, a.whole(1, read))
			a.Members = []Member{{Tuples: [][]ID{{result}}, Table: []ID{table}, Counts: a.add(Tensor{Kind: Committed, Shape: three, Shared: true}, counts...)}}
			if got := a.Lists(c.rows)[1].Len; got != c.each*c.rows {
				t.Errorf("the list has %d entries, not %d", got, c.each*c.rows)
			}
			a.expect(nil)

			last := len(y) - 1
			other := (index[last] + 1) % 3
			index[last] = other
			a.expect(ErrRead)
			y[last], values[last] = entries[other], entries[other]
			a.expect(ErrMember)
		})
	}
}

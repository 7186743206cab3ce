package tensor

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// Sum computes a sum of terms, on every core. It works modulo 2^32, which is harmless
// since out must be able to hold the true result.
func Sum(out *Array, terms []Term, array func(ID) *Array) {
	var products []*product
	var others []Term
	acc := &Array{Shape: out.Shape, Rows: out.Rows, Ints: out.Ints}
	for _, t := range terms {
		if p := newProduct(acc, t, array); p != nil {
			products = append(products, p)
		} else {
			others = append(others, t)
		}
	}
	if products == nil {
		addTerms(out, nil, others, array)
		return
	}
	if acc.Ints == nil {
		acc.Ints = make([]int32, out.Len())
	}
	// A bias is added as the first product is stored, which saves a pass over the sums.
	varies := func(t Term) bool {
		return slices.ContainsFunc(t.Factors, func(v View) bool { return array(v.Tensor).Rows > 1 })
	}
	if others != nil && products[0].rowsEach > fewRows && !slices.ContainsFunc(others, varies) {
		products[0].bias = make([]int32, out.Shape.Len())
		addTerms(Ints(out.Shape, products[0].bias), nil, others, array)
		others = nil
	}
	for i, p := range products {
		p.run(i == 0)
	}
	if others != nil || out.Ints == nil {
		addTerms(out, acc, others, array)
	}
}

// addTerms writes the sum of any terms, and of start unless that is nil. It takes a block of the result at a time, and one
// pass over the block for each term and each combination of its summed variables.
func addTerms(out, start *Array, terms []Term, array func(ID) *Array) {
	readers, passes, rows := make([][]reader, len(terms)), 1, out.Rows
	for i, t := range terms {
		for _, v := range t.Factors {
			readers[i] = append(readers[i], newReader(v, array(v.Tensor), t.Dims(out.Shape), len(out.Shape)))
		}
		passes += Shape(t.Summed).Len()
	}
	block := min(max(1, LineLen/rows), out.Shape.Len())
	parallel.Ranges(out.Shape.Len(), block*max(1, 4*valuesPerTask/(block*rows*passes)), func(lo, hi int) {
		sources, buffers := make([]int32, block), slices.Collect(slices.Chunk(make([]int32, 4*block*rows), block*rows))
		Fill(buffers[3], 1)
		for first := lo; first < hi; first += block {
			n := min(block, hi-first)
			sums, ones := buffers[2][:n*rows], buffers[3]
			if start == nil {
				clear(sums)
			} else {
				start.Read(sums, first*rows)
			}
			for i, t := range terms {
				for pass := range Shape(t.Summed).Len() {
					lines := [2][]int32{ones, ones}
					for j, r := range readers[i] {
						lines[j] = r.line(buffers[j][:n*rows], sources[:n], first, pass)
					}
					if lines[0] != nil && lines[1] != nil {
						kernel.mulAdd(sums, lines[0], lines[1], int32(t.Coef))
					}
				}
			}
			out.Write(sums, first*rows)
		}
	})
}

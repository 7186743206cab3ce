package tensor

import "github.com/sliceproof/sliceproof/internal/parallel"

// Sum computes a sum of terms, on every core. It works modulo 2^32, which is harmless
// since out must be able to hold the true result.
func Sum(out *Array, terms []Term, array func(ID) *Array) {
	acc := out
	if out.Ints == nil {
		acc = NewArray(Heap, out.Shape, out.Rows, Int32)
	}
	fresh := true // whether acc is yet to be written
	for _, t := range terms {
		if p := newProduct(acc, t, array); p != nil {
			p.run(fresh)
		} else {
			addTerm(acc, t, array, fresh)
		}
		fresh = false
	}
	if fresh {
		clear(acc.Ints)
	}
	if acc != out {
		parallel.Ranges(acc.Len(), valuesPerTask, func(lo, hi int) { out.Write(acc.Ints[lo:hi], lo) })
	}
}

// addTerm adds any term to acc, or if fresh writes it there. It takes a block of the
// result at a time, and one pass over the block for each combination of the summed variables.
func addTerm(acc *Array, t Term, array func(ID) *Array, fresh bool) {
	dims, rank, rows := t.Dims(acc.Shape), len(acc.Shape), acc.Rows
	grids := make([]*Grid, len(t.Factors))
	for i, v := range t.Factors {
		grids[i] = NewGrid(v, array(v.Tensor).Shape, dims, Count(0, rank), Count(rank, len(dims)))
	}
	passes := Shape(t.Summed).Len()
	block := max(1, LineLen/rows)
	parallel.Ranges(acc.Shape.Len(), block*max(1, valuesPerTask/(block*rows*passes)), func(lo, hi int) {
		sources := make([]int32, block)
		lines := [2][]int32{make([]int32, block*rows), make([]int32, block*rows)}
		for _, line := range lines[len(t.Factors):] {
			Fill(line, 1)
		}
		for first := lo; first < hi; first += block {
			n := min(block, hi-first)
			sums := acc.Ints[first*rows:][:n*rows]
			if fresh {
				clear(sums)
			}
			for pass := range passes {
				for i, g := range grids {
					g.Sources(sources[:n], first, pass)
					array(t.Factors[i].Tensor).Gather(lines[i], sources[:n], 0, rows)
				}
				kernel.mulAdd(sums, lines[0], lines[1], int32(t.Coef))
			}
		}
	})
}

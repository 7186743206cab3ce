package tensor

// This file is a product of two activations, as in attention. Each request has its own matrices, whose elements lie a whole
// batch apart. So the requests are a vector's lanes here, and nothing is gathered.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// With fewer requests, most lanes would be idle.
const leastAcross = 8

// An acrossTask is one group of a product, for up to tileColumns requests.
type acrossTask struct {
	band
	sources []int32
}

// runAcross is run for a product whose factors both have a value for each request.
func (p *product) runAcross(fresh bool) {
	depth, bands := (p.k+1)/2, (p.requests+tileColumns-1)/tileColumns
	parallel.For(p.groups*bands, func(task int) {
		t := acrossTask{band{product: p, fresh: fresh, elements: 1, group: task / bands, row: task % bands * tileColumns}, make([]int32, p.k)}
		t.rows, t.scratch = min(tileColumns, p.requests-t.row), scratchPool.Get().(*scratch)
		defer scratchPool.Put(t.scratch)
		t.pairs = slices.Grow(t.pairs[:0], (p.n+1)*depth)[:(p.n+1)*depth] // the right factor, and a line of the left
		for n := range p.n {
			for k := range p.k {
				p.rightGrid.Sources(t.sources[k:k+1], t.group*p.n+n, k)
			}
			t.pack(t.pairs[n*depth:], p.right)
		}
		line, sums := t.pairs[p.n*depth:], (*[tileColumns]int32)(t.sums[0][:])
		for m := range p.m {
			p.leftGrid.Sources(t.sources, 0, t.group*p.m+m)
			t.pack(line, p.left)
			for t.first = range p.n {
				kernel.across(sums, line, t.pairs[t.first*depth:])
				t.store(m, sums[:])
			}
		}
	})
}

// pack interleaves each two of the task's sources.
func (t *acrossTask) pack(dst []pairRow, a *Array) {
	for k, source := range t.sources {
		values := t.values[k%2][:t.rows]
		if source == Outside {
			clear(values)
		} else {
			a.Read(values, int(source)*a.Rows+t.row)
		}
		if k%2 == 0 && k == t.k-1 {
			clear(t.values[1][:t.rows])
		}
		if k%2 == 1 || k == t.k-1 {
			kernel.pack(&dst[k/2], t.values[0][:], t.values[1][:])
		}
	}
}

func acrossPlain(sums *[tileColumns]int32, line, column []pairRow) {
	clear(sums[:])
	for k := range line {
		for r := range sums {
			sums[r] += int32(line[k][2*r])*int32(column[k][2*r]) + int32(line[k][2*r+1])*int32(column[k][2*r+1])
		}
	}
}

package tensor

import (
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

const (
	// A task multiplies this many columns, whose packed values then stay in the
	// second-level cache while the left factor streams past.
	taskTiles   = 4
	taskColumns = taskTiles * tileColumns

	// This many pairs of a tile's values stay in the first-level cache, while so many
	// lines of the left factor pass them.
	cachedPairs = 96
	blockLines  = 8 * tileLines

	// Below this many columns a tile would be mostly padding.
	fewColumns = 7

	// Up to this many rows of one element, a loop is quicker than a call.
	fewRows = 4

	// A task of fewer multiply-adds would not pay for waking a core.
	minTaskWork = 1 << 22
)

// A product is a term taken as matrix products, one for each group g:
//
//	acc[g, m, n] += coef · Σ_k left[g, m, k] · right[g, k, n]
//
// If left is a constant, a column is one n of one request. Otherwise each request has its own products.
type product struct {
	acc, left, right   *Array
	coef               int32
	groups, m, k, n    int
	leftGrid           *Grid // a column for each k, and a row for each (g, m)
	rightGrid          *Grid // a column for each (g, n), and a row for each k
	byG, byM, byN      []int32
	bias               []int32 // nil, or what each element of a fresh acc starts from
	packed             bool    // whether left is already lines of k shorts
	rowsEach, requests int     // the requests that share a left factor, and how many such sets there are
}

// newProduct returns nil for a term that isn't worth taking as a matrix product, or whose values are too wide.
func newProduct(acc *Array, t Term, array func(ID) *Array) *product {
	if len(t.Factors) != 2 || Shape(t.Summed).Len() < 4 {
		return nil
	}
	l, r := t.Factors[0], t.Factors[1]
	dims, rank := t.Dims(acc.Shape), len(acc.Shape)
	// The constant goes on the left. With one request both have one row, so prefer the one stored as int16.
	if a, b := array(l.Tensor), array(r.Tensor); b.Rows < a.Rows || b.Rows == a.Rows && a.Shorts == nil {
		l, r = r, l
	}
	var g, m, k, n []int
	for _, v := range slices.Concat(l.Vars(), Count(0, len(dims))) {
		switch {
		case slices.Contains(slices.Concat(g, m, k, n), v):
		case v >= rank:
			k = append(k, v)
		case !l.Uses(v):
			n = append(n, v)
		case r.Uses(v):
			g = append(g, v)
		default:
			m = append(m, v)
		}
	}
	offsets := func(vars []int) []int32 {
		return spread(Reshaped(0, rank, acc.Shape, 0).Indices[0].Steps, 0, dims, vars)
	}
	p := &product{acc: acc, left: array(l.Tensor), right: array(r.Tensor), coef: int32(t.Coef), k: Shape(t.Summed).Len()}
	p.byG, p.byM, p.byN = offsets(g), offsets(m), offsets(n)
	p.groups, p.m, p.n = len(p.byG), len(p.byM), len(p.byN)
	if p.m < 2 || !p.left.fitsShorts() || !p.right.fitsShorts() {
		return nil
	}
	p.leftGrid = NewGrid(l, p.left.Shape, dims, k, slices.Concat(g, m))
	p.rightGrid = NewGrid(r, p.right.Shape, dims, slices.Concat(g, n), k)
	p.packed = p.left.Shorts != nil && p.left.Rows == 1 && l.Plain(p.left.Shape, dims) && slices.Equal(l.Vars(), slices.Concat(g, m, k))
	p.requests, p.rowsEach = p.left.Rows, acc.Rows/p.left.Rows
	return p
}

// packLeft returns the left factor of one set of requests as lines of k shorts.
func (p *product) packLeft(request int) []int16 {
	if p.packed {
		return p.left.Shorts
	}
	lines := make([]int16, p.groups*p.m*p.k)
	parallel.Ranges(p.groups*p.m, max(1, valuesPerTask/p.k), func(lo, hi int) {
		sources, values := make([]int32, p.k), make([]int32, p.k)
		for line := lo; line < hi; line++ {
			p.leftGrid.Sources(sources, 0, line)
			p.left.Gather(values, sources, request, 1)
			for k, v := range values {
				lines[line*p.k+k] = int16(v)
			}
		}
	})
	return lines
}

// run adds the product to acc, or if fresh writes it there.
func (p *product) run(fresh bool) {
	if p.requests >= leastAcross {
		p.runAcross(fresh)
		return
	}
	// A band's columns are all the requests of several elements, or some requests of one element.
	rows := min(p.rowsEach, taskColumns)
	elements := min(p.n, taskColumns/rows)
	rowBands, bands := (p.rowsEach+rows-1)/rows, (p.n+elements-1)/elements

	// Split by columns first, since splitting by lines packs the columns twice.
	tasks, splits := p.groups*bands*rowBands, 1
	if cores := parallel.Cores(); cores > 1 {
		work := p.m * p.k * max(tileColumns/2, rows*elements)
		splits = max(1, min((2*cores+tasks*p.requests-1)/(tasks*p.requests), work/minTaskWork))
	}
	blocks := (p.m + tileLines - 1) / tileLines
	parallel.For(p.requests, func(request int) {
		left, bytes := p.packLeft(request), narrowedPool.Get().(*narrowed)
		defer narrowedPool.Put(bytes)
		inBytes := p.worthBytes() && bytes.set(left, p.groups*p.m, p.k, p.n*p.rowsEach >= minPairedColumns)
		parallel.For(tasks*splits, func(i int) {
			task, split := i/splits, i%splits
			b := band{product: p, fresh: fresh, group: task / rowBands / bands, first: task / rowBands % bands * elements}
			b.row = task % rowBands * rows
			b.elements, b.rows = min(elements, p.n-b.first), min(rows, p.rowsEach-b.row)
			b.row += request
			b.lines = left[b.group*p.m*p.k:]
			b.lo, b.hi = blocks*split/splits*tileLines, min(p.m, blocks*(split+1)/splits*tileLines)
			b.scratch = scratchPool.Get().(*scratch)
			defer scratchPool.Put(b.scratch)
			switch {
			case b.elements*b.rows < fewColumns:
				b.byDots()
			case inBytes:
				b.byBytes(bytes)
			default:
				b.byTiles()
			}
		})
	})
}

// A band is one task's rectangle of a product: the lines from lo up to hi, and as columns
// so many rows of so many elements.
type band struct {
	*product
	*scratch
	fresh           bool
	lines           []int16
	group, lo, hi   int
	first, elements int
	row, rows       int
}

// scratch is the memory of one task.
type scratch struct {
	pairs   []pairRow
	quads   []quadRow
	shorts  []int16
	sources [taskColumns]int32
	values  [2][taskColumns]int32
	bytes   [4][taskColumns]uint8
	sums    [blockLines][taskColumns]int32
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// readRight writes the band's columns of line k of the right factor.
func (b *band) readRight(dst []int32, k int) {
	b.rightGrid.Sources(b.sources[:b.elements], b.group*b.n+b.first, k)
	b.right.Gather(dst, b.sources[:b.elements], b.row, b.rows)
}

var zeroSums [taskColumns]int32

// store puts line m's sums in their places. It may change them.
func (b *band) store(m int, sums []int32) {
	line := int(b.byG[b.group] + b.byM[m])
	for i, element := range b.byN[b.first:][:b.elements] {
		dst := b.acc.Ints[(line+int(element))*b.acc.Rows+b.row:][:b.rows]
		switch {
		case !b.fresh:
			for r, sum := range sums[i*b.rows:][:b.rows] {
				dst[r] += b.coef * sum
			}
		case b.bias != nil:
			own := sums[i*b.rows:][:b.rows]
			ScaleAdd(own, b.coef, zeroSums[:], b.bias[line+int(element)])
			copy(dst, own)
		case b.coef == 1 && b.rows > fewRows:
			copy(dst, sums[i*b.rows:])
		default:
			for r, sum := range sums[i*b.rows:][:b.rows] {
				dst[r] = b.coef * sum
			}
		}
	}
}

// byDots takes one inner product for each line and column.
func (b *band) byDots() {
	sums := b.sums[0][:b.elements*b.rows]
	b.shorts = slices.Grow(b.shorts[:0], len(sums)*b.k)[:len(sums)*b.k]
	for k := range b.k {
		b.readRight(sums, k)
		for column, v := range sums {
			b.shorts[column*b.k+k] = int16(v)
		}
	}
	for m := b.lo; m < b.hi; m++ {
		for column := range sums {
			sums[column] = kernel.dot(b.lines[m*b.k:][:b.k], b.shorts[column*b.k:][:b.k])
		}
		b.store(m, sums)
	}
}

// byTiles packs the columns, and then multiplies them tile by tile.
func (b *band) byTiles() {
	tiles, depth := (b.elements*b.rows+tileColumns-1)/tileColumns, (b.k+1)/2
	b.pairs = slices.Grow(b.pairs[:0], tiles*depth)[:tiles*depth]
	for k := range depth {
		even, odd := b.values[0][:], b.values[1][:]
		b.readRight(even, 2*k)
		if 2*k+1 < b.k {
			b.readRight(odd, 2*k+1)
		} else {
			clear(odd) // zeros cancel whatever follows the end of the left line
		}
		for t := range tiles {
			kernel.pack(&b.pairs[t*depth+k], even[t*tileColumns:], odd[t*tileColumns:])
		}
	}

	for m := b.lo; m < b.hi; m += blockLines {
		count, lines := min(blockLines, b.hi-m), b.lines[m*b.k:]
		if size := (count+tileLines-1)/tileLines*tileLines*b.k + b.k%2; len(lines) < size {
			b.shorts = slices.Grow(b.shorts[:0], size)[:size]
			copy(b.shorts, lines) // the kernel reads past the last line, but those values reach no result
			lines = b.shorts
		}
		clear(b.sums[:count])
		for t := range tiles {
			for k := 0; k < depth; k += cachedPairs {
				pairs := b.pairs[t*depth+k:][:min(cachedPairs, depth-k)]
				for i := 0; i < count; i += tileLines {
					kernel.tile((*[tileLines][taskColumns]int32)(b.sums[i:]), t*tileColumns, lines[i*b.k+2*k:], b.k, pairs)
				}
			}
		}
		for i := range count {
			b.store(m+i, b.sums[i][:])
		}
	}
}

package tensor

// This file is the product of signed bytes and bytes, which takes three instructions for 64 products where shorts take
// four. The first instruction adds two products in 16 bits, and saturates. It cannot do so if the sum of the two weights is
// at most 128 in size, since 255·128 < 2^15. Larger weights are halved, and their rest is added apart. So the result is exact.
//
// Two quads are paired if their products can also be added in 16 bits, which takes five instructions for 128 products. Weights of
// seven bits mostly are, and where they are not, the second quad is added apart.

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

const (
	maxPairSum = 128

	// Shorts are faster if more than one in so many quads of weights has a rest, or if fewer columns share the narrowing.
	quadsPerRest   = 8
	minByteColumns = 2 * tileColumns

	// A line is paired if that gives at most one in so many quads a rest, and at least so many columns share the search.
	quadsPerUnpaired = 16
	minPairedColumns = 2 * taskColumns
	// So many quads of two tiles stay in the first-level cache.
	cachedQuads = 128
)

// A quadRow interleaves four lines of one tile's columns.
type quadRow [4 * tileColumns]uint8

// narrowed is a left factor as signed bytes, none of whose pairs can saturate.
type narrowed struct {
	lines  []int8   // each padded with zeros to whole pairs of quads. A tile may read past the last, so more follow
	sums   []int32  // of each line's weights
	rests  [][]rest // by line
	paired []bool   // by line
}

// A rest is what was taken off a quad: four neighbouring weights.
type rest struct {
	quad    int32
	weights [4]int8
}

var narrowedPool = sync.Pool{New: func() any { return new(narrowed) }}

// worthBytes reports whether the right factor suits byBytes. A view gives zero outside its tensor, so zero must be a byte too.
func (p *product) worthBytes() bool {
	return p.right.Bytes != nil && -math.MaxUint8 <= p.right.Base && p.right.Base <= 0 && p.n*p.rowsEach >= minByteColumns
}

// set narrows so many lines of k weights. It reports false if a weight is no signed byte, or too many have a rest.
func (n *narrowed) set(weights []int16, lines, k int, pair bool) bool {
	depth := depthOf(k)
	n.paired = slices.Grow(n.paired[:0], lines)[:lines]
	n.lines = slices.Grow(n.lines[:0], 4*depth*(lines+tileLines))[:4*depth*(lines+tileLines)]
	n.sums, n.rests = slices.Grow(n.sums[:0], lines)[:lines], slices.Grow(n.rests[:0], lines)[:lines]
	var failed atomic.Bool
	parallel.Ranges(lines, max(4*blockLines, valuesPerTask/k), func(lo, hi int) {
		for m, rests, pair := lo, 0, pair; m < hi && !failed.Load(); m++ {
			line := n.lines[4*depth*m:][:4*depth]
			clear(line[k:])
			ok := n.setLine(m, line, weights[m*k:][:k])
			if rests += len(n.rests[m]); !ok || rests*quadsPerRest > (m-lo+blockLines)*depth {
				failed.Store(true)
			}
			pair = pair && ok && n.pair(m, line) // after one failure, the rest are not worth the search
			n.paired[m] = pair
		}
	})
	return !failed.Load()
}

func (n *narrowed) setLine(m int, dst []int8, src []int16) bool {
	var sum int32
	rests := n.rests[m][:0]
	for k := 0; k < len(src); k += 4 {
		done, part := kernel.narrowWeights(dst[k:], src[k:])
		if k, sum = k+done, sum+part; k == len(src) {
			break
		}
		var quad [4]int8
		for i, w := range src[k:min(k+4, len(src))] {
			if !isSignedByte(w) {
				return false
			}
			quad[i], sum = int8(w), sum+int32(w)
		}
		if saturates(int16(quad[0]), int16(quad[1])) || saturates(int16(quad[2]), int16(quad[3])) {
			r := rest{quad: int32(k / 4)}
			for i, w := range quad {
				quad[i], r.weights[i] = w>>1, w-w>>1
			}
			rests = append(rests, r)
		}
		*(*[4]int8)(dst[k:]) = quad
	}
	n.sums[m], n.rests[m] = sum, rests
	return true
}

// depthOf is how many quads a line of k weights has.
func depthOf(k int) int { return (k + 7) / 8 * 2 }

// pair moves the second of each two quads that are not paired to the rests, unless that is too many.
func (n *narrowed) pair(m int, line []int8) bool {
	before := len(n.rests[m])
	for k := kernel.findUnpaired(line); k < len(line); k += 8 + kernel.findUnpaired(line[k+8:]) {
		if (len(n.rests[m])-before+1)*quadsPerUnpaired > len(line)/4 {
			n.rests[m] = n.rests[m][:before]
			return false
		}
		n.rests[m] = append(n.rests[m], rest{int32(k/4 + 1), [4]int8(line[k+4:])})
	}
	for _, r := range n.rests[m][before:] {
		*(*[4]int8)(line[4*r.quad:]) = [4]int8{}
	}
	return true
}

func isSignedByte(w int16) bool { return int16(int8(w)) == w }

func saturates(a, b int16) bool { return max(a+b, -a-b) > maxPairSum }

// byBytes is byTiles for a left factor that has been narrowed. A value is its byte plus Base, so each sum starts from
// Base times the sum of its weights.
func (b *band) byBytes(left *narrowed) {
	tiles, depth := (b.elements*b.rows+tileColumns-1)/tileColumns, depthOf(b.k)
	b.quads = slices.Grow(b.quads[:0], tiles*depth)[:tiles*depth]
	for k := range depth {
		lines := [4]*[taskColumns]uint8{b.rightBytes(4 * k), b.rightBytes(4*k + 1), b.rightBytes(4*k + 2), b.rightBytes(4*k + 3)}
		kernel.packQuads(b.quads[k:], depth, tiles, lines)
	}

	for m := b.lo; m < b.hi; m += blockLines {
		count, first := min(blockLines, b.hi-m), b.group*b.m+m
		for i := range count {
			kernel.startSums(&b.sums[i], b.right.Base*left.sums[first+i], left.rests[first+i], b.quads, depth)
		}
		t := 0
		for paired := !slices.Contains(left.paired[first:][:count], false); paired && t+1 < tiles; t += 2 {
			for k := 0; k < depth; k += cachedQuads {
				x := b.quads[t*depth+k:][:min(cachedQuads, depth-k)]
				for i := 0; i < count; i += 2 {
					sums := (*[2][taskColumns]int32)(b.sums[i:])
					kernel.tilePairs(sums, t*tileColumns, left.lines[4*(depth*(first+i)+k):], 4*depth, x, b.quads[(t+1)*depth+k:])
				}
			}
		}
		for ; t < tiles; t++ {
			for i := 0; i < count; i += tileLines {
				sums := (*[tileLines][taskColumns]int32)(b.sums[i:])
				kernel.tileBytes(sums, t*tileColumns, left.lines[4*depth*(first+i):], b.quads[t*depth:][:depth])
			}
		}
		for i := range count {
			b.store(m+i, b.sums[i][:])
		}
	}
}

// rightBytes is readRight less Base. The result lasts until line k + 4 is read.
func (b *band) rightBytes(k int) *[taskColumns]uint8 {
	line := &b.bytes[k%4]
	if k >= b.k { // whatever it holds meets weights of zero
		return line
	}
	sources, a, row, rows := b.sources[:b.elements], b.right, b.row%b.right.Rows, b.rows
	b.rightGrid.Sources(sources, b.group*b.n+b.first, k)
	for i := 0; i < len(sources); {
		source, end := int(sources[i]), a.runEnd(sources, i, rows)
		switch part := line[i*rows : end*rows]; {
		case source == Outside:
			Fill(part, uint8(-a.Base))
		case a.Rows < rows:
			Fill(part, a.Bytes[source])
		case len(part) == taskColumns: // the columns are neighbours in the array
			return (*[taskColumns]uint8)(a.Bytes[source*a.Rows+row:])
		default:
			copy(part, a.Bytes[source*a.Rows+row:])
		}
		i = end
	}
	return line
}

func narrowWeightsPlain(dst []int8, src []int16) (done int, sum int32) {
	for ; done+4 <= len(src); done += 4 {
		a, b, c, d := src[done], src[done+1], src[done+2], src[done+3]
		if !isSignedByte(a) || !isSignedByte(b) || !isSignedByte(c) || !isSignedByte(d) || saturates(a, b) || saturates(c, d) {
			break
		}
		*(*[4]int8)(dst[done:]) = [4]int8{int8(a), int8(b), int8(c), int8(d)}
		sum += int32(a + b + c + d)
	}
	return done, sum
}

func packQuadsPlain(dst []quadRow, stride, tiles int, lines [4]*[taskColumns]uint8) {
	for t := range tiles {
		for i, line := range lines {
			for r, v := range line[t*tileColumns:][:tileColumns] {
				dst[t*stride][4*r+i] = v
			}
		}
	}
}

func startSumsPlain(sums *[taskColumns]int32, start int32, rests []rest, quads []quadRow, depth int) {
	for t := range len(quads) / depth {
		tile := (*[tileColumns]int32)(sums[t*tileColumns:])
		Fill(tile[:], start)
		for i := range rests {
			addQuads(tile, rests[i].weights[:], quads[t*depth+int(rests[i].quad):][:1])
		}
	}
}

func tileBytesPlain(acc *[tileLines][taskColumns]int32, at int, weights []int8, x []quadRow) {
	for c := range acc {
		addQuads((*[tileColumns]int32)(acc[c][at:]), weights[4*c*len(x):], x)
	}
}

func findUnpairedPlain(line []int8) (done int) {
	for ; done < len(line); done += 8 {
		var up, down [2]int
		for i, w := range line[done:][:8] {
			up[i/2%2], down[i/2%2] = up[i/2%2]+max(0, int(w)), down[i/2%2]-min(0, int(w))
		}
		if max(up[0], up[1], down[0], down[1]) > maxPairSum {
			break
		}
	}
	return done
}

func tilePairsPlain(acc *[2][taskColumns]int32, at int, weights []int8, stride int, x, y []quadRow) {
	for c := range acc {
		addQuads((*[tileColumns]int32)(acc[c][at:]), weights[c*stride:], x)
		addQuads((*[tileColumns]int32)(acc[c][at+tileColumns:]), weights[c*stride:], y[:len(x)])
	}
}

// addQuads adds to each sum the inner product of its column with one line of weights.
func addQuads(sums *[tileColumns]int32, weights []int8, x []quadRow) {
	for k := range x {
		w, v := (*[4]int8)(weights[4*k:]), &x[k]
		a, b, c, d := int32(w[0]), int32(w[1]), int32(w[2]), int32(w[3])
		for r := range sums {
			sums[r] += a*int32(v[4*r]) + b*int32(v[4*r+1]) + c*int32(v[4*r+2]) + d*int32(v[4*r+3])
		}
	}
}

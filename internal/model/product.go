package model

import (
	"runtime"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/parallel"
)

const (
	// A task multiplies this many requests, whose packed codes then stay in the
	// second-level cache while the weights stream past.
	taskTiles = 4
	taskRows  = taskTiles * tileRows

	// This many pairs of a tile's codes stay in the first-level cache, while so many
	// channels' weights pass them.
	cachedPairs   = 96
	blockChannels = 8 * tileChannels

	// Below this many requests a tile would be mostly padding.
	fewRows = 7

	// A task of fewer multiply-adds would not pay for waking a core.
	minTaskWork = 1 << 22
)

// run computes the layer. Sums wrap at 32 bits, which is harmless: the final
// accumulator is known to fit.
func (d *Dense) run(in []*Matrix, out *Matrix, acc []int32) {
	x := make([][]uint8, 0, d.FanIn)
	for _, tensor := range in {
		for c := range tensor.Width {
			x = append(x, tensor.Channel(c))
		}
	}
	if len(x) != d.FanIn || out.Width != len(d.Bias) {
		panic("model: a dense layer was given matrices of the wrong widths")
	}

	// Split by requests first, since splitting by channels packs codes twice.
	bands := (out.Rows + taskRows - 1) / taskRows
	work := len(d.Weights) * max(tileRows/2, min(out.Rows, taskRows))
	splits := 1
	if cores := runtime.GOMAXPROCS(0); cores > 1 {
		splits = max(1, min((2*cores+bands-1)/bands, work/minTaskWork))
	}
	blocks := (out.Width + tileChannels - 1) / tileChannels
	parallel.For(bands*splits, func(i int) {
		band, split := i/splits, i%splits
		p := product{
			d: d, x: x, out: out, acc: acc,
			firstRow:     band * taskRows,
			endRow:       min(out.Rows, (band+1)*taskRows),
			firstChannel: blocks * split / splits * tileChannels,
			endChannel:   min(out.Width, blocks*(split+1)/splits*tileChannels),
		}
		if p.endRow-p.firstRow < fewRows {
			p.byDots()
		} else {
			p.byTiles()
		}
	})
}

// A product is one task's rectangle of a layer's output.
type product struct {
	d   *Dense
	x   [][]uint8 // by input channel, then request
	out *Matrix
	acc []int32

	firstRow, endRow         int
	firstChannel, endChannel int
}

// finish stores one channel's accumulators and codes.
func (p *product) finish(channel int, acc []int32) {
	at := channel*p.out.Rows + p.firstRow
	if p.acc != nil {
		copy(p.acc[at:], acc)
	}
	p.d.codes(channel, acc, p.out.Codes[at:][:len(acc)])
}

// byDots takes one inner product for each request and channel.
func (p *product) byDots() {
	n := p.d.FanIn
	acc := make([]int32, p.endRow-p.firstRow)
	x := make([]int16, len(acc)*n)
	for k, channel := range p.x {
		for r, code := range channel[p.firstRow:p.endRow] {
			x[r*n+k] = int16(code)
		}
	}
	for c := p.firstChannel; c < p.endChannel; c++ {
		for r := range acc {
			acc[r] = p.d.Bias[c] + kernel.dot(p.d.row(c), x[r*n:][:n])
		}
		p.finish(c, acc)
	}
}

// scratch is the memory of one call of byTiles.
type scratch struct {
	pairs   []pairRow
	weights []int16
	acc     [blockChannels][taskRows]int32
}

// noCodes is the partner of an odd last channel, so that any weight may meet it.
var noCodes [taskRows]uint8

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// byTiles packs the codes, and then multiplies them tile by tile.
func (p *product) byTiles() {
	s := scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	rows, fanIn := p.endRow-p.firstRow, p.d.FanIn
	tiles, depth := (rows+tileRows-1)/tileRows, (fanIn+1)/2

	s.pairs = slices.Grow(s.pairs[:0], tiles*depth)[:tiles*depth]
	for k := range depth {
		even, odd := p.x[2*k][p.firstRow:p.endRow], noCodes[:rows]
		if 2*k+1 < fanIn {
			odd = p.x[2*k+1][p.firstRow:p.endRow]
		}
		for t := range tiles {
			kernel.pack(&s.pairs[t*depth+k], even[t*tileRows:], odd[t*tileRows:])
		}
	}

	for c := p.firstChannel; c < p.endChannel; c += blockChannels {
		channels := min(blockChannels, p.endChannel-c)
		weights := p.d.Weights[c*fanIn:]
		if size := (channels+tileChannels-1)/tileChannels*tileChannels*fanIn + fanIn%2; len(weights) < size {
			s.weights = slices.Grow(s.weights[:0], size)[:size]
			copy(s.weights, weights) // what follows them reaches no result
			weights = s.weights
		}
		for i, bias := range p.d.Bias[c:][:channels] {
			for acc := s.acc[i][:tiles*tileRows]; len(acc) >= 4; acc = acc[4:] {
				acc[0], acc[1], acc[2], acc[3] = bias, bias, bias, bias
			}
		}
		for t := range tiles {
			for k := 0; k < depth; k += cachedPairs {
				x := s.pairs[t*depth+k:][:min(cachedPairs, depth-k)]
				for i := 0; i < channels; i += tileChannels {
					kernel.tile((*[tileChannels][taskRows]int32)(s.acc[i:]), t*tileRows, weights[i*fanIn+2*k:], fanIn, x)
				}
			}
		}
		for i := range channels {
			p.finish(c+i, s.acc[i][:rows])
		}
	}
}

package slice

// This file is the prover's side of the Reads.

import (
	"runtime"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

// proveChannels runs the sum-check over the channels, and returns what is left of each lookup.
func (p *prover) proveChannels(readings []*reading, rounds int) []*lines {
	each, terms := make([]*lines, len(readings)), make([]sumcheck.Term, len(readings))
	parallel.For(len(readings), func(i int) {
		r := readings[i]
		tables, histograms := p.tableLines(r), p.histograms(r)
		each[i] = newLines(p.scratch, poly.Eq(p.point(r.channel)), r.channels, field.Packs(r.limit), tables, histograms)
		terms[i] = each[i]
	})
	sumcheck.Prove(p.t, terms, rounds, 3)
	return each
}

// proveLookups runs the sum-check over the lookups, and returns what is left of A and of H.
func (p *prover) proveLookups(each []*lines, weights []field.Ext) (a, h field.Vec) {
	vars, packs := poly.Vars(len(each)), poly.Packs(poly.Vars(p.pushforward))
	side := func(of func(*lines) lineSource) lineSource {
		return func(i int, buffer field.Vec) field.Vec {
			n := copy(buffer, of(each[i])(0, buffer[:each[i].packs]))
			clear(buffer[n:])
			return buffer
		}
	}
	weights = append(weights, make([]field.Ext, 1<<vars-len(weights))...)
	all := newLines(p.scratch, weights, len(each), packs, side(func(l *lines) lineSource { return l.a }), side(func(l *lines) lineSource { return l.h }))
	sumcheck.Prove(p.t, []sumcheck.Term{all}, vars, 3)
	return slices.Clone(all.a(0, make(field.Vec, packs))), slices.Clone(all.h(0, make(field.Vec, packs)))
}

// tableLines is A, a channel at a time.
func (p *prover) tableLines(r *reading) lineSource {
	type part struct {
		table *tensor.Array
		coefs []field.Ext // for each of an entry's values
	}
	packs := field.Packs(r.limit)
	add := func(sum field.Vec, t part, channel, channels int) {
		const width = 1 << 10
		rows := t.table.Shape[len(t.table.Shape)-1]
		var line [width]field.Elem
		for first := 0; first < rows; first += width {
			n := min(width, rows-first)
			clear(line[n:min(width, n+field.Lanes)])
			for d := range t.coefs {
				elems(t.table, line[:n], (d*channels+channel)*rows+first)
				field.Combine(sum[first/field.Lanes:][:field.Packs(n)], [][]field.Elem{line[:]}, 0, t.coefs[d:d+1])
			}
		}
	}
	var byChannel []part
	common := make(field.Vec, packs)
	for i, e := range r.settled {
		read := &p.tensors[e.tensor]
		values := read.Shape[:len(read.Shape)-len(p.tensors[r.index].Shape)]
		t := part{p.witness.Array(read.Table), p.eqOver(values, e.at[len(r.inner)+len(r.channel):], p.Values[r.coefs[i]])}
		if read.ByChannel {
			byChannel = append(byChannel, t)
		} else {
			add(common, t, 0, 1)
		}
	}
	return func(c int, buffer field.Vec) field.Vec {
		copy(buffer, common)
		for _, t := range byChannel {
			add(buffer, t, c, r.channels)
		}
		return buffer
	}
}

// histograms is H, a channel at a time.
func (p *prover) histograms(r *reading) lineSource {
	index, packs := p.witness.Array(r.index), field.Packs(r.limit)
	shape, lineLen := index.Shape, index.Len()/index.Shape[0]
	axes := split(shape, slices.Concat(r.inner, r.channel))
	weights := p.eqOver(append(slices.Clone(shape[1:]), index.Rows), slices.Concat(r.row, join(axes[1:])), field.ExtOne)

	if r.channels == 1 {
		h, outer := make(field.Vec, packs), poly.Eq(p.point(axes[0]))
		packed := poly.Vec(weights, poly.Vars(lineLen))
		var mu sync.Mutex
		tasks := max(1, min(runtime.GOMAXPROCS(0), index.Len()/(8*r.limit+1<<14)))
		parallel.Ranges(index.Len(), (index.Len()+tasks-1)/tasks, func(lo, hi int) {
			own := newHistogram(r.limit)
			var scaled [tensor.LineLen/field.Lanes + 1]field.Pack
			var words [len(scaled) * field.Lanes]field.Ext
			tensor.EachLine(lineLen, lo, hi, func(l tensor.Line) {
				first := l.Offset % lineLen
				from := packed[first/field.Lanes : field.Packs(first+l.Len)]
				field.Scale(scaled[:len(from)], from, outer[l.Channel])
				field.Unpack(words[:len(from)*field.Lanes], scaled[:len(from)])
				own.add(index, l.Offset, words[first%field.Lanes:][:l.Len])
			})
			part := make(field.Vec, packs)
			field.Repack(part, own.bins)
			mu.Lock()
			defer mu.Unlock()
			field.Add(h, h, part)
		})
		return func(int, field.Vec) field.Vec { return h }
	}

	pool := sync.Pool{New: func() any { return newHistogram(r.limit) }}
	count := func(c int, buffer field.Vec) field.Vec {
		own := pool.Get().(*histogram)
		defer pool.Put(own)
		clear(own.bins)
		tensor.EachLine(lineLen, c*lineLen, (c+1)*lineLen, func(l tensor.Line) { own.add(index, l.Offset, weights[l.Offset%lineLen:][:l.Len]) })
		field.Repack(buffer, own.bins)
		return buffer
	}
	if lineLen <= r.limit { // counting twice then costs less than keeping the counts
		return count
	}
	stored := arena.Make[field.Pack](p.scratch, r.channels*packs)
	parallel.Ranges(r.channels, max(1, 1<<16/lineLen), func(lo, hi int) {
		for c := lo; c < hi; c++ {
			count(c, stored[c*packs:][:packs])
		}
	})
	return func(c int, _ field.Vec) field.Vec { return stored[c*packs:][:packs] }
}

// A histogram is the total weight of each index.
type histogram struct {
	bins    []field.Ext
	indices [tensor.LineLen]int32
}

func newHistogram(limit int) *histogram {
	return &histogram{bins: make([]field.Ext, field.Packs(limit)*field.Lanes)}
}

// add counts a line of indices, each with its weight.
func (h *histogram) add(index *tensor.Array, offset int, weights []field.Ext) {
	field.Scatter(h.bins, index.Line(h.indices[:len(weights)], offset), weights)
}

// setLimbs makes the pushforward a part of the witness.
func (p *prover) setLimbs(h field.Vec) {
	for k, id := range p.limbs {
		limb := make([]int32, p.pushforward)
		for j := range limb {
			limb[j] = int32(h[j/field.Lanes][k][j%field.Lanes].Uint32())
		}
		p.witness.Arrays[id] = tensor.Ints(p.tensors[id].Shape, limb)
	}
}

// readLists is the lists of the lookups' indices, and then of the pushforward's limbs.
func (p *prover) readLists(readings []*reading, shapes []logup.Shape) (lists []logup.List) {
	for i, r := range readings {
		l := p.list([]ID{r.index}, shapes[i])
		l.At = p.point(shapes[i].At)
		lists = append(lists, l)
	}
	for _, id := range p.limbs {
		positions := []logup.Column{logup.Counting(p.firstPosition)}
		lists = append(lists, logup.List{Len: p.pushforward, Columns: positions, Coefs: []field.Ext{field.ExtOne}, Weights: p.listColumn(id)})
	}
	return lists
}

package slice

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A binding is a sparse matrix, which takes one axis of an array from one length to another size.
type binding struct {
	length, size int
	entries      []entry // in order of to
	identity     bool    // in which case there are no entries
}

type entry struct {
	from, to int
	weight   field.Ext
}

// keep is the binding that leaves an axis as it is.
func keep(length int) binding { return binding{length: length, size: length, identity: true} }

// weigh is the binding that adds up an axis under the given weights.
func weigh(weights []field.Ext) binding {
	b := binding{length: len(weights), size: 1, entries: make([]entry, len(weights))}
	for i, w := range weights {
		b.entries[i] = entry{from: i, weight: w}
	}
	return b
}

// row is the matrix of a binding of size one.
func (b binding) row() []field.Ext {
	weights := make([]field.Ext, b.length)
	if b.identity {
		weights[0] = field.ExtOne
	}
	for _, e := range b.entries {
		weights[e.from] = weights[e.from].Add(e.weight)
	}
	return weights
}

// next finds the binding that shrinks an array most, and how many values lie outside and inside its axis.
// It returns -1 if all are the identity.
func next(bindings []binding) (best, outer, inner int) {
	best, outer, inner = -1, 1, 1
	for i, b := range bindings {
		if !b.identity && (best < 0 || b.length*bindings[best].size > bindings[best].length*b.size) {
			best = i
		}
	}
	for i, b := range bindings {
		if i < best {
			outer *= b.length
		} else if i > best {
			inner *= b.length
		}
	}
	return best, outer, inner
}

// valuesPerTask is enough work to pay for waking a core.
const valuesPerTask = 1 << 16

// narrow leaves out the ends of the first axis that its binding doesn't read, as when a view takes one column of a lookup.
// It returns the offset at which the rest begins.
func narrow(bindings []binding) (_ []binding, first int) {
	b := bindings[0]
	lo, hi := b.length, 0
	for _, e := range b.entries {
		lo, hi = min(lo, e.from), max(hi, e.from+1)
	}
	if lo >= hi || hi-lo == b.length {
		return bindings, 0
	}
	b.length, b.entries, first = hi-lo, slices.Clone(b.entries), lo
	for i := range b.entries {
		b.entries[i].from -= lo
	}
	if len(b.entries) == 1 && b.size == 1 && b.entries[0].weight == field.ExtOne {
		b = keep(1)
	}
	for _, inner := range bindings[1:] {
		first *= inner.length
	}
	return append([]binding{b}, bindings[1:]...), first
}

// bindColumn applies a binding to each axis of an array of the base field.
func bindColumn(whole logup.Column, bindings []binding) []field.Ext {
	bindings, first := narrow(bindings)
	column := func(dst []field.Elem, offset int) { whole(dst, first+offset) }
	i, outer, inner := next(bindings)
	if i < 0 {
		return bindBlocks(column, inner, binding{length: 1, size: 1, identity: true}, 1)
	}
	var exts []field.Ext
	switch b := bindings[i]; {
	case inner >= field.Lanes:
		exts = bindLines(column, outer, b, inner)
	case inner == 1 && b.size == 1 && b.length <= maxShort && b.length == 1<<poly.Vars(b.length):
		exts = bindShort(column, outer, b.row())
	case inner == 1<<poly.Vars(inner) && b.size == 1 && b.length >= field.Lanes/2:
		exts = bindDots(column, outer, b, inner)
	default:
		exts = bindBlocks(column, outer, b, inner)
	}
	bindings = slices.Clone(bindings)
	bindings[i] = keep(bindings[i].size)
	return bindExts(exts, bindings)
}

// bindLines is for an axis that has long lines within it, and adds them up.
func bindLines(column logup.Column, outer int, b binding, inner int) []field.Ext {
	// A task takes a part of every line. Short parts wait longer for memory, so they are only for work that must be shared.
	width, group := 256, 16
	if inner > width && len(b.entries) <= 1<<12 {
		width, group = 1280, 4
	}
	exts, parts := make([]field.Ext, outer*b.size*inner), (inner+width-1)/width
	parallel.Ranges(outer*parts, max(1, valuesPerTask/(width*len(b.entries)+1)), func(lo, hi int) {
		lines, coefs := slices.Collect(slices.Chunk(make([]field.Elem, group*width), width)), make([]field.Ext, group)
		sum, unpacked := make(field.Vec, width/field.Lanes), make([]field.Ext, width)
		for task := lo; task < hi; task++ {
			o, first := task/parts, task%parts*width
			n := min(width, inner-first)
			for entries := b.entries; len(entries) > 0; {
				to := entries[0].to
				clear(sum)
				for len(entries) > 0 && entries[0].to == to {
					k := 0
					for ; k < group && k < len(entries) && entries[k].to == to; k++ {
						column(lines[k][:n], (o*b.length+entries[k].from)*inner+first)
						coefs[k] = entries[k].weight
					}
					field.Combine(sum[:field.Packs(n)], lines[:k], 0, coefs[:k])
					entries = entries[k:]
				}
				field.Unpack(unpacked, sum)
				copy(exts[(o*b.size+to)*inner+first:], unpacked[:n])
			}
		}
	})
	return exts
}

// bindDots is for an axis that has only a few values within it, a power of two. It takes an inner product for each of them.
func bindDots(column logup.Column, outer int, b binding, inner int) []field.Ext {
	padded := field.Packs(b.length) * field.Lanes
	weights, exts := make(field.Vec, field.Packs(b.length)), make([]field.Ext, outer*inner)
	field.Repack(weights, append(b.row(), make([]field.Ext, padded-b.length)...))
	block := b.length * inner
	parallel.Ranges(outer, max(1, valuesPerTask/block), func(lo, hi int) {
		each, hands := max(1, 1<<11/block), make([][]field.Elem, inner)
		values := make([]field.Elem, min(2, inner)*each*block+field.Lanes) // what follows a line meets weights of zero
		for ; lo < hi; lo += each {
			n := min(each, hi-lo)
			column(values[:n*block], lo*block)
			field.Deal(hands, values[:n*block], values[min(1, inner-1)*n*block:][:n*block])
			for k, hand := range hands {
				for i := range n {
					exts[(lo+i)*inner+k] = field.DotBase(weights, hand[i*b.length:][:padded])
				}
			}
		}
	})
	return exts
}

// maxShort is the longest axis for which an inner product costs more to set up than the axis costs to deal.
const maxShort = 128

// bindShort is for a short innermost axis whose length is a power of two, as a small batch's rows are. It deals
// that axis into lines, and adds them up.
func bindShort(column logup.Column, outer int, weights []field.Ext) []field.Ext {
	length, exts := len(weights), make([]field.Ext, field.Packs(outer)*field.Lanes)
	width := min(len(exts), max(128, 1<<11/length))
	parallel.Ranges(outer, 4*valuesPerTask/length, func(lo, hi int) {
		var memory arena.Arena
		defer memory.Release()
		buffers, lines := arena.Zeros[field.Elem](&memory, 2*length*width), make([][]field.Elem, length)
		sum := make(field.Vec, width/field.Lanes)
		for ; lo < hi; lo += width {
			n := min(width, hi-lo)
			column(buffers[:n*length], lo*length)
			field.Deal(lines, buffers[:length*width], buffers[length*width:])
			field.Affine(sum, field.Ext{}, lines, weights)
			field.Unpack(exts[lo:][:field.Packs(n)*field.Lanes], sum[:field.Packs(n)])
		}
	})
	return exts[:outer]
}

// bindBlocks is for any axis, and takes a value at a time.
func bindBlocks(column logup.Column, outer int, b binding, inner int) []field.Ext {
	exts, block := make([]field.Ext, outer*b.size*inner), b.length*inner
	parallel.Ranges(outer, max(1, valuesPerTask/4/block), func(lo, hi int) {
		values := make([]field.Elem, (hi-lo)*block)
		column(values, lo*block)
		if b.identity {
			for i, v := range values {
				exts[lo*block+i][0] = v
			}
			return
		}
		for o := lo; o < hi; o++ {
			for _, e := range b.entries {
				dst := exts[(o*b.size+e.to)*inner:][:inner]
				for i, v := range values[(o-lo)*block+e.from*inner:][:inner] {
					dst[i] = dst[i].Add(e.weight.Scale(v))
				}
			}
		}
	})
	return exts
}

// bindExts applies a binding to each axis of an array of extension elements, which it leaves as it is.
func bindExts(exts []field.Ext, bindings []binding) []field.Ext {
	bindings, first := narrow(slices.Clone(bindings))
	for exts = exts[first:]; ; {
		i, outer, inner := next(bindings)
		if i < 0 {
			return exts
		}
		switch b := bindings[i]; {
		case inner >= field.Lanes/4:
			exts = bindExtLines(exts, outer, b, inner)
		case b.size == 1 && b.length >= field.Lanes/4:
			exts = bindExtDots(exts, outer, b, inner)
		default:
			exts = bindEachExt(exts, outer, b, inner)
		}
		bindings[i] = keep(bindings[i].size)
	}
}

// bindExtLines is bindLines for extension elements.
func bindExtLines(from []field.Ext, outer int, b binding, inner int) []field.Ext {
	const width = 256
	exts, parts := make([]field.Ext, outer*b.size*inner), (inner+width-1)/width
	parallel.Ranges(outer*parts, max(1, valuesPerTask/(min(width, inner+field.Lanes)*len(b.entries)+1)), func(lo, hi int) {
		sums, lines, spare := make(field.Vec, width/field.Lanes), make(field.Vec, width/field.Lanes), make([]field.Ext, width)
		for task := lo; task < hi; task++ {
			o, first := task/parts, task%parts*width
			n := min(width, inner-first)
			sum, line, whole := sums[:field.Packs(n)], lines[:field.Packs(n)], spare[:field.Packs(n)*field.Lanes]
			for i, e := range b.entries {
				source := from[(o*b.length+e.from)*inner+first:] // what follows a line reaches no result
				if len(source) < len(whole) {
					source = spare[:copy(spare, source)]
				}
				field.Repack(line, source[:len(whole)])
				field.AddScaled(sum, sum, line, e.weight)
				if i+1 == len(b.entries) || b.entries[i+1].to != e.to {
					field.Unpack(whole, sum)
					copy(exts[(o*b.size+e.to)*inner+first:], whole[:n])
					clear(sum)
				}
			}
		}
	})
	return exts
}

// bindExtDots is bindDots for extension elements.
func bindExtDots(from []field.Ext, outer int, b binding, inner int) []field.Ext {
	weights, exts := poly.Vec(b.row(), poly.Vars(b.length))[:field.Packs(b.length)], make([]field.Ext, outer*inner)
	parallel.Ranges(len(exts), max(1, valuesPerTask/b.length), func(lo, hi int) {
		line, packed := make([]field.Ext, len(weights)*field.Lanes), make(field.Vec, len(weights))
		for i := lo; i < hi; i++ {
			source := from[i/inner*b.length*inner+i%inner:]
			for k := range b.length {
				line[k] = source[k*inner]
			}
			field.Repack(packed, line)
			exts[i] = field.Dot(weights, packed)
		}
	})
	return exts
}

// bindEachExt is for any axis, and takes an extension element at a time.
func bindEachExt(from []field.Ext, outer int, b binding, inner int) []field.Ext {
	exts := make([]field.Ext, outer*b.size*inner)
	parallel.Ranges(outer*inner, max(1, valuesPerTask/8/(len(b.entries)+1)), func(lo, hi int) {
		for lo < hi {
			o, first := lo/inner, lo%inner
			n := min(hi-lo, inner-first)
			for _, e := range b.entries {
				dst := exts[(o*b.size+e.to)*inner+first:][:n]
				for k, x := range from[(o*b.length+e.from)*inner+first:][:n] {
					dst[k] = dst[k].Add(e.weight.Mul(x))
				}
			}
			lo += n
		}
	})
	return exts
}

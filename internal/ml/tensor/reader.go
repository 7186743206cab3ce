package tensor

import "slices"

// A reader gives a view's values in the order of a term's result. Most views take neighbouring elements, or one
// element, all along the result's last axes. It finds the source of such a run once, and not for each element.
type reader struct {
	array *Array
	grid  *Grid // a column for each run, and a row for each combination of the summed variables
	// A run has so many elements, whose sources are a stride apart. Those from lo up to hi are inside the tensor.
	run, stride, lo, hi int
}

// leastRun is the length below which a run saves nothing.
const leastRun = 8

// newReader takes the lengths of a term's variables, of which so many are the result's.
func newReader(v View, a *Array, dims []int, rank int) reader {
	r, outer := reader{array: a, run: 1}, rank
	v.Indices = slices.Clone(v.Indices)
	groups := v.Groups(a.Shape)
	for isWhole := true; outer > 0 && isWhole; outer-- {
		axis, stride, lo, hi := outer-1, 0, 0, dims[outer-1]
		i := slices.IndexFunc(v.Indices, func(x Index) bool { return x.strideOf(axis) != 0 })
		if hi > 1 && i >= 0 {
			x, length := v.Indices[i], groups[i].Len()
			stride, isWhole = x.strideOf(axis)*slices.Concat(groups[i+1:]...).Len(), x.Range(dims).Within(Range{0, int64(length) - 1})
			if !isWhole { // as in a concatenation
				lo, hi = max(0, -x.Offset), min(hi, length-x.Offset)
			}
			if !isWhole && (len(x.Steps) > 1 || x.Steps[0].Stride != 1 || lo >= hi || r.run*dims[axis] < leastRun) {
				break
			}
		}
		if r.run == 1 {
			r.stride = stride
		} else if dims[axis] > 1 && stride != r.run*r.stride {
			break
		}
		if !isWhole {
			v.Indices[i].Offset += lo
		}
		r.run, r.lo, r.hi = r.run*dims[axis], r.run*lo, r.run*hi
	}
	if r.run < leastRun {
		r.run, outer = 1, rank
	}
	r.grid = NewGrid(v, a.Shape, dims, Count(0, outer), Count(rank, len(dims)))
	return r
}

func (x Index) strideOf(variable int) int {
	for _, s := range x.Steps {
		if s.Var == variable {
			return s.Stride
		}
	}
	return 0
}

// line returns the values of len(sources) elements from the first on, or nil if all are outside the tensor. They are in
// buffer, which has room for just those, or in the array itself.
func (r reader) line(buffer, sources []int32, first, pass int) []int32 {
	n, a := len(sources), r.array
	rows := len(buffer) / n
	if r.run == 1 {
		r.grid.Sources(sources, first, pass)
		a.Gather(buffer, sources, 0, rows)
		return buffer
	}
	done := 0 // of the buffer
	for start := first / r.run * r.run; start < first+n; start += r.run {
		lo, hi := max(start+r.lo, first), min(start+r.hi, first+n)
		if r.grid.Sources(sources[:1], start/r.run, pass); lo >= hi || sources[0] == Outside {
			continue
		}
		source, dst := int(sources[0])+(lo-start-r.lo)*r.stride, buffer[(lo-first)*rows:(hi-first)*rows]
		switch {
		case r.stride == 1 && a.Rows == rows && len(dst) == len(buffer):
			return a.Line(buffer, source*rows)
		case r.stride == 1 && a.Rows == rows:
			a.Read(dst, source*rows)
		case r.stride == 0:
			a.Read(dst[:a.Rows], source*a.Rows)
			for i := a.Rows; i < len(dst); i *= 2 {
				copy(dst[i:], dst[:i])
			}
		default:
			for i := range hi - lo {
				sources[i] = int32(source + i*r.stride)
			}
			a.Gather(dst, sources[:hi-lo], 0, rows)
		}
		clear(buffer[done : (lo-first)*rows])
		done = (hi - first) * rows
	}
	if done == 0 {
		return nil
	}
	clear(buffer[done:])
	return buffer
}

package tensor

import "slices"

// Outside is the source of an element that a view takes from beyond its tensor.
const Outside = -1

// A Grid says which element of a tensor a view reads, for each combination of some
// variables (a column) and each combination of some others (a row). Both are counted in row-major order.
type Grid struct {
	// byColumn and byRow add up the offsets of the indices that depend only on the column, or only on the row.
	byColumn, byRow []int32
	windows         []window
}

// A window is an index that depends on both column and row.
type window struct {
	byColumn, byRow []int32
	length, stride  int32
}

// NewGrid tabulates a view. The two lists must have every variable that it uses and that is longer than one.
func NewGrid(v View, shape Shape, dims []int, columns, rows []int) *Grid {
	g := &Grid{byColumn: spread(nil, 0, dims, columns), byRow: spread(nil, 0, dims, rows)}
	stride := shape.Len()
	for i, group := range v.Groups(shape) {
		index, length := v.Indices[i], group.Len()
		stride /= length
		uses := func(vars []int) bool {
			return slices.ContainsFunc(index.Steps, func(s Step) bool { return slices.Contains(vars, s.Var) })
		}
		switch {
		case !uses(columns):
			place(g.byRow, spread(index.Steps, index.Offset, dims, rows), 0, int32(length), int32(stride))
		case !uses(rows):
			place(g.byColumn, spread(index.Steps, index.Offset, dims, columns), 0, int32(length), int32(stride))
		default:
			g.windows = append(g.windows, window{
				spread(index.Steps, index.Offset, dims, columns), spread(index.Steps, 0, dims, rows), int32(length), int32(stride),
			})
		}
	}
	return g
}

// spread lists offset + Σ stride·variable for every combination of some variables.
func spread(steps []Step, offset int, dims, vars []int) []int32 {
	n := 1
	for _, v := range vars {
		n *= dims[v]
	}
	values := append(make([]int32, 0, n), int32(offset))
	for _, v := range slices.Backward(vars) {
		stride := int32(Index{Steps: steps}.strideOf(v))
		inner := len(values)
		values = values[:inner*dims[v]]
		for i := inner; i < len(values); i++ {
			values[i] = values[i-inner] + stride
		}
	}
	return values
}

// place adds (index + shift)·stride to each source, or marks it Outside if index + shift is not below length.
func place(sources, index []int32, shift, length, stride int32) {
	for i, x := range index[:len(sources)] {
		if x += shift; uint32(x) >= uint32(length) || sources[i] == Outside {
			sources[i] = Outside
		} else {
			sources[i] += x * stride
		}
	}
}

// Size counts the columns and the rows.
func (g *Grid) Size() (columns, rows int) { return len(g.byColumn), len(g.byRow) }

// Sources writes the elements that one row reads, from the given column on.
func (g *Grid) Sources(dst []int32, column, row int) {
	share := g.byRow[row]
	for i, source := range g.byColumn[column:][:len(dst)] {
		if source == Outside || share == Outside {
			dst[i] = Outside
		} else {
			dst[i] = source + share
		}
	}
	for _, w := range g.windows {
		place(dst, w.byColumn[column:], w.byRow[row], w.length, w.stride)
	}
}

// Gather writes, for each source in turn, that element's values in so many rows from the first on.
func (a *Array) Gather(dst, sources []int32, first, rows int) {
	if rows < leastRun && a.Rows >= first+rows && (a.Rows > rows || a.runEnd(sources, 0, rows) == 1) {
		switch {
		case a.Bytes != nil:
			gatherEach(dst, sources, a.Bytes[first:], a.Base, a.Rows, rows)
		case a.Shorts != nil:
			gatherEach(dst, sources, a.Shorts[first:], 0, a.Rows, rows)
		default:
			gatherEach(dst, sources, a.Ints[first:], 0, a.Rows, rows)
		}
		return
	}
	for i := 0; i < len(sources); {
		source, end := int(sources[i]), a.runEnd(sources, i, rows)
		switch {
		case source == Outside:
			clear(dst[i*rows:][:rows])
		case a.Rows == rows:
			if end-i == 1 && rows == 1 {
				dst[i] = a.At(source)
			} else {
				a.Read(dst[i*rows:end*rows], source*rows)
			}
		case a.Rows == 1:
			Fill(dst[i*rows:][:rows], a.At(source))
		default:
			a.Read(dst[i*rows:][:rows], source*a.Rows+first)
		}
		i = end
	}
}

// gatherEach is Gather for a few rows of scattered elements, which are a stride apart.
func gatherEach[T uint8 | int16 | int32](dst, sources []int32, values []T, base int32, stride, rows int) {
	for row := range rows {
		for i, source := range sources {
			var v int32
			if source != Outside {
				v = int32(values[int(source)*stride+row]) + base
			}
			dst[i*rows+row] = v
		}
	}
}

// runEnd returns the end of the sources, from the i-th on, that can be read together: whole elements that are neighbours.
func (a *Array) runEnd(sources []int32, i, rows int) int {
	end := i + 1
	for a.Rows == rows && sources[i] != Outside && end < len(sources) && sources[end] == sources[end-1]+1 {
		end++
	}
	return end
}

// Fill sets every element of dst to v.
func Fill[T any](dst []T, v T) {
	const few = 8
	for i := range min(len(dst), few) {
		dst[i] = v
	}
	for done := few; done < len(dst); done *= 2 {
		copy(dst[done:], dst[:done])
	}
}

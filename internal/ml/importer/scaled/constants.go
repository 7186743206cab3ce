package scaled

// This file measures constants, taken as matrices (protocol.md, Lemma 12).

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A constant is one of the file's, which all its programs share.
type constant struct {
	*model.Constant
	measures map[[2]axes]measures
}

// measures hold for the matrix at every place along the axes that are neither its rows nor its columns.
type measures struct {
	gain  int64 // bounds the spectral norm
	total int64 // bounds the sum of all the sizes
}

func newConstant(t *onnx.Tensor, shelf *model.Shelf) (*constant, error) {
	if !tensor.Shape(t.Dims).Valid() || t.Type != onnx.Int16 && t.Type != onnx.Int32 {
		return nil, errors.New("it must be int16 or int32, and have from 1 to 8 axes")
	}
	t, err := t.Loaded()
	if err != nil {
		return nil, fmt.Errorf("it %w", err)
	}
	kept, err := shelf.Keep(arrayOf(t))
	return &constant{kept, map[[2]axes]measures{}}, err
}

func arrayOf(t *onnx.Tensor) *tensor.Array {
	if t.Type == onnx.Int16 {
		shorts := make([]int16, t.Len())
		for i := range shorts {
			shorts[i] = int16(binary.LittleEndian.Uint16(t.Data[2*i:]))
		}
		return tensor.Shorts(t.Dims, shorts)
	}
	ints := make([]int32, t.Len())
	for i := range ints {
		ints[i] = int32(binary.LittleEndian.Uint32(t.Data[4*i:]))
	}
	return tensor.Ints(t.Dims, ints)
}

func (b *builder) addConstant(c *constant) *value {
	b.shared += c.Bytes()
	return &value{id: b.Kept(c.Constant), constant: c, bound: func(over axes) int64 {
		norm, _ := b.measure(c, 0, over)
		return norm
	}}
}

const (
	// A matrix of more rows, or of more rows than columns, is bounded by its Frobenius norm.
	maxSpectralRows = 256
	// After so many squarings, a spectral norm's bound is at most 1.1% too great.
	squarings = 7
	// An entry of a square is a sum of at most 2^8 products, and 2^8 of those must fit in an int64.
	entryBits = 23
)

// measure gives up, and returns unbounded, once the import has done too much work. Its budget then refuses the file.
func (f *file) measure(c *constant, rows, columns axes) (gain, total int64) {
	if known, ok := c.measures[[2]axes{rows, columns}]; ok {
		return known.gain, known.total
	}
	n := int(rows.count(c.Shape))
	spectral := !c.Wide && n > 1 && n <= min(maxSpectralRows, int(columns.count(c.Shape)))
	work := c.Len()
	if spectral {
		work += c.Len()*n/4 + c.Len()/int(columns.count(c.Shape))*n*n*squarings/4
	}
	if f.afford(0, work) != nil {
		return unbounded, unbounded
	}
	byRow, byColumn, byMatrix := offsets(c.Shape, rows), offsets(c.Shape, columns), offsets(c.Shape, ^(rows|columns))
	values := c.Array()
	var mu sync.Mutex
	parallel.Ranges(len(byMatrix), max(1, 1<<16/(n*len(byColumn))), func(lo, hi int) {
		var own measures
		matrix := make([]int32, n*len(byColumn))
		for _, first := range byMatrix[lo:hi] {
			var squares, sizes int64
			for i, row := range byRow {
				for j, column := range byColumn {
					v := values.At(int(first + row + column))
					matrix[i*len(byColumn)+j] = v
					squares, sizes = min(squares+int64(v)*int64(v), unbounded), sizes+max(int64(v), -int64(v))
				}
			}
			if spectral {
				squares = min(squares, eigenvalue(gram(matrix, n), n, squarings))
			}
			own = measures{max(own.gain, root(squares)), max(own.total, sizes)}
		}
		mu.Lock()
		defer mu.Unlock()
		gain, total = max(gain, own.gain), max(total, own.total)
	})
	c.measures[[2]axes{rows, columns}] = measures{gain, total}
	return gain, total
}

// offsets lists the elements that lie along some axes, from the first element on.
func offsets(shape tensor.Shape, along axes) []int32 {
	list := []int32{0}
	for axis, length := range slices.Backward(shape) {
		if n, stride := len(list), shape[axis+1:].Len(); along.has(axis) {
			list = slices.Grow(list, n*(length-1))
			for place := 1; place < length; place++ {
				for _, offset := range list[:n] {
					list = append(list, offset+int32(place*stride))
				}
			}
		}
	}
	return list
}

// gram multiplies a matrix of n rows by its transpose.
func gram(matrix []int32, n int) []int64 {
	width, g := len(matrix)/n, make([]int64, n*n)
	for i := range n {
		for j := range i + 1 {
			var sum int64
			other := matrix[j*width:][:width]
			for k, v := range matrix[i*width:][:width] {
				sum += int64(v) * int64(other[k])
			}
			g[i*n+j], g[j*n+i] = sum, sum
		}
	}
	return g
}

// eigenvalue bounds the size of every eigenvalue of a symmetric matrix g, of n rows.
//
// No eigenvalue is greater than the greatest sum of a row's sizes. That bound is at most √n times too great, and each squaring
// takes the root of that factor. To keep the squares small, g is 2^s·(a + e), where e's entries are below 1, and so its norm is below n.
func eigenvalue(g []int64, n, squarings int) (most int64) {
	for row := range slices.Chunk(g, n) {
		var sum int64
		for _, v := range row {
			sum += max(v, -v)
		}
		most = max(most, sum)
	}
	if squarings == 0 {
		return min(most, unbounded)
	}
	s, a := max(0, bits.Len64(uint64(most))-entryBits), make([]int32, len(g))
	dropped := int64(n * min(s, 1))
	for i, v := range g {
		a[i] = int32(v >> s)
	}
	return min(most, product(root(eigenvalue(gram(a, n), n, squarings-1))+dropped, 1<<s))
}

// Package tensortest makes random views and terms, and sums them the slow and obvious way. Only tests
// may import it.
package tensortest

import (
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Shape returns a shape of up to three axes, each at most so long.
func Shape(random *rand.Rand, longest int) tensor.Shape {
	shape := make(tensor.Shape, 1+random.IntN(3))
	for i := range shape {
		shape[i] = 1 + random.IntN(longest)
	}
	return shape
}

// Array returns random values of a range.
func Array(random *rand.Rand, shape tensor.Shape, rows int, r tensor.Range) *tensor.Array {
	a := tensor.NewArray(tensor.Heap, shape, rows, r)
	values := make([]int32, a.Len())
	for i := range values {
		values[i] = int32(r.Lo + random.Int64N(r.Len()))
	}
	a.Write(values, 0)
	return a
}

// View returns a view of any kind: with windows, strides of either sign, merged axes, and
// indices that leave the tensor.
func View(random *rand.Rand, t tensor.ID, shape tensor.Shape, dims []int) tensor.View {
	v, vars := tensor.View{Tensor: t}, random.Perm(len(dims))
	for len(shape) > 0 {
		index := tensor.Index{Axes: 1}
		if random.IntN(4) == 0 {
			index.Axes += random.IntN(len(shape))
		}
		for range min(len(vars), []int{0, 1, 1, 1, 2, 3}[random.IntN(6)]) {
			index.Steps = append(index.Steps, tensor.Step{Var: vars[0], Stride: []int{1, 1, 1, 1, 2, 3, 6, -1}[random.IntN(8)]})
			vars = vars[1:]
		}
		if random.IntN(3) == 0 {
			index.Offset = random.IntN(shape[:index.Axes].Len()+2) - 2
		}
		v.Indices, shape = append(v.Indices, index), shape[index.Axes:]
	}
	return v
}

// Term returns a valid term over some of the tensors that have the given shapes.
func Term(random *rand.Rand, result tensor.Shape, shapes []tensor.Shape) tensor.Term {
	for {
		t := tensor.Term{Coef: int64(random.IntN(5) - 2)}
		for range random.IntN(3) {
			t.Summed = append(t.Summed, 1+random.IntN(6))
		}
		for range []int{0, 1, 1, 2, 2, 2}[random.IntN(6)] {
			id := random.IntN(len(shapes))
			t.Factors = append(t.Factors, View(random, tensor.ID(id), shapes[id], t.Dims(result)))
		}
		if t.Check(result, func(id tensor.ID) tensor.Shape { return shapes[id] }) == nil {
			return t
		}
	}
}

// Source is the element that a view reads when the variables have the given values.
func Source(v tensor.View, shape tensor.Shape, vars []int) (element int, inside bool) {
	for i, group := range v.Groups(shape) {
		x := v.Indices[i].Offset
		for _, s := range v.Indices[i].Steps {
			x += s.Stride * vars[s.Var]
		}
		if x < 0 || x >= group.Len() {
			return 0, false
		}
		element = element*group.Len() + x
	}
	return element, true
}

// Each calls body with every combination of some variables, in row-major order.
func Each(dims []int, body func(i int, vars []int)) {
	vars := make([]int, len(dims))
	for i := range tensor.Shape(dims).Len() {
		for v, rest := len(dims)-1, i; v >= 0; v-- {
			vars[v], rest = rest%dims[v], rest/dims[v]
		}
		body(i, vars)
	}
}

// Sum is the definition of tensor.Sum.
func Sum(result tensor.Shape, rows int, terms []tensor.Term, array func(tensor.ID) *tensor.Array) []int64 {
	sums := make([]int64, result.Len()*rows)
	for _, t := range terms {
		passes := tensor.Shape(t.Summed).Len()
		Each(t.Dims(result), func(i int, vars []int) {
			for row := range rows {
				product := t.Coef
				for _, v := range t.Factors {
					a := array(v.Tensor)
					if element, inside := Source(v, a.Shape, vars); inside {
						product *= int64(a.At(element*a.Rows + row%a.Rows))
					} else {
						product = 0
					}
				}
				sums[i/passes*rows+row] += product
			}
		})
	}
	return sums
}

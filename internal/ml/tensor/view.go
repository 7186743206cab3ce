package tensor

import (
	"errors"
	"fmt"
	"slices"
)

// A Term is one product of a sum. With the variables 0, 1, … running first over the axes
// of the result and then over Summed, it adds
//
//	Coef · Σ_summed Factors[0] · Factors[1]
//
// to each element of the result. It has at most two factors, and may have none.
type Term struct {
	Coef    int64  `json:"coef"`
	Summed  []int  `json:"summed,omitempty"` // the lengths of the variables that are summed over
	Factors []View `json:"factors,omitempty"`
}

// A View reads a tensor at indices that are affine in a term's variables, and gives zero outside it.
// That covers transposing, broadcasting, slicing, padding, concatenating, reshaping and sliding windows.
//
// The indices take up the tensor's axes in order. A variable occurs in at most one of them.
type View struct {
	Tensor  ID      `json:"tensor"`
	Indices []Index `json:"indices"`
}

// An Index is Offset + Σ Stride·variable. It runs over the next Axes axes of a tensor,
// taken as one axis in row-major order.
type Index struct {
	Axes   int    `json:"axes"`
	Steps  []Step `json:"steps,omitempty"`
	Offset int    `json:"offset,omitempty"`
}

// A Step is how far an index moves when a variable grows by one.
type Step struct {
	Var    int `json:"var"`
	Stride int `json:"stride"`
}

// First, in the place of a variable, reads an axis at index 0. It broadcasts an axis of length one.
const First = -1

// At is the view that reads each axis of a tensor at the given variable.
func At(t ID, vars ...int) View {
	v := View{Tensor: t, Indices: make([]Index, len(vars))}
	for axis, variable := range vars {
		v.Indices[axis].Axes = 1
		if variable != First {
			v.Indices[axis].Steps = []Step{{variable, 1}}
		}
	}
	return v
}

// Whole is the view that reads a tensor of so many axes as it is.
func Whole(t ID, rank int) View { return At(t, Count(0, rank)...) }

// Reshaped is the view that reads a tensor of so many axes as one of another shape, both in
// row-major order, starting at the given element.
func Reshaped(t ID, rank int, to Shape, first int) View {
	index := Index{Axes: rank, Offset: first}
	for axis := range to {
		index.Steps = append(index.Steps, Step{axis, to[axis+1:].Len()})
	}
	return View{t, []Index{index}}
}

// Count lists the integers from lo up to, but not including, hi.
func Count(lo, hi int) []int {
	list := make([]int, hi-lo)
	for i := range list {
		list[i] = lo + i
	}
	return list
}

// Times is the term that sums over nothing.
func Times(coef int64, factors ...View) Term { return Term{Coef: coef, Factors: factors} }

// Dims is the lengths of all of a term's variables, for a result of the given shape.
func (t Term) Dims(result Shape) []int { return slices.Concat(result, t.Summed) }

// Renamed returns the term with other names for its tensors.
func (t Term) Renamed(name func(ID) ID) Term {
	t.Factors = slices.Clone(t.Factors)
	for i := range t.Factors {
		t.Factors[i].Tensor = name(t.Factors[i].Tensor)
	}
	return t
}

// Vars lists the variables that a view depends on, in the order of the tensor's axes.
func (v View) Vars() (vars []int) {
	for _, index := range v.Indices {
		for _, s := range index.Steps {
			vars = append(vars, s.Var)
		}
	}
	return vars
}

// Uses reports whether the view depends on a variable.
func (v View) Uses(variable int) bool { return slices.Contains(v.Vars(), variable) }

// Groups cuts a tensor's shape into the axes of each index.
func (v View) Groups(shape Shape) []Shape {
	groups := make([]Shape, len(v.Indices))
	for i, index := range v.Indices {
		groups[i], shape = shape[:index.Axes], shape[index.Axes:]
	}
	return groups
}

// Range is the values that the index takes.
func (x Index) Range(dims []int) Range {
	r := Range{int64(x.Offset), int64(x.Offset)}
	for _, s := range x.Steps {
		far := int64(s.Stride) * int64(dims[s.Var]-1)
		r.Lo, r.Hi = r.Lo+min(far, 0), r.Hi+max(far, 0)
	}
	return r
}

// Plain reports whether the index is one variable that runs over exactly one axis. An axis of
// length one needs no variable.
func (x Index) Plain(group Shape, dims []int) bool {
	if x.Axes != 1 || x.Offset != 0 || len(x.Steps) > 1 {
		return false
	}
	if len(x.Steps) == 0 {
		return group[0] == 1
	}
	return x.Steps[0].Stride == 1 && dims[x.Steps[0].Var] == group[0]
}

// Plain reports whether the view only permutes and broadcasts a tensor of the given shape.
func (v View) Plain(shape Shape, dims []int) bool {
	for i, group := range v.Groups(shape) {
		if !v.Indices[i].Plain(group, dims) {
			return false
		}
	}
	return true
}

// Inside reports whether the view never leaves a tensor of the given shape.
func (v View) Inside(shape Shape, dims []int) bool {
	for i, group := range v.Groups(shape) {
		if !v.Indices[i].Range(dims).Within(Range{0, int64(group.Len()) - 1}) {
			return false
		}
	}
	return true
}

// maxProducts bounds the work of one term for one request.
const maxProducts = 1 << 37

// Check says why a term is malformed, if it is. shapeOf returns nil for a tensor that the term may not read.
func (t Term) Check(result Shape, shapeOf func(ID) Shape) error {
	if !result.Valid() || len(t.Summed) > 0 && !Shape(t.Summed).Valid() {
		return fmt.Errorf("a tensor of shape %v, summed over %v, is empty or too large", result, t.Summed)
	}
	if result.Len()*Shape(t.Summed).Len() > maxProducts {
		return fmt.Errorf("a tensor of shape %v, summed over %v, takes too many products", result, t.Summed)
	}
	if len(t.Factors) > 2 || !(Range{t.Coef, t.Coef}).Within(Int32) {
		return errors.New("a term has more than two factors, or a coefficient beyond 32 bits")
	}
	dims := t.Dims(result)
	for _, v := range t.Factors {
		if err := v.check(shapeOf(v.Tensor), dims); err != nil {
			return err
		}
	}
	for variable := len(result); variable < len(dims); variable++ {
		if !slices.ContainsFunc(t.Factors, func(v View) bool { return v.Uses(variable) }) {
			return errors.New("a term sums over a variable that no factor uses")
		}
	}
	return nil
}

func (v View) check(shape Shape, dims []int) error {
	used, axes := make([]bool, len(dims)), 0
	for _, index := range v.Indices {
		reach := max(index.Offset, -index.Offset)
		for _, s := range index.Steps {
			if s.Var < 0 || s.Var >= len(dims) || used[s.Var] || s.Stride == 0 || s.Stride < -MaxLen || s.Stride > MaxLen {
				return errors.New("a view uses a variable twice, one that doesn't exist, or a bad stride")
			}
			used[s.Var] = true
			reach += max(s.Stride, -s.Stride) * (dims[s.Var] - 1)
		}
		if index.Axes < 1 || reach < 0 || reach > 4*MaxLen {
			return errors.New("a view's index has no axis, or reaches too far")
		}
		axes += index.Axes
	}
	if shape == nil || axes != len(shape) {
		return fmt.Errorf("a view of %d axes doesn't fit tensor %d, of shape %v", axes, v.Tensor, shape)
	}
	return nil
}

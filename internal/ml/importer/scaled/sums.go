package scaled

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A term is a coefficient times at most two factors, summed over the variables that follow the result's.
type term struct {
	coef    int64
	factors []factor
	dims    tensor.Shape // of the variables
	summed  axes
}

// A factor reads each axis of a value at a variable of its own.
type factor struct {
	*value
	vars []int
}

// uses is the set of the factor's variables.
func (f factor) uses() (vars axes) {
	for _, v := range f.vars {
		vars |= 1 << v
	}
	return vars
}

// along returns the axes that some variables read.
func (f factor) along(vars axes) (own axes) {
	for axis, v := range f.vars {
		if vars.has(v) {
			own |= 1 << axis
		}
	}
	return own
}

// A range is worked out by intervals too if norms have shown it to be this small. Only indices and masks need more than its size.
const smallRange = 1 << 22

var errEquation = errors.New("its equation doesn't fit its inputs and its coefficients")

func (b *builder) sum(equation string, coefs []int64, in []*value) (*value, error) {
	left, result, _ := strings.Cut(equation, "->")
	written := strings.Split(left, "+")
	if len(written) != len(coefs) || !distinct(result) {
		return nil, errEquation
	}
	y, lengths := &value{}, map[rune]int{}
	var terms []term
	var letters []string // of each term's variables
	for i, text := range written {
		t, own := term{coef: coefs[i]}, result
		for _, read := range strings.FieldsFunc(text, func(r rune) bool { return r == ',' }) {
			if len(in) == 0 || len(t.factors) == 2 || !distinct(read) || len(read) != b.rank(in[0]) {
				return nil, errEquation
			}
			f := factor{value: in[0]}
			for axis, letter := range read {
				if err := b.noteLength(lengths, letter, f.value, axis); err != nil {
					return nil, err
				}
				if !strings.ContainsRune(own, letter) {
					t.summed, own = t.summed|1<<len(own), own+string(letter)
				}
				f.vars = append(f.vars, strings.IndexRune(own, letter))
			}
			t.factors, in = append(t.factors, f), in[1:]
		}
		if slices.ContainsFunc(t.factors, func(f factor) bool { return t.summed&^f.uses() != 0 }) {
			return nil, errors.New("it sums over an axis that only one of two factors has")
		}
		terms, letters = append(terms, t), append(letters, own)
	}
	for axis, letter := range result {
		if unicode.IsUpper(letter) {
			y.varies, lengths[letter] = y.varies|1<<axis, b.length
		} else if lengths[letter] == 0 { // no factor has it
			lengths[letter] = 1
		}
	}
	if len(in) > 0 {
		return nil, errEquation
	}
	for i := range terms {
		for _, letter := range letters[i] {
			terms[i].dims = append(terms[i].dims, lengths[letter])
		}
		for v, letter := range letters[i] {
			if unicode.IsUpper(letter) && terms[i].summed.has(v) {
				b.maskSum(&terms[i], v)
			}
		}
	}
	return y, b.emitSum(y, terms[0].dims[:len(result)], terms)
}

// distinct reports whether some letters can name a tensor's axes.
func distinct(letters string) bool {
	for _, letter := range letters {
		if letter > unicode.MaxASCII || !unicode.IsLetter(letter) || strings.Count(letters, string(letter)) > 1 {
			return false
		}
	}
	return len(letters) >= 1 && len(letters) <= tensor.MaxRank
}

// noteLength holds a letter to one length, and a capital to the axes that vary.
func (b *builder) noteLength(lengths map[rune]int, letter rune, x *value, axis int) error {
	length, varies := b.Shape(x.id)[axis], x.varies.has(axis)
	if x.constant != nil && unicode.IsUpper(letter) && b.length > 0 && length == b.Lengths[len(b.Lengths)-1] {
		length, varies = b.length, true
	}
	if varies != unicode.IsUpper(letter) || lengths[letter] != 0 && lengths[letter] != length {
		return fmt.Errorf("the axis %c has two lengths, or is a capital and doesn't vary, or the reverse", letter)
	}
	lengths[letter] = length
	return nil
}

// emitSum makes y the sum of some terms.
func (b *builder) emitSum(y *value, shape tensor.Shape, terms []term) error {
	var plain []tensor.Term
	for _, t := range terms {
		p := tensor.Term{Coef: t.coef, Summed: t.dims[len(shape):]}
		for _, f := range t.factors {
			p.Factors = append(p.Factors, tensor.At(f.id, f.vars...))
		}
		if err := p.Check(shape, b.Shape); err != nil {
			return err
		}
		plain = append(plain, p)
	}
	y.bound = func(over axes) (total int64) {
		for _, t := range terms { // by the triangle inequality
			total = min(total+product(max(t.coef, -t.coef), b.termNorm(t, over)), unbounded)
		}
		return total
	}
	size := y.bound(0)
	r := tensor.Range{Lo: -size, Hi: size}
	if size <= smallRange {
		if err := b.afford(0, b.intervalWork(shape, plain)); err != nil {
			return err
		}
		intervals := b.RangeOf(shape, plain...)
		r = tensor.Range{Lo: max(r.Lo, intervals.Lo), Hi: min(r.Hi, intervals.Hi)}
	}
	// A norm over no axes is the size of each value.
	y.id = b.BoundedSum(r, shape, plain...)
	return nil
}

// rangeWork is for bounding one term in one channel, or in one row of a constant.
const rangeWork = 32

func (b *builder) intervalWork(shape tensor.Shape, terms []tensor.Term) (work int) {
	for _, t := range terms {
		work += rangeWork * shape[0]
		for _, f := range t.Factors {
			if b.Tensor(f.Tensor).Constant == nil {
				continue
			}
			rows := 1
			for variable, length := range shape {
				if f.Uses(variable) {
					rows *= length
				}
			}
			work += b.Shape(f.Tensor).Len() + rangeWork*rows
		}
	}
	return work
}

// divide rounds down. That moves each value by less than 1, and so a norm by less than the root of their number.
func (b *builder) divide(x *value, by int64) *value {
	y := &value{id: b.Divide(x.id, by), varies: x.varies}
	y.bound = func(over axes) int64 {
		if norm := b.norm(x, over); norm < unbounded && by > 0 {
			return norm/by + 1 + root(over.count(b.Shape(x.id)))
		}
		return unbounded
	}
	return y
}

// gather reads a column of the table, or zeros, at each index.
func (b *builder) gather(table, index *value) *value {
	within, y := b.withinToken(table), &value{id: b.Gather(table.id, index.id), varies: index.varies << (b.rank(table) - 1)}
	y.bound = func(over axes) int64 {
		return product(b.norm(table, over&within), root((over &^ within).count(b.Shape(y.id))))
	}
	return y
}

// plus adds a Sum of tensors that have one shape.
func (b *builder) plus(x, y model.TensorID) model.TensorID {
	return b.Sum(b.Shape(x), tensor.Times(1, b.Whole(x)), tensor.Times(1, b.Whole(y)))
}

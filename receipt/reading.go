package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// A Reading is one way in which a model takes codes from an input. It picks some of the
// values, passes them through stages, and turns each result into a number, whose digits are its codes.
type Reading struct {
	Columns []int   `json:"columns,omitempty"` // all of them, if there are none
	Stages  []Stage `json:"stages,omitempty"`

	// With a Scale, the number is the value quantized, and saturates at 0 and Max. With none, it
	// is the value plus Zero, and anything but an integer from 0 to Max is refused. A Max of 0 means 255.
	Scale float32 `json:"scale,omitempty"`
	Zero  int     `json:"zero,omitempty"`
	Max   int     `json:"max,omitempty"`
	// With Rows, the number is a row of a table of that length. As in ONNX, an index runs
	// from -Rows to Rows - 1, and a negative one counts from the end.
	Rows int `json:"rows,omitempty"`
	// With a Key of 4 or 8 bytes, the number is the value's OrderKey. Only such a reading takes NaN.
	Key int `json:"key,omitempty"`
}

// maxNumber bounds a reading's Max and Rows.
const maxNumber = 1 << 24

// OrderKey maps floats of 4 or 8 bytes to integers of that size, and keeps their order.
// The two zeros have one key, and NaN has the key 0, which is below that of every number.
func OrderKey(v float64, bytes int) uint64 {
	key, sign := math.Float64bits(v), uint64(1)<<(8*bytes-1)
	if bytes == 4 {
		key = uint64(math.Float32bits(float32(v)))
	}
	switch {
	case math.IsNaN(v):
		return 0
	case key > sign:
		return ^key & (2*sign - 1)
	}
	return key | sign
}

// Greatest is the greatest number that a reading without a Key gives.
func (r Reading) Greatest() int {
	if r.Rows > 0 {
		return r.Rows - 1
	}
	return cmp.Or(r.Max, math.MaxUint8)
}

// Digits returns how many codes one number takes, and the bits in each. The least digit comes first.
func (r Reading) Digits() (digits, bitsEach int) {
	if r.Key > 0 {
		return r.Key, 8
	}
	bitsEach = 8
	if r.Rows > 0 {
		bitsEach = 7 // so that the third digit's place value is still a 16-bit weight
	}
	return max(1, (bits.Len(uint(r.Greatest()))+bitsEach-1)/bitsEach), bitsEach
}

// check returns the number of codes that r makes of so many values, and the work of its stages.
func (r Reading) check(values int) (codes, work int, err error) {
	quantizes := r.Scale != 0 || r.Zero != 0 || r.Max != 0
	switch {
	case slices.ContainsFunc(r.Columns, func(c int) bool { return c < 0 || c >= values }):
		return 0, 0, errors.New("a column is out of range")
	case r.Key != 0 && (r.Key != 4 && r.Key != 8 || r.Rows != 0 || quantizes) || r.Rows != 0 && quantizes:
		return 0, 0, errors.New("a reading has a key of 4 or 8 bytes, or rows, or a quantization, and only one of those")
	case r.Scale != 0 && !goodScale(r.Scale):
		return 0, 0, fmt.Errorf("bad scale %v", r.Scale)
	case min(r.Rows, r.Max) < 0 || max(r.Rows, r.Max, r.Zero) > maxNumber || r.Zero < -maxNumber:
		return 0, 0, fmt.Errorf("a reading's numbers must be from 0 to %d", maxNumber)
	}
	width, work, err := checkStages(r.Stages, cmp.Or(len(r.Columns), values))
	digits, _ := r.Digits()
	return width * digits, work, err
}

func (r Reading) pick(data []float64) []float64 {
	if len(r.Columns) == 0 {
		return data
	}
	x := make([]float64, len(r.Columns))
	for i, column := range r.Columns {
		x[i] = data[column]
	}
	return x
}

// column returns the column of the i-th value that the reading picks.
func (r Reading) column(i int) int {
	if len(r.Columns) == 0 {
		return i
	}
	return r.Columns[i]
}

// appendCodes takes all the values of some ports, and notes those that saturate, and the numbers that are unknown categories.
func (r Reading) appendCodes(codes []byte, in *inputValues, list *Saturations) ([]byte, error) {
	x := r.pick(in.data)
	column := func(stages []Stage, i int) int { return r.column(origin(stages, len(x), i)) }
	digits, bitsEach := r.Digits()
	noted := 0
	note := func(stages []Stage, i int, unknown bool) {
		if noted++; noted <= MaxSaturations {
			if t, index, name := in.find(column(stages, i)); !unknown || t.Datatype != "BYTES" { // strings go by their vocabulary
				list.add(Saturation{Input: t.Name, Index: index, Column: name, Unknown: unknown})
			}
		}
	}
	vectors := runStages(r.Stages, x)
	isKnownGap := knownGaps(r.Stages, vectors, column)
	for k, s := range r.Stages {
		if !listsCategories(r.Stages[k:]) {
			continue
		}
		for i, place := range vectors[k+1] {
			if int(place) == len(s.Values) && !isKnownGap(k, i) {
				note(r.Stages[:k+1], i, true)
			}
		}
	}
	for i, v := range vectors[len(r.Stages)] {
		number, saturated, ok := r.number(v)
		if !ok {
			return nil, r.refuse(in, r.column(blame(r.Stages, vectors, i)), v)
		}
		if saturated {
			note(r.Stages, i, false)
		}
		for range digits {
			codes, number = append(codes, byte(number&(1<<bitsEach-1))), number>>bitsEach
		}
	}
	return codes, nil
}

func (r *Reading) number(v float64) (number uint64, saturated, ok bool) {
	switch rows, greatest := float64(r.Rows), float64(r.Greatest()); {
	case r.Key > 0:
		return OrderKey(v, r.Key), false, true
	case math.IsNaN(v):
		return 0, false, false
	case r.Rows > 0:
		if v < -rows || v >= rows {
			return 0, false, false
		}
		return uint64((int(v) + r.Rows) % r.Rows), false, true
	case r.Scale > 0:
		v = math.RoundToEven(float64(float32(float32(v)/r.Scale))) + float64(r.Zero)
		return uint64(min(max(v, 0), greatest)), v < 0 || v > greatest, true
	default:
		number := v + float64(r.Zero)
		return uint64(number), false, v == math.Trunc(v) && 0 <= number && number <= greatest
	}
}

// refuse says why the value v, which came of a column, has no number.
func (r Reading) refuse(in *inputValues, column int, v float64) error {
	t, index, name := in.find(column)
	var given any
	if t.Datatype == "BYTES" {
		given = fmt.Sprintf("%.80q", t.Text[index])
	} else {
		given = t.Data[index]
	}
	var reason string
	switch {
	case math.IsNaN(in.data[column]):
		reason = "it is missing, and the model needs a finite number here"
	case math.IsNaN(v):
		reason = fmt.Sprintf("the model's preprocessing turns %v into NaN", given)
	case r.Rows > 0 && len(r.Stages) > 0:
		reason = fmt.Sprintf("%v gives the index %.0f, which is out of range for a table of %d rows", given, v, r.Rows)
	case r.Rows > 0:
		reason = fmt.Sprintf("the index %.0f is out of range for a table of %d rows", v, r.Rows)
	case len(r.Stages) > 0 || t.Datatype == "BYTES":
		reason = fmt.Sprintf("%v is not among the values that the model knows", given)
	default:
		reason = fmt.Sprintf("%v is not an integer from %d to %d", given, -r.Zero, r.Greatest()-r.Zero)
	}
	return &ValueError{t.Name, index, reason, name}
}

// A ValueError names a value of a request that the model has no code for.
type ValueError struct {
	Input  string
	Index  int // in the input's flat data
	Reason string
	Column string // if the input has Columns
}

func (e *ValueError) Error() string {
	if e.Column != "" {
		return fmt.Sprintf("input %q: data[%d], the column %.80q: %s", e.Input, e.Index, e.Column, e.Reason)
	}
	return fmt.Sprintf("input %q: data[%d]: %s", e.Input, e.Index, e.Reason)
}

// inputValues are the values that a port's readings take from: those of the joined ports before it, and its own.
type inputValues struct {
	ports   []Port
	tensors []*Tensor
	// position is the one that the values are from, if the port varies in length.
	position int
	data     []float64
	signed   []float64 // the same with each -0 that the request has, or nil if it has none
}

// find returns the tensor that a column came from, its place there, and its name if it has one.
func (in *inputValues) find(column int) (_ *Tensor, index int, name string) {
	i := 0
	for ; column >= in.ports[i].Width(); i++ {
		column -= in.ports[i].Width()
	}
	return in.tensors[i], in.position*in.ports[i].Width() + column, in.ports[i].column(column)
}

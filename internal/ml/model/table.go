package model

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// MaxTableRows bounds the rows of a Table or a Gather. Every batch pays for each row.
const MaxTableRows = 1 << 21

// A Table is any function of one or two narrow values, of tensors that have its result's shape.
type Table struct {
	In      []TensorID
	Domains []tensor.Range // of each input
	// Values lists the results in row-major order of the inputs. There is one list for all
	// channels, or with one input perhaps one for each.
	Values [][]int32
}

// Table adds a function of one value. f is called from many goroutines.
func (b *Builder) Table(x TensorID, f func(x int32) int32) TensorID {
	return b.table(1, func(_ int, x, _ int32) int32 { return f(x) }, x)
}

// ChannelTable adds a function of one value that may differ by channel.
func (b *Builder) ChannelTable(x TensorID, f func(channel int, x int32) int32) TensorID {
	return b.table(b.Shape(x)[0], func(c int, x, _ int32) int32 { return f(c, x) }, x)
}

// Table2 adds a function of two values.
func (b *Builder) Table2(x, y TensorID, f func(x, y int32) int32) TensorID {
	return b.table(1, func(_ int, x, y int32) int32 { return f(x, y) }, x, y)
}

func (b *Builder) table(channels int, f func(channel int, x, y int32) int32, in ...TensorID) TensorID {
	shape, t, rows := b.Shape(in[0]), &Table{}, int64(1)
	for _, x := range in {
		t.In, t.Domains = append(t.In, b.activation(x)), append(t.Domains, b.Range(x))
		rows = saturatingMul(rows, b.Range(x).Len())
		if !slices.Equal(b.Shape(x), shape) {
			return b.fail(shape, "a function is given tensors of the shapes %v and %v", shape, b.Shape(x))
		}
	}
	if rows > MaxTableRows || rows*int64(channels) > tensor.MaxLen {
		return b.fail(shape, "a function of %v would need %d tables of %d rows, and a table may have %d", t.Domains, channels, rows, MaxTableRows)
	}
	second := append(slices.Clone(t.Domains), tensor.Range{})[1]
	all := make([]int32, int64(channels)*rows)
	parallel.Ranges(len(all), 1<<10, func(lo, hi int) {
		for i := int64(lo); i < int64(hi); i++ {
			all[i] = f(int(i/rows), int32(t.Domains[0].Lo+i%rows/second.Len()), int32(second.Lo+i%second.Len()))
		}
	})
	t.Values = slices.Collect(slices.Chunk(all, int(rows)))
	if !slices.ContainsFunc(t.Values, func(list []int32) bool { return !slices.Equal(list, t.Values[0]) }) {
		t.Values = [][]int32{slices.Clone(t.Values[0])}
	}
	if t.isIdentity() {
		return t.In[0]
	}
	b.bytes += 4 * len(t.Values) * int(rows)
	return b.emit(t, shape, tensor.RangeOf(all))
}

func (t *Table) isIdentity() bool {
	for i, v := range t.Values[0] {
		if int64(v) != t.Domains[0].Lo+int64(i) {
			return false
		}
	}
	return len(t.In) == 1 && len(t.Values) == 1
}

// of is the result for one input. A value outside the domain can't occur, so any result will do for it.
func (t *Table) of(channel int, x int32) int32 {
	d := t.Domains[0]
	return t.Values[channel%len(t.Values)][min(max(int64(x), d.Lo), d.Hi)-d.Lo]
}

// Rows writes the row of the table that each element is in, given a line of each input.
func (t *Table) Rows(rows []int32, in [][]int32) {
	for i, domain := range t.Domains {
		tensor.ScaleAdd(rows, int32(i)*int32(domain.Len()), in[i], -int32(domain.Lo))
	}
}

func (t *Table) inputs() (in []*TensorID) {
	for i := range t.In {
		in = append(in, &t.In[i])
	}
	return in
}

func (t *Table) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	var in []*tensor.Array
	for _, x := range t.In {
		in = append(in, array(x))
	}
	tensor.Map(out, len(t.Values), in, func(c int, y []int32, in [][]int32) {
		t.Rows(y, in)
		values := t.Values[c]
		for i, row := range y {
			y[i] = values[row]
		}
	})
}

func (t *Table) then(next *Table) Func {
	if len(t.In) > 1 && len(next.Values) > 1 {
		return nil
	}
	fused := &Table{t.In, t.Domains, make([][]int32, max(len(t.Values), len(next.Values)))}
	for c := range fused.Values {
		for _, v := range t.Values[c%len(t.Values)] {
			fused.Values[c] = append(fused.Values[c], next.of(c, v))
		}
	}
	return fused
}

func (t *Table) code(c *coder) {
	list(c, &t.In, number)
	list(c, &t.Domains, span)
	list(c, &t.Values, packed)
}

func (t *Table) cost(_ *Model, out *Tensor) Cost {
	c := Cost{PerRequest: (costCommit + costLookup) * int64(out.Shape.Len()), PerBatch: costCountedRow * int64(len(t.Values[0]))}
	if len(t.Values) > 1 {
		c.PerBatch = costListedStep * int64(len(t.Values)) * int64(len(t.Values[0])) / 2
	}
	return c
}

package slice

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/modeltest"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// In a model of one op on one input, these are the tensors.
const input, output = 0, 1

// recount makes the counts as good as they can be: it counts what the tables have of
// the tuples that the prover now looks up.
func (a *attempt) recount() {
	lists := a.lists(a.key.Rows, a.w)
	for _, op := range a.w.Ops {
		for _, counts := range op.Counts {
			var tuples [2][][3]field.Elem // looked up, and of the table
			for side, list := range lists[:2] {
				tuples[side] = make([][3]field.Elem, list.Len)
				for j, column := range list.Columns {
					values := make([]field.Elem, list.Len)
					column(values, 0)
					for i, v := range values {
						tuples[side][i][3-len(list.Columns)+j] = v
					}
				}
			}
			clear(counts)
			for _, tuple := range tuples[0] {
				if row := slices.Index(tuples[1], tuple); row >= 0 {
					counts[row]++
				}
			}
			lists = lists[2:]
		}
	}
}

// An edge is one of a dense op's accumulators that is the last of its step.
type edge struct {
	*OpWitness
	at   int
	code *uint8
	// start and offset would put it in the first run of the next step: one below the
	// run's first offset.
	start, offset int32
}

// newEdge is an attempt on a layer with steps of several widths, and an edge in it.
func newEdge(t *testing.T) (*attempt, edge) {
	b := modeltest.New()
	a := newAttempt(t, b.Finish(b.Layer([]modeltest.Channel{
		{Weights: []int16{1, 1}, Bias: -255, Multiplier: 1.0 / 8},
		{Weights: []int16{90, 127}, Bias: -30000, Multiplier: 1.0 / 300},
	}, b.Input(2))), 128)
	w, runs, steps := &a.w.Ops[0], a.ops[0].tables[0], a.ops[0].steps
	for at, code := range a.w.Tensors[output].Channel(0) {
		acc := field.FromInt(int64(w.Starts[at]) + int64(w.Offsets[at]))
		for run := range steps.first[1] {
			if runs[1][run] == int32(code)+1 && field.FromInt(steps.lo[run]-1) == acc {
				return a, edge{w, at, &a.w.Tensors[output].Codes[at], runs[2][run], int32(steps.mark(steps.length[run]) - 1)}
			}
		}
	}
	t.Fatal("no accumulator ends a step")
	return nil, edge{}
}

func (e edge) place(start, offset int32) { e.Starts[e.at], e.Offsets[e.at] = start, offset }

// The forger would have an accumulator round up, when it is one too small to.
func TestOffByOneAtARoundingStep(t *testing.T) {
	for name, c := range map[string]struct {
		forge func(a *attempt, e edge)
		want  error
	}{
		"in its own run": {func(*attempt, edge) {}, ErrLookup},
		"with a short run under a longer one's mark": {func(a *attempt, e edge) {
			steps := a.ops[0].steps
			offset := int32(steps.mark(uint16(len(steps.lengths)-1))) + 100
			e.place(int32((int64(e.start)+int64(e.offset)-int64(offset))%field.P), offset)
		}, ErrLookup},
		"with an accumulator one greater": {func(_ *attempt, e edge) { e.place(e.start, e.offset+1) }, ErrTuples},
		"with a table of its own": {func(a *attempt, e edge) {
			// The true code goes too, wherever else it was looked up.
			runs, honest := a.ops[0].tables[0], *e.code-1
			for i := range a.ops[0].steps.first[1] {
				if runs[1][i] == int32(honest) {
					runs[1][i]++
				}
			}
			for k, code := range a.w.Tensors[output].Channel(0) {
				if code == honest {
					a.w.Tensors[output].Codes[k]++
				}
			}
		}, ErrTable},
	} {
		t.Run(name, func(t *testing.T) {
			a, e := newEdge(t)
			*e.code++
			c.forge(a, e)
			a.commitLinks()
			a.recount()
			a.expect(t, c.want)
		})
	}
}

// alter changes the first op, and runs it again with the tables that it had. The
// extreme rows go, since their accumulators could leave those tables.
func (a *attempt) alter(change func(*model.Dense)) {
	for c := range a.reads[input].Width {
		line := a.reads[input].Channel(c)
		line[0], line[1] = line[2], line[2]
	}
	change(a.ops[0].Dense)
	a.run()
}

// The forger opens the true commitment, having computed with something else.
func TestOneParameterApart(t *testing.T) {
	for want, change := range map[error]func(*model.Dense){
		ErrProduct: func(d *model.Dense) { d.Weights[8]++ },
		ErrTuples:  func(d *model.Dense) { d.Bias[2]++ },
	} {
		a := newAttempt(t, modeltest.Chain(1, 3), 16)
		a.alter(change)
		a.expect(t, want)
	}
}

func TestTrap8AnOffsetOutOfRange(t *testing.T) {
	forge := func() (*attempt, edge) {
		a, e := newEdge(t)
		*e.code++
		e.place(e.start, e.offset)
		a.commitLinks()
		return a, e
	}
	t.Run("is not in the table", func(t *testing.T) {
		a, _ := forge()
		a.recount()
		a.expect(t, ErrLookup)
	})
	t.Run("can't be checked in place of another", func(t *testing.T) {
		a, e := forge()
		inRange := func() { e.place(e.start, e.offset+1) }
		inRange()
		a.recount()
		e.place(e.start, e.offset)
		a.meddle = inRange
		a.expect(t, ErrTuples)
	})
}

// Counts that may be chosen after α can balance any sum.
func TestTrap6CountsAreCommitted(t *testing.T) {
	for table := range 2 {
		a, e := newEdge(t)
		e.Counts[table][0]++
		a.meddle = a.recount
		a.expect(t, ErrTable)
	}
}

func TestWrongActivationsOfEveryKind(t *testing.T) {
	for kind, build := range map[Kind]func(b *modeltest.Builder, x model.TensorID) model.TensorID{
		Dense:      func(b *modeltest.Builder, x model.TensorID) model.TensorID { return b.Dense(3, x) },
		Unary:      func(b *modeltest.Builder, x model.TensorID) model.TensorID { return b.Unary(1, x) },
		PerChannel: func(b *modeltest.Builder, x model.TensorID) model.TensorID { return b.Unary(3, x) },
		Binary:     func(b *modeltest.Builder, x model.TensorID) model.TensorID { return b.Binary(x, b.Unary(1, x)) },
	} {
		b := modeltest.New()
		y := build(b, b.Input(3))
		m := b.Finish(y)
		for _, at := range []int{0, 3*16 - 1} {
			t.Run(string(kind)+"/looked up", func(t *testing.T) {
				a := newAttempt(t, m, 16)
				a.w.Tensors[y].Codes[at] ^= 1
				a.commitLinks()
				a.recount()
				a.expect(t, ErrLookup)
			})
			t.Run(string(kind)+"/only committed", func(t *testing.T) {
				a := newAttempt(t, m, 16)
				a.w.Tensors[y].Codes[at] ^= 1
				a.commitLinks()
				a.w.Tensors[y].Codes[at] ^= 1
				a.expect(t, ErrTuples)
			})
		}
	}
}

// Each forgery has tuples that are in some table, but not in their own.
func TestTrap6TablesDoNotCollide(t *testing.T) {
	t.Run("of two ops", func(t *testing.T) {
		b := modeltest.New()
		x := b.Input(3)
		y, z := b.Unary(1, x), b.Unary(1, x)
		a := newAttempt(t, b.Finish(y, z), 16)
		a.w.Tensors[y], a.w.Tensors[z] = a.w.Tensors[z], a.w.Tensors[y]
		a.commitLinks()
		a.expect(t, ErrLookup) // although the two sums together balance
	})
	t.Run("of two channels", func(t *testing.T) {
		b := modeltest.New()
		a := newAttempt(t, b.Finish(b.Unary(2, b.Input(2))), 16)
		// The first row's input is zero in both.
		codes := a.w.Tensors[output].Codes
		codes[0], codes[16] = codes[16], codes[0]
		a.commitLinks()
		a.expect(t, ErrLookup)
	})
}

// A tensor of three channels is committed with room for a fourth, and the verifier
// can't see what that holds.
func TestTrap6GarbageInPadding(t *testing.T) {
	start := func(tensor model.TensorID) (*attempt, *model.Matrix) {
		a := newAttempt(t, modeltest.Chain(1, 3), 16)
		x := &model.Matrix{Width: 4, Rows: 16, Codes: append(slices.Clone(a.w.Tensors[tensor].Codes), slices.Repeat([]byte{1}, 16)...)}
		padded := whir.CommitAlone(a.memory, a.key.Opening, Array(x), nil)
		if padded.Root() == a.links[tensor].Root() {
			t.Fatal("the garbage is not committed")
		}
		a.links[tensor] = padded
		return a, x
	}
	t.Run("of an input does no harm", func(t *testing.T) {
		a, x := start(input)
		a.w.Tensors[input] = x
		a.expect(t, nil)
	})
	t.Run("of an input has no weights", func(t *testing.T) {
		a, x := start(input)
		a.reads[input] = x
		a.Ops = []Op{{Dense, []Tensor{{input, 4}}, a.Ops[0].Out, a.Ops[0].Tables}}
		a.alter(func(d *model.Dense) {
			var weights []int16
			for row := range slices.Chunk(d.Weights, 3) {
				weights = append(append(weights, row...), 200)
			}
			d.FanIn, d.Weights = 4, weights
		})
		a.expect(t, ErrProduct)
	})
	t.Run("of an output is noticed", func(t *testing.T) {
		a, _ := start(output)
		a.expect(t, ErrTuples)
	})
}

// The verifier never sees a list's padding, only that it matches a commitment's. The
// forger picks one of its denominators, knowing α, to make up for a wrong activation.
func TestPaddingCannotBalanceALookup(t *testing.T) {
	b := modeltest.New()
	a := newAttempt(t, b.Finish(b.Unary(1, b.Input(3))), 16)
	x, y := a.w.Tensors[input].Codes, a.w.Tensors[output].Codes
	y[0] ^= 1
	a.commitLinks()

	defer func() { proveSums = logup.Prove }()
	proveSums = func(t *transcript.Prover, alpha field.Ext, lists []logup.List) [][]field.Ext {
		fingerprint := func(x, y uint8) field.Ext { return field.Ext{field.New(uint32(y)), field.New(uint32(x))} }
		prints := slices.Repeat([]field.Ext{alpha.Sub(field.ExtOne)}, 4*16)
		for i := range y {
			prints[i] = fingerprint(x[i], y[i])
		}
		missing := alpha.Sub(fingerprint(x[0], y[0]^1)).Inv().Sub(alpha.Sub(prints[0]).Inv())
		prints[len(y)] = alpha.Sub(field.ExtOne.Add(missing).Inv())

		lists[0] = logup.List{Len: len(prints)}
		for limb := range 4 {
			var column []field.Elem
			for _, p := range prints {
				column = append(column, p[limb])
			}
			lists[0].Columns, lists[0].Coefs = append(lists[0].Columns, logup.Elems(column)), append(lists[0].Coefs, poly.Basis(limb))
		}
		return logup.Prove(t, alpha, lists)
	}
	a.expect(t, ErrTuples) // and not ErrLookup: the sums do balance
}

// A gate's sum is the same in any order of its four leaves, so only the two challenges that
// follow tell them apart. The forger gives two requests of one gate each other's results.
func TestResultsTradedWithinAGate(t *testing.T) {
	for i := range 4 {
		for j := range i {
			a := newAttempt(t, modeltest.Chain(1, 3), 16)
			y := a.w.Tensors[output].Codes[4:]
			y[i], y[j] = y[j], y[i]
			a.commitLinks()
			y[i], y[j] = y[j], y[i]
			a.expect(t, ErrTuples)
		}
	}
}

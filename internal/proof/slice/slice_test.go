package slice

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// An attempt is some statements, written by hand, with a witness that need not satisfy them.
type attempt struct {
	*testing.T
	Statements
	rows   int
	arrays []*tensor.Array
	prover prover
	key    Key // of the last proof
}

func (a *attempt) add(t Tensor, values ...int32) ID {
	var array *tensor.Array
	if values != nil {
		array = &tensor.Array{Shape: t.Shape, Rows: len(values) / t.Shape.Len(), Ints: values}
	}
	a.Tensors, a.arrays = append(a.Tensors, t), append(a.arrays, array)
	return ID(len(a.Tensors) - 1)
}

func (a *attempt) constant(shape tensor.Shape, values ...int32) ID {
	return a.add(Tensor{Kind: Constant, Shape: shape}, values...)
}

func (a *attempt) committed(shape tensor.Shape, values ...int32) ID {
	return a.add(Tensor{Kind: Committed, Shape: shape}, values...)
}

func (a *attempt) whole(coef int64, id ID) tensor.Term {
	return tensor.Times(coef, tensor.Whole(id, len(a.Tensors[id].Shape)))
}

// equal asserts that some terms add up to a tensor.
func (a *attempt) equal(y ID, terms ...tensor.Term) {
	a.Zeros = append(a.Zeros, a.add(Tensor{Kind: Sum, Shape: a.Tensors[y].Shape, Terms: append(terms, a.whole(-1, y))}))
}

// prove returns the proof, and the program that verifies it.
func (a *attempt) prove(ctx context.Context) ([]field.Ext, func(*machine.Machine), error) {
	if err := a.Check(); err != nil {
		a.Fatal(err)
	}
	var memory arena.Arena
	defer memory.Release()
	key := Key{Statements: a.Statements, Rows: a.rows}
	key.Opening, _ = whir.Goal{Bits: 30, First: whir.Code{LogRate: 1}, Hash: 100}.Tune(a.Layouts(a.rows, 8)...)
	key.KeyOpening, _ = whir.Goal{Bits: 30, First: whir.Code{LogRate: 2, Honest: true}, Hash: 100}.Tune(a.KeyLayouts(7)...)
	constants := a.CommitConstants(&memory, key.KeyOpening, a.arrays, nil)
	key.Constants = constants.Root()
	a.key = key
	p := &prover{ctx: ctx, witness: a.NewWitness(&memory, a.rows, a.arrays), meddle: a.prover.meddle}
	proof, err := key.prove(p, hash.Digest{}, constants, nil)
	return proof, func(m *machine.Machine) { key.Verify(m, m.ConstDigest(hash.Digest{}), nil) }, err
}

// expect requires that the proof is refused for just this reason, or accepted if it is nil.
func (a *attempt) expect(reason error) {
	a.Helper()
	proof, verify, _ := a.prove(a.Context())
	zktest.Verdict(a, reason, proof, verify)
}

// randomSums commits to the results of random terms, over constants, committed tensors and other Sums.
func randomSums(t *testing.T, seed uint64) *attempt {
	random := rand.New(rand.NewPCG(seed, 0))
	a := &attempt{T: t, rows: 1 << random.IntN(6)}
	var shapes []tensor.Shape
	for i := range 3 {
		shape := tensortest.Shape(random, 7)
		x := tensortest.Array(random, shape, []int{1, a.rows}[min(i, 1)], tensor.Range{Lo: -5, Hi: 5})
		a.arrays[a.add(Tensor{Kind: []Kind{Constant, Committed}[min(i, 1)], Shape: shape})] = x
		shapes = append(shapes, shape)
	}
	var values []int32
	for range 2 {
		shape := tensortest.Shape(random, 6)
		terms := []tensor.Term{tensortest.Term(random, shape, shapes), tensortest.Term(random, shape, shapes)}
		values = nil
		for _, v := range tensortest.Sum(shape, a.rows, terms, func(id ID) *tensor.Array { return a.arrays[id] }) {
			values = append(values, int32(v%field.P))
		}
		a.add(Tensor{Kind: Sum, Shape: shape, Terms: terms}, values...)
		shapes = append(shapes, shape)
	}
	last := ID(len(shapes) - 1)
	a.equal(a.committed(shapes[last], slices.Clone(values)...), a.whole(1, last))
	return a
}

func TestRandomSumsHoldAndNoOtherResultDoes(t *testing.T) {
	for seed := 0; seed < 3000; seed += zktest.Stride(15) {
		a := randomSums(t, uint64(seed))
		a.expect(nil)
		result := a.arrays[len(a.arrays)-2].Ints
		result[seed%len(result)]++
		a.expect(ErrSum)
	}
}

// The weights are compared at a random point, so they agree everywhere: on the padding too, where they are zero.
func TestAViewsWeightsAreThoseOfItsDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for seed := range 2000 {
		shape, dims := tensortest.Shape(random, 11), tensortest.Shape(random, 9)
		view := tensortest.View(random, 0, shape, dims)
		at, from := zktest.Exts(seed, vars(shape)), split(dims, zktest.Exts(-seed-1, vars(dims)))
		summed := random.IntN(8)

		var want field.Ext
		eqs := split(shape, at)
		tensortest.Each(dims, func(_ int, x []int) {
			element, inside := tensortest.Source(view, shape, x)
			weight := field.ExtOne
			for v := range dims {
				if !view.Uses(v) {
					inside = inside && x[v] == 0
				} else if summed>>v&1 == 0 {
					weight = weight.Mul(poly.Eq(from[v])[x[v]])
				}
			}
			for axis, d := range slices.Backward(shape) {
				weight, element = weight.Mul(poly.Eq(eqs[axis])[element%d]), element/d
			}
			if inside {
				want = want.Add(weight)
			}
		})
		got := zktest.Values(t, nil, func(m *machine.Machine) []wire {
			c := claim{view: view}
			for v, d := range dims {
				c.vars = append(c.vars, variable{d, zktest.Consts(m, from[v]...), summed>>v&1 == 1})
			}
			return []wire{weightAt(m, c, shape, zktest.Consts(m, at...))}
		})
		if got[0] != want {
			t.Fatalf("%+v of %v over %v has other weights", view, shape, dims)
		}
	}
}

func TestProvingEndsWithItsContext(t *testing.T) {
	for steps, done := 0, false; !done; steps++ {
		a := newLookup(t, 5000).attempt
		ctx, cancel := context.WithCancel(t.Context())
		left := steps
		a.prover.meddle = func(p *prover, write func(*prover)) {
			write(p)
			if left--; left < 0 {
				cancel()
			}
		}
		_, _, err := a.prove(ctx)
		cancel()
		if done = left >= 0; !done && !errors.Is(err, context.Canceled) {
			t.Fatalf("cancelled after %d steps: %v", steps, err)
		}
	}
}

func TestMalformedStatementsAreRefused(t *testing.T) {
	one := tensor.Shape{1}
	for name, build := range map[string]func(a *attempt, x ID){
		"a long chain": func(a *attempt, x ID) {
			for range MaxChain + 1 {
				x = a.add(Tensor{Kind: Sum, Shape: one, Terms: []tensor.Term{a.whole(1, x)}})
			}
		},
		"a sum of itself": func(a *attempt, x ID) {
			a.add(Tensor{Kind: Sum, Shape: one, Terms: []tensor.Term{tensor.Times(1, tensor.At(x+1, 0))}})
		},
		"a virtual index": func(a *attempt, x ID) {
			index := a.add(Tensor{Kind: Sum, Shape: one, Terms: []tensor.Term{a.whole(1, x)}})
			a.add(Tensor{Kind: Read, Shape: one, Table: a.constant(one, 1), Index: index, Limit: 1})
		},
		// Such a table would meet a committed pushforward's padding, which is the prover's choice.
		"a table past its limit": func(a *attempt, x ID) {
			a.add(Tensor{Kind: Read, Shape: one, Table: a.constant(tensor.Shape{2}, 1, 1), Index: x, Limit: 3, Shift: 1})
		},
		"a committed table":      func(a *attempt, x ID) { a.add(Tensor{Kind: Read, Shape: one, Table: x, Index: x, Limit: 1}) },
		"counts that aren't own": func(a *attempt, x ID) { a.Members = []Member{{Table: []ID{x}, Counts: a.constant(one, 1)}} },
		"five columns":           func(a *attempt, x ID) { a.Members = []Member{{Table: []ID{x, x, x, x, x}, Counts: x}} },
		"one link twice":         func(a *attempt, x ID) { a.Links = []ID{x, x} },
		"a constant link":        func(a *attempt, x ID) { a.Links = []ID{a.constant(one, 1)} },
	} {
		a := &attempt{T: t}
		if build(a, a.committed(one, 1)); a.Check() == nil {
			t.Errorf("%s passed", name)
		}
	}
}

// With p tuples, a count could wrap around to zero.
func TestTooManyLookupsHaveNoKey(t *testing.T) {
	a := &attempt{T: t}
	x, table := a.committed(tensor.Shape{1 << 20}), a.constant(tensor.Shape{1})
	a.Members = []Member{{Tuples: [][]ID{{x}, {x}}, Table: []ID{table}, Counts: a.add(Tensor{Kind: Committed, Shape: tensor.Shape{1}, Shared: true})}}
	key := Key{Statements: a.Statements, Rows: 1 << 10, Opening: whir.Params{LogRows: 20, Oracles: []whir.Oracle{{}}}}
	if _, err := key.Profile(); err == nil {
		t.Error("2^31 lookups in one table have a profile")
	}
}

func TestShiftedReads(t *testing.T) {
	for _, by := range []int{1, 3, 4, 6} {
		for _, byChannel := range []bool{false, true} {
			a, shape := &attempt{T: t, rows: 2}, tensor.Shape{2}
			table, y := a.constant(tensor.Shape{3}, 5, 6, 7), []int32{5, 7, 6, 0}
			if byChannel {
				table, y = a.constant(tensor.Shape{2, 3}, 5, 6, 7, 8, 9, 10), []int32{5, 7, 9, 0}
			}
			index := a.committed(shape, 1<<by-1, 2<<by, 1<<by+1, 3<<by)
			read := a.add(Tensor{Kind: Read, Shape: shape, Table: table, Index: index, ByChannel: byChannel, Shift: by, Limit: 3<<by + 1})
			a.equal(a.committed(shape, y...), a.whole(1, read))
			a.expect(nil)
			y[2]++
			a.expect(ErrSum)
		}
	}
}

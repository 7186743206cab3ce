package whir

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// threeRounds has every feature of an opening, and is small rather than sound.
func threeRounds() Params {
	return Params{LogRows: 10, Oracles: []Oracle{
		{Code: Code{LogRate: 1}, FoldGrind: 6, Queries: 43, Strata: 3, QueryGrind: 7},
		{Code: Code{LogRate: 2, Johnson: 4}, Fold: 3, FoldGrind: 5, Queries: 12, Strata: 0, QueryGrind: 8},
		{Code: Code{LogRate: 3, Johnson: 3}, Fold: 2, Queries: 10, Strata: 2},
	}}
}

// An opening is some matrices of random blocks, each to be evaluated at one point.
type opening struct {
	params   Params
	memory   *arena.Arena
	layouts  []Layout
	matrices []*Matrix
	roots    []hash.Digest
	refs     []Ref
	points   [][2][]field.Ext
	values   []field.Ext
}

// A size is that of a block.
type size struct{ inner, outer int }

func newOpening(t *testing.T, params Params, seed int, matrices ...[]size) *opening {
	o := &opening{params: params, memory: new(arena.Arena)}
	t.Cleanup(o.memory.Release)
	for i, sizes := range matrices {
		l, first := Layout{LogRows: params.LogRows}, len(o.refs)
		for _, s := range sizes {
			o.refs = append(o.refs, Ref{Matrix: i, Block: l.Add(s.inner, s.outer)})
		}
		m := NewMatrix(o.memory, l)
		for j, s := range sizes {
			data := zktest.Elems(seed+first+j, s.inner*s.outer)
			m.FillFlat(o.refs[first+j].Block, func(dst []field.Elem, offset int) { copy(dst, data[offset:]) })
			x, y := zktest.Exts(100+j, poly.Vars(s.inner)), zktest.Exts(200+j, poly.Vars(s.outer))
			o.points = append(o.points, [2][]field.Ext{x, y})
			o.values = append(o.values, zktest.Extension(slices.Concat(x, y), func(i int) field.Ext {
				if place, line := i%(1<<len(x)), i>>len(x); place < s.inner && line < s.outer {
					return field.Lift(data[line*s.inner+place])
				}
				return field.Ext{}
			}))
		}
		o.layouts, o.matrices, o.roots = append(o.layouts, l), append(o.matrices, m), append(o.roots, m.Commit(params, nil))
	}
	return o
}

func (o *opening) prove() []field.Ext {
	t := transcript.NewProver(o.roots...)
	p := NewProver(t, o.memory, o.matrices...)
	for i, ref := range o.refs {
		p.Evaluate(ref, o.points[i][0], o.points[i][1])
	}
	p.Open(o.params)
	return t.Proof
}

// evaluate is the verifier, and returns the values that it was told.
func (o *opening) evaluate(m *machine.Machine) (values []machine.Wire) {
	var roots []machine.Digest
	for _, root := range o.roots {
		roots = append(roots, m.ConstDigest(root))
	}
	v := NewVerifier(transcript.NewVerifier(m, roots...), roots, o.layouts)
	for i, ref := range o.refs {
		values = append(values, v.Evaluate(ref, zktest.Consts(m, o.points[i][0]...), zktest.Consts(m, o.points[i][1]...)))
	}
	v.Open(o.params)
	return values
}

func (o *opening) verify(m *machine.Machine) { o.evaluate(m) }

func (o *opening) mustHold(t *testing.T) {
	t.Helper()
	if !slices.Equal(zktest.Values(t, o.prove(), o.evaluate), o.values) {
		t.Errorf("wrong values for %+v", o.refs)
	}
}

func TestEveryShapeOfTile(t *testing.T) {
	params := Params{LogRows: MinLogRows, Oracles: []Oracle{{Code: Code{LogRate: 1}, Queries: 4}}}
	lengths := []int{1, 2, 3, 4, 7, 8, 16, 17, 31, 32, 33, 100}
	tiles := map[int]bool{}
	for _, inner := range lengths {
		for _, outer := range lengths {
			t.Run(fmt.Sprint(inner, "x", outer), func(t *testing.T) {
				o := newOpening(t, params, 1, []size{{inner, outer}})
				o.mustHold(t)
				tiles[o.refs[0].bits[0]] = true
			})
		}
	}
	if len(tiles) != MinLogRows+1 {
		t.Errorf("only these tiles were tried: %v", tiles)
	}
}

func TestSmallBlocksShareColumns(t *testing.T) {
	params, _ := Goal{Bits: 100, First: Code{LogRate: 1}, Hash: 300}.Tune(Layout{LogRows: 9, Columns: 4})
	o := newOpening(t, params, 1, []size{{3, 5}, {100, 1}, {1, 1}, {17, 3}, {600, 1}, {2, 30}, {9, 9}})
	if o.mustHold(t); o.refs[6].firstColumn > 3 {
		t.Errorf("the last block is in column %d", o.refs[6].firstColumn)
	}
}

func TestTunedOpeningsHold(t *testing.T) {
	for _, first := range []Code{{LogRate: 1}, {LogRate: 2, Johnson: 8}, {LogRate: 4, Johnson: 3}} {
		for _, logRows := range []int{MinLogRows, 6, 9, 10, 13} {
			t.Run(fmt.Sprint(first, logRows), func(t *testing.T) {
				params, _ := Goal{Bits: 100, First: first, Hash: 300}.Tune(Layout{LogRows: logRows, Columns: 9})
				newOpening(t, params, 1, []size{{1, 1}, {700, 3}, {5, 90}}, []size{{16, 43}}, []size{{1 << logRows, 5}}).mustHold(t)
			})
		}
	}
}

// The bound on queries counts on groups that each sample all the rows equally.
func TestStrataAreSampledEqually(t *testing.T) {
	const height = 9
	for strata := range 9 {
		for queries := range 300 {
			o := Oracle{Queries: queries, Strata: strata}
			hits, bits := map[[2]int]int{}, 0
			for q, width := range o.widths(height) {
				depth, place := o.stratum(q)
				hits[[2]int{depth, place}]++
				if bits += width; width != height-depth {
					t.Fatalf("%+v: query %d can't reach all of its stratum", o, q)
				}
			}
			for s, n := range hits {
				if next := [2]int{s[0], (s[1] + 1) % (1 << s[0])}; hits[next] != n {
					t.Fatalf("%+v: stratum %v has %d queries, and %v has %d", o, s, n, next, hits[next])
				}
			}
			if bits != o.indexBits(height) {
				t.Fatalf("%+v: %d bits are drawn, and %d charged for", o, bits, o.indexBits(height))
			}
		}
	}
}

func TestEveryElementIsBound(t *testing.T) {
	params := threeRounds()
	for i := range 3 {
		params.Wide, params.Outer = i == 1, i == 2
		// The first matrix's rows end in the middle of a block, at either width.
		o := newOpening(t, params, 1, []size{{700, 3}, {5, 90}, {1 << params.LogRows, 14}}, []size{{16, 43}})
		o.mustHold(t)
		proof := o.prove()
		if b := zktest.Bind(proof, o.verify); b.Loose > 0 {
			t.Error(b)
		}
		for i := 0; i < len(proof); i += zktest.Stride(7) {
			if machine.Check(zktest.Bump(proof, i), o.verify) == nil {
				t.Errorf("element %d of %d can be changed", i, len(proof))
			}
		}
	}
}

func TestAMemoChangesNoProof(t *testing.T) {
	for _, logRows := range []int{10, 14, 19} { // a tree that is kept whole, and two that aren't
		params := threeRounds()
		params.LogRows, params.Wide = logRows, logRows == 14
		if logRows > 14 {
			params.Oracles[1].Fold = 6
		}
		o := newOpening(t, params, 1, []size{{700, 3}, {700, 3}})
		want, memo := o.prove(), new(Memo)
		for range 2 {
			o.matrices[0].Commit(params, memo)
			if !slices.Equal(o.prove(), want) {
				t.Errorf("2^%d rows give another proof with a memo", logRows)
			}
		}
	}
}

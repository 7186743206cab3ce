package logup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// A crowd is many lists, of every kind and of several depths. If it has points, every third list has one.
type crowd []sample

func newCrowd(n int, points bool) (c crowd) {
	for j := range n {
		length := []int{40, 1, 7, 64, 3, 100, 2}[j%7] + j/7
		x := newSample(Shape{Len: length, Weighted: j%3 == 1})
		if points && j%3 == 0 {
			x.list.At = zktest.Exts(j, poly.Vars(length))
			copy(x.weights, poly.Eq(x.list.At))
		}
		c = append(c, x)
	}
	return c
}

func (c crowd) prove() (proof []field.Ext, points [][]field.Ext) {
	var lists []List
	for _, x := range c {
		lists = append(lists, x.list)
	}
	p := transcript.NewProver()
	points = Prove(p, alpha, lists)
	return p.Proof, points
}

func (c crowd) results(m *machine.Machine) []Result {
	var shapes []Shape
	for _, x := range c {
		shapes = append(shapes, Shape{Len: x.list.Len, Weighted: x.list.Weights != nil})
		if x.list.At != nil {
			shapes[len(shapes)-1].At = append([]machine.Wire{}, zktest.Consts(m, x.list.At...)...)
		}
	}
	return Verify(transcript.NewVerifier(m), m.Const(alpha), shapes)
}

func (c crowd) verify(m *machine.Machine) { c.results(m) }

func (x sample) sum() (sum field.Ext) {
	for i := range x.list.Len {
		sum = sum.Add(x.weights[i].Mul(alpha.Sub(x.fingerprints[i]).Inv()))
	}
	return sum
}

func TestManyListsHaveTheirOwnResults(t *testing.T) {
	for _, n := range []int{fewLists, fewLists + 1, 16, 17, 70} {
		for _, points := range []bool{false, true} {
			c := newCrowd(n, points)
			proof, ends := c.prove()
			var want []field.Ext
			for j, x := range c {
				want = append(append(want, ends[j]...), x.sum(), zktest.Extension(ends[j], func(i int) field.Ext { return x.fingerprints[i] }))
			}
			got := zktest.Values(t, proof, func(m *machine.Machine) (wires []machine.Wire) {
				for _, r := range c.results(m) {
					wires = append(append(wires, r.Point...), r.Sum, r.Fingerprint)
				}
				return wires
			})
			if b := zktest.Bind(proof, c.verify); !slices.Equal(got, want) || b.Loose > 0 {
				t.Errorf("%d lists, with points %v, have other results, or %d loose elements", n, points, b.Loose)
			}
		}
	}
}

func TestNoElementOfManyListsCanBeChanged(t *testing.T) {
	for _, points := range []bool{false, true} {
		c := newCrowd(13, points)
		proof, _ := c.prove()
		for i := range proof {
			zktest.Verdict(t, ErrLayer, zktest.Bump(proof, i), c.verify)
		}
	}
}

// The verifier sees one claim for all the trees, in which a forger moves some of one list's sum to another's.
func TestASumMovedBetweenTwoOfManyLists(t *testing.T) {
	c := newCrowd(13, false)
	proof, _ := c.prove()
	for second := range c {
		for first := range second {
			forged := slices.Clone(proof)
			forged[2*first], forged[2*second] = proof[2*first].Add(field.ExtOne), proof[2*second].Sub(field.ExtOne)
			zktest.Verdict(t, ErrLayer, forged, c.verify)
		}
	}
}

// This forger's transcript is the verifier's, since neither absorbs the lists' points. Each layer's ratios must be checked by
// themselves. A lie about a point's first two coordinates shows in the fingerprints, as in a run of few lists.
func TestOneOfManyListsIsWeighedByAnotherPoint(t *testing.T) {
	honest := newCrowd(13, true)
	for j, x := range honest {
		for i := 2; i < len(x.list.At); i++ {
			t.Run(fmt.Sprint("list ", j, ", coordinate ", i), func(t *testing.T) {
				forged := slices.Clone(honest)
				forged[j].list.At = zktest.Bump(x.list.At, i)
				proof, _ := forged.prove()
				zktest.Verdict(t, ErrLayer, proof, honest.verify)
			})
		}
	}
}

func TestManyListsAreReadOnlyAtTheirEnds(t *testing.T) {
	const lists, depth = 200, 10
	proof, _ := prove(alpha, slices.Repeat([]Shape{{Len: 1 << depth, Weighted: true}}, lists)...)
	if want := 6*lists + depth*(depth-1) + (depth-1)*(2*poly.Vars(lists)+4); len(proof) != want {
		t.Errorf("the proof has %d elements, and should have %d", len(proof), want)
	}
}

package logup

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

var alpha, coefs = zktest.Exts(1, 1)[0], zktest.Exts(2, 2)

// A sample is a random list of pairs, beside what it should come to.
type sample struct {
	list                  List
	fingerprints, weights []field.Ext // padded
}

func newSample(s Shape) sample {
	a, b, w := zktest.Elems(s.Len, s.Len), zktest.Elems(s.Len+1, s.Len), zktest.Elems(s.Len+2, s.Len)
	x := sample{
		list:         List{Len: s.Len, Columns: []Column{Elems(a), Elems(b)}, Coefs: coefs},
		fingerprints: make([]field.Ext, 1<<s.Depth()),
		weights:      slices.Repeat([]field.Ext{field.ExtOne}, 1<<s.Depth()),
	}
	if s.Weighted {
		x.list.Weights = []Column{Elems(w), Elems(a)}
		clear(x.weights)
	}
	for i := range s.Len {
		x.fingerprints[i] = coefs[0].Scale(a[i]).Add(coefs[1].Scale(b[i]))
		if s.Weighted {
			x.weights[i] = field.Ext{w[i], a[i]}
		}
	}
	return x
}

func prove(alpha field.Ext, shapes ...Shape) (proof []field.Ext, points [][]field.Ext) {
	var lists []List
	for _, s := range shapes {
		lists = append(lists, newSample(s).list)
	}
	p := transcript.NewProver()
	points = Prove(p, alpha, lists)
	return p.Proof, points
}

func verifier(alpha field.Ext, shapes ...Shape) func(*machine.Machine) {
	return func(m *machine.Machine) { Verify(transcript.NewVerifier(m), m.Const(alpha), shapes) }
}

// A list with a point weighs its entries by eq, and one with more variables than it needs has the same sum.
func TestListsWithAPoint(t *testing.T) {
	for _, n := range []int{1, 2, 3, 33, 1024, 2048, 2049, 9000} {
		for _, vars := range []int{0, 15} {
			for _, x := range []sample{newSample(Shape{Len: n}), baseSample(n)} {
				at := zktest.Exts(n, poly.Vars(n))
				var sum field.Ext
				for i, e := range poly.Eq(at)[:n] {
					sum = sum.Add(e.Mul(alpha.Sub(x.fingerprints[i]).Inv()))
				}
				x.list.At, x.list.Vars = at, vars
				p := transcript.NewProver()
				point := Prove(p, alpha, []List{x.list})[0]
				got := zktest.Values(t, p.Proof, func(m *machine.Machine) []machine.Wire {
					shape := Shape{Len: n, Vars: vars, At: zktest.Consts(m, at...)}
					r := Verify(transcript.NewVerifier(m), m.Const(alpha), []Shape{shape})[0]
					return []machine.Wire{r.Sum, r.Fingerprint}
				})
				fingerprint := zktest.Extension(point, func(i int) (f field.Ext) {
					if i < n {
						f = x.fingerprints[i]
					}
					return f
				})
				if got[0] != sum || got[1] != fingerprint {
					t.Errorf("%d entries in %d variables have the wrong sum or fingerprint", n, vars)
				}
			}
		}
	}
}

// The forger weighs a list by another point than the verifier's. The layers above the last check
// their own coordinates, and a lie about the first two shows in the fingerprints.
func TestWeightsOfAnotherPoint(t *testing.T) {
	const n = 100
	x, at := baseSample(n), zktest.Exts(n, poly.Vars(n))
	x.fingerprints = append(x.fingerprints, make([]field.Ext, 1<<len(at)-n)...)
	verify := func(m *machine.Machine) []machine.Wire {
		shape := Shape{Len: n, At: zktest.Consts(m, at...)}
		return []machine.Wire{Verify(transcript.NewVerifier(m), m.Const(alpha), []Shape{shape})[0].Fingerprint}
	}
	for i := range at {
		x.list.At = zktest.Bump(at, i)
		p := transcript.NewProver()
		point := Prove(p, alpha, []List{x.list})[0]
		committed := zktest.Extension(point, func(i int) field.Ext { return x.fingerprints[i] })
		if i >= 2 {
			zktest.Verdict(t, ErrLayer, p.Proof, func(m *machine.Machine) { verify(m) })
		} else if zktest.Values(t, p.Proof, verify)[0] == committed {
			t.Errorf("a lie about coordinate %d was accepted", i)
		}
	}
}

// A coordinate of one has no ratio. If it were taken as zero, every list would have the same sum.
func TestAPointWithACoordinateOfOne(t *testing.T) {
	const n = 16
	l := baseSample(n).list
	l.At = append(zktest.Exts(1, 3), field.ExtOne)
	p := transcript.NewProver()
	Prove(p, alpha, []List{l})
	native := machine.NewNative(p.Proof, 0)
	m := machine.New(native)
	Verify(transcript.NewVerifier(m), m.Const(alpha), []Shape{{Len: n, At: zktest.Consts(m, l.At...)}})
	if err := native.Err(); !errors.Is(err, machine.ErrDivision) {
		t.Errorf("the first reason to refuse is %v", err)
	}
}

// baseSample is a list whose fingerprints are in the base field.
func baseSample(n int) (x sample) {
	values := zktest.Elems(n, n)
	x.list = List{Len: n, Columns: []Column{Elems(values)}, Coefs: []field.Ext{field.ExtOne}}
	for _, v := range values {
		x.fingerprints = append(x.fingerprints, field.Lift(v))
	}
	return x
}

// Each instruction set writes the same proof, for every kind of list, and for extreme words too.
func TestEveryKernelWritesOneProof(t *testing.T) {
	const n = 5*groupLeaves + blockLeaves + 5
	var first [kerneltest.Styles][]field.Ext
	kerneltest.EachCPU(t, func(t *testing.T) {
		for seed := range uint64(kerneltest.Styles) {
			src, limbs := kerneltest.NewSource(seed), []field.Ext{poly.Basis(0), poly.Basis(1), poly.Basis(2), poly.Basis(3)}
			columns := []Column{Elems(src.Elems(n)), Elems(src.Elems(n)), Elems(src.Elems(n)), Elems(src.Elems(n))}
			p := transcript.NewProver()
			Prove(p, src.Ext(), []List{
				{Len: n, Columns: columns[:1], Coefs: limbs[:1]},
				{Len: n, Columns: columns[:1], Coefs: limbs[:1], At: zktest.Exts(3, poly.Vars(n))},
				{Len: n, Columns: columns, Coefs: limbs},
				{Len: n, Columns: columns, Coefs: limbs, Weights: columns},
			})
			if first[seed] == nil {
				first[seed] = p.Proof
			} else if !slices.Equal(first[seed], p.Proof) {
				t.Errorf("the proofs differ, with values of style %d", seed)
			}
		}
	})
}

// A column of zeros changes no fingerprint, but keeps the prover out of the base field.
func TestTheBaseFieldChangesNoProof(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		for seed := range uint64(kerneltest.Styles) {
			const n = 17*groupLeaves + blockLeaves + 5 // more than one task has
			for _, at := range [][]field.Ext{nil, zktest.Exts(3, poly.Vars(n))} {
				columns := []Column{Elems(kerneltest.NewSource(seed).Elems(n)), Bytes(make([]byte, n))}
				var proofs [2][]field.Ext
				for i := range proofs {
					p := transcript.NewProver()
					limbs := []field.Ext{poly.Basis(0), poly.Basis(1)}
					Prove(p, alpha, []List{{Len: n, Columns: columns[:i+1], Coefs: limbs[:i+1], At: at}})
					proofs[i] = p.Proof
				}
				if !slices.Equal(proofs[0], proofs[1]) {
					t.Errorf("the proofs differ, with values of style %d and %d coordinates", seed, len(at))
				}
			}
		}
	})
}

func TestListsOfAnyLength(t *testing.T) {
	var together []Shape
	for _, n := range []int{1, 2, 3, 16, 17, 31, 33, 511, 512, 513, 1025, 5000, 70_001} {
		pair := []Shape{{Len: n}, {Len: n, Weighted: true}}
		together = append(together, pair...)
		t.Run(fmt.Sprint(n), func(t *testing.T) { checkResults(t, pair[:1]); checkResults(t, pair[1:]) })
	}
	t.Run("together", func(t *testing.T) { checkResults(t, together) })
}

func checkResults(t *testing.T, shapes []Shape) {
	proof, points := prove(alpha, shapes...)
	var want []field.Ext
	for j, s := range shapes {
		x := newSample(s)
		var sum field.Ext
		for i := range s.Len {
			sum = sum.Add(x.weights[i].Mul(alpha.Sub(x.fingerprints[i]).Inv()))
		}
		want = append(append(want, points[j]...), sum,
			zktest.Extension(points[j], func(i int) field.Ext { return x.fingerprints[i] }),
			zktest.Extension(points[j], func(i int) field.Ext { return x.weights[i] }))
	}
	got := zktest.Values(t, proof, func(m *machine.Machine) (wires []machine.Wire) {
		for _, r := range Verify(transcript.NewVerifier(m), m.Const(alpha), shapes) {
			wires = append(append(wires, r.Point...), r.Sum, r.Fingerprint, r.Weight)
		}
		return wires
	})
	if !slices.Equal(got, want) {
		t.Errorf("the results are not those of the lists %v", shapes)
	}
}

func TestNoElementCanBeChanged(t *testing.T) {
	shapes := []Shape{{Len: 5}, {Len: 40, Weighted: true}, {Len: 1, Weighted: true}, {Len: 64}}
	proof, _ := prove(alpha, shapes...)
	for i := range proof {
		zktest.Verdict(t, ErrLayer, zktest.Bump(proof, i), verifier(alpha, shapes...))
	}
}

func TestTrap6AZeroDenominator(t *testing.T) {
	for _, s := range []Shape{{Len: 9}, {Len: 9, Weighted: true}} {
		pole := newSample(s).fingerprints[4]
		proof, _ := prove(pole, s)
		zktest.Verdict(t, machine.ErrDivision, proof, verifier(pole, s))
	}
}

func TestTrap6CountsCannotWrap(t *testing.T) {
	// 127 lists of 2^24 are P - 1 fractions, padding included.
	most := slices.Repeat([]Shape{{Len: 1<<23 + 1}}, 127)
	if n, err := Fractions(most); n != field.P-1 || err != nil {
		t.Error(n, err)
	}
	if _, err := Fractions(append(most, Shape{Len: 1})); err != ErrTooMany {
		t.Error(err)
	}
}

// The forger treats a table's padding, whose columns are zero, as one more row.
func TestTrap6PaddingIsNoRow(t *testing.T) {
	column, counts := append(zktest.Elems(1, 3), 0), zktest.Elems(2, 4)
	p := transcript.NewProver()
	point := Prove(p, alpha, []List{{Len: 4, Columns: []Column{Elems(column)}, Coefs: []field.Ext{field.ExtOne}, Weights: []Column{Elems(counts)}}})[0]
	committed := zktest.Extension(point, func(i int) field.Ext { return field.Lift(column[i]) })
	for rows, want := range map[int]bool{4: true, 3: false} {
		left := zktest.Values(t, p.Proof, func(m *machine.Machine) []machine.Wire {
			return []machine.Wire{Verify(transcript.NewVerifier(m), m.Const(alpha), []Shape{{Len: rows, Weighted: true}})[0].Fingerprint}
		})
		if got := left[0] == committed; got != want {
			t.Errorf("as a table of %d rows, the list matches its commitment: %v", rows, got)
		}
	}
}

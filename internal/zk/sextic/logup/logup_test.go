package logup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	quarticField "github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	quartic "github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	quarticPoly "github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/transcript"
	quarticTranscript "github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// sliceLists is random lists for both fields, shaped as those of one of the 60M model's slices:
// a dense op and, if wanted, a residual sum.
func sliceLists(rows, width, runs int, binary bool) (six []List, four []quartic.List, shapes []Shape) {
	r := rand.New(rand.NewPCG(1, 2))
	add := func(n int, weighted bool, kinds string) {
		l := List{Len: n}
		q := quartic.List{Len: n}
		column := func(kind rune) Column {
			if kind == 'b' {
				values := make([]uint8, n)
				for i := range values {
					values[i] = uint8(r.Uint32())
				}
				return Bytes(values)
			}
			values := make([]int32, n)
			for i := range values {
				values[i] = r.Int32()
			}
			return Ints(values)
		}
		for i, kind := range kinds {
			c := column(kind)
			l.Columns, l.Coefs = append(l.Columns, c), append(l.Coefs, poly.Basis(i))
			q.Columns, q.Coefs = append(q.Columns, quartic.Column(c)), append(q.Coefs, quarticPoly.Basis(i))
		}
		if weighted {
			l.Weights = column('i')
			q.Weights = quartic.Column(l.Weights)
		}
		six, four, shapes = append(six, l), append(four, q), append(shapes, Shape{n, weighted})
	}
	add(rows*width, false, "bbi")
	add(runs*width, true, "iii")
	add(rows*width, false, "i")
	add(66*width, true, "i")
	if binary {
		add(rows*width, false, "bbb")
		add(64*width, true, "iii")
	}
	return six, four, shapes
}

func TestTheResultsAreThoseOfTheLists(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		for _, size := range [][2]int{{1, 1}, {16, 3}, {2048, 35}} {
			lists, _, shapes := sliceLists(size[0], size[1], 59, true)
			p := transcript.NewProver()
			Prove(p, p.Challenge(), lists)
			v := transcript.NewVerifier(p.Proof)
			alpha := v.Challenge()
			for j, got := range Verify(v, alpha, shapes) {
				var want Result
				l, eq := lists[j], poly.Eq(got.Point)
				entry := func(c Column, i int) field.Elem {
					var e [1]field.Elem
					c(e[:], i)
					return e[0]
				}
				for i := range l.Len {
					var print field.Ext
					weight := field.One
					for k, c := range l.Columns {
						print[k] = entry(c, i)
					}
					if l.Weights != nil {
						weight = entry(l.Weights, i)
					}
					want.Sum = want.Sum.Add(alpha.Sub(print).Inv().Scale(weight))
					want.Fingerprint, want.Weight = want.Fingerprint.Add(eq[i].Mul(print)), want.Weight.Add(eq[i].Scale(weight))
				}
				if v.Err != nil || got.Sum != want.Sum || got.Fingerprint != want.Fingerprint || l.Weights != nil && got.Weight != want.Weight {
					t.Fatal(size, j, v.Err)
				}
			}
			for i := 0; i < len(p.Proof); i += 7 {
				forged := slices.Clone(p.Proof)
				forged[i][i%6] = forged[i][i%6].Add(field.One)
				v := transcript.NewVerifier(forged)
				if Verify(v, v.Challenge(), shapes); v.Err == nil {
					t.Fatal("a change of word", i, "is not noticed")
				}
			}
		}
	})
}

func coreSeconds() float64 {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		panic(err)
	}
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

// BenchmarkDegrees proves and verifies one slice's sums in both fields, turn and turn about.
func BenchmarkDegrees(b *testing.B) {
	for _, rows := range []int{16, 4096} {
		b.Run(fmt.Sprint("rows=", rows), func(b *testing.B) {
			six, four, shapes := sliceLists(rows, 985, 590, true)
			var quarticShapes []quartic.Shape
			for _, s := range shapes {
				quarticShapes = append(quarticShapes, quartic.Shape(s))
			}
			verify := func(m *machine.Machine) {
				v := quarticTranscript.NewVerifier(m)
				quartic.Verify(v, v.Challenge(), quarticShapes)
			}
			var v *transcript.Verifier
			round := func() (spent [2]float64) {
				start := coreSeconds()
				q := quarticTranscript.NewProver()
				quartic.Prove(q, q.Challenge(), four)
				middle := coreSeconds()
				p := transcript.NewProver()
				Prove(p, p.Challenge(), six)
				spent = [2]float64{middle - start, coreSeconds() - middle}
				v = transcript.NewVerifier(p.Proof)
				if Verify(v, v.Challenge(), shapes); v.Err != nil || machine.Check([]quarticField.Ext(q.Proof), verify) != nil {
					b.Fatal("a proof does not verify")
				}
				return spent
			}
			round()
			var total [2]float64
			for b.Loop() {
				spent := round()
				total[0], total[1] = total[0]+spent[0], total[1]+spent[1]
			}
			b.ReportMetric(1e3*total[0]/float64(b.N), "quartic-ms")
			b.ReportMetric(1e3*total[1]/float64(b.N), "sextic-ms")
			b.ReportMetric(total[1]/total[0], "ratio")
			hashes, gates := circuit.Record(nil, func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
				verify(m)
				return machine.Digest{}
			}).Size()
			b.Logf("the verifier: %d hashes and %d gates in degree 4, %d and %d in degree 6", hashes, gates, v.Hashes, v.Gates)
		})
	}
}

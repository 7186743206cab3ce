package whir

import (
	"math"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// Each forger claims a value of the matrix b, under the commitment to the matrix a.
func TestALoneBlockHasOneOpening(t *testing.T) {
	const logRows = 12
	takeRoot := func(a, b *Matrix) { b.tree = a.tree }
	takeCodewords := func(a, b *Matrix) { b.codewords, b.tree = a.codewords, a.tree }
	for name, test := range map[string]struct {
		code   Code
		dims   []int
		forge  func(a, b *Matrix)
		lie    bool // whether it opens a, but has sent the value of b
		reason error
	}{
		"another tile":                {Code{LogRate: 1}, []int{64, 19}, takeRoot, false, ErrPath},
		"another value of a tile":     {Code{LogRate: 1}, []int{64, 19}, takeRoot, true, ErrClaim},
		"another value of one number": {Code{LogRate: 1}, []int{1, 1}, takeRoot, true, ErrClaim},
		"another value of a tree":     {Code{LogRate: 1}, []int{64, 33}, takeCodewords, true, ErrClaim},
		"another tree":                {Code{LogRate: 1}, []int{64, 33}, takeCodewords, false, ErrFinal},
		"another key":                 {Code{LogRate: 3, Honest: true}, []int{64, 200}, takeCodewords, false, ErrFinal},
	} {
		t.Run(name, func(t *testing.T) {
			var memory arena.Arena
			defer memory.Release()
			l, block := Alone(logRows, test.dims...)
			beside, other := Alone(logRows, 64, 64)
			if (l.Whole > 0) != (test.dims[1] <= 32) || beside.Whole > 0 {
				t.Fatal("the layouts are", l, beside)
			}
			params, _ := Goal{Bits: 100, First: test.code, Hash: 1000}.Tune(l, beside)
			commit := func(seed int, dims ...int) *Matrix {
				values := zktest.Elems(seed, dims[0]*dims[1])
				return CommitAlone(&memory, params, dims, func(dst []field.Elem, offset int) { copy(dst, values[offset:]) }, nil)
			}
			a, b, third := commit(1, test.dims...), commit(2, test.dims...), commit(3, 64, 64)
			inner, outer := poly.Vars(test.dims[0]), poly.Vars(test.dims[1])
			for _, reason := range []error{nil, test.reason} {
				roots := []hash.Digest{b.Root(), third.Root()}
				proof := transcript.NewProver(roots...)
				p := NewProver(proof, &memory, b, third)
				p.Evaluate(Ref{0, block}, proof.Challenges(inner), proof.Challenges(outer))
				p.Evaluate(Ref{1, other}, proof.Challenges(6), proof.Challenges(6))
				if reason != nil && test.lie {
					p.matrices[0] = a
				}
				p.Open(params)
				verify := func(m *machine.Machine) {
					known := []machine.Digest{m.ConstDigest(roots[0]), m.ConstDigest(roots[1])}
					read := transcript.NewVerifier(m, known...)
					v := NewVerifier(read, known, []Layout{l, beside})
					v.Evaluate(Ref{0, block}, read.Challenges(inner), read.Challenges(outer))
					v.Evaluate(Ref{1, other}, read.Challenges(6), read.Challenges(6))
					v.Open(params)
				}
				zktest.Verdict(t, reason, proof.Proof, verify)
				if binding := zktest.Bind(proof.Proof, verify); binding.Loose > 0 {
					t.Error(binding)
				}
				test.forge(a, b)
			}
		})
	}
}

func TestAQueryOfAnHonestCodewordIsWorthItsRate(t *testing.T) {
	p := Params{LogRows: 8, Oracles: []Oracle{{Code: Code{LogRate: 3, Honest: true}, Queries: 30}}}
	if bits := p.Bits(4); math.Abs(bits-90) > 0.2 || bits > 90 {
		t.Error(bits)
	}
	p.Oracles = append(p.Oracles, p.Oracles[0])
	if bits := p.Bits(4); bits != 0 {
		t.Error("an oracle that the prover makes has", bits)
	}
}

package machine_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

type wires = []machine.Wire

func TestArithmetic(t *testing.T) {
	in := zktest.Exts(1, 3)
	a, b, c := in[0], in[1], in[2]
	got := zktest.Values(t, nil, func(m *machine.Machine) wires {
		w := zktest.Consts(m, in...)
		a, b, c := w[0], w[1], w[2]
		return wires{
			m.Add(a, b), m.Sub(a, b), m.SubMul(c, a, b), m.ScaleAdd(field.New(7), a, c), m.Lerp(a, b, c),
			m.Mul(m.Div(a, b), b), m.Dot(w[:2], w[1:]), m.Horner(w[:2], c), m.Powers(a, 4)[3], m.Int(-5),
			m.Mul(m.Basis(3), m.Basis(1)),
		}
	})
	want := []field.Ext{
		a.Add(b), a.Sub(b), c.Sub(a.Mul(b)), a.Scale(field.New(7)).Add(c), a.Add(c.Mul(b.Sub(a))),
		a, a.Mul(b).Add(b.Mul(c)), a.Add(b.Mul(c)), a.Exp(3), zktest.Int(5).Neg(),
		zktest.Int(3),
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSumIsTheHash(t *testing.T) {
	for n := range 6 {
		iv, exts := hash.IV(hash.Span, n), zktest.Exts(n, n)
		got := zktest.Values(t, nil, func(m *machine.Machine) wires { return machine.Exts(m.Sum(iv, zktest.Consts(m, exts...)...)) })
		if !slices.Equal(got, hash.Exts(hash.Sum(iv, exts...))) {
			t.Errorf("%d elements hash differently on a machine", n)
		}
	}
}

func TestMultilinearExtensions(t *testing.T) {
	for vars := range 6 {
		point, other := zktest.Exts(1, vars), zktest.Exts(2, vars)
		for n := 1; n <= 1<<vars; n++ {
			values := zktest.Exts(n, n)
			below := func(f func(int) field.Ext) field.Ext {
				return zktest.Extension(point, func(i int) field.Ext {
					if i >= n {
						return field.Ext{}
					}
					return f(i)
				})
			}
			value := below(func(i int) field.Ext { return values[i] })
			want := []field.Ext{
				value, value, below(func(int) field.Ext { return field.ExtOne }), below(zktest.Int), zktest.Extension(point, zktest.Int),
			}
			got := zktest.Values(t, nil, func(m *machine.Machine) wires {
				p, q, v := zktest.Consts(m, point...), zktest.Consts(m, other...), zktest.Consts(m, values...)
				m.AssertEqual(m.Eq(p, q), m.Evaluate(m.EqTable(p, 1<<vars), q), errors.New("eq is not its table's extension"))
				return wires{m.Evaluate(v, p), m.Dot(m.EqTable(p, n), v), m.Below(n, p), m.IndexBelow(n, p), m.Index(p)}
			})
			if !slices.Equal(got, want) {
				t.Fatalf("%d values in %d variables: got %v, want %v", n, vars, got, want)
			}
		}
	}
}

func TestLowBits(t *testing.T) {
	for _, n := range []uint32{0, 1, 0xabcdef, 1<<24 - 1, 1 << 24, 126<<24 | 0xffffff, field.P - 1} {
		for limb := range 4 {
			ext := zktest.Exts(1, 1)[0]
			ext[limb] = field.New(n)
			for i, bit := range zktest.Values(t, nil, func(m *machine.Machine) wires { return m.LowBits(m.Const(ext), limb) }) {
				if bit != zktest.Int(int(n>>i&1)) {
					t.Errorf("bit %d of %#x in limb %d is %v", i, n, limb, bit)
				}
			}
		}
	}
}

// A liar answers hints as it pleases.
type liar struct {
	machine.Backend
	hint func(machine.Hint) field.Ext
}

func (l liar) Hint(h machine.Hint, _ machine.Wire) machine.Wire {
	return l.Gate(l.hint(h), machine.Ones, machine.One, machine.Zero)
}

func TestTrap7DishonestHints(t *testing.T) {
	// spelling gives the bits of n, but for the first few.
	spelling := func(n uint32, first ...field.Ext) func(machine.Hint) field.Ext {
		return func(h machine.Hint) field.Ext {
			if int(h) < len(first) {
				return first[h]
			}
			return zktest.Int(int(n >> h & 1))
		}
	}
	always := func(n int) func(machine.Hint) field.Ext { return func(machine.Hint) field.Ext { return zktest.Int(n) } }
	bitsOf := func(n int) func(*machine.Machine) { return func(m *machine.Machine) { m.LowBits(m.Int(n), 0) } }
	divide := func(a, b int) func(*machine.Machine) { return func(m *machine.Machine) { m.Div(m.Int(a), m.Int(b)) } }
	x := field.Ext{0, field.One}
	for name, c := range map[string]struct {
		program func(*machine.Machine)
		hint    func(machine.Hint) field.Ext
		want    error
	}{
		"the truth":                {bitsOf(5), spelling(5), nil},
		"another number's bits":    {bitsOf(5), spelling(4), machine.ErrBits},
		"the bits of 0 + P":        {bitsOf(0), spelling(field.P), machine.ErrBits},
		"the largest second form":  {bitsOf(1<<24 - 2), spelling(1<<31 - 1), machine.ErrBits},
		"a bit of two":             {bitsOf(2), spelling(0, zktest.Int(2)), machine.ErrBit},
		"upper limbs that cancel":  {bitsOf(0), spelling(0, x.Add(x), x.Neg()), machine.ErrBit},
		"another number's inverse": {divide(6, 3), always(1), machine.ErrDivision},
		"zero over zero":           {divide(0, 0), always(7), machine.ErrDivision},
	} {
		t.Run(name, func(t *testing.T) {
			zktest.Verdict(t, c.want, nil, func(m *machine.Machine) { c.program(machine.New(liar{m.Backend, c.hint})) })
		})
	}
}

func TestTrap7ASwapIsABit(t *testing.T) {
	for swap, want := range map[field.Ext]error{
		zktest.Int(0): nil, zktest.Int(1): nil, zktest.Int(2): machine.ErrBit, {field.One, 0, 0, field.One}: machine.ErrBit,
	} {
		zktest.Verdict(t, want, zktest.Exts(1, 4), func(m *machine.Machine) { m.Compress(m.InputDigest(), m.InputDigest(), m.Const(swap)) })
	}
}

func TestDigestsAreComparedWhole(t *testing.T) {
	errDiffer := errors.New("the digests differ")
	d := zktest.Exts(1, 2)
	for element := range 8 {
		other := slices.Clone(d)
		other[element/4][element%4] = 0
		err := machine.Check(slices.Concat(d, other), func(m *machine.Machine) { m.AssertDigests(m.InputDigest(), m.InputDigest(), errDiffer) })
		if err != errDiffer {
			t.Errorf("element %d: %v", element, err)
		}
	}
}

func TestAProofHasOneLength(t *testing.T) {
	for n, want := range []error{machine.ErrLength, machine.ErrLength, nil, machine.ErrLength} {
		if err := machine.Check(make([]field.Ext, n), func(m *machine.Machine) { m.InputDigest() }); err != want {
			t.Errorf("%d elements for 2: %v", n, err)
		}
	}
}

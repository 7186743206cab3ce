package transcript

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

var key, statement = hash.Text("key"), hash.Text("statement")

func atBothWidths(t *testing.T, test func(t *testing.T, wide bool)) {
	t.Run("narrow", func(t *testing.T) { test(t, false) })
	t.Run("wide", func(t *testing.T) { test(t, true) })
}

func TestBothSidesDrawTheSameChallenges(t *testing.T) { atBothWidths(t, testBothSides) }

func testBothSides(t *testing.T, wide bool) {
	r := rand.New(rand.NewPCG(1, 2))
	p := NewProver(key, statement)
	p.Wide = wide
	var want []field.Ext
	var steps []func(*Verifier) []machine.Wire
	for i := range 400 {
		n, bits := r.IntN(6), r.IntN(25)
		var step func(*Verifier) []machine.Wire
		switch exts := zktest.Exts(i, n); r.IntN(5) {
		case 0:
			p.Send(exts...)
			want, step = append(want, exts...), func(v *Verifier) []machine.Wire { return v.Read(n) }
		case 1:
			p.Open(exts...)
			want, step = append(want, exts...), func(v *Verifier) []machine.Wire { return v.Opened(n) }
		case 2:
			want, step = append(want, p.Challenges(n)...), func(v *Verifier) []machine.Wire { return v.Challenges(n) }
		case 3:
			p.Grind(n)
			step = func(v *Verifier) []machine.Wire { v.Grind(n); return nil }
		default:
			widths := slices.Repeat([]int{bits, r.IntN(25), bits}, n)
			for j, index := range p.Indices(widths) {
				for b := range widths[j] {
					want = append(want, zktest.Int(index>>b&1))
				}
			}
			step = func(v *Verifier) []machine.Wire { return slices.Concat(v.Indices(widths)...) }
		}
		steps = append(steps, step)
	}
	got := zktest.Values(t, p.Proof, func(m *machine.Machine) (wires []machine.Wire) {
		v := NewVerifier(m, m.ConstDigest(key), m.ConstDigest(statement))
		v.Wide = wide
		for _, step := range steps {
			wires = append(wires, step(v)...)
		}
		return wires
	})
	if !slices.Equal(got, want) {
		t.Error("the verifier's transcript is not the prover's")
	}
}

func TestTrap2ChallengesDependOnAllBeforeThem(t *testing.T) { atBothWidths(t, testChallengesDepend) }

func testChallengesDepend(t *testing.T, wide bool) {
	for n := range 14 {
		// A challenge is left over from the first draw, and must not outlive a Read.
		draw := func(exts []field.Ext) []field.Ext {
			return zktest.Values(t, exts, func(m *machine.Machine) []machine.Wire {
				v := NewVerifier(m, m.InputDigest(), m.InputDigest())
				v.Wide = wide
				v.Challenge()
				v.Read(n)
				return v.Challenges(5)
			})
		}
		exts := zktest.Exts(n, 4+n)
		seen := draw(exts)
		for i := range exts {
			seen = append(seen, draw(zktest.Bump(exts, i))...)
		}
		for i, c := range seen {
			if slices.Contains(seen[:i], c) {
				t.Fatalf("after %d elements, challenge %d of run %d was drawn before", n, i%5, i/5)
			}
		}
	}
}

func TestWorkIsChecked(t *testing.T) {
	const bits = 6
	// For each bit, a nonce that misses that bit alone.
	missing := map[uint32]field.Ext{}
	for nonce := range 2000 {
		p := NewProver(key)
		p.Send(zktest.Int(nonce))
		missing[p.Challenge()[0].Uint32()%(1<<bits)] = zktest.Int(nonce)
	}
	verify := func(m *machine.Machine) { NewVerifier(m, m.ConstDigest(key)).Grind(bits) }
	zktest.Verdict(t, nil, []field.Ext{missing[0]}, verify)
	for bit := range bits {
		zktest.Verdict(t, ErrWork, []field.Ext{missing[1<<bit]}, verify)
	}
}

func TestTheNonceIsTheSameOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for i := range 4 {
		var nonces []field.Ext
		for _, cores := range []int{1, 3, 8} {
			runtime.GOMAXPROCS(cores)
			p := NewProver(hash.IV(hash.Span, i))
			p.Grind(16)
			nonces = append(nonces, p.Proof...)
		}
		if len(slices.Compact(nonces)) != 1 {
			t.Error(nonces)
		}
	}
}

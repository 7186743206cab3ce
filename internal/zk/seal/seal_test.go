package seal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/circuit/keyaudit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

var form = circuit.Form{Hashes: 1 << 10, Gates: 1 << 10, Wides: 1 << 10, LogRows: 11, LogRate: 4}

// Three units leave one of the four places with none.
var sealer = sync.OnceValue(func() *Sealer { return NewSealer(Tune(form, 3, Prices{Stack: 30_000, Seal: 10_000, Code: whir.Code{LogRate: 3, Johnson: 3}})) })

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// power is a circuit whose statement is x and x^n. It takes a unit for each thousand of n.
func power(n int) *circuit.Member {
	return form.Member(new(arena.Arena), circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		x := m.Input()
		return machine.Digest{x, m.Powers(x, n+1)[n]}
	}), nil)
}

type member struct {
	circuit.Run
	statement hash.Digest
}

func run(n, x int) member {
	c := power(n)
	return member{circuit.Run{Member: c, Values: must(c.Run(nil, []field.Ext{zktest.Int(x)}))}, hash.FromExts(zktest.Int(x), zktest.Int(x).Exp(uint64(n)))}
}

type example struct {
	a, b        member
	stack, seal []field.Ext
	paths       []Path
}

var sealed = sync.OnceValue(func() (e example) {
	s, ctx := sealer(), context.Background()
	e.a, e.b = run(1500, 3), run(5, 2)
	e.stack = must(s.Stack.Prove(ctx, []circuit.Run{e.a.Run, e.b.Run}))
	var err error
	if e.seal, e.paths, err = s.Seal(ctx, e.stack, [32]byte{1}); err != nil {
		panic(err)
	}
	return e
})

func verifier(key, statement hash.Digest, path Path) func(*machine.Machine) {
	return func(m *machine.Machine) {
		sealer().Key.Verify(m, sealer().Public(m, m.ConstDigest(key), m.ConstDigest(statement), path))
	}
}

func TestASealVouchesForItsMembersAndNoOthers(t *testing.T) {
	e := sealed()
	a, b, own := e.a, e.b, e.paths[0]
	units, choices := sealer().shuffle(e.stack, [32]byte{1})
	tree, _ := sealer().tree(e.stack, choices)
	second := Path{units[1].Place, units[1].Nonce, tree.Path(units[1].Place, 0)}
	zktest.Verdict(t, nil, e.seal, verifier(a.Key(), a.statement, own))
	zktest.Verdict(t, nil, e.seal, verifier(b.Key(), b.statement, e.paths[1]))
	for what, verify := range map[string]func(*machine.Machine){
		"another statement":       verifier(a.Key(), b.statement, own),
		"another key":             verifier(b.Key(), a.statement, own),
		"another member's path":   verifier(a.Key(), a.statement, e.paths[1]),
		"its second unit's path":  verifier(a.Key(), a.statement, second),
		"another place":           verifier(a.Key(), a.statement, Path{own.Place ^ 1, own.Nonce, own.Siblings}),
		"another member's nonce":  verifier(a.Key(), a.statement, Path{own.Place, e.paths[1].Nonce, own.Siblings}),
		"a path that is too long": verifier(a.Key(), a.statement, Path{own.Place, own.Nonce, append(slices.Clip(own.Siblings), hash.Digest{})}),
	} {
		if machine.Check(e.seal, verify) == nil {
			t.Error("accepted", what)
		}
	}
	for _, place := range []int{own.Place + 4, own.Place - 4} {
		zktest.Verdict(t, ErrPath, e.seal, verifier(a.Key(), a.statement, Path{place, own.Nonce, own.Siblings}))
	}
	if err := machine.Check(e.seal, verifier(a.Key(), a.statement, Path{own.Place & 1, own.Nonce, own.Siblings[:1]})); err != ErrPath {
		t.Error("a short path:", err)
	}
	if bits := sealer().Bits(); bits < soundness.Target {
		t.Error(bits, "bits")
	}
}

func TestEveryElementOfASealIsBound(t *testing.T) {
	e := sealed()
	verify := verifier(e.a.Key(), e.a.statement, e.paths[0])
	if b := zktest.Bind(e.seal, verify); b.Loose > 0 {
		t.Error(b)
	}
	for i := 0; i < len(e.seal); i += zktest.Stride(401) {
		if machine.Check(zktest.Bump(e.seal, i), verify) == nil {
			t.Errorf("element %d of %d can be changed", i, len(e.seal))
		}
	}
}

func TestAFalseStackIsNotSealed(t *testing.T) {
	s, lying := sealer(), run(5, 2)
	lying.Values[len(lying.Values)-3] = zktest.Int(33)
	stack := must(s.Stack.Prove(t.Context(), []circuit.Run{sealed().a.Run, lying.Run}))
	if _, _, err := s.Seal(t.Context(), stack, [32]byte{1}); !errors.Is(err, air.ErrConstraint) {
		t.Error(err)
	}
}

// A number that is no bit would take the members' extension between them, where it can be any digest.
func TestASealerCannotMixMembers(t *testing.T) {
	e, s := sealed(), sealer()
	_, choices := s.shuffle(e.stack, [32]byte{1})
	for bit := 2; bit < len(choices); bit += 1 + 2*(bit%2) {
		mixed := slices.Clone(choices)
		mixed[bit] = zktest.Int(2)
		if _, err := s.circuit.Run(nil, slices.Concat(e.stack, mixed)); err != machine.ErrBit {
			t.Errorf("choice %d: %v", bit, err)
		}
	}
}

// Were the tree's nodes only turned over, neighbours in the stack would stay neighbours in the tree.
func TestPlacesShowNothingOfTheOrder(t *testing.T) {
	const tries = 5600
	k := Kind{Stack: circuit.Stack{Units: 8}}
	pairs, nonces := map[[2]int]int{}, map[hash.Digest]bool{}
	for i := range tries {
		// Half of the tries use a secret again, for another stack.
		paths, _ := k.shuffle([]field.Ext{zktest.Int(i % 2)}, [32]byte{byte(i >> 1), byte(i >> 9)})
		pairs[[2]int{paths[0].Place, paths[1].Place}]++
		nonces[paths[0].Nonce], nonces[paths[1].Nonce] = true, true
	}
	for pair, n := range pairs {
		if n < 60 || n > 140 {
			t.Errorf("the first two units had the places %v in %d tries of %d", pair, n, tries)
		}
	}
	if len(pairs) != 8*7 || len(nonces) != 2*tries {
		t.Errorf("%d pairs of places, and %d nonces", len(pairs), len(nonces))
	}
}

func TestEqualArgumentsGiveOneSeal(t *testing.T) {
	e := sealed()
	for secret, same := range map[byte]bool{1: true, 2: false} {
		seal, paths, err := sealer().Seal(t.Context(), e.stack, [32]byte{secret})
		if err != nil || slices.Equal(seal, e.seal) != same || (paths[0].Nonce == e.paths[0].Nonce) != same {
			t.Errorf("with the secret %d: %v", secret, err)
		}
	}
}

// The leaves' nonces and numbers are meant to be free, so the audit takes the circuit without them.
func TestTheStacksVerifierPassesTheKeyAudit(t *testing.T) {
	s := sealer()
	bare := circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
		return m.Sum(hash.IV(hash.Seal, 0), machine.Exts(s.Stack.Verify(m)...)...)
	})
	if faults := keyaudit.Audit(bare, s.Key.Shape).Faults; faults != (keyaudit.Faults{}) {
		t.Errorf("%+v", faults)
	}
}

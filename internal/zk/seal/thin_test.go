package seal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// madeUp is a thin proof of the right form.
func madeUp(k Kind) whir.ThinProof {
	thin := whir.ThinProof{Start: 7, Rest: zktest.Exts(1, k.SealBytes/hash.ExtSize)}
	for q := range k.Key.Opening.Oracles[0].Queries {
		thin.Rows = append(thin.Rows, q*1_000_003%(1<<k.Key.Opening.Height()))
	}
	return thin
}

// Users' archives depend on every line of the file, once a release has had it. Add lines, and never change one.
func TestEveryThinKindsWiringCanBeMade(t *testing.T) {
	var lines []byte
	for _, k := range Kinds() {
		if !k.CanThin() {
			continue
		}
		if wirings()[k.Number]().Root() != k.Key.Wiring {
			t.Fatalf("kind %d: its stored seals could no longer be read", k.Number)
		}
		lines = fmt.Appendf(lines, "%d %x\n", k.Number, sha256.Sum256(hash.Encode(nil, must(Restore(k.Number, madeUp(k)))...)))
	}
	zktest.Golden(t, "testdata/restored.txt", lines)
}

func TestAThinSealOfEachKindIsRestored(t *testing.T) {
	for _, k := range Made() {
		if !k.CanThin() {
			continue
		}
		stack, secret := must(k.Stack.Prove(t.Context(), nil)), [32]byte{byte(k.Number)}
		proof, _, err := NewSealer(k).Seal(t.Context(), stack, secret)
		if err != nil {
			t.Fatal(err)
		}
		_, choices := k.shuffle(stack, secret)
		tree, _ := k.tree(stack, choices)
		statement := zktest.Values(t, nil, func(m *machine.Machine) []machine.Wire { return machine.Exts(public(m, m.ConstDigest(tree.Root()))) })
		digest := hash.FromExts(statement[0], statement[1])
		thin := must(k.Thin(proof, digest))
		t.Logf("%d units: %d of %d elements", k.Stack.Units, len(thin.Rest), len(proof))
		if !slices.Equal(must(Restore(k.Number, thin)), proof) || 5*len(thin.Rest) > 4*len(proof) {
			t.Errorf("kind %d: %d of %d elements are kept, or others come back", k.Number, len(thin.Rest), len(proof))
		}
		// What is left out can be made again only if it is the wiring's.
		for _, wrong := range [][]field.Ext{zktest.Bump(proof, thin.Start), proof[:len(proof)/2], nil} {
			if _, err := k.Thin(wrong, digest); err == nil {
				t.Errorf("kind %d: a seal that does not verify was thinned", k.Number)
			}
		}
	}
}

func TestAMalformedThinSealIsRefused(t *testing.T) {
	k := Made()[0]
	for _, kind := range []int{-1, 0, 1, firstThinKind - 1, len(Kinds()) + 1} {
		if _, err := Restore(kind, madeUp(k)); !errors.Is(err, ErrNotThin) {
			t.Errorf("kind %d: %v", kind, err)
		}
	}
	for name, spoil := range map[string]func(*whir.ThinProof){
		"a negative start":    func(p *whir.ThinProof) { p.Start = -1 },
		"a start at the end":  func(p *whir.ThinProof) { p.Start = len(p.Rest) },
		"a negative row":      func(p *whir.ThinProof) { p.Rows[3] = -1 },
		"a row past the last": func(p *whir.ThinProof) { p.Rows[3] = 1 << k.Key.Opening.Height() },
		"a row too few":       func(p *whir.ThinProof) { p.Rows = p.Rows[1:] },
		"too few elements":    func(p *whir.ThinProof) { p.Rest = p.Rest[:1000] },
	} {
		thin := madeUp(k)
		spoil(&thin)
		if _, err := Restore(k.Number, thin); !errors.Is(err, whir.ErrThin) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

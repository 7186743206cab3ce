package veil

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// A hull is the affine hull of some proofs, taken as vectors over the base field.
type hull struct {
	origin []field.Ext
	basis  []field.Vec // in echelon form, and 1 at their pivots
	pivots [][2]int    // an extension element, and a limb of it
}

// add says whether the proof lay outside the hull, which it then widens.
func (h *hull) add(proof []field.Ext) bool {
	if h.origin == nil {
		h.origin = proof
		return true
	}
	v := make(field.Vec, field.Packs(len(proof)))
	for i, ext := range proof {
		v.Set(i, ext.Sub(h.origin[i]))
	}
	for i, at := range h.pivots {
		field.AddScaled(v, v, h.basis[i], field.Lift(v.At(at[0])[at[1]].Neg()))
	}
	for i := range proof {
		ext := v.At(i)
		if limb := slices.IndexFunc(ext[:], func(e field.Elem) bool { return e != 0 }); limb >= 0 {
			field.Scale(v, v, field.Lift(ext[limb].Inv()))
			h.basis, h.pivots = append(h.basis, v), append(h.pivots, [2]int{i, limb})
			return true
		}
	}
	return false
}

// dummyFor returns the first dummy with which a witness's proofs show the given value of y.
// That value is affine in the first dummy, and depends on no other mask.
func dummyFor(w witness, want field.Ext) field.Ext {
	honest := sendEnds
	defer func() { sendEnds = honest }()
	var ys []field.Ext
	sendEnds = func(t *transcript.Prover, s, y field.Ext) {
		ys = append(ys, y)
		honest(t, s, y)
	}
	r := someRandomness()
	for _, r.dummies[0] = range []field.Ext{{}, field.ExtOne} {
		prove(zktest.Programmed, w, r, r.PadExts())
	}
	return want.Sub(ys[0]).Mul(ys[1].Sub(ys[0]).Inv())
}

// Fix the challenges and the value of y, which the first dummy makes uniform. Then a proof is affine
// in the other masks, but for its Merkle nodes. So the proofs of one witness are uniform on an affine
// space, and nothing tells two witnesses apart if they have the same one.
func TestNoLinearEquationTellsTwoWitnessesApart(t *testing.T) {
	witnesses, r := [2]witness{newWitness(1), newWitness(2)}, someRandomness()
	dummies := [2]field.Ext{dummyFor(witnesses[0], zktest.Int(7)), dummyFor(witnesses[1], zktest.Int(7))}
	secrets := countSecrets(prove(zktest.Programmed, witnesses[0], r, r.PadExts()))
	each := func(columns [][]field.Elem, change func(column []field.Elem)) {
		for _, column := range columns {
			change(column)
		}
	}
	zero := func(column []field.Elem) { clear(column) }
	for name, leak := range map[string]func(r *randomness){
		"no leak":               nil,
		"no mask":               func(r *randomness) { each(r.Mask, zero) },
		"a mask of three limbs": func(r *randomness) { clear(r.Mask[3]) },
		"no top coefficients":   func(r *randomness) { each(r.Top, zero) },
		"one too few of them":   func(r *randomness) { each(r.Top, func(top []field.Elem) { top[len(top)-1] = 0 }) },
		"pads of three limbs":   func(r *randomness) { clear(r.Pads[3]) },
		"a pad that is reused":  func(r *randomness) { each(r.Pads, func(pads []field.Elem) { pads[4] = pads[3] }) },
		"no pads to spare":      func(r *randomness) { each(r.Pads, func(pads []field.Elem) { clear(pads[secrets:]) }) },
		"no first dummy":        func(r *randomness) { r.dummies[0] = field.Ext{} },
		"no second dummy":       func(r *randomness) { r.dummies[1] = field.Ext{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(3, 4))
			sample := func(i int) []field.Ext {
				r := draw(random)
				r.dummies[0] = dummies[i]
				if leak != nil {
					leak(&r)
				}
				return prove(zktest.Programmed, witnesses[i], r, r.PadExts())
			}
			if err := zktest.CheckProgrammed(sample(1), verify); err != nil {
				t.Fatal(err)
			}
			var h hull
			for h.add(sample(0)) {
			}
			t.Logf("rank %d, of %d elements", len(h.basis), 4*len(h.origin))
			if told := h.add(sample(1)); told != (leak != nil) {
				t.Errorf("the witnesses can be told apart: %v", told)
			}
		})
	}
}

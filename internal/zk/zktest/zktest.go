// Package zktest is what the tests of the provers and verifiers share. Only tests
// may import it. It imports the packages of zk up to machine.
package zktest

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// Thorough says whether tests should try every case, and not a sample.
// It is off because that takes about 1,500 core-seconds in place of 100. Turn it on, with make thorough, after a change to the
// proof system. See journal/forgeries.md.
func Thorough() bool { return os.Getenv("SLICEPROOF_THOROUGH") != "" }

// Stride is the step at which to sample cases: quick, unless Thorough.
func Stride(quick int) int {
	if Thorough() {
		return 1
	}
	return quick
}

// update saves writing those files by hand, which was not measured. It is off because it would hide a change of format. Turn it on
// after a change that you meant. It has no journal entry.
var update = flag.Bool("update", false, "rewrite the checked-in files that tests compare with")

// Golden compares got with a checked-in file, or rewrites the file under -update.
func Golden(t testing.TB, path string, got []byte) {
	t.Helper()
	if *update {
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, got, 0o666); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(path); err != nil {
		t.Fatal(err)
	} else if !bytes.Equal(got, want) {
		t.Errorf("%s has changed; if that is meant, run this test with -update and read the difference", path)
	}
}

// Elems returns n random elements, the same for each seed.
func Elems(seed, n int) []field.Elem {
	r := rand.New(rand.NewPCG(uint64(seed), 0))
	elems := make([]field.Elem, n)
	for i := range elems {
		elems[i] = field.New(r.Uint32N(field.P))
	}
	return elems
}

// Exts returns n random extension elements, the same for each seed.
func Exts(seed, n int) []field.Ext {
	exts := make([]field.Ext, 0, n)
	for limbs := range slices.Chunk(Elems(seed, 4*n), 4) {
		exts = append(exts, field.Ext(limbs))
	}
	return exts
}

// Int is n as an extension element.
func Int(n int) field.Ext { return field.Lift(field.FromInt(int64(n))) }

// Bump returns a copy of exts in which the i-th is greater by one in some limb.
func Bump(exts []field.Ext, i int) []field.Ext {
	exts = slices.Clone(exts)
	exts[i][i%4] = exts[i][i%4].Add(field.One)
	return exts
}

// Extension is the multilinear extension of f at point, from its definition.
func Extension(point []field.Ext, f func(i int) field.Ext) field.Ext {
	if len(point) == 0 {
		return f(0)
	}
	last := len(point) - 1
	low := Extension(point[:last], f)
	high := Extension(point[:last], func(i int) field.Ext { return f(1<<last + i) })
	return low.Add(point[last].Mul(high.Sub(low)))
}

// Consts puts extension elements on a machine.
func Consts(m *machine.Machine, exts ...field.Ext) []machine.Wire {
	wires := make([]machine.Wire, len(exts))
	for i, w := range exts {
		wires[i] = m.Const(w)
	}
	return wires
}

// Values runs a program that must not fail, and returns the extension elements on its wires.
func Values(t testing.TB, proof []field.Ext, program func(*machine.Machine) []machine.Wire) []field.Ext {
	t.Helper()
	n := machine.NewNative(proof, 0)
	var exts []field.Ext
	for _, w := range program(machine.New(n)) {
		exts = append(exts, n.Values[w])
	}
	if err := n.Err(); err != nil {
		t.Fatal(err)
	}
	return exts
}

// auditor is a Native that keeps every reason to reject, and not just the first.
type auditor struct {
	*machine.Native
	reasons []error
}

func (a *auditor) AssertEqual(x, y machine.Wire, reason error) {
	if a.Values[x] != a.Values[y] && !slices.Contains(a.reasons, reason) {
		a.reasons = append(a.reasons, reason)
	}
}

// Verdict requires that a verifier accepts a proof, if reason is nil, and otherwise
// that it refuses it for that reason and no other. A forgery that passes this test
// is a complete one: it would be accepted without that check.
func Verdict(t testing.TB, reason error, proof []field.Ext, verify func(*machine.Machine)) {
	t.Helper()
	a := &auditor{Native: machine.NewNative(proof, 0)}
	verify(machine.New(a))
	if err := a.Err(); err != nil {
		a.reasons = append(a.reasons, err)
	}
	_, staged := machine.CheckInStages(proof, func(m *machine.Machine) []machine.Digest { verify(m); return nil })
	switch {
	case (staged == nil) != (len(a.reasons) == 0) || staged != nil && !slices.Contains(a.reasons, staged):
		t.Errorf("refused with %q, but in stages with %v", a.reasons, staged)
	case len(a.reasons) == 0 && reason != nil:
		t.Errorf("a forgery was accepted; want %q", reason)
	case len(a.reasons) > 1 || len(a.reasons) == 1 && a.reasons[0] != reason:
		t.Errorf("refused with %q; want only %v", a.reasons, reason)
	}
}

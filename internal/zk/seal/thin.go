package seal

// A quarter of a seal is openings of its wiring, which is the same for everyone. An archive leaves those out of the seals
// that come several times a second, and makes them again when it is read (journal/thin-seals.md).
//
// So stored results depend on the wiring of every kind that CanThin, and not only on its root. Every later release
// must be able to make those wirings. A release that records other circuits must carry the old wirings as data.
// TestEveryThinKindsWiringCanBeMade holds it to that.

import (
	"errors"
	"sync"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

const (
	// SmallUnits bounds the stacks that in-line calls wait for. The seals of larger ones are shared by many more results.
	SmallUnits = 8
	// firstThinKind is the first that no release before 0.3.0 made.
	firstThinKind = 17
)

// CanThin says whether the kind's seals are stored thin.
func (k Kind) CanThin() bool { return k.Number >= firstThinKind && k.Stack.Units <= SmallUnits }

// Thin takes the wiring's openings out of a seal, if that verifies.
func (k Kind) Thin(proof []field.Ext, public hash.Digest) (whir.ThinProof, error) {
	return k.Key.Opening.Thin(k.layouts(), proof, func(m *machine.Machine) { k.Key.Verify(m, m.ConstDigest(public)) })
}

func (k Kind) layouts() []whir.Layout { return k.Key.Layouts(k.Key.Opening.LogRows) }

// ErrNotThin rejects a thin seal of a kind that has none.
var ErrNotThin = errors.New("no seal of that kind is stored thin")

// Restore inverts Thin, for the kind with that number. It verifies nothing.
func Restore(kind int, thin whir.ThinProof) ([]field.Ext, error) {
	wiring := wirings()[kind]
	if wiring == nil {
		return nil, ErrNotThin
	}
	k := Kinds()[kind-1]
	return k.Key.Opening.Restore(k.layouts(), wiring(), thin)
}

// wirings has that of each kind that CanThin, by its number. Each takes 3 to 5 MB, and a tenth of a core-second to make.
var wirings = sync.OnceValue(func() map[int]func() *whir.Matrix {
	each := map[int]func() *whir.Matrix{}
	for _, k := range Kinds() {
		if k.CanThin() {
			each[k.Number] = sync.OnceValue(func() *whir.Matrix {
				defer arena.Trim(0) // or a process that proves nothing would keep the codewords' pages
				return Record(k.Stack).DetachedWiring(k.Key.Shape)
			})
		}
	}
	return each
})

// PrepareToRestore makes the wirings that new seals will need, so that no call of Restore waits for one.
func PrepareToRestore() {
	for _, k := range Made() {
		if k.CanThin() {
			wirings()[k.Number]()
		}
	}
}

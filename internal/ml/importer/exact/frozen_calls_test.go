package exact

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model/float"
)

// An import compares a file's functions with those that it would write. So if this digest changes, stored files stop opening.
func TestNoFunctionChangesItsText(t *testing.T) {
	h := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		for _, c := range []Call{{name, false, float.Window{Width: 12, Count: 5}}, {name, true, float.Window{Width: 9, Count: 8}}} {
			f := c.Function()
			fmt.Fprint(h, f.Name, f.Attributes, f.Body.Encode())
		}
	}
	if got := fmt.Sprintf("%x", h.Sum(nil)); got != "98ff046bc67554fbdb555d1cfdeb9b7305a1ff294349e175feac2d204ad2ea2b" {
		t.Errorf("got %s", got)
	}
}

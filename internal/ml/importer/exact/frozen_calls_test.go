package exact

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
)

// An import compares a file's functions with those that it would write. So if this digest changes, stored files stop opening.
func TestNoFunctionChangesItsText(t *testing.T) {
	h := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		for _, c := range []Call{{name, onnx.Float, float.Window{Width: 12, Count: 5}, false}, {name, onnx.Double, float.Window{Width: 9, Count: 8}, true}} {
			f := c.Function()
			fmt.Fprint(h, f.Name, f.Attributes, f.Body.Encode())
		}
	}
	if got := fmt.Sprintf("%x", h.Sum(nil)); got != "2e0bd9eb49ff45393f3e97e4737900218f7756f7a8eee8fa9a54931da1c8f95b" {
		t.Errorf("got %s", got)
	}
}

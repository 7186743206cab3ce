// Package examples runs the demo, the examples and the commands of the README.
package examples

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// Package keys replaces and revokes the keys and tokens of a running cluster.
package keys

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

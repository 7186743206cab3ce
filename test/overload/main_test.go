// Package overload floods a gateway as a tenant, and a prover with large models. It judges time, so only make check-floods runs it.
package overload

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// Package users follows the guides for tenants, auditors and operators, in a browser and in Python too.
package users

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

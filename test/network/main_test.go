// Package network follows one cluster through its life: publishing, switching, faults and a full stop.
package network

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// Package submit runs the command submit against a cluster, while its files and its process are harmed.
package submit

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

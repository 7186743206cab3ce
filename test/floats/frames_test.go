package floats

import (
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestFromADataFrameToScoresByName(t *testing.T) { onEitherStorage(t, "from_a_frame.py") }

func TestClaimsOfAnyLengthFromEveryPythonClient(t *testing.T) { onEitherStorage(t, "any_length.py") }

func onEitherStorage(t *testing.T, script string) {
	t.Parallel()
	for name, storage := range map[string]func(*testing.T) string{
		"built in": func(*testing.T) string { return "--stores 3" },
		"external": func(t *testing.T) string { return e2e.StartStorage(t).Flags(t, "frames") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := e2e.StartNetworkOn(t, storage(t))
			e2e.InstallPackage(t, n.Dir)(t, e2e.Must(filepath.Abs("testdata/"+script)), "cluster")
		})
	}
}

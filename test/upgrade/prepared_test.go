package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestAFileThatAnEarlierReleasePreparedIsNamed(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 1")
	earlier := e2e.Must(filepath.Abs("../../internal/ml/importer/testdata/floats-2/logistic.onnx"))
	entry := "\x0a\x10" + onnx.RulesKey + "\x12\x050.3.1" // Protobuf adds a repeated field to those before it.
	write(t, n.Path("later.onnx"), fmt.Appendf(e2e.Must(os.ReadFile(earlier)), "\x72%c%s", len(entry), entry))
	warns := func(args ...any) bool {
		said, err := n.Command(t.Context(), args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s", said)
		}
		return bytes.Contains(said, []byte("a release before 0.3.1 prepared it"))
	}
	if warns("model publish later.onnx --name later --slices 1 --dir cluster") {
		t.Error("publish warns of this release's file")
	}
	if !warns("model publish", earlier, "--name earlier --slices 2 --activate --dir cluster") {
		t.Error("publish does not warn")
	}
	e2e.Check(t, n.Close())
	if !warns(migrate) {
		t.Error("the migration does not warn")
	}
}

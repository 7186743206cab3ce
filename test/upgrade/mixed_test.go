package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func logged(node deploy.Node, text string) int {
	return strings.Count(string(e2e.Must(os.ReadFile(node.LogPath()))), text)
}

// A file that can't be read stands for one that is slow to come.
func TestInAPactWithTheEarlierReleaseAStoreVotesOnlyWithTheModels(t *testing.T) {
	t.Parallel()
	n := e2e.StartProgram(t, e2e.Release(t, "0.2.0"), "--stores 3")
	publish(t, n, "fraud", 1)
	n.Run(t, 0, nil, "status --dir cluster --wait", e2e.Patience)
	stores := n.Nodes(cluster.Store)
	old, emptied := stores[0], stores[1]
	guarantees := logged(old, "is a guarantor")
	e2e.Check(t, n.Kill(stores[2].Name))
	e2e.Eventually(t, func() bool { return logged(old, "is a guarantor") > guarantees })
	e2e.Check(t, n.Kill(emptied.Name))
	e2e.Check(t, os.RemoveAll(emptied.Data))
	e2e.Check(t, os.Truncate(emptied.LogPath(), 0))
	blob := e2e.Must(filepath.Glob(filepath.Join(old.Data, "archive/blobs/*")))[0]
	e2e.Check(t, os.Rename(blob, n.Path("blob")))
	e2e.Check(t, os.Mkdir(blob, 0o700))
	emptied.Argv[0] = e2e.Binary()
	e2e.Check(t, n.Start(emptied.Name))
	e2e.Eventually(t, func() bool { return logged(emptied, "entered an incarnation") > 0 })
	if time.Sleep(5 * time.Second); logged(emptied, "chosen to restart") > 0 {
		t.Error("it votes without one of the model's files")
	}
	e2e.Check(t, os.Remove(blob))
	e2e.Check(t, os.Rename(n.Path("blob"), blob))
	(&tenant{Network: n, t: t}).sendRequest("after")
}

func TestAGoOnRefusesAStoreOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	n := e2e.StartProgram(t, e2e.Release(t, "0.2.0"), "--stores 3")
	e2e.Check(t, n.Close())
	n.Program = e2e.Binary()
	stores := n.Nodes(cluster.Store)
	goOn := func() (output []byte, err error) {
		e2e.Eventually(t, func() bool {
			output, err = n.Command(t.Context(), "store go-on --accept-loss --dir cluster --without store-3").CombinedOutput()
			return !strings.Contains(string(output), "does not answer")
		})
		return output, err
	}
	stores[0].Argv[0] = n.Program
	e2e.Check(t, n.Start("store-1"))
	e2e.Check(t, n.Start("store-2"))
	if output, _ := goOn(); !strings.Contains(string(output), "store-2 runs an earlier release") {
		t.Fatalf("go-on says: %s", output)
	}
	e2e.Check(t, n.Stop("store-2"))
	stores[1].Argv[0] = n.Program
	e2e.Check(t, n.Start("store-2"))
	if output, err := goOn(); err != nil {
		t.Errorf("after the upgrade, go-on says: %s", output)
	}
}

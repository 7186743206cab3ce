//go:build linux

package storage

import (
	"os"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestFsckRunsOnAStoresHost(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e.fill(t)
	e2e.Check(t, os.Mkdir(e.Path("host"), 0o700))
	e2e.Check(t, os.Symlink(e.Path("cluster/store-1"), e.Path("host/store-1")))
	var found struct {
		Archives map[string]struct{ Results int }
	}
	if e.Run(t, 0, &found, "fsck --dir host --stores store-1"); found.Archives[e.Path("host/store-1/data")].Results != 3 {
		t.Errorf("it found %+v", found)
	}
}

func TestANewNodeRunsTheProgramThatAddedIt(t *testing.T) {
	t.Parallel()
	e := startEmpty(t, "builtin")
	e2e.Check(t, e.Kill(e.Nodes(cluster.Store)[2].Name))
	for _, command := range []string{"gateway add", "store replace store-3"} {
		e2e.Check(t, deploy.Edit(e.Path("cluster"), func(l *deploy.Layout) error {
			for _, n := range l.Nodes {
				n.Argv[0] = e.Path("sliceproof-0.2.0")
			}
			return nil
		}))
		var added struct{ Node deploy.Node }
		if e.Run(t, 0, &added, command, "--dir cluster"); slices.Contains(added.Node.Argv, e.Path("sliceproof-0.2.0")) {
			t.Errorf("%s says to run %q", command, added.Node.Argv)
		}
	}
}

package upgrade

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestTheStoresAreUpgradedFirstWhileOneIsAway(t *testing.T) {
	t.Parallel()
	n := e2e.StartProgram(t, e2e.Release(t, "0.2.0"), "--stores 3")
	n.Program = e2e.Binary()
	const wait = "status --dir cluster --without store-3 --wait"
	e2e.Check(t, n.Stop("store-3"))
	n.Run(t, 0, nil, wait, e2e.Patience)
	e2e.Check(t, n.Stop("store-1"))
	n.Run(t, 3, nil, wait, "1s")
	n.Nodes(cluster.Store)[0].Argv[0] = n.Program
	e2e.Check(t, n.Start("store-1"))
	n.Run(t, 0, nil, wait, e2e.Patience)
}

package storage

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestStatusWaitsUntilAStoreMayRestartWhileAnotherIsAway(t *testing.T) {
	t.Parallel()
	n := e2e.StartNetworkOn(t, "--stores 3")
	const wait = "status --dir cluster --without store-3 --wait"
	e2e.Check(t, n.Stop("store-3"))
	n.Run(t, 0, nil, wait, e2e.Patience)
	n.Run(t, 3, nil, "status --dir cluster --wait 1s")
	e2e.Check(t, n.Stop("store-1"))
	n.Run(t, 3, nil, wait, "1s")
	e2e.Check(t, n.Start("store-1"))
	n.Run(t, 0, nil, wait, e2e.Patience)
}

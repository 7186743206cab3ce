package node_test

import (
	"io"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

func TestEtcdsProbesAreHeld(t *testing.T) {
	t.Parallel()
	stores := storetest.Start(t, cluster.Plan{})
	peer := stores.Config("store-1").Self()
	response := must(stores.Credentials("store-1").Client(peer).Get("https://" + peer.Addr + "/raft/probing"))
	defer response.Body.Close()
	if start := string(must(io.ReadAll(io.LimitReader(response.Body, 1)))); start != " " {
		t.Errorf("%s, and the answer begins with %q", response.Status, start)
	}
}

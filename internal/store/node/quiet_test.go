package node_test

import (
	"io"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

// These tests are of what spares an idle cluster its messages.

func TestBidsBringWordOfTheTokens(t *testing.T) {
	t.Parallel()
	ctx, stores := testContext(t), storetest.Start(t, cluster.Plan{Stores: 3})
	admin, holder, rival := stores.Client(), stores.Client(), stores.Client()
	_, _, err := holder.Campaign(ctx, "gateway-1")
	check(err)
	go rival.Campaign(ctx, "gateway-2")

	known := map[*store.Client]store.Digest{holder: {}, rival: {}}
	for _, change := range []store.Tokens{{}, {Issued: map[string]string{"a": "acme"}}, {Revoked: map[string]bool{"a": true}}} {
		must(admin.Tokens(ctx, change))
		for c, before := range known {
			eventually(t, "a bid tells of the change", func() bool {
				known[c] = c.AwaitTokens(ctx, before)
				return known[c] != store.Digest{} // or else a bid was slow
			})
			if known[c] == before {
				t.Fatal("told of what was known")
			}
		}
	}
}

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

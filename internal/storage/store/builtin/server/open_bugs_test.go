package server_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestAMajorityGoesOnAfterAFullStop(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KN38")
	d := withResults(t, "x")
	d.kill(d.all()...)
	d.start(0, 1)
	d.expectAcceptance("after", 10*time.Second)
}

func TestACopyOfAClusterGivesNoIDASecondOutcome(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KN14")
	d := layOut(t, 1).begin()
	d.stop(0)
	copied := layOut(t, 1)
	copied.version = d.version
	copied.edit(0, func(c *cluster.Config) { c.Cluster = d.config("admin").Cluster })
	copied.wipe(0)
	check(os.CopyFS(copied.nodes[0].Data, os.DirFS(d.nodes[0].Data)))
	d.start(0)
	copied.start(0)
	d.decide("x", "first")
	copied.decide("x", "second")
	copied.expect("x", "first")
}

func TestOneTenantCannotFillTheDisksForAll(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KNO23")
	d := layOut(t, 1)
	d.smallDisks = true
	d.mountDisk(0, 200<<20)
	d.begin()
	for i, refused := 0, false; !refused; i++ {
		ctx, cancel := context.WithTimeout(d.ctx, 2*time.Second) // the last byte may be gone before the store has looked
		r := request(fmt.Sprint(i), d.version)
		_, err := d.client.Accept(ctx, r, d.version)
		if refused = err != nil && ctx.Err() == nil; err == nil {
			f := results("", r)
			f.Payload = make([]byte, 2<<20)
			d.client.Finish(ctx, f)
		}
		cancel()
	}
	first := request("first", d.version)
	first.Header.Key.Tenant = "newcomer"
	if _, err := d.client.Accept(d.ctx, first, d.version); err != nil {
		t.Error("a tenant that has stored nothing is refused:", err)
	}
}

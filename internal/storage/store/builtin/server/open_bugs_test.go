package server_test

import (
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

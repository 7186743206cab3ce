package server_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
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

func TestASmallSegmentPassesALargeOneThatIsBeingCopied(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "DES1")
	d := layOut(t, 3).wire().begin()
	work, leader, credentials := d.accepted("a", 2, 1), d.leader(), must(rpc.LoadCredentials(d.config("gateway-1")))
	finish := func(f store.Finish) uint64 {
		return *must(builtin.FinishCall.Call(d.ctx, credentials, credentials.Stores()[leader], &f))
	}
	work[0].Payload = make([]byte, 12<<20) // which takes several round trips
	d.network.roundTrip.Store(int64(200 * time.Millisecond))
	large := make(chan uint64, 1)
	go func() { large <- finish(work[0]) }()
	eventually(t, "the first store has its copy", func() bool {
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(d.nodes[leader].Data, "archive", "*", "*"))), func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() >= int64(len(work[0].Payload))
		}) || len(large) > 0
	})
	if small := finish(work[1]); small > <-large {
		t.Error("the small segment waited for the large one")
	}
}

// The loop that announces segments also looks for missing pieces, and sleeps after each failure.
func TestAMissingPieceHoldsUpNoSegment(t *testing.T) {
	t.Parallel()
	knownbug.ByChance(t, "DES2")
	d := layOut(t, 1).begin()
	piece := d.acceptJob("night").Pieces[0].Hash
	medianLag := func(label string) time.Duration {
		var lags []time.Duration
		for _, f := range d.accepted(label, 11, 1) {
			lags = append(lags, process.Time(func() { must(d.client.WaitHead(d.ctx, must(d.client.Finish(d.ctx, f))-1)) }))
		}
		slices.Sort(lags)
		return lags[len(lags)/2]
	}
	usual := medianLag("before")
	d.stop(0)
	check(os.Remove(must(filepath.Glob(filepath.Join(d.nodes[0].Data, "archive", "*", fmt.Sprintf("%x*", piece[:]))))[0]))
	d.start(0)
	if lag := medianLag("after"); lag > usual+30*time.Millisecond {
		t.Errorf("storing and announcing a segment takes %v, and no longer %v", lag, usual)
	}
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

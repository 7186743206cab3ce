//go:build linux

package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A coldDrill is one whose stores have a cold tier.
type coldDrill struct {
	*drill
	bucket servers.Bucket
	front  *servers.Front
}

func layOutCold(t testing.TB, bucket servers.Bucket, stores int, hot time.Duration) coldDrill {
	d := coldDrill{layOut(t, stores), bucket, must(bucket.StartFront("127.0.0.1"))}
	t.Cleanup(func() { d.front.Close() })
	for i := range d.nodes {
		d.edit(i, func(c *cluster.Config) {
			c.Cold = &cluster.Cold{Bucket: d.front.URL, Hot: cluster.Duration{Duration: hot}}
		})
	}
	return d
}

// awaitAllCold waits until some stores have caught up, and have no segment's file left.
func (d coldDrill) awaitAllCold(stores ...int) {
	d.t.Helper()
	for _, i := range stores {
		d.await("all is cold", func(h store.Health) bool {
			s := h.Stores[i]
			return s.CaughtUp && s.Cold == s.Segments && len(durable.Glob(d.nodes[i].Data, segmentFiles)) == 0
		})
	}
}

func TestColdTier(t *testing.T) {
	t.Parallel()
	bucket := e2e.StartBucket(t)
	for name, c := range map[string]struct {
		stores int
		play   func(*testing.T, coldDrill)
	}{
		"nothing is lost under load":                     {3, nothingColdIsLostUnderLoad},
		"only old bodies need the bucket":                {3, onlyOldBodiesNeedTheBucket},
		"six stores recover without a region":            {6, sixStoresRecoverWithoutARegionOrTheBucket},
		"a pack that is not read back moves nothing":     {1, aPackThatIsNotReadBackMovesNothing},
		"a lone store mends its stubs from the bucket":   {1, aLoneStoreMendsItsStubs},
		"a lost pack is reported, and a backup mends it": {1, aLostPackIsMendedByABackup},
		"a backup goes on past a lost pack":              {3, aBackupGoesOnPastALostPack},
		"a go-on gives up what is cold too":              {3, aGoOnGivesUpWhatIsCold},
		"filed jobs need no bucket":                      {1, filedJobsNeedNoBucket},
		"a lost pack is given up":                        {3, aLostPackIsGivenUp},
		"packs are thinned":                              {3, packsAreThinned},
		"a store that was left out thins no pack":        {3, aStoreThatWasLeftOutThinsNoPack},
		"a write on its way thins no restored pack":      {3, aWriteOnItsWayThinsNoRestoredPack},
		"a pack that is too thin is reported":            {3, aPackThatIsTooThinIsReported},
		"no disk from another history does harm":         {3, func(_ *testing.T, d coldDrill) { d.playRandomHistory() }},
		"packs from before an erasure are thinned":       {1, packsFromBeforeAnErasureAreThinned},
		"a restore undoes what stubs have lost":          {3, aRestoreUndoesWhatStubsHaveLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOutCold(t, bucket, c.stores, time.Second)
			d.begin()
			c.play(t, d)
		})
	}
}

func nothingColdIsLostUnderLoad(t *testing.T, d coldDrill) {
	l := d.load()
	rollBack := d.backUp(2)
	d.await("two hundred segments are cold", func(h store.Health) bool { return min(h.Stores[0].Cold, h.Stores[2].Cold) > 200 })
	d.wipe(1)
	d.start(1)
	d.awaitRedundant()
	if log := must(os.ReadFile(d.nodes[1].LogPath())); !bytes.Contains(log, []byte("had_segments=0 error=<nil>")) {
		t.Error("the empty store did not copy an index")
	}
	credentials := must(rpc.LoadCredentials(d.config("admin")))
	defer credentials.Close()
	eventually(t, "it counts its results", func() bool {
		usage, err := builtin.UsageCall.Call(d.ctx, credentials, credentials.Stores()[1], &store.UsageQuery{})
		if err == nil && ((*usage)[0].Done < 200 || (*usage)[0].Done > int64(l.count())) {
			t.Errorf("of %d requests, it counts %+v", l.count(), *usage)
		}
		return err == nil
	})
	rollBack()
	d.kill(d.all()...)
	check(os.Truncate(d.files(0, "archive/stubs/*/*.stubs")[0], 1000))
	d.start(d.all()...)
	l.settle()
}

func sixStoresRecoverWithoutARegionOrTheBucket(t *testing.T, d coldDrill) {
	d.decide("old", "old")
	d.awaitAllCold(d.all()...)
	d.front.Set(servers.Refusing)
	d.kill(d.region()...)
	d.wipe(1)
	d.start(1)
	d.decide("new", "new")
	d.front.Set(servers.Faithful)
	d.expect("old", "old")
	d.awaitAllCold(d.allBut(d.region()...)...)
	d.start(d.region()...)
	d.awaitRedundant()
}

func onlyOldBodiesNeedTheBucket(t *testing.T, d coldDrill) {
	d.decide("old", "old")
	backup := d.newBackup()
	d.awaitAllCold(d.all()...)
	for _, mode := range []servers.Mode{servers.Refusing, servers.Silent} {
		d.front.Set(mode)
		d.kill(d.all()...)
		d.wipe(0)
		d.lose(1, "archive/index")
		d.start(d.all()...)
		d.awaitRedundant()
		d.decide(mode.String(), "new")
		d.expect(mode.String(), "new")
		check(d.takeBackup(backup))
		old := request("old", d.version)
		for i := range d.nodes {
			if got := d.acceptAt(i, builtin.Submission{Request: old, Since: d.version.Since})[0].Status; got.State != store.Decided {
				t.Errorf("store %d says %+v of a cold ID", i, got)
			}
		}
		number := must(d.client.Read(d.ctx, old.Header.Key)).Segment
		must(d.client.Headings(d.ctx, number, 1))
		if _, err := d.client.Segment(d.ctx, number); !errors.Is(err, store.ErrCold) || !errors.Is(err, store.ErrUnavailable) {
			t.Errorf("with the bucket %v, an old segment: %v", mode, err)
		}
		d.await("the status says why", func(h store.Health) bool { return h.Redundant && strings.Contains(h.Stores[0].Detail, "cold bucket") })
	}
	d.front.Set(servers.Refusing)
	if _, err := admin.Fsck(d.ctx, d.nodes[0].Data, archive.Inventory{}); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("fsck gave a verdict: %v", err)
	}
	d.front.Set(servers.Faithful)
	d.awaitAllCold(d.all()...)
	d.await("the bucket is heard again", func(h store.Health) bool { return !strings.Contains(h.Stores[0].Detail, "cold bucket") })
	d.expect("old", "old")
}

func aPackThatIsNotReadBackMovesNothing(t *testing.T, d coldDrill) {
	d.front.Set(servers.Forgetful)
	d.decide("a", "a")
	d.await("the move has failed", func(h store.Health) bool { return strings.Contains(h.Stores[0].Detail, "can't be moved") })
	d.expect("a", "a")
	d.front.Set(servers.Faithful)
	d.awaitAllCold(0)
	d.expect("a", "a")
}

func aLoneStoreMendsItsStubs(t *testing.T, d coldDrill) {
	for _, lost := range [][]string{{"archive/stubs"}, {"archive/stubs", "archive/index"}} {
		d.decide(fmt.Sprint(len(lost)), "kept")
		d.awaitAllCold(0)
		d.stop(0)
		d.lose(0, lost...)
		d.start(0)
		d.awaitRedundant()
		d.expect("1", "kept")
	}
}

func aLostPackIsMendedByABackup(t *testing.T, d coldDrill) {
	d.decide("a", "a")
	d.awaitAllCold(0)
	backup := d.newBackup()
	check(d.bucket.Delete(d.ctx, d.config("admin").Cluster, func(string) bool { return true }))
	status := must(d.client.Read(d.ctx, request("a", d.version).Header.Key))
	eventually(t, "a read tells of the loss", func() bool {
		_, err := d.client.Segment(d.ctx, status.Segment)
		if !errors.Is(err, store.ErrUnavailable) || errors.Is(err, store.ErrNotFound) {
			t.Fatalf("a lost segment: %v", err)
		}
		return errors.Is(err, store.ErrColdLost)
	})
	d.await("the status names the pack", func(h store.Health) bool { return !h.Sound && strings.Contains(h.Stores[0].Detail, "has lost packs/") })
	d.stop(0)
	if found := d.fsck(0, archive.Inventory{}).Problems; !slices.ContainsFunc(found, func(p string) bool { return strings.Contains(p, "missing") }) {
		t.Errorf("fsck found %q", found)
	}
	check(d.restore(backup, false, 0))
	if left := durable.Glob(d.nodes[0].Data, segmentFiles); len(left) > 0 {
		t.Errorf("the restore left %v on the store's disk", left)
	}
	if f := d.fsck(0, archive.Inventory{}); len(f.Problems)+len(f.Lacks) > 0 || f.Cold != f.Segments || f.Results != 1 {
		t.Errorf("after the restore, fsck found %+v", f)
	}
	d.start(0)
	d.awaitRedundant()
	d.expect("a", "a")
}

func aBackupGoesOnPastALostPack(t *testing.T, d coldDrill) {
	decide := func(id string, period int64) uint64 {
		r := request(id, d.version)
		must(d.client.Accept(d.ctx, r, d.version))
		f := results(id, r)
		f.Period.Time = period
		return must(d.client.Finish(d.ctx, f))
	}
	backup, lost := d.newBackup(), decide("lost", 1)
	d.awaitAllCold(d.all()...)
	check(d.bucket.Delete(d.ctx, d.config("admin").Cluster, func(string) bool { return true }))
	decide("later", 2)
	d.refuses(d.takeBackup(backup), "the backup is written")

	d.stop(d.all()...)
	for i := range d.nodes {
		d.edit(i, func(c *cluster.Config) { c.Cold = nil })
	}
	d.refuses(d.restore(backup, false, d.all()...), "lost by a bucket")
	check(d.restore(backup, true, d.all()...))
	d.wipe(2)
	d.start(d.all()...)
	d.await("all know of the loss", func(h store.Health) bool {
		return !slices.ContainsFunc(h.Stores, func(s store.StoreHealth) bool { return !s.CaughtUp || !strings.Contains(s.Detail, "lost segment") })
	})
	d.expect("later", "later")
	if _, err := d.client.Segment(d.ctx, lost); !store.IsLoss(err) || must(d.client.Read(d.ctx, request("lost", d.version).Header.Key)).Segment != lost {
		t.Errorf("its ID is free, or a read gives %v", err)
	}

	must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 1, Segment: lost}}))
	d.setKeyring(1, "some", store.Disposal{Before: 2})
	d.awaitRedundant()
	for _, dir := range []string{backup, t.TempDir()} {
		check(d.takeBackup(dir))
		_, err := must(history.Open(dir)).Get(d.ctx, store.Blob{Number: lost})
		if left, _ := errors.AsType[*store.LostBody](err); len(must(left.Read(d.ctx)).Keys) > 0 {
			t.Error("the backup keeps an ID that has expired")
		}
	}
	if d.stop(0); len(d.fsck(0, archive.Inventory{}).Problems) > 0 {
		t.Errorf("once it has expired, fsck finds %+v", d.fsck(0, archive.Inventory{}))
	}
}

func aGoOnGivesUpWhatIsCold(t *testing.T, d coldDrill) {
	backup := d.newBackup()
	d.leaveOut(func() { d.awaitAllCold(d.all()...) })
	d.awaitAllCold(1, 2)
	d.kill(d.all()...)
	d.refuses(d.restore(backup, false, 0), "newer")
	d.start(d.all()...)
	d.awaitRedundant()
	if aside := d.files(0, "set-aside/*/*.stubs"); len(aside) != 1 {
		t.Errorf("it set aside %v", aside)
	}
	d.expectNewHistory()
	d.kill(1, 2)
	d.expect("x", "after")
}

func packsAreThinned(t *testing.T, d coldDrill) {
	d.disposeAndCheck(func() { d.awaitAllCold(d.all()...) }, func() []string {
		dir, own := "", d.config("admin").Cluster
		eventually(t, "the packs are at rest", func() bool { dir = t.TempDir(); return d.bucket.DownloadFolder(d.ctx, own, dir) == nil })
		return []string{dir}
	})
}

func TestAnErasureReachesThePacksThatARestoreGaveUp(t *testing.T) {
	t.Parallel()
	d := layOutCold(t, e2e.StartBucket(t), 1, time.Second)
	backup := d.begin().newBackup()
	d.decideIn(1, "undone")
	d.awaitAllCold(0)
	d.stop(0)
	check(d.restore(backup, true, 0))
	d.start(0)
	d.decideIn(2, "kept")
	d.awaitAllCold(0)
	d.setKeyring(1, "some", store.Disposal{Erased: []string{"leaver"}})
	d.awaitErasure(0)
	has := func(text string) bool {
		dir := t.TempDir()
		check(d.bucket.DownloadFolder(d.ctx, d.config("admin").Cluster, dir))
		return hasText(text, dir)
	}
	eventually(t, "the bucket has lost the tenant's rows", func() bool { return !has("leaver's rows") })
	if !has("stayer's rows of 1") {
		t.Error("the pack has lost more than that")
	}
	d.setKeyring(2, "others", store.Disposal{Erased: []string{"leaver"}, Before: math.MaxInt64})
	eventually(t, "the rest has expired", func() bool { return !has("stayer's rows of 1") })
}

func TestARestoreRefillsThePacksThatAnOldDiskLeadsTo(t *testing.T) {
	t.Parallel()
	d := layOutCold(t, e2e.StartBucket(t), 3, time.Second)
	tier := d.config("store-1").Cold
	setTier := func(cold *cluster.Cold) {
		for _, i := range d.all() {
			d.edit(i, func(c *cluster.Config) { c.Cold = cold })
		}
	}
	setTier(nil) // until both segments can go in one pack
	d.begin().decideIn(1, "kept")
	backup := d.newBackup()
	d.decideIn(2, "undone")
	d.awaitRedundant()
	d.stop(d.all()...)
	setTier(tier)
	d.start(d.all()...)
	d.awaitAllCold(d.all()...)
	oldDisk := d.backUp(2)
	erasure := store.Disposal{Erased: []string{"leaver"}}
	d.setKeyring(1, "some", erasure)
	eventually(t, "the pack is thin", func() bool { return !erasure.FormOf(callAt(d.drill, 2, builtin.SegmentCall, 1)).TooFull })
	d.kill(d.all()...)
	check(d.restore(backup, true, 0, 1))
	oldDisk()
	d.start(d.all()...)
	d.await("the old disk has caught up", func(h store.Health) bool { return h.Stores[2].CaughtUp })
	if (store.Disposal{}).FormOf(callAt(d.drill, 2, builtin.SegmentCall, 1)).TooThin {
		t.Error("it gives the segment as the undone history had left it")
	}
}

func TestARestorePacksAllOrFails(t *testing.T) {
	t.Parallel()
	d := layOutCold(t, e2e.StartBucket(t), 1, time.Second)
	tier := d.config("store-1").Cold
	d.edit(0, func(c *cluster.Config) { c.Cold = nil })
	d.begin().decideIn(1, "old")
	backup := d.newBackup()
	d.stop(0)
	d.edit(0, func(c *cluster.Config) { c.Cold = tier })

	d.front.Set(servers.Refusing)
	d.refuses(d.restore(backup, true, 0), "could not be moved to the cold bucket")
	d.front.Set(servers.Faithful)
	d.front.SlowDowns.Store(2)
	check(d.restore(backup, true, 0))
	if left := durable.Glob(d.nodes[0].Data, segmentFiles); len(left) > 0 || d.front.SlowDowns.Load() >= 0 {
		t.Errorf("these were not packed: %v", left)
	}
}

func TestAnOldDisksStubsDoNotOutliveTheirBucket(t *testing.T) {
	t.Parallel()
	bucket := e2e.StartBucket(t)
	for name, hot := range map[string]time.Duration{"no bucket": 0, "another bucket": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOutCold(t, bucket, 3, time.Second)
			r := request("a", d.begin().version)
			must(d.client.Accept(d.ctx, r, d.version))
			f := results("kept", r)
			f.Time = time.Now() // so that the restore does not move it again
			must(d.client.Finish(d.ctx, f))
			d.awaitAllCold(d.all()...)
			backup := d.newBackup()
			d.stop(d.all()...)
			check(d.bucket.Delete(d.ctx, d.config("admin").Cluster, func(string) bool { return true }))
			for i := range d.nodes {
				d.edit(i, func(c *cluster.Config) {
					if c.Cold.Hot.Duration = hot; hot == 0 {
						c.Cold = nil
					}
				})
			}
			check(d.restore(backup, true, 0, 1))
			d.start(d.all()...)
			for _, i := range []int{2, 0, 1} {
				if i != 2 {
					d.wipe(i)
					d.start(i)
				}
				d.awaitRedundant()
				if f := durable.Glob(d.nodes[i].Data, "archive/stubs/*/*.stubs"); len(f) > 0 {
					t.Fatalf("the cluster is redundant with %v", f)
				}
				callAt(d.drill, i, builtin.SegmentCall, 1)
			}
			d.expect("a", "kept")
		})
	}
}

func TestAStubThatLeadsNowhereIsMendedFromAnotherPack(t *testing.T) {
	t.Parallel()
	d := layOutCold(t, e2e.StartBucket(t), 1, time.Second)
	d.begin()
	var segments [][]byte
	for number := uint64(1); number <= 2; number++ {
		d.decide(fmt.Sprint(number), "kept")
		d.awaitAllCold(0)
		segments = append(segments, callAt(d.drill, 0, builtin.SegmentCall, number))
	}
	d.stop(0)
	check(d.bucket.Delete(d.ctx, d.config("admin").Cluster, func(string) bool { return true }))
	check(must(cold.Open(d.config("store-1"))).Write(d.ctx, cold.Pack{First: 1, Last: store.BlobOf(2, segments[1])}, segments))
	d.start(0)
	d.awaitRedundant()
	d.expect("1", "kept")
	d.expect("2", "kept")
}

func TestAGoOnFromAnOldLogNeedsNoBucket(t *testing.T) {
	t.Parallel()
	d := layOutCold(t, e2e.StartBucket(t), 3, time.Second)
	job := d.begin().acceptJob("night")
	d.awaitRedundant()
	d.stop(0)
	d.version = activate(d.ctx, d.client, "v2")
	d.decide("a", "kept")
	must(d.client.Finish(d.ctx, storetest.Lines(job, 1, 2)))
	d.awaitAllCold(2)
	d.kill(1, 2)
	d.lose(2, "state")
	d.front.Set(servers.Refusing)
	d.start(0, 2)
	if err := d.tryGoOn(10*time.Second, "store-2"); err != nil {
		t.Fatal(err)
	}
	must(d.client.File(d.ctx, d.version.Model, store.CardFile))
	if j := must(d.client.Job(d.ctx, job.Key)); j.Done != 2 || j.Lost {
		t.Errorf("the job is %+v", j)
	}
	d.front.Set(servers.Faithful)
	d.start(1)
	d.awaitRedundant()
	d.expect("a", "kept")
}

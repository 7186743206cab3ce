package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// expectWhole requires a store to have all of a segment that decideIn made, and to know its IDs.
func (d *drill) expectWhole(i int, number uint64, id string) {
	d.t.Helper()
	if deleted := store.Deleted(callAt(d, i, builtin.SegmentCall, number)); !(store.Disposal{}).Covers(deleted) {
		d.t.Errorf("its segment %d has been thinned by %+v", number, deleted)
	}
	if got := callAt(d, i, builtin.ArchivedCall, []store.Key{{Tenant: "stayer", ID: "claim-" + id}}); got[0].Segment != number {
		d.t.Errorf("the ID %s is free at that store", id)
	}
}

// undoDeletions expires one segment, erases a tenant from another, and then restores two stores to before both. The third is stopped.
func (d *drill) undoDeletions(settle func()) {
	d.setKeyring(1, "all", store.Disposal{})
	d.decideIn(1, "old")
	d.decideIn(2, "new")
	settle()
	backup := d.newBackup()
	must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Segment: 1}}))
	d.setKeyring(2, "some", store.Disposal{Before: 2, Erased: []string{"leaver"}})
	d.awaitErasure(2)
	d.stop(d.all()...)
	check(d.restore(backup, true, 0, 1))
	d.start(0, 1)
	d.goOn("store-3")
	d.setKeyring(3, "all", store.Disposal{})
}

func (d *drill) rejoinWhole() {
	d.start(2)
	d.await("it votes", func(h store.Health) bool { return h.Stores[2].Quorum })
	d.expectWhole(2, 1, "old")
	d.expectWhole(2, 2, "new")
}

func TestAStoreThatMissedARestoreGetsBackWhatItHadDeleted(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.undoDeletions(d.awaitRedundant)
	thin := filepath.Join(t.TempDir(), "thin")
	check(os.CopyFS(thin, os.DirFS(filepath.Join(d.nodes[2].Data, archive.Folder))))
	d.rejoinWhole()

	// Release 0.2.0 took such segments, and their index, into the new incarnation.
	d.stop(2)
	for _, part := range []string{"segments", "index"} {
		d.lose(2, "archive/"+part)
		check(os.Rename(filepath.Join(thin, part), filepath.Join(d.nodes[2].Data, archive.Folder, part)))
	}
	a := must(archive.Open(filepath.Join(d.nodes[2].Data, archive.Folder), nil, slog.New(slog.DiscardHandler)))
	must(a.Rewind(2, t.TempDir()))
	check(a.Close())
	if found := fmt.Sprint(d.fsck(2, archive.Inventory{}).Problems); !strings.Contains(found, "emptied") || !strings.Contains(found, "rows of leaver") {
		t.Errorf("fsck found %s", found)
	}
	d.start(2)
	d.awaitRedundant()
	d.expectWhole(2, 1, "old")
	d.expectWhole(2, 2, "new")
}

func aRestoreUndoesWhatStubsHaveLost(_ *testing.T, d coldDrill) {
	d.undoDeletions(func() { d.awaitAllCold(d.all()...) })
	d.rejoinWhole()
}

func TestASegmentThatComesAfterAnErasureIsThinnedToo(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.decideIn(1, "before")
	d.setKeyring(1, "some", store.Disposal{Erased: []string{"leaver"}})
	d.awaitErasure(0)
	d.decideIn(1, "late")
	d.awaitRedundant()
	eventually(t, "its rows are gone", func() bool { return !hasText("leaver's rows", d.nodes[0].Data) })
}

// The bucket took a pack, and its answer was lost. It also has one to which no stub will lead.
func packsFromBeforeAnErasureAreThinned(t *testing.T, d coldDrill) {
	d.front.Set(servers.Forgetful)
	first, second := must(d.client.EncodedSegment(d.ctx, d.decideIn(1, "a"))), must(d.client.EncodedSegment(d.ctx, d.decideIn(1, "b")))
	d.setKeyring(1, "some", store.Disposal{Erased: []string{"leaver"}})
	eventually(t, "its files are thin", func() bool { return !hasText("leaver's rows", d.nodes[0].Data) })
	d.stop(0)
	d.front.Set(servers.Faithful)
	tier := must(cold.Open(d.config("store-1")))
	check(tier.Write(d.ctx, cold.Pack{First: 1, Last: store.BlobOf(1, first)}, [][]byte{first}))
	check(tier.Write(d.ctx, cold.Pack{First: 1, Last: store.BlobOf(2, second)}, [][]byte{first, second}))
	d.start(0)
	d.awaitAllCold(0)
	eventually(t, "no pack has the rows", func() bool {
		dir := t.TempDir()
		return d.bucket.DownloadFolder(d.ctx, d.config("admin").Cluster, dir) == nil && hasText("stayer's rows", dir) && !hasText("leaver's rows", dir)
	})
}

// The third store runs on in the undone history, and still reaches the bucket.
func aStoreThatWasLeftOutThinsNoPack(t *testing.T, d coldDrill) {
	d.decideIn(1, "old")
	d.awaitAllCold(d.all()...)
	backup := d.newBackup()
	hasRows := func() bool {
		dir := ""
		eventually(t, "the packs are at rest", func() bool {
			dir = t.TempDir()
			return d.bucket.DownloadFolder(d.ctx, d.config("admin").Cluster, dir) == nil
		})
		return hasText("leaver's rows", dir)
	}
	d.setKeyring(1, "some", store.Disposal{Erased: []string{"leaver"}})
	for i := range d.nodes {
		d.awaitErasure(i)
	}
	d.pause(2)
	d.kill(0, 1)
	check(d.restoreWithout([]string{"store-3"}, backup, true, 0, 1))
	d.resume(2)
	if d.await("it is alone", func(h store.Health) bool { return !h.Stores[2].Quorum }); !hasRows() {
		t.Fatal("the restored pack lacks the rows")
	}
	if d.expectWaiting(); !hasRows() {
		t.Error("it has thinned the restored pack")
	}
}

// A store is paused just after a majority have confirmed its incarnation, and a restore then undoes the expiry that it was applying.
func aWriteOnItsWayThinsNoRestoredPack(t *testing.T, d coldDrill) {
	whole := must(d.client.EncodedSegment(d.ctx, d.decideIn(1, "a")))
	d.awaitAllCold(d.all()...)
	backup, pack := d.newBackup(), cold.Pack{First: 1, Last: store.BlobOf(1, whole)}
	thin, _ := store.Disposal{Before: 2}.Thin(whole)
	paused, isLeftOut := must(cold.Open(d.config("store-3"))), false
	paused.MayWrite = func(context.Context) error {
		if isLeftOut {
			return errors.New("no majority confirms it")
		}
		isLeftOut = true
		d.kill(d.all()...)
		check(d.restore(backup, true, d.all()...))
		return nil
	}
	err := paused.Write(d.ctx, pack, [][]byte{thin})
	if there := must(paused.ReadPack(d.ctx, pack)); err == nil || !bytes.Equal(there[0], whole) {
		t.Errorf("the write has thinned the restored pack, or has not failed: %v", err)
	}
}

func aPackThatIsTooThinIsReported(_ *testing.T, d coldDrill) {
	whole := must(d.client.EncodedSegment(d.ctx, d.decideIn(1, "a")))
	d.awaitAllCold(d.all()...)
	thin, _ := store.Disposal{Before: 2}.Thin(whole)
	for _, data := range [][]byte{thin, whole} {
		check(must(cold.Open(d.config("store-1"))).Write(d.ctx, cold.Pack{First: 1, Last: store.BlobOf(1, data)}, [][]byte{data}))
		lossy := bytes.Equal(data, thin)
		d.await("the status says how it is", func(h store.Health) bool {
			return h.Redundant != lossy && strings.Contains(h.Stores[0].Detail, "segment 1 lacks") == lossy
		})
	}
}

// awaitErasure returns once a store has ended its pass for the first one.
func (d *drill) awaitErasure(i int) {
	eventually(d.t, "the pass is over", func() bool {
		var at struct{ Erasures, Next int }
		return checksummed.Load(filepath.Join(d.nodes[i].Data, "archive/thinned"), &at) == nil && at.Erasures == 1 && at.Next == 0
	})
}

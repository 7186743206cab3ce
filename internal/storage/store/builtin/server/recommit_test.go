package server_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// goOnFromAnOldLog goes on with the state of the first store, which is stopped, and the archive of the third.
func (d *drill) goOnFromAnOldLog() {
	d.kill(1, 2)
	d.lose(2, "state")
	d.start(0, 2)
	d.goOn("store-2")
}

func TestAGoOnOpensNoWorkThatHasExpired(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	ended, open := request("ended", d.version), request("open", d.version)
	open.Header.Key.Tenant = "another"
	must(d.client.Accept(d.ctx, ended, d.version))
	must(d.client.Accept(d.ctx, open, d.version))
	job := d.acceptJob("ended")
	d.awaitRedundant()
	d.stop(0)
	expiry, lines := store.Position{Time: 100}, storetest.Lines(job, 1, 2)
	lines.Outcomes[0].Class, lines.Outcomes[1].Class = job.Class, job.Class
	for _, f := range []store.Finish{results("proof", ended), lines} {
		f.Period.Time = 1
		expiry.Segment = must(d.client.Finish(d.ctx, f))
	}
	last := must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: expiry}))
	disposal := store.Disposal{Before: 2}
	d.setKeyring(1, "some", disposal)
	d.await("the third has it all", func(h store.Health) bool { return h.Stores[2].Segments == last })
	eventually(t, "it has deleted the IDs", func() bool { return !disposal.FormOf(callAt(d, 2, builtin.SegmentCall, expiry.Segment)).TooFull })
	d.goOnFromAnOldLog()
	if status := must(d.client.Read(d.ctx, ended.Header.Key)); status.State != store.Absent {
		t.Errorf("the request that expired is in state %d", status.State)
	}
	if jobs := must(d.client.ListJobs(d.ctx, job.Key.Tenant, 0, 9)); len(jobs) > 0 {
		t.Errorf("the job that expired is %+v", jobs)
	}
	if left := d.listing(); len(left) != 1 || left[0].Header != open.Header {
		t.Errorf("these are open: %+v", left)
	}
	if got := must(d.client.Expired(d.ctx)); got != expiry {
		t.Errorf("the log has expired up to %v, and not %v", got, expiry)
	}
}

func TestAGoOnKeepsTheCardsOfTheResultsThatItKeeps(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"unheard of", "lost", "in its trial"} { // as the old log has the version
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			d, lost := layOut(t, 3).begin(), scene == "lost"
			if v2 := sha256.Sum256([]byte("v2")); scene == "in its trial" {
				check(d.client.PutFile(d.ctx, v2, store.CardFile, []byte("v2")))
				eventually(t, "the first has the card", func() bool {
					_, err := must(archive.NewReader(filepath.Join(d.nodes[0].Data, archive.Folder))).File(d.ctx, v2, store.CardFile)
					return err == nil
				})
			}
			d.awaitRedundant()
			d.stop(0)
			d.version = activate(d.ctx, d.client, "v2")
			d.decide("a", "proof")
			d.await("the third has it all", func(h store.Health) bool {
				_, err := must(archive.NewReader(filepath.Join(d.nodes[2].Data, archive.Folder))).File(d.ctx, d.version.Model, store.CardFile)
				return h.Stores[2].Segments == 1 && err == nil
			})
			if d.kill(1); lost {
				check(os.Remove(d.files(2, fmt.Sprintf("archive/blobs/%x*", sha256.Sum256([]byte("v2"))))[0]))
			}
			d.goOnFromAnOldLog()
			d.expect("a", "proof")
			if catalog := must(d.client.Catalog(d.ctx)); catalog.NamesOf(d.version.Model) == nil {
				t.Error("the version is not listed, so a gateway would give an auditor no card")
			}
			card, err := d.client.File(d.ctx, d.version.Model, store.CardFile)
			if backup := d.takeBackup(t.TempDir()); lost {
				d.refuses(backup, "have lost their card")
			} else if err := errors.Join(err, backup); err != nil || string(card) != "v2" {
				t.Errorf("the card is %q: %v", card, err)
			}
			check(storetest.Retire(d.ctx, d.client, "fraud", d.version.Model, false))
			activate(d.ctx, d.client, "v2")
			check(d.takeBackup(t.TempDir()))
		})
	}
}

func TestAGoOnKeepsTheJobsThatOutlastedAnExpiry(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	expect := storetest.OutlastAnExpiry(d.ctx, d.client, d.version, func() { d.awaitRedundant(); d.stop(0) })
	last := must(d.client.Head(d.ctx))
	d.await("the third has it all", func(h store.Health) bool { return h.Stores[2].Segments == last })
	eventually(t, "it has deleted the IDs", func() bool { return must(store.ParseSegment(callAt(d, 2, builtin.SegmentCall, 3))).Expired() })
	d.goOnFromAnOldLog()
	expect(t, d.client)
}

package server_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
)

const firstFile = "archive/segments/000000/000000001.seg"

// growLog appends so many segments that decide nothing.
func (d *drill) growLog(count int) {
	for range count {
		must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}}))
	}
}

func TestAKillAndALostFileFreeNoID(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin() // since an only store saves its index more often
	must(d.vault().WritingRing(d.ctx))
	d.decide("lost", "proof")
	d.growLog(200) // with which no index is saved
	d.awaitRedundant()
	d.kill(d.all()...)
	for i := range d.nodes {
		d.lose(i, firstFile)
	}
	d.start(d.all()...)
	if got := d.giveUp(); !slices.Equal(got, []store.Loss{{First: 1, Last: 1}}) {
		t.Fatalf("the losses are %+v", got)
	}
	d.expectGivenUp("lost", 1)
}

// usageAt returns a store's count of all results.
func (d *drill) usageAt(i int) (done int64) {
	for _, u := range callAt(d, i, builtin.UsageCall, store.UsageQuery{To: 1 << 20}) {
		done += u.Done
	}
	return done
}

func TestASegmentThatComesBackSpendsTheIDsThatAreStillFree(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.vault().WritingRing(d.ctx))
	unused, reused := request("unused", d.version), request("reused", d.version)
	must(d.client.AcceptAll(d.ctx, []store.Request{unused, reused}, d.version))
	must(d.client.Finish(d.ctx, results("first", unused, reused)))
	d.growLog(300) // which is more than the state has the IDs of
	d.awaitRedundant()
	d.stop(d.all()...)
	path := d.files(0, firstFile)[0]
	file := must(os.ReadFile(path))
	for i := range d.nodes {
		d.lose(i, firstFile, "archive/index")
	}
	d.start(d.all()...)
	if got := d.giveUp(); !slices.Equal(got, []store.Loss{{First: 1, Last: 1, FreesIDs: true}}) {
		t.Fatalf("the losses are %+v", got)
	}
	d.awaitRedundant()
	d.decide("reused", "second")

	check(errors.Join(os.WriteFile(path+".new", file, 0o600), os.Rename(path+".new", path)))
	for i := range d.nodes {
		eventually(t, fmt.Sprint("store ", i, " knows the ID"), func() bool {
			return callAt(d, i, builtin.ReadCall, []store.Key{unused.Header.Key})[0].Segment == 1
		})
		if second := callAt(d, i, builtin.ReadCall, []store.Key{reused.Header.Key})[0]; second.Segment <= 1 || d.usageAt(i) != 3 {
			t.Errorf("store %d counts %d results, and the ID that was used again is %+v", i, d.usageAt(i), second)
		}
	}
	d.expect("unused", "first")
	d.stop(d.all()...)
	if f := d.fsck(1, archive.Inventory{}); len(f.Problems) > 0 {
		t.Errorf("fsck finds %q", f.Problems)
	}
}

func TestAGivenUpSegmentIsCountedAtEveryStore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.vault().WritingRing(d.ctx))
	d.decide("lost", "proof")
	d.decide("kept", "proof")
	d.awaitRedundant()
	for i := range d.nodes {
		d.lose(i, firstFile)
	}
	d.giveUp()
	d.awaitRedundant()
	d.wipe(0)
	d.start(0)
	d.awaitRedundant()
	for i := range d.nodes {
		if done := d.usageAt(i); done != 2 {
			t.Errorf("store %d counts %d results", i, done)
		}
	}
}

// Release 0.3.0 kept no counts beside a header, so an index that is rebuilt after the loss knows nothing of the segment but its IDs.
func TestASegmentThatWasLostWithItsCountsIsListedOnceItIsBack(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.vault().WritingRing(d.ctx))
	d.decide("lost", "proof")
	d.decide("kept", "proof")
	d.awaitRedundant()
	d.stop(d.all()...)
	path := d.files(1, firstFile)[0]
	file := must(os.ReadFile(path))
	for i := range d.nodes {
		d.lose(i, firstFile)
		headings := d.files(i, "archive/headings/*/*")[0]
		check(os.WriteFile(headings, regexp.MustCompile(":.*").ReplaceAll(must(os.ReadFile(headings)), nil), 0o600))
	}
	d.start(d.all()...)
	if got := d.giveUp(); !slices.Equal(got, []store.Loss{{First: 1, Last: 1}}) {
		t.Fatalf("the losses are %+v", got)
	}
	d.awaitRedundant()
	d.wipe(0)
	d.start(0)
	d.awaitRedundant()

	check(errors.Join(os.WriteFile(path+".new", file, 0o600), os.Rename(path+".new", path)))
	for i := range d.nodes {
		eventually(t, fmt.Sprint("store ", i, " counts both results, once"), func() bool { return d.usageAt(i) == 2 })
	}
	if got := callAt(d, 0, builtin.PositionsCall, builtin.PositionsQuery{Tenant: request("lost", d.version).Header.Key.Tenant, Limit: 9}); len(got) != 2 {
		t.Errorf("the new store lists %v", got)
	}
}

package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// There are groups that are wholly open, partly open and decided, and one store is silent.
func TestALongListingIsWholeAndInOrder(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	var open, decided []store.Request
	for turn := range 48 {
		var group []builtin.Submission
		for row := range builtin.MaxGroup {
			r := numbered(turn*builtin.MaxGroup+row, d.version, 1000)
			r.Codes[0], r.Accepted = byte(row), time.Unix(int64(1e9-len(open)), 0)
			if group = append(group, builtin.Submission{Request: r, Since: d.version.Since}); turn%8 == 0 || turn%8 == 1 && row%3 == 0 {
				decided = append(decided, r)
			} else {
				open = append(open, r)
			}
		}
		d.acceptAt(turn%3, group...)
	}
	must(d.client.Finish(d.ctx, results("proof", decided...)))
	if first := callAt(d, 0, builtin.FollowCall, builtin.Cursor{}); !first.Next.Listing {
		t.Fatal("the listing has only one page")
	}
	d.pause(2)
	if !slices.EqualFunc(d.listing(), open, func(a, b store.Request) bool {
		return a.Header == b.Header && a.Accepted.Equal(b.Accepted) && slices.Equal(a.Codes, b.Codes)
	}) {
		t.Error("the listing is not the open requests, in the order of their acceptance")
	}
}

func TestAGroupOfReadsKeepsItsOrder(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	var keys []store.Key
	want := []store.State{store.Open, store.Decided, store.Absent, store.Decided, store.Open}
	for i, state := range want {
		r := request(i, d.version)
		if keys = append(keys, r.Header.Key); state != store.Absent {
			must(d.client.Accept(d.ctx, r, d.version))
		}
		if state == store.Decided {
			must(d.client.Finish(d.ctx, results("proof", r)))
		}
	}
	for i, got := range callAt(d, 0, builtin.ReadCall, keys) {
		if got.State != want[i] || got.State != store.Absent && got.Header.Key != keys[i] {
			t.Errorf("request %d: %+v", i, got)
		}
	}
}

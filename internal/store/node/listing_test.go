package node_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
)

// There are bundles that are wholly open, partly open and spent, and one store is silent.
func TestALongListingIsWholeAndInOrder(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	var open, decided []store.Request
	for bundle := range 48 {
		var group []builtin.Submission
		for row := range builtin.MaxGroup {
			r := numbered(bundle*builtin.MaxGroup+row, d.version, 1000)
			r.Codes[0], r.Accepted = byte(row), time.Unix(int64(1e9-len(open)), 0)
			if group = append(group, builtin.Submission{Request: r, Since: d.version.Since}); bundle%8 == 0 || bundle%8 == 1 && row%3 == 0 {
				decided = append(decided, r)
			} else {
				open = append(open, r)
			}
		}
		d.acceptAt(bundle%3, group...)
	}
	must(d.client.Finish(d.ctx, results("proof", decided...)))
	slices.Reverse(open)

	first := callAt(d, 0, builtin.FollowCall, builtin.Cursor{})
	if len(first.Cuts) < 3 {
		t.Fatalf("the listing is cut at %v", first.Cuts)
	}
	credentials := must(d.config("gateway-1").Credentials())
	for _, early := range []builtin.Stretch{{Until: first.Cuts[0], Segment: 2}, {Until: 1 << 40, Segment: 1}} {
		ctx, cancel := context.WithTimeout(d.ctx, 300*time.Millisecond)
		if _, err := builtin.StretchCall.Call(ctx, credentials, credentials.Stores()[0], &early); err == nil {
			t.Errorf("a store that has not come so far answers for %+v", early)
		}
		cancel()
	}

	d.pause(2)
	if !slices.EqualFunc(d.listing(), open, func(a, b store.Request) bool {
		return a.Header == b.Header && a.Accepted.Equal(b.Accepted) && slices.Equal(a.Codes, b.Codes)
	}) {
		t.Error("the listing is not the open requests, oldest first")
	}
}

func TestAListingGoesOnPageByPageFromAStretchThatFails(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1)
	var want []store.Request // the one at i is in the bundle of revision i+1
	for i := range 6 {
		want = append(want, store.Request{Codes: []byte{byte(i)}})
	}
	mux := http.NewServeMux()
	builtin.FollowCall.Handle(mux, func(_ context.Context, _ cluster.Identity, at *builtin.Cursor) (*builtin.Page, error) {
		page := &builtin.Page{Next: builtin.Cursor{Begun: true, Listing: at.Revision < 5, Revision: at.Revision + 1}}
		page.Change = store.Change{Reset: !at.Begun, Accepted: want[min(at.Revision, 6):min(at.Revision+1, 6)]}
		for cut := at.Revision + 2; cut <= 6; cut++ {
			page.Cuts = append(page.Cuts, cut)
		}
		return page, nil
	})
	builtin.StretchCall.Handle(mux, func(_ context.Context, _ cluster.Identity, s *builtin.Stretch) (*builtin.Bundles, error) {
		if s.Until == 4 {
			return nil, errors.New("no such call")
		}
		return &builtin.Bundles{Reached: s.Until, Encoded: [][]byte{cluster.Marshal(map[string]any{"Requests": want[s.After:s.Until]})}}, nil
	})
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go must(d.config("store-1").Credentials()).Serve(d.ctx, l, mux)
	gateway := d.config("gateway-1")
	gateway.Stores[0].Addr = l.Addr().String()
	d.client = builtin.NewClient(gateway, must(gateway.Credentials()))
	if got := d.listing(); !reflect.DeepEqual(got, want) {
		t.Errorf("listed %v", got)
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

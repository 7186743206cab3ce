package node_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

// writeFirstFormat gives a lone, stopped store open records as the first format had them.
func (d *drill) writeFirstFormat(requests []store.Request) {
	defer storetest.NoForks()()
	config := d.config(d.nodes[0].Name)
	s := must(must(replica.OpenDisk(config, func() []cluster.Peer { return config.Stores }, slog.New(slog.DiscardHandler))).Start())
	defer s.Stop()
	eventually(d.t, "etcd leads", s.Leads)
	for _, r := range requests {
		k := r.Header.Key
		must(s.Put(d.ctx, fmt.Sprintf("work/open/%d/%s/%s", len(k.Tenant), k.Tenant, k.ID), string(cluster.Marshal(r))))
	}
}

func TestRequestsOfTheFirstFormatAreKept(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	// The first was decided, and not yet pruned. The others take several bundles.
	requests := []store.Request{request("decided", d.version)}
	must(d.client.Accept(d.ctx, requests[0], d.version))
	must(d.client.Finish(d.ctx, results("proof", requests[0])))
	for i := range store.MaxGroup + 20 {
		r := request(i, d.version)
		if i < 12 {
			r.Codes = make([]byte, store.MaxCodes)
		}
		requests = append(requests, r)
	}
	d.stop(0)
	d.writeFirstFormat(requests)

	for range 2 {
		d.start(0)
		d.awaitRedundant()
		if !slices.EqualFunc(d.listing(), requests[1:], func(a, b store.Request) bool {
			return a.Header == b.Header && slices.Equal(a.Codes, b.Codes) && a.Accepted.Equal(b.Accepted)
		}) {
			t.Fatal("the open requests are not those that were accepted")
		}
		for i, state := range []store.State{store.Decided, store.Open} {
			rival := requests[i]
			rival.Header.Fingerprint[0]++
			if status := must(d.client.Accept(d.ctx, rival, d.version)); status.State != state || status.Header != requests[i].Header {
				t.Errorf("a rival of %s got %+v", rival.Header.Key.ID, status)
			}
		}
		d.kill(0)
	}
}

// These are the calls by which a store of the first format came to vote.
func TestAStoreOfTheFirstFormatIsNotLetIn(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	credentials := must(d.config(d.nodes[1].Name).Credentials())
	defer credentials.Close()
	peer := credentials.Stores()[0]
	for _, path := range []string{"/peer/report", "/peer/round", "/peer/seed"} {
		response := must(credentials.Client(peer).Post("https://"+peer.Addr+path, "application/cbor", strings.NewReader("")))
		if response.Body.Close(); response.StatusCode != http.StatusNotFound {
			t.Errorf("%s answers %s", path, response.Status)
		}
	}
}

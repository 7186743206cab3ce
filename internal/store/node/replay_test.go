package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

// etcd tells its watchers of a write before a read can see it. A follower who comes in
// between must not take the new bundle for one that has been pruned, and pass it by.
func TestABundleThatCannotYetBeReadIsNotSkipped(t *testing.T) {
	// Not in parallel: see storetest.NoForks, which this package may not import.
	n, s := bareNode(t)
	held, release := holdBundles(t, s)
	var at builtin.Cursor
	var heard []store.Request
	follow := func(ctx context.Context) {
		if page, err := n.follow(ctx, at); err == nil {
			at, heard = page.Next, append(heard, page.Change.Accepted...)
		}
	}
	for !at.Begun {
		follow(t.Context())
	}
	for i := range 8 {
		r := &store.Request{Header: store.Header{Key: store.Key{Tenant: "insurer-01", ID: fmt.Sprint("claim-", i)}}}
		var writing sync.WaitGroup
		// Its answer may time out on a slow machine. The follower's cursor is what is waited for.
		writing.Go(func() {
			s.Put(t.Context(), bundlePrefix+r.Header.Key.ID, encode(bundle[*store.Request]{Requests: []*store.Request{r}}))
		})
		revision := <-held
		meanwhile, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		follow(meanwhile)
		cancel()
		release <- struct{}{}
		writing.Wait()
		for at.Revision < revision {
			follow(t.Context())
		}
		if len(heard) != i+1 || heard[i].Header != r.Header {
			t.Fatalf("the follower is past request %d, and has heard of %d", i, len(heard))
		}
	}
}

// A deposed leader's thinning may land after its successor's, and bring decided records back
// before the view has heard. Listed, they would never be reported decided.
func TestAStretchHasNoRecordThatALateThinningBroughtBack(t *testing.T) {
	n, s := bareNode(t)
	v, name := n.view.Load(), bundlePrefix+"thinned"
	decided, open := store.Key{ID: "decided"}, store.Key{ID: "open"}
	put := func(keys ...store.Key) {
		var content bundle[store.Request]
		for _, key := range keys {
			content.Requests = append(content.Requests, store.Request{Header: store.Header{Key: key}})
		}
		for {
			if reply, err := s.Put(t.Context(), name, encode(content)); err == nil && v.await(t.Context(), reply.Header.Revision) == nil {
				return
			}
		}
	}
	put(decided, open)
	v.change(func() { v.set.Decide([]store.Key{decided}) })
	put(open)
	listed := v.after(0)
	put(decided, open)

	var content bundle[store.Request]
	data, err := v.encodeOpen(t.Context(), s, listed[0])
	if err != nil || cluster.Unmarshal(data, &content) != nil || len(content.Requests) != 1 || content.Requests[0].Header.Key != open {
		t.Errorf("got %+v, %v", content.Requests, err)
	}
}

// holdBundles stops each write of a bundle after etcd's watchers have been told of it, and
// sends its revision. They are told in no fixed order, so it takes the last of many to wait.
func holdBundles(t *testing.T, s *replica.Server) (<-chan int64, chan<- struct{}) {
	const watchers = 64
	held, release, told := make(chan int64), make(chan struct{}), 0
	stream := s.Local().NewWatchStream()
	t.Cleanup(stream.Close)
	for id := range mvcc.WatchID(watchers) {
		_, err := stream.Watch(t.Context(), id+1, []byte{0}, []byte{0xff}, 0, func(e *mvccpb.Event) (drop bool) {
			if strings.HasPrefix(string(e.Kv.Key), bundlePrefix) {
				if told++; told%watchers == 0 {
					held <- e.Kv.ModRevision
					<-release
				}
			}
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return held, release
}

// bareNode is a lone store with only its etcd and its view.
func bareNode(t *testing.T) (*node, *replica.Server) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	_, err := cluster.Init(dir, cluster.Plan{Stores: 1, Gateways: 1, Deadline: time.Minute})
	check(err)
	config, err := cluster.LoadConfig(filepath.Join(dir, "store-1", "node.json"))
	check(err)
	n := &node{log: slog.New(slog.NewTextHandler(t.Output(), nil))}
	disk, err := replica.OpenDisk(config, 1, func() []cluster.Peer { return config.Stores }, n.log)
	check(err)
	s, err := disk.Start()
	check(err)
	v := newView(&keeper{n: n})
	n.view.Store(v)
	n.settled.Store(s)
	var replaying sync.WaitGroup
	replaying.Go(func() { v.replay(t.Context(), s) })
	t.Cleanup(func() { replaying.Wait(); s.Stop() })
	for !s.Led() {
		time.Sleep(10 * time.Millisecond)
	}
	return n, s
}

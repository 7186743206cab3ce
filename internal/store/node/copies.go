package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

// The calls by which stores copy segments and chunks to each other.
var (
	stageCall = cluster.Method[staging, builtin.None]{Path: "/peer/stage", Callers: storesOnly, MaxRequest: store.MaxSegment + 1<<10}
	holdCall  = cluster.Method[[]store.Digest, builtin.None]{Path: "/peer/hold", Callers: storesOnly}
	fetchCall = cluster.Method[archive.Item, []byte]{Path: "/peer/fetch", Callers: storesOnly, MaxReply: store.MaxSegment + 1<<10}

	storesOnly = []cluster.Role{cluster.Store}
)

// staging is a segment or, with Number zero, a chunk.
type staging struct {
	Number uint64
	Data   []byte
}

func (n *node) stage(_ context.Context, s staging) (builtin.None, error) {
	return builtin.None{}, n.archive.Stage(s.Number, s.Data)
}

// hold returns once this store has sound copies of the chunks.
func (n *node) hold(ctx context.Context, chunks []store.Digest) (builtin.None, error) {
	for _, hash := range chunks {
		if _, err := n.archive.Get(archive.Item{Hash: hash}); err != nil {
			if err := n.restore(ctx, archive.Item{Hash: hash}); err != nil {
				return builtin.None{}, err
			}
		}
	}
	return builtin.None{}, nil
}

func (n *node) fetch(_ context.Context, item archive.Item) ([]byte, error) {
	return n.archive.Get(item)
}

// replicate makes a call on every store, and returns once a majority have done it.
//
// A copy may be lost before the write that refers to it is committed, and its
// store be back, and reported redundant, having seen no such write. So read the
// epoch first, and make the write on condition sameEpoch: a store changes the epoch
// before it asks what it should hold.
func replicate[Request any](ctx context.Context, n *node, m cluster.Method[Request, builtin.None], local func(context.Context, Request) (builtin.None, error), request Request) error {
	done := make(chan error, n.count)
	for i, peer := range n.credentials.Stores() {
		go func() {
			// The slower stores are left to finish, or they would have to fetch it again.
			ctx, cancel := context.WithTimeout(n.life, callLimit)
			defer cancel()
			var err error
			if i == n.self {
				_, err = local(ctx, request)
			} else {
				_, err = m.Call(ctx, n.peers(), peer, &request)
			}
			done <- err
		}()
	}
	var failures []error
	for copies := 0; copies < recovery.Majority(n.count); {
		select {
		case err := <-done:
			if err == nil {
				copies++
			} else if failures = append(failures, err); len(failures) > n.count-recovery.Majority(n.count) {
				return fmt.Errorf("too few stores took a copy: %v", errors.Join(failures...))
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func sameEpoch(read []*mvccpb.KeyValue) etcd.Cmp {
	var revision int64
	if len(read) > 0 {
		revision = read[0].ModRevision
	}
	return etcd.Compare(etcd.ModRevision(epochKey), "=", revision)
}

// restore puts another store's copy of a committed segment or a chunk in the archive.
func (n *node) restore(ctx context.Context, item archive.Item) error {
	data, err := n.fromPeers(ctx, item)
	if err != nil {
		return err
	}
	return n.archive.Put(item.Number, data)
}

// fromPeers asks the other stores in turn for an item, not waiting long for one
// that is silent. With no hash, it asks for the committed segment of that number.
func (n *node) fromPeers(ctx context.Context, item archive.Item) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	get := func(peer cluster.Peer) *[]byte {
		if item.Hash == (store.Digest{}) {
			data, _ := builtin.SegmentCall.Call(ctx, n.peers(), peer, &item.Number)
			return data
		}
		if data, err := fetchCall.Call(ctx, n.peers(), peer, &item); err == nil && sha256.Sum256(*data) == item.Hash {
			return data
		}
		return nil
	}
	peers := n.answering(int(item.Number))
	done := make(chan *[]byte, len(peers))
	for asked, failed := 0, 0; failed < len(peers); {
		if asked < len(peers) {
			go func(peer cluster.Peer) { done <- get(peer) }(peers[asked])
			asked++
		}
		select {
		case data := <-done:
			if data != nil {
				n.metrics.fetchedBytes.Add(float64(len(*data)))
				return *data, nil
			}
			failed++
		case <-time.After(time.Second):
		}
	}
	return nil, fmt.Errorf("no store that answers has item %d %x", item.Number, item.Hash)
}

// answering lists the other stores that answered the last survey, from a turn on.
func (n *node) answering(turn int) (peers []cluster.Peer) {
	reports, stores := n.reports.Load(), n.credentials.Stores()
	for i := range stores {
		if i = (i + turn) % n.count; i != n.self && (reports == nil || (*reports)[i] != nil) {
			peers = append(peers, stores[i])
		}
	}
	return peers
}

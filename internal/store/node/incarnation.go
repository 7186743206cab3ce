package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/sealed"
)

var (
	errUnconfirmed   = errors.New("since it started, this store has not heard that a majority are in its incarnation")
	errNoIncarnation = errors.New("this store is empty or has been restored, and is not yet in an incarnation")
	errLeftOut       = errors.New("the cluster has gone on without this store")
)

// loadIncarnation returns the record in a store's data folder: the zero Incarnation if there is no sound one.
func loadIncarnation(config *cluster.Config) (incarnation.Record, error) {
	if config.Cluster == "" {
		return incarnation.Record{}, errors.New("the store's configuration does not name its cluster")
	}
	record, err := incarnation.Load(config.Data)
	_, founding := os.Stat(filepath.Join(config.Data, cluster.FoundingMarker))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && founding == nil:
		record = incarnation.First(config.Cluster)
		return record, record.Save(config.Data)
	case missing || errors.Is(err, sealed.ErrDamaged):
		return incarnation.Record{Cluster: config.Cluster}, nil
	case err == nil && record.Cluster != config.Cluster:
		err = fmt.Errorf("%s holds the data of another cluster", config.Data)
	}
	return record, err
}

func (n *node) incarnation() incarnation.Record { return *n.current.Load() }

// peers is what to call the other stores with.
func (n *node) peers() cluster.Dialer {
	return incarnation.Dialer{Dialer: n.credentials, Current: n.incarnation}
}

// standing returns the store's incarnation, and an error unless that is the cluster's as far as the store
// knows. Until then its archive may hold outcomes that have been undone, so it gives no answer from it.
func (n *node) standing() (incarnation.Record, error) {
	record, reports := n.incarnation(), n.reports.Load()
	switch {
	case !record.Begun():
		return record, errNoIncarnation
	case reports == nil || !n.confirmed.Load():
		return record, errUnconfirmed
	case record.Counter < n.newestSeen.Load():
		return record, errLeftOut
	}
	// A survey may be older than this store's own record.
	if census := recovery.CensusOf(*reports); census.Split && census.Newest.Counter == record.Counter {
		return record, recovery.ErrSplit
	}
	return record, nil
}

// keepRecord writes the record of the incarnation again, if it has been damaged while the store ran.
func (n *node) keepRecord() {
	if !n.power.TryLock() {
		return
	}
	defer n.power.Unlock()
	record := n.incarnation()
	if _, err := incarnation.Load(n.config.Data); err != nil && record.Counter > 0 {
		n.log.Warn("writing the record of the incarnation again", "reason", err, "error", record.Save(n.config.Data))
	}
}

// enter moves the store into an incarnation, keeping its segments up to number keep, which must be on that
// incarnation's chain. Saving the record is the step that counts. It needs n.power, with etcd off.
func (n *node) enter(record incarnation.Record, keep uint64) error {
	name := fmt.Sprintf("%s-before-incarnation-%d", time.Now().UTC().Format("20060102T150405.000Z"), record.Counter)
	aside := filepath.Join(n.config.Data, "set-aside", name)
	moved, err := n.keeper.rewind(keep, aside, func() error {
		err := record.Save(n.config.Data)
		if err == nil {
			n.current.Store(&record)
		}
		return err
	})
	if moved > 0 {
		n.log.Warn("set aside segments that the cluster went on without", "segments", moved, "folder", aside)
	}
	if err != nil {
		return err
	}
	n.newestSeen.Store(record.Counter)
	n.confirmed.Store(true)
	n.hasLog.Store(false)
	n.log.Info("entered an incarnation", "counter", record.Counter, "start", record.Start.Number)
	return n.disk.Enter(record.ID())
}

// A findRequest asks which segment has a number, on the chain that leads to a head.
type findRequest struct {
	Chain  store.Head
	Number uint64
}

// findCall needs no common incarnation, since a head stands for its whole chain.
var findCall = cluster.Method[findRequest, store.Head]{Path: "/peer/find", Callers: storesOnly}

func (n *node) find(_ context.Context, r findRequest) (store.Head, error) {
	if head, err := n.archive.Find(r.Chain.Number); err != nil || head != r.Chain {
		return store.Head{}, fmt.Errorf("%s does not have segment %d yet", n.config.Name, r.Chain.Number)
	}
	return n.archive.Find(r.Number)
}

// onChain returns how many of this store's segments are on the chain that leads to a peer's head.
func (n *node) onChain(ctx context.Context, peer cluster.Peer, chain store.Head) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	head, _ := n.archive.Head()
	var failure error
	count := sort.Search(int(min(head.Number, chain.Number)), func(i int) bool {
		number := uint64(i + 1)
		own, err := n.archive.Find(number)
		theirs, peerErr := findCall.Call(ctx, n.peers(), peer, &findRequest{chain, number})
		failure = errors.Join(failure, err, peerErr)
		return failure != nil || own != *theirs
	})
	return uint64(count), failure
}

// adopt moves the store into the incarnation of a donor that has a quorum, unless it is there.
func (n *node) adopt(ctx context.Context, donor cluster.Peer, theirs committed) error {
	if n.incarnation().Incarnation == theirs.Incarnation.Incarnation {
		return nil
	}
	n.power.Lock()
	defer n.power.Unlock()
	own := n.incarnation()
	if own.Cluster != theirs.Incarnation.Cluster || own.Begun() && own.Counter >= theirs.Incarnation.Counter {
		return fmt.Errorf("%s is in incarnation %s, and this store in %s", donor.Name, theirs.Incarnation.Stamp(), own.Stamp())
	}
	keep, err := n.onChain(ctx, donor, theirs.Head)
	if err != nil {
		return err
	}
	n.turnOff()
	n.claim()
	return n.enter(theirs.Incarnation, keep)
}

// randomValue returns the Value of a new incarnation.
func randomValue() uint64 { return rand.Uint64() | 1 }

// The operator's folder remembers the highest counter that has been used. The stores that take part in a
// go-on or a restore may all have forgotten it, and one that was left out must still know itself to be older.

func counterPath(admin *cluster.Config) string {
	return filepath.Join(filepath.Dir(admin.Cert), "incarnations")
}

func lastCounter(admin *cluster.Config) (counter uint64) {
	if admin != nil {
		sealed.Load(counterPath(admin), &counter) // without it, the stores' own counters must do
	}
	return counter
}

func noteCounter(admin *cluster.Config, counter uint64) error {
	if admin == nil || counter <= lastCounter(admin) {
		return nil
	}
	return sealed.Save(counterPath(admin), counter)
}

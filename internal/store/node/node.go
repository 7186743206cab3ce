// Package node is the store role: one member of etcd, one archive, and the calls
// of package store answered from the two.
//
// It promises never to give a wrong answer from an old, empty or damaged disk, and
// to return to full redundancy by itself. It imports packages store, archive,
// openset, recovery, replica and cluster.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

type node struct {
	config      *cluster.Config
	credentials *cluster.Credentials
	log         *slog.Logger
	self, count int // this store's place among the stores, and their number
	metrics     *metrics
	// life ends when the store stops. Work that outlasts its call belongs to it.
	life context.Context
	fail func(error) // stops the store

	// current is the store's incarnation, and newestSeen the highest counter that a peer has reported since.
	current    atomic.Pointer[incarnation.Record]
	newestSeen atomic.Uint64
	confirmed  atomic.Bool // it has entered that incarnation, or seen a majority in it, since it started

	archive *archive.Archive
	keeper  *keeper

	// power is held to turn etcd on or off, and to use gate or disk.
	power sync.Mutex
	gate  recovery.Gate
	disk  *replica.Disk
	// etcd is nil while it is off. It becomes settled once it may answer calls.
	etcd, settled atomic.Pointer[replica.Server]
	view          atomic.Pointer[view] // of the settled etcd, and empty while there is none
	agreement     agreement            // on the state of the running etcd
	duties        sync.WaitGroup       // the goroutine that attends to etcd

	hasLog, joining, full, diverged atomic.Bool
	frozenAt                        atomic.Pointer[time.Time]
	reports                         atomic.Pointer[[]*recovery.Report]
	detail                          atomic.Value // a string: why the store is not voting

	// These bound the transactions of accept and of finish that are in flight.
	recording, finishing chan struct{}
}

// Run runs a store until ctx ends, and then returns nil.
func Run(ctx context.Context, config *cluster.Config, log *slog.Logger) error {
	n := &node{config: config, log: log, count: len(config.Stores), recording: make(chan struct{}, 4), finishing: make(chan struct{}, 1)}
	n.self = slices.IndexFunc(config.Stores, func(p cluster.Peer) bool { return p.Name == config.Name })
	if n.self < 0 || n.count > recovery.MaxStores {
		return fmt.Errorf("%s must be one of at most %d stores", config.Name, recovery.MaxStores)
	}
	var err error
	if n.credentials, err = config.Credentials(); err != nil {
		return err
	}
	defer n.credentials.Close()
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	keepBallast(config.Data)
	lock, err := cluster.LockFolder(config.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	record, err := loadIncarnation(config)
	if err != nil {
		return err
	}
	n.current.Store(&record)
	if n.disk, err = replica.OpenDisk(config, record.ID(), n.credentials.Stores, log); err != nil {
		return err
	}
	if n.archive, err = archive.Open(filepath.Join(config.Data, archiveFolder), log); err != nil {
		return err
	}
	defer n.archive.Close()
	n.keeper, n.metrics = newKeeper(n), newMetrics(n)
	n.view.Store(newView(n.keeper))
	n.credentials.OnReplace = n.shutOut
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n.fail = fail
	if n.count == 1 && record.Counter == 0 && n.disk.Exists() {
		return errors.New("the only store's record of its incarnation is damaged or missing, so restore a backup")
	}
	if _, _, err := n.readLog(); err != nil {
		return err
	}
	n.measureDisk()
	head, _ := n.archive.Head()
	log.Info("store started, with etcd off", "incarnation", record.Counter, "has_log", n.hasLog.Load(), "segments", head.Number)

	// The port outlives ctx, since handing over the lead needs it.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	n.life = life
	n.frozenAt.Store(new(time.Time))
	var wg sync.WaitGroup
	wg.Go(func() { fail(n.credentials.Serve(life, listener, n.routes())) })
	wg.Go(func() {
		if err := cluster.ServeMetrics(life, config.MetricsListen, n.metrics.registry); err != nil {
			fail(err)
		}
	})
	wg.Go(func() { cluster.NewClock(config, n.credentials, log).Run(life) }) // only to report a wrong one
	wg.Go(func() { n.keeper.run(life) })
	wg.Go(func() { n.keeper.scrub(life) })
	wg.Go(func() { fail(n.watchDisk(ctx, lock)) })
	n.supervise(ctx)

	if s := n.etcd.Load(); s != nil {
		s.HandOver()
	}
	end()
	n.power.Lock()
	n.turnOff()
	n.power.Unlock()
	wg.Wait()
	log.Info("store stopped")
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

const archiveFolder = "archive"

func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	route(mux, n, builtin.AcceptCall, n.accept)
	route(mux, n, builtin.ReadCall, n.read)
	route(mux, n, builtin.ArchivedCall, n.archived)
	route(mux, n, builtin.FollowCall, n.follow)
	route(mux, n, builtin.StretchCall, n.stretch)
	route(mux, n, builtin.BatchCall, n.updateBatch)
	route(mux, n, builtin.FinishCall, n.finish)
	route(mux, n, builtin.HeadCall, n.head)
	route(mux, n, builtin.SegmentCall, n.segment)
	route(mux, n, builtin.PutChunkCall, n.putChunk)
	route(mux, n, builtin.LinkPartCall, n.linkPart)
	route(mux, n, builtin.ListPartCall, n.listPart)
	route(mux, n, builtin.GetChunkCall, n.getChunk)
	route(mux, n, builtin.NoteCall, n.note)
	route(mux, n, builtin.CatalogCall, n.catalog)
	route(mux, n, builtin.TokensCall, n.tokens)
	route(mux, n, builtin.ElectCall, n.elect)
	route(mux, n, digestCall, n.digest)
	route(mux, n, stageCall, n.stage)
	route(mux, n, holdCall, n.hold)
	route(mux, n, fetchCall, n.fetch)
	mux.HandleFunc("POST "+seedPath, n.serveSeed)

	// These are how a store finds out its incarnation, so they are answered in any.
	open, guarded := http.NewServeMux(), incarnation.Guard(mux, n.standing)
	route(open, n, builtin.HealthCall, n.health)
	route(open, n, reportCall, n.report)
	route(open, n, roundCall, n.takePart)
	route(open, n, inventoryCall, n.inventory)
	route(open, n, findCall, n.find)
	open.Handle("/store/", guarded)
	open.Handle("/peer/", guarded)
	// etcd keeps incarnations apart by itself.
	open.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { n.etcd.Load().ServeHTTP(w, r) })
	return open
}

// callLimit bounds a call whose caller has gone without a word.
const callLimit = time.Minute

func route[Request, Reply any](mux *http.ServeMux, n *node, m cluster.Method[Request, Reply], h func(context.Context, Request) (Reply, error)) {
	seconds, failures := n.metrics.seconds.WithLabelValues(m.Path), n.metrics.failures.WithLabelValues(m.Path)
	m.Handle(mux, func(ctx context.Context, _ cluster.Identity, request *Request) (*Reply, error) {
		if n.diverged.Load() {
			return nil, errDiverged
		}
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		start := time.Now()
		reply, err := h(ctx, *request)
		seconds.Observe(time.Since(start).Seconds())
		if err != nil {
			failures.Inc()
		}
		return &reply, err
	})
}

// withQuorum runs f if this store may answer and knows of a leader. It is up to f
// to prove the quorum, by a transaction.
func withQuorum[T any](ctx context.Context, n *node, f func(context.Context, *replica.Server) (T, error)) (none T, _ error) {
	s := n.settled.Load()
	ctx, leave, err := s.Enter(ctx)
	if err != nil {
		return none, err
	}
	defer leave()
	ctx, cancel, err := s.WhileLed(ctx)
	if err != nil {
		return none, err
	}
	defer cancel()
	result, err := f(ctx, s)
	if damage := s.Damage(); damage != nil {
		return none, damage
	}
	return result, err
}

// watchDisk keeps n.full up to date, and fails if the data folder is taken from
// under the running store, which would otherwise go on voting with deleted files.
func (n *node) watchDisk(ctx context.Context, lock *os.File) error {
	locked, err := lock.Stat()
	if err != nil {
		return err
	}
	for cluster.Sleep(ctx, 100*time.Millisecond) {
		if now, err := os.Stat(lock.Name()); err != nil || !os.SameFile(locked, now) {
			return fmt.Errorf("%s was removed or replaced while the store ran", n.config.Data)
		}
		keepBallast(n.config.Data)
		n.keepRecord()
		n.measureDisk()
	}
	return nil
}

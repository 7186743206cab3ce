// Package server is the store role. It puts the parts of a built-in store together, and answers the calls
// of package builtin from the replicated state and the archive.
//
// It promises never to give a wrong answer from an old, empty or damaged disk, and to return to full
// redundancy by itself. docs/design/storage.md has the design. It imports the other packages below builtin.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/starvation"
	"github.com/sliceproof/sliceproof/internal/base/turns"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/diskspace"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/chain"
)

const (
	// HeapLimit is for the Go runtime, whose heap has Pebble's caches too. It keeps a store under 2 GiB.
	HeapLimit = 1536 << 20
	// maxOpenBytes bounds the open requests, all of which the scheduler holds in memory.
	maxOpenBytes = 1 << 30
)

// A server has no state of its own but the limits on its calls.
type server struct {
	name    string
	log     *slog.Logger
	metrics *metrics

	space   *diskspace.Watch
	peers   *peers.Set
	archive *archive.Archive
	syncer  *copies.Syncer
	member  *member.Member

	// accepting bounds the bytes of requests that this store has proposed.
	accepting  *turns.Tokens
	spotChecks *semaphore.Weighted
	// finishing has the segments that this store is storing.
	finishing chain.Chain
	synced    lastSync

	// These make up the builtin.Roll.
	present sync.Map
	guarded atomic.Bool
}

// Run runs a store until ctx ends. It then hands over the lead, if it has that, and returns nil.
func Run(ctx context.Context, config *cluster.Config, log *slog.Logger) error {
	return daemon.Run(ctx, config, log, func(ctx context.Context, n *daemon.Node) error { return run(ctx, n, log) })
}

func run(ctx context.Context, n *daemon.Node, log *slog.Logger) error {
	var meter starvation.Meter
	starved := func() bool { return meter.Starved(time.Now()) }
	// A store that has been cut off has its state again long before its archive, and would meanwhile keep its callers waiting too.
	var opened atomic.Pointer[copies.Syncer]
	n.Credentials.TellIfStarved(func() bool { return starved() || opened.Load() != nil && opened.Load().FarBehind() })
	n.Go(func(life context.Context) {
		meter.Watch(life, nil, func() { log.Warn("this store is short of processor time") })
	})

	var routes atomic.Pointer[http.Handler]
	serve := func(h http.Handler) {
		if routes.Swap(&h) == nil {
			n.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*routes.Load()).ServeHTTP(w, r) }))
		}
	}
	explain := func(err error) error {
		if durable.Faulty(err) {
			serve(unopened(n.Config.Name, err))
		}
		return err
	}

	lock, err := daemon.Outwait(ctx, log, func() (*flock.Flock, error) {
		diskspace.NewWatch(n.Config.Data) // which may free the room that even the lock needs
		lock, err := awaitLock(ctx, n.Config.Data, log)
		return lock, explain(err)
	})
	if lock == nil {
		return err
	}
	defer lock.Close()
	s, err := daemon.Outwait(ctx, log, func() (*server, error) {
		s, err := open(n, starved, log)
		return s, explain(err)
	})
	if s == nil {
		return err
	}
	defer log.Info("store stopped")
	defer s.archive.Close()
	defer n.End()

	opened.Store(s.syncer)
	s.metrics = newMetrics(s, n.Registry)
	serve(s.routes())
	n.ServeProbes(func() bool { return s.member.Ready(ctx) })
	n.Go(wallclock.New(n.Config, n.Credentials, log).Run) // only to report a wrong one
	n.Go(func(context.Context) { s.returnRestrictions(ctx, n.Config.Data) })
	n.Go(func(life context.Context) { s.followRoster(life, n.Credentials) })
	n.Go(func(context.Context) { s.syncer.Run() })
	n.Go(func(context.Context) { s.dropDeadBatches(ctx) })
	n.Go(func(context.Context) { s.sweepPieces(ctx) })
	n.Go(func(context.Context) { s.sweepWeights(ctx) })
	n.Go(func(context.Context) { n.Fail(s.watchFolder(ctx, lock)) })
	n.Fail(s.member.Run(ctx))
	return nil
}

// awaitLock waits out an fsck or a restore. It returns no lock, and no error, if ctx ends first.
func awaitLock(ctx context.Context, data string, log *slog.Logger) (*flock.Flock, error) {
	for first := true; ctx.Err() == nil; first = false {
		lock, err := durable.LockFolder(data)
		if !errors.Is(err, durable.ErrLocked) {
			return lock, err
		}
		if first {
			log.Warn("waiting to start", "reason", err)
		}
		process.Sleep(ctx, 100*time.Millisecond)
	}
	return nil, nil
}

// open reads the data folder. The caller must close the archive.
func open(n *daemon.Node, starved func() bool, log *slog.Logger) (_ *server, err error) {
	config := n.Config
	if err := voter.CheckNoSealFile(config.Data); err != nil {
		return nil, err
	}
	s := &server{
		name: config.Name, log: log, space: diskspace.NewWatch(config.Data),
		accepting: turns.NewTokens(acceptingBytes, inLineAcceptingBytes), spotChecks: semaphore.NewWeighted(16),
	}
	if s.peers, err = peers.Open(config, n.Credentials); err != nil {
		return nil, err
	}
	if err := PurgeState(config, log); err != nil {
		return nil, err
	}
	disk, err := voter.OpenDisk(config, s.peers.Incarnation().ID(), s.space.Size(), log)
	if err != nil {
		return nil, err
	}
	tier, err := cold.Open(config)
	if err != nil {
		return nil, err
	}
	if tier != nil { // A store that a restore has left out would give the shared packs the form of the history that was undone.
		tier.MayWrite, tier.Incarnation = s.peers.ConfirmOwn, func() uint64 { return s.peers.Incarnation().ID() }
	}
	if s.archive, err = archive.Open(filepath.Join(config.Data, archive.Folder), tier, log); err != nil {
		return nil, err
	}
	s.archive.Only = s.peers.Count == 1
	s.syncer = copies.New(n.Life, s.archive, s.peers, log)
	s.member, err = member.New(member.Config{
		Disk: disk, Syncer: s.syncer, Peers: s.peers, Log: log, Full: s.full, Starved: starved,
		Started: func(how string) { s.metrics.recoveries.WithLabelValues(how).Inc() },
	})
	if err != nil {
		return nil, errors.Join(err, s.archive.Close())
	}
	head, _ := s.archive.Head()
	log.Info("store started, and not yet voting", "incarnation", s.peers.Incarnation().Counter, "segments", head.Number)
	return s, nil
}

// watchFolder keeps the measure of the disk up to date, and fails if the data folder is taken from
// under the running store, which would otherwise go on voting with deleted files.
func (s *server) watchFolder(ctx context.Context, lock *flock.Flock) error {
	locked, err := daemon.Outwait(ctx, s.log, func() (*os.FileInfo, error) {
		info, err := lock.Stat()
		return &info, err
	})
	if err != nil || locked == nil {
		return err
	}
	lastDamage := ""
	for wasFull := false; process.Sleep(ctx, 100*time.Millisecond); {
		if now, err := os.Stat(lock.Path()); !durable.Faulty(err) && (err != nil || !os.SameFile(*locked, now)) {
			return fmt.Errorf("%s was removed or replaced while the store ran", filepath.Dir(lock.Path()))
		}
		s.space.Measure()
		if full := s.full(); full != wasFull {
			wasFull = full
			s.log.Warn("room for new work has changed", "full", full, "free_bytes", s.space.Free())
		}
		if damage := s.peers.RepairRecord(); damage == nil {
			lastDamage = ""
		} else if first, _, _ := strings.Cut(damage.Error(), "\n"); first != lastDamage {
			lastDamage = first
			s.log.Warn("writing the record of the incarnation again", "reason", damage)
		}
	}
	return nil
}

// full reports whether this store has no room for new work.
func (s *server) full() bool { return s.space.Full() || s.meta().OpenBytes > maxOpenBytes }

// roomForWork reports whether a majority could take another segment. A store that
// is silent is given the benefit of the doubt, unless this one is full too.
func (s *server) roomForWork() bool {
	if s.meta().OpenBytes > maxOpenBytes {
		return false
	}
	reports, withRoom := s.peers.Reports(), 0
	for i := range s.peers.Count {
		if reports == nil || reports[i] == nil {
			if !s.space.Full() {
				withRoom++
			}
		} else if !reports[i].Full {
			withRoom++
		}
	}
	return withRoom >= s.peers.Majority()
}

// checkRoom returns store.ErrFull only with a quorum, since no client asks again after that. A full store that is cut off can't speak for the others.
func (s *server) checkRoom(ctx context.Context) error {
	if s.roomForWork() {
		return nil
	}
	_, err := s.head(ctx, 0)
	return cmp.Or[error](err, store.ErrFull)
}

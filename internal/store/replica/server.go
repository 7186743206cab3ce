package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// MaxTxnOps bounds the operations in one transaction.
const MaxTxnOps = 1024

var (
	ErrOff      = errors.New("this store's etcd is off")
	ErrNoLeader = errors.New("this store knows of no leader")
)

// A Server is a running member. It has no client port: the store that it is in
// is its only client. Use its methods, other than Stop, only while it is entered.
type Server struct {
	clientv3.KV
	etcd  *etcdserver.EtcdServer
	peers http.Handler
	disk  *Disk

	guard  atomic.Pointer[guard]
	damage atomic.Pointer[error]

	stopping context.Context
	stop     context.CancelFunc
	users    sync.RWMutex
}

// Start runs etcd on the disk's files.
func (d *Disk) Start() (*Server, error) {
	if err := d.prepareToStart(); err != nil {
		return nil, err
	}
	var names []string
	for _, peer := range d.stores() {
		names = append(names, peer.Name)
	}
	urls, err := types.NewURLs(member(d.config.Self()).PeerURLs)
	if err != nil {
		return nil, err
	}
	s := &Server{disk: d}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.etcd, err = etcdserver.NewServer(config.ServerConfig{
		Name:        d.config.Name,
		DataDir:     d.dir,
		PeerURLs:    urls,
		PeerTLSInfo: transport.TLSInfo{CertFile: d.config.Cert, KeyFile: d.config.Key, TrustedCAFile: d.config.CA, AllowedCNs: names},

		// A dead leader is replaced in one to two seconds.
		TickMs:        100,
		ElectionTicks: 10,
		PreVote:       true,

		// The log that is kept in memory, and on disk, for followers that lag.
		SnapshotCatchUpEntries: 500,
		SnapshotCount:          1000,
		MaxSnapFiles:           2,
		MaxWALFiles:            3,

		MaxTxnOps:            MaxTxnOps,
		MaxRequestBytes:      10 << 20,
		QuotaBackendBytes:    -1,                     // the store refuses new work instead, which lets old work finish
		BackendBatchInterval: 500 * time.Millisecond, // the log is what is durable
		BackendFreelistType:  bbolt.FreelistMapType,

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		MaxLearners:                 1,
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(d.config.Name, d.log),
		Logger:                      s.logger(),
	})
	if err != nil {
		return nil, err
	}
	if err := s.guardDatabase(); err != nil {
		s.MarkDamaged(err)
	}
	s.etcd.Start()
	s.KV = clientv3.NewKVFromKVClient(adapter.KvServerToKvClient(checkedKV{v3rpc.NewKVServer(s.etcd), s}), nil)
	s.peers = etcdhttp.NewPeerHandler(d.log, s.etcd)
	return s, nil
}

// logger returns a logger that also guards each database that the leader sends. etcd offers no
// other hook between its taking a snapshot and its applying the next entry.
func (s *Server) logger() *zap.Logger {
	hook := zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), zap.InfoLevel)
	return zap.New(zapcore.NewTee(s.disk.log.Core(), zapcore.RegisterHooks(hook, func(e zapcore.Entry) error {
		if e.Message != "restored cluster configuration" {
			return nil
		}
		err := s.guardDatabase()
		if err != nil {
			s.MarkDamaged(err)
		}
		return err
	})))
}

// Enter keeps etcd's files open until leave is called. The context that it returns
// ends when the server is asked to stop. A nil Server is one that is off.
func (s *Server) Enter(ctx context.Context) (_ context.Context, leave func(), _ error) {
	if s == nil || !s.users.TryRLock() {
		return nil, nil, ErrOff
	}
	if s.stopping.Err() != nil {
		s.users.RUnlock()
		return nil, nil, ErrOff
	}
	ctx, cancel := context.WithCancel(ctx)
	release := context.AfterFunc(s.stopping, cancel)
	return ctx, func() { release(); cancel(); s.users.RUnlock() }, nil
}

// WhileLed returns a context that ends when the leader changes. A proposal sent to
// a leader that died is never answered, and is better made again at once.
func (s *Server) WhileLed(ctx context.Context) (context.Context, context.CancelFunc, error) {
	changed := s.etcd.LeaderChangedNotify()
	if !s.Led() {
		return nil, nil, ErrNoLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel, nil
}

// Stop stops etcd once all who entered have left.
func (s *Server) Stop() {
	s.stop()
	s.users.Lock()
	defer s.users.Unlock()
	s.etcd.HardStop()
}

// HandOver spares the cluster an election, if this member leads it and is about to stop.
func (s *Server) HandOver() {
	done := make(chan error, 1)
	go func() { done <- s.etcd.TryTransferLeadershipOnShutdown() }()
	select {
	case <-done:
	case <-time.After(time.Second):
	}
}

// Led reports whether the member knows of a leader, and Leads whether it is the one.
func (s *Server) Led() bool   { return s.etcd.Lead() != 0 }
func (s *Server) Leads() bool { return s.etcd.Leader() == s.etcd.MemberID() }

// AwaitApplied waits until the member has applied what it now knows to be committed.
func (s *Server) AwaitApplied(ctx context.Context) error {
	select {
	case <-s.etcd.ApplyWaitCommit():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AwaitReadable waits until Local has a revision that a watcher has been told of. etcd
// tells them first, so for a moment a key that was just written reads as missing.
// It fails if the watcher's news may rest on damage.
func (s *Server) AwaitReadable(ctx context.Context, revision int64) error {
	for s.Local().Rev() < revision {
		if !cluster.Sleep(ctx, 200*time.Microsecond) {
			return ctx.Err()
		}
	}
	return s.Damage()
}

// Failed reports whether etcd is damaged, or has stopped of its own accord.
func (s *Server) Failed() bool {
	select {
	case <-s.etcd.StopNotify():
		return true
	default:
		return s.Damage() != nil
	}
}

// Local is this member's own copy of the keys: committed, but perhaps behind.
func (s *Server) Local() mvcc.WatchableKV { return checkedLocal{s.etcd.Watchable(), s} }

// Size returns the size of the database's file, and how much of it is in use.
func (s *Server) Size() (file, used int64) {
	be := s.etcd.Backend()
	return be.Size(), be.SizeInUse()
}

// Defragment shrinks the file to what is in use, and blocks the member meanwhile.
func (s *Server) Defragment() error { return s.etcd.Defragment() }

// CopyDatabase writes a consistent copy of all that the member has applied.
func (s *Server) CopyDatabase(w io.Writer) error {
	snapshot := s.etcd.Backend().Snapshot()
	_, err := snapshot.WriteTo(w)
	return errors.Join(err, snapshot.Close())
}

// Locate tells all members of a store's address, if it has changed.
func (s *Server) Locate(ctx context.Context, peer cluster.Peer) error {
	want := member(peer)
	if have := s.etcd.Cluster().Member(want.ID); have != nil && slices.Equal(have.PeerURLs, want.PeerURLs) {
		return nil
	}
	_, err := s.etcd.UpdateMember(ctx, *want)
	return err
}

// ServeHTTP answers the other members, on the store's own port. It need not be entered.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case cluster.Caller(r).Role != cluster.Store:
		http.Error(w, cluster.ErrForbidden.Message, http.StatusForbidden)
	case s == nil || s.stopping.Err() != nil:
		http.Error(w, ErrOff.Error(), http.StatusServiceUnavailable)
	case r.URL.Path == rafthttp.RaftSnapshotPrefix:
		if err := s.receiveSnapshot(w, r); err != nil {
			s.disk.log.Error(err.Error())
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	default:
		if r.URL.Path == rafthttp.ProbingPrefix {
			holdProbe(r.Context(), impatient{w})
		}
		s.peers.ServeHTTP(impatient{w}, r)
		http.NewResponseController(w).SetWriteDeadline(time.Time{})
	}
}

// holdProbe puts off the answer to a probe for a minute, with blanks that its JSON may begin with.
// Otherwise each member opens a TLS connection to each other every four seconds, and can't be told
// not to. Probes only feed warnings that newLogger drops: Raft notices the dead by its own messages.
func holdProbe(ctx context.Context, w impatient) {
	for range 15 {
		w.Write([]byte(" "))
		if w.Flush(); !cluster.Sleep(ctx, rafthttp.DefaultConnReadTimeout-time.Second) {
			return
		}
	}
}

// impatient limits each write, as etcd's own listener would. Without it a stream
// to a member that lost power would block, and the member's new stream behind it.
type impatient struct{ http.ResponseWriter }

func (w impatient) extend() *http.ResponseController {
	c := http.NewResponseController(w.ResponseWriter)
	c.SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout))
	return c
}

func (w impatient) Write(p []byte) (int, error) {
	w.extend()
	cluster.BytesSent.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func (w impatient) Flush() { w.extend().Flush() }

// newLogger passes etcd's errors to the store's log. Its warnings are mostly of
// peers that are down, which the store reports once.
func newLogger(log *slog.Logger) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(logWriter{log}), zap.ErrorLevel))
}

type logWriter struct{ log *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	w.log.Error("etcd: " + strings.TrimSpace(string(line)))
	return len(line), nil
}

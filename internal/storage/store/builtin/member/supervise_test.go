package member

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// serveRecoveries returns a member that answers surveys and recoveries, and calls beforeFreeze before each Freeze.
// The caller may run it.
func serveRecoveries(t *testing.T, config *cluster.Config, beforeFreeze func()) *Member {
	credentials, log := must(rpc.LoadCredentials(config)), slog.New(slog.DiscardHandler)
	others := must(peers.Open(config, credentials))
	a := must(archive.Open(filepath.Join(config.Data, archive.Folder), nil, log))
	m := must(New(Config{
		Disk:   must(voter.OpenDisk(config, others.Incarnation().ID(), 0, log)),
		Syncer: copies.New(t.Context(), a, others, log), Peers: others, Log: log,
		Full: func() bool { return false }, Starved: func() bool { return false }, Started: func(string) {},
	}))
	mux := http.NewServeMux()
	peers.ReportCall.Handle(mux, func(context.Context, pki.Identity, *builtin.None) (*recovery.Report, error) {
		return new(m.report()), nil
	})
	RecoveryCall.Handle(mux, func(ctx context.Context, _ pki.Identity, r *RecoveryRequest) (*RecoveryReply, error) {
		if r.Call.Verb == recovery.Freeze {
			beforeFreeze()
		}
		reply, err := m.TakePart(ctx, *r)
		return &reply, err
	})
	listener := must(net.Listen("tcp", config.Listen))
	var wg sync.WaitGroup
	wg.Go(m.Syncer.Run)
	wg.Go(func() { credentials.Serve(t.Context(), listener, mux) })
	t.Cleanup(func() {
		wg.Wait()
		a.Close()
		credentials.Close()
	})
	return m
}

func layOutThree(t *testing.T) (configs []*cluster.Config) {
	dir := t.TempDir()
	must(deploy.Init(dir, deploy.Plan{Stores: 3, Gateways: 1, Deadline: time.Minute}))
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		configs = append(configs, must(cluster.LoadConfig(filepath.Join(dir, name, "node.json"))))
	}
	return configs
}

// A store reads all of its state to answer Freeze, which may take any time. If the others then lost
// patience and coordinated too, their recoveries would spoil each other for ever.
func TestNobodySpoilsASlowRecovery(t *testing.T) {
	t.Parallel()
	var freezes atomic.Int32
	begun := make(chan struct{})
	slowAtFirst := func() {
		if freezes.Add(1) == 1 {
			close(begun)
			process.Sleep(t.Context(), 2*coordinatorStagger)
		}
	}
	var members []*Member
	for _, config := range layOutThree(t) {
		members = append(members, serveRecoveries(t, config, slowAtFirst))
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, m := range members {
		running.Go(func() { m.Run(t.Context()) })
		<-begun
	}
	for members[0].Voter() == nil && freezes.Load() <= 3 {
		time.Sleep(10 * time.Millisecond)
	}
	if n := freezes.Load(); n != 3 {
		t.Errorf("three stores were frozen %d times", n)
	}
}

// Behind a NAT, a store may reach all the others and not its own address. None of its recoveries can succeed,
// so they must not keep the others from coordinating.
func TestAStoreThatCannotReachItselfHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	configs := layOutThree(t)
	configs[0].Stores[0].Addr = "127.0.0.1:1"
	var members []*Member
	for _, config := range configs {
		members = append(members, serveRecoveries(t, config, func() {}))
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, m := range members {
		running.Go(func() { m.Run(t.Context()) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !slices.ContainsFunc(members, func(m *Member) bool { return m.Voter() != nil }) {
		if !process.Sleep(ctx, 10*time.Millisecond) {
			t.Fatal("no recovery has started any store")
		}
	}
}

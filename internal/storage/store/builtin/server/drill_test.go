package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/server"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// TestMain lets the test binary be a store, so that drills have real processes to kill.
func TestMain(m *testing.M) {
	path := os.Getenv("SLICEPROOF_TEST_STORE")
	if path == "" {
		os.Exit(m.Run())
	}
	go func() {
		io.Copy(io.Discard, os.Stdin) // ends when the test's process does
		os.Exit(2)
	}()
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	config := must(cluster.LoadConfig(path))
	if silence := os.Getenv("SLICEPROOF_TEST_SILENCE"); silence != "" {
		member.LongSilence = must(time.ParseDuration(silence))
	}
	if term := os.Getenv("SLICEPROOF_TEST_TERM"); term != "" {
		member.PromiseDuration = must(time.ParseDuration(term))
	}
	debug.SetMemoryLimit(server.HeapLimit)
	process.RelaxTimers()
	if dir := os.Getenv("SLICEPROOF_TEST_PROFILES"); dir != "" {
		check(pprof.StartCPUProfile(must(os.Create(filepath.Join(dir, config.Name+".pprof")))))
		defer pprof.StopCPUProfile()
	}
	if err := server.Run(ctx, config, log); err != nil {
		log.Error(err.Error())
		os.Exit(1)
	}
}

// A drill is a cluster of store processes, numbered from 0, to do harm to.
type drill struct {
	t       testing.TB
	ctx     context.Context
	dir     string
	nodes   []deploy.Node
	running []*exec.Cmd
	client  *builtin.Client
	version store.Version
	network *network // nil unless the stores were wired through one
	// smallDisks says that the drill may fill them.
	smallDisks bool
	// Unless they are empty, these are the stores' member.LongSilence and member.PromiseDuration.
	longSilence, promiseTerm string
}

// layOut starts nothing.
func layOut(t testing.TB, stores int) *drill { return layOutFrom(t, stores, nil) }

func layOutFrom(t testing.TB, stores int, old *deploy.Layout) *drill {
	defer storetest.NoForks()()
	d := &drill{t: t, ctx: testContext(t), dir: t.TempDir(), running: make([]*exec.Cmd, stores)}
	d.nodes = must(deploy.Init(d.dir, deploy.Plan{Stores: stores, Gateways: 1, Deadline: time.Minute, From: old})).Nodes[1 : 1+stores]
	for _, n := range d.nodes {
		storetest.SpareBallast(t, n.Data)
	}
	gateway := d.config("gateway-1")
	d.client = builtin.NewClient(gateway, must(rpc.LoadCredentials(gateway)))
	t.Cleanup(func() {
		d.kill(d.all()...)
		for _, n := range d.nodes {
			output, _ := os.ReadFile(n.LogPath())
			if _, race, found := strings.Cut(string(output), "WARNING: DATA RACE"); found { // a killed process has no exit code to say so
				t.Errorf("%s has a data race:%.8000s", n.Name, race)
			}
			if t.Failed() {
				t.Logf("%s:\n%s", n.Name, output[max(0, len(output)-8<<10):])
			}
		}
	})
	return d
}

// begin starts the stores, and activates a model.
func (d *drill) begin() *drill {
	d.start(d.all()...)
	d.awaitRedundant()
	d.version = activate(d.ctx, d.client, "v1")
	return d
}

func (d *drill) config(name string) *cluster.Config {
	return must(cluster.LoadConfig(filepath.Join(d.dir, name, "node.json")))
}

func (d *drill) edit(i int, change func(*cluster.Config)) {
	config := d.config(d.nodes[i].Name)
	change(config)
	check(os.WriteFile(d.nodes[i].Config, must(json.Marshal(config)), 0o600))
}

func (d *drill) all() (stores []int) {
	for i := range d.nodes {
		stores = append(stores, i)
	}
	return stores
}

func (d *drill) start(stores ...int) {
	for _, i := range stores {
		log := must(os.OpenFile(d.nodes[i].LogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
		cmd := exec.Command(must(os.Executable()))
		cmd.Env, cmd.Stderr = append(os.Environ(), "SLICEPROOF_TEST_STORE="+d.nodes[i].Config, "SLICEPROOF_TEST_SILENCE="+d.longSilence, "SLICEPROOF_TEST_TERM="+d.promiseTerm), log
		must(cmd.StdinPipe())
		check(storetest.Spawn(cmd))
		log.Close()
		d.running[i] = cmd
	}
}

func (d *drill) signal(sig syscall.Signal, stores ...int) {
	for _, i := range stores {
		if d.running[i] != nil {
			d.running[i].Process.Signal(sig)
		}
	}
}

// pause waits, where there is a /proc to ask, until the signal has been heeded: it goes
// to one thread, and the others run on until that one gets a core.
func (d *drill) pause(stores ...int) {
	d.signal(syscall.SIGSTOP, stores...)
	for _, i := range stores {
		eventually(d.t, "it has stopped", func() bool { return d.running[i] == nil || !runs(d.running[i].Process.Pid) })
	}
}

func runs(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && !strings.Contains(string(status), "\nState:\tT") && !strings.Contains(string(status), "\nState:\tZ")
}

func (d *drill) resume(stores ...int) { d.signal(syscall.SIGCONT, stores...) }
func (d *drill) kill(stores ...int)   { d.end(syscall.SIGKILL, stores) }

// stop requires a clean exit.
func (d *drill) stop(stores ...int) { d.end(syscall.SIGTERM, stores) }

func (d *drill) end(sig syscall.Signal, stores []int) {
	d.signal(sig, stores...)
	for _, i := range stores {
		if cmd := d.running[i]; cmd != nil {
			if err := cmd.Wait(); err != nil && sig == syscall.SIGTERM {
				d.t.Errorf("%s did not stop cleanly: %v", d.nodes[i].Name, err)
			}
			d.running[i] = nil
		}
	}
}

func (d *drill) wipe(stores ...int) {
	d.kill(stores...)
	for _, i := range stores {
		check(os.RemoveAll(d.nodes[i].Data))
	}
}

// backUp copies a store's disk as a snapshot of its volume would, and returns a
// function that kills the store and puts the copy back.
func (d *drill) backUp(i int) (restore func()) {
	image := filepath.Join(d.t.TempDir(), "image")
	d.pause(i)
	for os.CopyFS(image, os.DirFS(d.nodes[i].Data)) != nil { // the signal takes a moment
		check(os.RemoveAll(image))
	}
	d.resume(i)
	os.Remove(filepath.Join(image, "ballast")) // only to spare the test's disk
	return func() {
		d.wipe(i)
		check(os.CopyFS(d.nodes[i].Data, os.DirFS(image)))
	}
}

func (d *drill) fsck(i int, want archive.Inventory) *fsck.Findings {
	defer storetest.NoForks()()
	return must(admin.Fsck(d.ctx, d.nodes[i].Data, want))
}

func (d *drill) await(what string, done func(store.Health) bool) {
	d.t.Helper()
	eventually(d.t, what, func() bool { return done(d.client.Health(d.ctx)) })
}

func (d *drill) awaitRedundant() {
	d.t.Helper()
	d.await("the stores are redundant", func(h store.Health) bool { return h.Sound })
}

// expectWaiting requires that no store has a quorum, for several elections' time.
func (d *drill) expectWaiting() {
	d.t.Helper()
	for start := time.Now(); time.Since(start) < 6*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, s := range d.client.Health(d.ctx).Stores {
			if s.Quorum {
				d.t.Fatalf("%s has a quorum, when it should be waiting", s.Name)
			}
		}
	}
}

// metric returns one of a store's metrics, or -1.
func (d *drill) metric(i int, name string) float64 {
	value := -1.0
	if response, err := (&http.Client{Timeout: 5 * time.Second}).Get(d.nodes[i].Metrics); err == nil {
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
		fmt.Sscan(rest, &value)
	}
	return value
}

func (d *drill) leader() (leader int) {
	eventually(d.t, "there is a leader", func() bool {
		leader = (leader + 1) % len(d.nodes)
		return d.metric(leader, "sliceproof_store_is_leader") == 1
	})
	return leader
}

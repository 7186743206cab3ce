//go:build linux

package histories

// This file runs the cluster and the operator's commands.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

const firstRelease, secondRelease, thirdRelease = "0.1.0", "0.2.0", "0.2.1"

// A world is a cluster, all that its operator has kept of its past, and what its tenants may expect.
type world struct {
	*e2e.Network
	t       *testing.T
	seed    int
	random  *rand.Rand
	storage *e2e.Storage
	locked  *servers.Locked

	innerSteps   []step // anyStep, which a step could name only by a cycle
	steps, depth int
	condition    traits

	release    string
	folder     string // the cluster's
	database   string // or "" for the built-in stores
	addedNodes int
	down       map[string]bool               // the nodes that are not to be started for now
	published  atomic.Pointer[deploy.Layout] // for the tenants, since a step may be changing the rig's
	masterKey  masterKey
	model      string            // the file of the version that the operator wants
	compiled   map[string]string // each commitment, by its file and release
	hasLengths atomic.Bool       // once a version has taken any length. Earlier releases refuse least_length.

	past
	lockedBackup
	accounts
	expectations
	traces
}

// startStorage starts the servers that all the worlds share.
func startStorage(t *testing.T) *e2e.Storage {
	s := &e2e.Storage{Bucket: e2e.StartBucket(t)}
	ports := [2]int{e2e.Must(deploy.FreePort()), e2e.Must(deploy.FreePort())}
	s.Pair = e2e.Must(servers.StartPair(t.Context(), t.TempDir(), "127.0.0.1", ports, "max_connections=1000"))
	t.Cleanup(s.Stop)
	return s
}

func newWorld(t *testing.T, seed int, storage *e2e.Storage) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(uint64(seed), 0)), storage: storage, innerSteps: anyStep, down: map[string]bool{}, compiled: map[string]string{}}
	w.expectations, w.traces = newExpectations(), newTraces()
	w.Network = &e2e.Network{Dir: t.TempDir(), HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: *patience}}
	w.Rig = newRig()
	return w
}

func newRig() *rig.Rig { return &rig.Rig{Layout: &deploy.Layout{}, ProverCores: 1} }

// spareBlocks are the ports of the clusters that have ended. A process can claim only a few hundred blocks.
var spareBlocks = make(chan int, 1000)

// storeCount is that of a new cluster. Earlier releases have no even clusters.
func (w *world) storeCount() int {
	if w.release == "" && (w.seed-1)/6%2 == 1 {
		return cmp.Or(*storeFlag, 6)
	}
	return cmp.Or(*storeFlag, 3)
}

// layOut makes a new cluster the present one, and starts nothing.
func (w *world) layOut(external bool, flags ...any) {
	var block int
	select {
	case block = <-spareBlocks:
	default:
		block = e2e.Must(deploy.FreeBlock())
	}
	w.folder, w.database, w.addedNodes = w.Path(fmt.Sprint("cluster-", w.steps)), "", 0
	storage := fmt.Sprint("--stores ", w.storeCount())
	if external {
		w.database = fmt.Sprintf("claims_%d_%d", w.seed, w.steps)
		storage = w.storage.Flags(w.t, w.database)
	}
	w.must(append([]any{"init", w.dir(), "--gateways 1 --provers 1 --base-port", block, "--deadline", e2e.Patience, storage}, flags...)...)
	w.load()
	database, objects := w.database, w.objects()
	w.t.Cleanup(func() {
		w.end()
		if spareBlocks <- block; database != "" {
			w.dropDatabase(database)
			e2e.Check(w.t, w.storage.Bucket.Delete(context.Background(), objects, func(string) bool { return true }))
		}
	})
}

// end stops the nodes, and keeps what would explain a failure.
func (w *world) end() {
	for _, node := range w.Layout.Nodes {
		if !w.t.Failed() {
			w.Kill(node.Name) // unless it is down
		} else if err := w.Stop(node.Name); err != nil {
			w.t.Log(err)
		}
		if log, _ := os.ReadFile(node.LogPath()); w.t.Failed() && *wrecks == "" {
			w.t.Logf("%s's log ends:\n%s", node.Name, log[max(0, len(log)-2048):])
		}
	}
	if w.t.Failed() {
		w.logKeyrings()
	}
	if w.t.Failed() && *wrecks != "" && w.Layout.Nodes != nil {
		if w.database != "" {
			w.copyStorage(w.Path("last"))
		}
		w.copyDisk(w.Dir, filepath.Join(*wrecks, fmt.Sprint(w.seed)))
	}
	w.Layout = &deploy.Layout{}
}

func (w *world) found(release string, external bool) {
	w.useRelease(release)
	if release != firstRelease && w.toss() {
		w.masterKey = w.drawKey()
	}
	w.layOut(external, "--tenants 4", w.masterKey.flag())
	w.start(w.Layout.Nodes...)
	w.openAccounts()
	w.generateModel()
	w.publish()
}

// programOf takes "" for this release.
func programOf(t *testing.T, release string) string {
	if release == "" && *newProtocol {
		return e2e.NextProtocol()
	} else if release == "" {
		return e2e.Binary()
	}
	return e2e.Release(t, release)
}

func (w *world) useRelease(release string) { w.release, w.Program = release, programOf(w.t, release) }

func (w *world) dir() string { return "--dir " + w.folder }

// objects is the cluster's folder in the bucket.
func (w *world) objects() string { return e2e.Must(deploy.LoadAdmin(w.folder)).Cluster + "/" }

// connect returns the operator's client of the storage, below the vault.
func (w *world) connect() (_ store.Store, closeStores func()) {
	admin := e2e.Must(deploy.LoadAdmin(w.folder))
	credentials := e2e.Must(rpc.LoadCredentials(admin))
	stores, disconnect, err := connect.Store(admin, credentials)
	e2e.Check(w.t, err)
	return stores, func() { disconnect(); credentials.Close() }
}

// load reads the list of nodes again. Each will next start with the present Program.
func (w *world) load() []deploy.Node {
	w.Layout = e2e.Must(deploy.Load(w.folder))
	for _, node := range w.Layout.Nodes {
		node.Argv[0] = w.Program
	}
	w.published.Store(w.Layout)
	return w.Layout.Nodes
}

func (w *world) stores() []deploy.Node { return w.Nodes(cluster.Store) }

// readers are the nodes that have the master key and the retention.
func (w *world) readers() []deploy.Node {
	return slices.Concat(w.Nodes(cluster.Gateway), w.Nodes(cluster.Scheduler))
}

func (w *world) start(nodes ...deploy.Node) {
	w.unlessDown(nodes, func(name string) error { return w.Start(name) })
}
func (w *world) kill(nodes ...deploy.Node) { w.unlessDown(nodes, w.Kill) }

// crash ends every node but the provers and the sealers, which keep nothing, and take long to warm up again.
func (w *world) crash()   { w.kill(slices.Concat(w.stores(), w.readers())...) }
func (w *world) restart() { w.start(slices.Concat(w.stores(), w.readers())...) }

func (w *world) unlessDown(nodes []deploy.Node, act func(name string) error) {
	for _, node := range nodes {
		if !w.down[node.Name] {
			e2e.Check(w.t, act(node.Name))
		}
	}
}

// await ends the history if something is still wrong after the patience.
func (w *world) await(wrong func() error) {
	w.t.Helper()
	for start := time.Now(); ; time.Sleep(200*time.Millisecond + time.Since(start)/10) {
		if err := wrong(); err == nil {
			return
		} else if time.Since(start) > *patience {
			w.t.Fatal(err)
		}
	}
}

// awaitReady waits until the cluster is as well as it can be without the nodes that are down. With all stores up, any one disk may then go.
func (w *world) awaitReady() { w.t.Helper(); w.awaitReadyBut(false) }

// awaitReadyBut does not ask for redundancy if the active version is known to be deleted, and the status says so.
func (w *world) awaitReadyBut(activeDeleted bool) {
	w.t.Helper()
	isDown := func(n deploy.Node) bool { return w.down[n.Name] }
	for _, gateway := range w.Layout.Gateways {
		w.await(func() error {
			var s api.Status
			code, body := w.Call(w.Layout.AdminToken, "GET", gateway+"/v1/admin/status", "")
			json.Unmarshal(body, &s)
			stored := s.Redundant || activeDeleted && bytes.Contains(body, []byte("files of the active version"))
			if slices.ContainsFunc(w.stores(), isDown) {
				stored = !slices.ContainsFunc(s.Stores, func(store api.Store) bool { return !store.CaughtUp && !w.down[store.Name] })
			}
			if stored && (s.Ready || s.Scheduler != "" && slices.ContainsFunc(w.Nodes(cluster.Prover), isDown)) {
				return nil
			}
			return fmt.Errorf("the cluster does not get ready: %d %s", code, body)
		})
	}
}

// run returns what a command prints, unless it is killed after some time.
func (w *world) run(limit time.Duration, args ...any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), limit)
	defer cancel()
	var said bytes.Buffer
	command := w.Command(ctx, args...)
	command.Env, command.Stderr = append(command.Env, "SLICEPROOF_TOKEN="+w.Layout.AdminToken), &said
	command.Env = append(command.Env, "XDG_CONFIG_HOME="+w.Path(fmt.Sprint("home-", w.steps))) // as if each step had another operator
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s%s", args, err, out, &said)
	}
	return out, err
}

// An output has the fields that any step needs of any command's.
type output struct {
	Token, Commitment string
	Losses            []struct{ First, Last uint64 }
	Models            []struct {
		Name     string
		Versions []string
	}
}

// must runs a command again while its exit code says that a node could not be reached, or it asks to wait for work that is open.
func (w *world) must(args ...any) (printed output) {
	w.t.Helper()
	w.await(func() error {
		w.t.Helper()
		out, err := w.run(2**patience, args...)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && (exit.ExitCode() == 3 || strings.Contains(err.Error(), "try again once they have ended")) {
			return err
		}
		e2e.Check(w.t, err)
		return json.Unmarshal(out, &printed)
	})
	return printed
}

// interrupt starts a command, and kills it at a random time. It reports whether the command had succeeded by then.
func (w *world) interrupt(args ...any) bool {
	limit := time.Duration(20+w.random.IntN(20)) * time.Millisecond << w.random.IntN(6)
	_, err := w.run(limit, args...)
	w.note("%v is killed after %v, unless it has succeeded: %t", args[0], limit, err == nil)
	return err == nil
}

// persist runs a command to its end, perhaps after an attempt that is killed.
func (w *world) persist(args ...any) {
	w.t.Helper()
	if w.toss() || !w.interrupt(args...) {
		w.must(args...)
	}
}

// persistUnless is persist for a command that refuses, with some words, if the attempt that was killed has done all the work.
func (w *world) persistUnless(refusal string, args ...any) {
	w.t.Helper()
	if w.toss() {
		w.must(args...)
	} else if !w.interrupt(args...) {
		w.await(func() error {
			if _, err := w.run(*patience, args...); err != nil && !strings.Contains(err.Error(), refusal) {
				return err
			}
			return nil
		})
	}
}

// note logs a choice within a step.
func (w *world) note(format string, args ...any) {
	w.t.Helper()
	w.t.Logf("                    "+format, args...)
}

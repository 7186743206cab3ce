//go:build linux

package histories

// This file runs the cluster and the operator's commands.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/rig"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A world is a cluster, all that its operator has kept of its past, and what its tenants may expect.
type world struct {
	*e2e.Network
	t       *testing.T
	random  *rand.Rand
	storage *e2e.Storage // nil for the built-in stores

	masterKey string // the flag that gives the present one, if there is any
	backups   []backup
	copies    map[string][]string // the old disks by their store's name, and the dumps under database

	tenants     []string // that have not been erased, of which the first never is
	tokens      map[string]string
	steps, sent int
	results     []result
	checked     []result // as the last step left them
}

const database = "claims"

func newWorld(t *testing.T, random *rand.Rand, external bool, program string) *world {
	w := &world{t: t, random: random, copies: map[string][]string{}, tenants: []string{"insurer-01", "insurer-02", "insurer-03", "insurer-04"}}
	w.Network = &e2e.Network{Dir: t.TempDir(), Program: program, HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	storage := "--stores 3"
	if external {
		w.storage = e2e.StartStorage(t)
		storage = w.storage.Flags(t, database)
	}
	w.must("init --dir cluster --gateways 1 --provers 1 --tenants 4 --base-port", e2e.Must(deploy.FreeBlock()), "--deadline", e2e.Patience, storage)
	w.Rig = &rig.Rig{ProverCores: 2}
	t.Cleanup(func() {
		w.Close()
		for _, node := range w.Layout.Nodes {
			if log, _ := os.ReadFile(node.LogPath()); t.Failed() && node.Role != cluster.Prover && node.Role != cluster.Sealer {
				t.Logf("%s's log ends:\n%s", node.Name, log[max(0, len(log)-2048):])
			}
		}
	})
	w.start(w.load()...)
	w.tokens = w.Layout.Tenants
	w.must("model generate m.onnx --layers 2 --width 4 --inputs 4")
	w.publish()
	return w
}

// load reads the list of nodes again. Each will next start with the present Program.
func (w *world) load() []deploy.Node {
	w.Layout = e2e.Must(deploy.Load(w.Path("cluster")))
	for _, node := range w.Layout.Nodes {
		node.Argv[0] = w.Program
	}
	return w.Layout.Nodes
}

func (w *world) stores() []deploy.Node { return w.Nodes(cluster.Store) }

func (w *world) start(nodes ...deploy.Node) {
	for _, node := range nodes {
		e2e.Check(w.t, w.Start(node.Name))
	}
}

func (w *world) kill(nodes ...deploy.Node) {
	for _, node := range nodes {
		e2e.Check(w.t, w.Kill(node.Name))
	}
}

func (w *world) restart(nodes ...deploy.Node) {
	w.kill(nodes...)
	w.start(nodes...)
}

func (w *world) awaitReady() { w.must("status --dir cluster --wait", *patience) }

func (w *world) publish() {
	w.awaitReady()
	w.must("model publish m.onnx --name fraud --slices 1 --activate --dir cluster")
}

// must runs a command again while its exit code says that a node could not be reached.
func (w *world) must(args ...any) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), 2**patience)
	defer cancel()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		command := w.Command(ctx, args...)
		said, err := command.CombinedOutput()
		if err == nil {
			return
		}
		if command.ProcessState.ExitCode() != 3 || time.Since(start) > *patience {
			status, _ := w.Command(w.t.Context(), "status --dir cluster").CombinedOutput()
			w.t.Fatalf("%v: %v: %s\nThe status is %s", args, err, said, status)
		}
	}
}

// interrupt starts a command, and kills it at a random time.
func (w *world) interrupt(args ...any) {
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Duration(20+w.random.IntN(20))*time.Millisecond<<w.random.IntN(6))
	defer cancel()
	w.Command(ctx, args...).Run()
}

// persist runs a command to its end, perhaps after an attempt that is killed.
func (w *world) persist(args ...any) {
	w.t.Helper()
	if w.random.IntN(2) == 0 {
		w.interrupt(args...)
	}
	w.must(args...)
}

//go:build linux

package histories

// This file has the steps that take a cluster forward.

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/keyring"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func (w *world) migrate(program string) {
	e2e.Check(w.t, w.Close())
	w.Program = program
	w.persist("store migrate --dir cluster")
	w.start(w.load()...)
	w.awaitReady()
}

func (w *world) roll(program string) {
	w.Program = program
	for _, node := range w.load() { // of which the stores come first
		e2e.Check(w.t, w.Stop(node.Name))
		w.start(node)
		w.awaitReady()
	}
}

func (w *world) replaceKey() {
	file := w.t.TempDir() + "/master.key"
	e2e.Check(w.t, os.WriteFile(file, fmt.Appendf(nil, "%x\n", keyring.NewKey()), 0o600))
	w.masterKey = "--master-key " + file
	w.persist("keys replace master-key --dir cluster", w.masterKey)
}

func (w *world) erase() {
	if last := len(w.tenants) - 1; last > 0 {
		w.persist("tenant erase --accept-loss --dir cluster", w.tenants[last])
		w.tenants = w.tenants[:last]
	}
}

const shortRetention = time.Second

func (w *world) setRetention(retention time.Duration, nodes ...deploy.Node) {
	w.kill(nodes...)
	for _, node := range nodes {
		var c cluster.Config
		e2e.Check(w.t, cluster.ReadJSON(node.Config, &c))
		c.Retention.Duration = retention
		e2e.Check(w.t, cluster.WriteJSON(node.Config, &c))
	}
	w.start(nodes...)
	w.awaitReady()
}

func (w *world) expireAll() {
	nodes := slices.Concat(w.Nodes(cluster.Gateway), w.Nodes(cluster.Scheduler))
	w.setRetention(shortRetention, nodes...)
	e2e.Eventually(w.t, func() bool { code, _ := w.call(w.results[len(w.results)-1], "GET", 0); return code != 200 })
	time.Sleep(time.Duration(w.random.IntN(4)) * time.Second) // in which the keys and the bytes may or may not go
	w.setRetention(0, nodes...)
	for i := range w.results {
		w.results[i].gone = true
	}
}

// runStaleScheduler may first add the scheduler.
func (w *world) runStaleScheduler() {
	stale := pick(w, w.Nodes(cluster.Scheduler))
	if w.random.IntN(2) == 0 {
		w.must("scheduler add --dir cluster --port", e2e.Must(deploy.FreeBlock()))
		nodes := w.load()
		stale = nodes[len(nodes)-1]
		w.start(stale)
	}
	w.setRetention(shortRetention, stale)
	time.Sleep(3 * shortRetention)
	w.setRetention(0, stale)
}

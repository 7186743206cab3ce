//go:build linux

package histories

// This file has the step in which most stores go back to old disks, and the newer disks are then found.

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// putNewerDisksBack undoes nothing. The other stores are down while the last work is done, so only the disks that are taken away have it.
func (w *world) putNewerDisksBack() {
	old := pick(w, slices.DeleteFunc(slices.Clone(w.copies), func(s snapshot) bool {
		return s.release != w.release || s.masterKey != w.masterKey || s.step <= max(w.wentBack, w.replacedStore)
	}))
	stores := w.stores()
	w.random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	most, others := stores[:len(stores)/2+1], stores[len(stores)/2+1:]
	found := most[:1+w.random.IntN(len(most))]
	w.note("%s go back to step %d, and the disks of %s are found", namesOf(most), old.step, namesOf(found))
	newer := snapshot{folder: w.Path(fmt.Sprint("newer-", w.steps))}

	w.awaitReady()
	w.kill(others...)
	w.steps++
	w.scoreRound()
	for _, node := range others {
		w.down[node.Name] = true
	}
	w.awaitReady() // so that any one of the newer disks has all the work
	w.crash()
	for _, node := range others {
		delete(w.down, node.Name)
	}
	for _, node := range most {
		w.copyDisk(node.Data, newer.folder+"/"+node.Name+"/data")
		w.putDisk(node, old)
	}
	w.start(stores...)
	gateways := w.Nodes(cluster.Gateway)
	w.start(gateways...)
	w.await(func() error {
		if _, status := w.Call(w.Layout.AdminToken, "GET", w.Layout.Gateways[0]+"/v1/admin/status", ""); !bytes.Contains(status, []byte("gone back")) {
			return fmt.Errorf("the stores do not stop: %s", status)
		}
		return nil
	})

	if w.toss() {
		w.note("the other stores keep running")
		stores = found
	}
	w.kill(stores...)
	for _, node := range found {
		w.putDisk(node, newer)
	}
	w.start(slices.Concat(stores, w.Nodes(cluster.Scheduler))...)
	w.awaitReady()
	e2e.Check(w.t, os.RemoveAll(newer.folder))
}

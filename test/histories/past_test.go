//go:build linux

package histories

// This file has the steps that keep a cluster's past, and bring it back.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A snapshot is a backup, or a copy of every disk or of the database, from the start of a step.
type snapshot struct {
	folder, release string
	step            int
	masterKey       masterKey
	state
	segments []string // only a copy has their names
}

type past struct {
	backups, copies []snapshot
	// These are the last steps in which the cluster began another history, and replaced a store.
	wentBack, replacedStore int
	losingDatabase          atomic.Bool
}

func (w *world) snapshot(kind string) snapshot {
	return snapshot{folder: w.Path(fmt.Sprint(kind, "-", w.steps)), release: w.release, step: w.steps, masterKey: w.masterKey, state: w.state.clone()}
}

// backUp may update the last backup. If that is killed, the folder must be one backup or the other.
func (w *world) backUp() {
	b, last := w.snapshot("backup"), len(w.backups)-1
	if last < 0 || w.backups[last].step <= w.wentBack || history.IsBucket(w.backups[last].folder) || w.toss() {
		w.persist("backup", w.dir(), "--out", b.folder)
		w.backups = append(w.backups, b)
		return
	}
	b.folder = w.backups[last].folder
	w.note("update that of step %d", w.backups[last].step)
	taken := func() time.Time { return e2e.Must(history.Open(b.folder)).Time }
	before := taken()
	if w.toss() {
		w.interrupt("backup", w.dir(), "--out", b.folder)
	} else {
		w.persist("backup", w.dir(), "--out", b.folder)
		w.searchBackup(b.folder)
	}
	if !taken().Equal(before) {
		w.backups[last] = b
	}
}

func (w *world) pickBackup() snapshot {
	b := pick(w, w.backups)
	w.note("the backup of step %d", b.step)
	return b
}

// goBackTo makes the model that of a snapshot.
func (w *world) goBackTo(s snapshot, perhaps ...request) {
	w.state = s.state.clone()
	for _, r := range perhaps {
		w.kept[r] = outcome{step: s.step, perhaps: true}
	}
	w.resumeFrom(s)
}

func (w *world) retiredSince(s snapshot) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Values(w.compiled)), func(version string) bool { return !w.deleted[version] || s.deleted[version] })
}

// resumeFrom makes the switches, tokens and retirements again that a snapshot lacks.
func (w *world) resumeFrom(s snapshot) {
	w.wentBack = w.steps
	for r, o := range s.kept {
		// Only the ledger has the record of a job that was given up. An older database may have freed its name since the snapshot.
		if _, isKept := w.kept[r]; !isKept && o.lost && o.result == "" {
			w.kept[r] = o
		}
	}
	retired := w.retiredSince(s)
	w.awaitReadyBut(w.database != "" && len(retired) > 0) // the bucket has not gone back with the database
	w.activate()
	w.awaitReady()
	w.reissueSince(s.step)
	for _, version := range retired {
		w.retire(version)
	}
}

// startRestored first migrates what an earlier release has left.
func (w *world) startRestored(s snapshot) {
	if s.release != w.release && s.step > 0 {
		workers := slices.Concat(w.Nodes(cluster.Prover), w.Nodes(cluster.Sealer))
		w.kill(workers...)
		if args := []any{"store migrate", mayFailOpenWork(), w.dir()}; w.toss() || !w.interrupt(args...) {
			w.await(func() error {
				out, err := w.run(2**patience, args...)
				if w.database != "" && len(w.retiredSince(s)) > 0 && bytes.Contains(out, []byte("that took its place has been retired")) {
					return nil // and resumeFrom activates another, as the command advises
				} else if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
					e2e.Check(w.t, err)
				}
				return err
			})
		}
		w.start(workers...)
	}
	w.restart()
}

func (w *world) restoreStores() { w.restoreAll(w.pickBackup()) }

func (w *world) restoreAll(b snapshot) {
	w.crash()
	hosts := []string{namesOf(w.stores())}
	if w.toss() && w.mayRestoreApart(b) {
		w.note("on each host")
		hosts = strings.Split(hosts[0], ",")
	}
	for _, stores := range hosts {
		w.persist("restore --accept-loss", w.dir(), b.folder, b.masterKey.flag(), "--stores", stores)
	}
	w.startRestored(b)
	w.goBackTo(b, w.loaded[b.step]...)
}

func namesOf(nodes []deploy.Node) string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return strings.Join(names, ",")
}

// mayRestoreApart is false for what release 0.2.0 refused.
func (w *world) mayRestoreApart(b snapshot) bool {
	return w.release == "" || b.masterKey == w.masterKey
}

func (w *world) restoreWithoutOne() {
	b, absent := w.pickBackup(), pick(w, w.stores())
	if b.release != w.release || !w.mayRestoreApart(b) { // a migration waits for every store
		w.restoreAll(b)
		return
	}
	present := slices.DeleteFunc(w.stores(), func(n deploy.Node) bool { return n.Name == absent.Name })
	w.crash()
	w.persist("restore --accept-loss", w.dir(), b.folder, b.masterKey.flag(), "--without", absent.Name, "--stores", namesOf(present))
	w.goOnWithout(absent, func() { w.goBackTo(b, w.loaded[b.step]...) })
}

// goOnWithoutOne undoes nothing, since a majority have all their data.
func (w *world) goOnWithoutOne() {
	w.crash()
	w.wentBack = w.steps
	w.goOnWithout(pick(w, w.stores()), w.awaitReady)
}

// goOnWithout starts a stopped cluster, and brings a store back only after some more steps.
func (w *world) goOnWithout(absent deploy.Node, resume func()) {
	w.note("%s is away", absent.Name)
	w.leaveDown([]deploy.Node{absent}, func() {
		w.restart()
		w.persistUnless("has a quorum", "store go-on --accept-loss", w.dir(), "--without", absent.Name)
		resume()
		w.check()
		w.meanwhile(withStoreAway)
	})
}

// leaveDown starts some stopped nodes only after f.
func (w *world) leaveDown(nodes []deploy.Node, f func()) {
	for _, node := range nodes {
		w.down[node.Name] = true
	}
	f()
	for _, node := range nodes {
		w.note("%s is back", node.Name)
		delete(w.down, node.Name)
	}
	w.start(nodes...)
	w.awaitReady()
}

// goOnFromOldDisks takes every store back to the same step.
func (w *world) goOnFromOldDisks() {
	old := pick(w, slices.DeleteFunc(slices.Clone(w.copies), func(s snapshot) bool {
		return s.release == firstRelease || s.step <= w.replacedStore || !w.mayRestoreApart(s)
	}))
	w.note("those of step %d", old.step)
	w.steps++
	w.scoreRound() // which the gateways must miss on the old disks
	w.crash()
	for _, store := range w.stores() {
		w.putDisk(store, old)
	}
	w.start(w.stores()...)
	if old.masterKey != w.masterKey { // so no gateway can start yet
		w.await(func() error {
			_, err := w.run(*patience, "store go-on --accept-loss", w.dir(), old.masterKey.flag())
			return err
		})
	}
	w.start(w.readers()...)
	w.await(func() (err error) {
		if _, status := w.Call(w.Layout.AdminToken, "GET", w.Layout.Gateways[0]+"/v1/admin/status", ""); !bytes.Contains(status, []byte(`"ready":true`)) {
			_, err = w.run(*patience, "store go-on --accept-loss", w.dir()) // which is refused until a gateway has stopped the stores
		} else if old.masterKey == w.masterKey {
			w.t.Fatal("a gateway serves from the old disks, with no go-on")
		}
		return err
	})
	if old.release != w.release {
		w.crash()
		w.startRestored(old)
	}
	w.goBackTo(old)
}

// keepCopies is called between steps, when nothing is being sent.
func (w *world) keepCopies() {
	s := w.snapshot("copy")
	w.copyStorage(s.folder)
	s.segments = w.learn(s.folder)
	w.copies = append(w.copies, s)
}

const dump = "database.sql"

// copyStorage copies each node's folder as a crash of all the nodes would leave it, and the database and the bucket if there are any.
func (w *world) copyStorage(to string) {
	e2e.Check(w.t, os.MkdirAll(to, 0o700))
	if w.database != "" {
		e2e.Check(w.t, w.storage.Primary.Dump(w.database, filepath.Join(to, dump)))
		e2e.Check(w.t, w.storage.Bucket.DownloadFolder(context.Background(), w.objects(), filepath.Join(to, "bucket")))
	}
	nodes := slices.DeleteFunc(slices.Concat(w.stores(), w.readers()), func(n deploy.Node) bool { return w.down[n.Name] })
	for _, node := range nodes {
		if thaw, err := w.Freeze(node.Name); err == nil {
			defer thaw()
		}
	}
	for _, node := range nodes {
		w.copyDisk(filepath.Dir(node.Config), filepath.Join(to, node.Name))
	}
}

// copyDisk leaves out the ballast, which is large and empty. It tries again if a frozen node's last write was still on its way.
func (w *world) copyDisk(from, to string) {
	const script = `rm -rf "$1" && if [ -d "$0" ]; then mkdir -p "$1" && tar -C "$0" -cS --exclude ballast . | tar -C "$1" -x; fi`
	w.await(func() error { return exec.Command("bash", "-o", "pipefail", "-c", script, from, to).Run() })
}

// pickCopy returns the zero value for an empty disk or database. It favors the copies that differ most from the present:
// the first, and the last of a history that was given up.
func (w *world) pickCopy() snapshot {
	givenUp := w.copies[0]
	for _, s := range w.copies {
		if s.step <= w.wentBack {
			givenUp = s
		}
	}
	s := pick(w, []snapshot{{folder: os.DevNull}, w.copies[0], givenUp, givenUp, pick(w, w.copies), pick(w, w.copies)})
	w.note("the copy of step %d", s.step)
	return s
}

func (w *world) putDisk(node deploy.Node, from snapshot) {
	w.copyDisk(filepath.Join(from.folder, node.Name, "data"), node.Data)
}

func (w *world) swapDisk(node deploy.Node, old snapshot) {
	w.note("%s", node.Name)
	w.awaitReady()
	w.kill(node)
	w.putDisk(node, old)
	w.start(node)
	w.awaitReady()
}

func (w *world) swapStoresDisk() { w.swapDisk(pick(w, w.stores()), w.pickCopy()) }
func (w *world) swapOtherDisk()  { w.swapDisk(pick(w, w.readers()), w.pickCopy()) }

// swapDiskWithoutRegion loses as many stores as can be spared at the instant at which another stops. No operator helps.
func (w *world) swapDiskWithoutRegion() {
	stores, old := w.stores(), w.pickCopy()
	w.random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	node, region := stores[0], stores[1:len(stores)/2]
	w.note("%s, without %s", node.Name, namesOf(region))
	w.awaitReady()
	w.kill(stores[:len(stores)/2]...)
	w.putDisk(node, old)
	w.leaveDown(region, func() {
		w.start(node)
		w.awaitReady()
	})
}

// startWithoutOne follows a full stop, in which another store gets an old disk. No operator helps.
func (w *world) startWithoutOne() {
	order, old := w.random.Perm(len(w.stores())), w.pickCopy()
	absent, node := w.stores()[order[0]], w.stores()[order[1]]
	w.note("%s, without %s", node.Name, absent.Name)
	w.awaitReady()
	w.crash()
	w.putDisk(node, old)
	w.leaveDown([]deploy.Node{absent}, func() {
		w.restart()
		w.awaitReady()
		w.check()
		w.meanwhile(withStoreAway)
	})
}

// runOldNode has a gateway or scheduler of some earlier step take its own place for a while, with its keys and its settings of then.
// It may refuse or exit, but must say nothing false.
func (w *world) runOldNode() {
	node, old := pick(w, w.readers()), pick(w, w.copies)
	w.note("%s of step %d", node.Name, old.step)
	w.copyDisk(filepath.Join(old.folder, node.Name), w.Path("old-node"))
	argv := slices.Clone(node.Argv)
	if node.Argv[len(argv)-1] = w.Path("old-node/node.json"); old.release != w.release {
		node.Argv[0] = programOf(w.t, old.release)
	}
	w.kill(node)
	w.start(node)
	for _, pause := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		if time.Sleep(pause); node.Role == cluster.Gateway {
			w.checkNothingFalse(node.URL)
		}
	}
	w.kill(node)
	copy(node.Argv, argv)
	w.start(node)
	w.awaitReady()
}

func (w *world) emptyEachDisk() {
	for _, i := range w.random.Perm(len(w.stores())) {
		w.swapDisk(w.stores()[i], snapshot{folder: os.DevNull})
	}
}

func (w *world) replaceStore() {
	i := w.random.IntN(len(w.stores()))
	w.awaitReady()
	w.kill(w.stores()[i])
	e2e.Check(w.t, os.RemoveAll(w.stores()[i].Data))
	w.persist("store replace", w.stores()[i].Name, w.dir())
	w.load()
	w.start(w.stores()[i])
	w.awaitReady()
	w.replacedStore = w.steps
}

func (w *world) dropDatabase(name string) {
	e2e.Check(w.t, w.storage.Primary.Query(context.Background(), "DROP DATABASE "+name+" WITH (FORCE)"))
}

// putDatabase stops the cluster, and gives it an old or empty database.
func (w *world) putDatabase(old snapshot) {
	w.losingDatabase.Store(true)
	w.crash()
	w.dropDatabase(w.database)
	e2e.Check(w.t, w.storage.Primary.Create(w.t.Context(), w.database))
	if old.step > 0 {
		e2e.Check(w.t, w.storage.Primary.Load(w.database, filepath.Join(old.folder, dump)))
	}
}

// restoreDatabase undoes no result, since the bucket has the later ones. Nor does goOnFromDump.
func (w *world) restoreDatabase() {
	b, old := w.pickBackup(), w.pickCopy()
	if old.step > b.step || old.step <= w.wentBack { // so it may have something that the backup lacks
		old = snapshot{}
	}
	w.putDatabase(old)
	w.persistUnless(store.ErrNewer.Error(), "restore --accept-loss", w.dir(), b.folder, b.masterKey.flag())
	w.startRestored(b)
	w.resumeFrom(b)
}

func (w *world) goOnFromDump() {
	old := w.pickCopy()
	w.putDatabase(old)
	w.persist("store go-on --accept-loss", w.dir())
	w.startRestored(old)
	w.resumeFrom(old)
}

//go:build linux

package histories

// This file has the steps that keep a cluster's past, and bring it back.

import (
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// A backup has some results for sure, and perhaps any others from before the next step.
type backup struct {
	folder, masterKey string
	results           []result
	step              int
}

// backUp also begins an update, and kills it.
func (w *world) backUp() {
	b := backup{w.t.TempDir() + "/backup", w.masterKey, w.checked, w.steps}
	w.persist("backup --dir cluster --out", b.folder)
	time.Sleep(time.Second) // for some more results
	w.interrupt("backup --dir cluster --out", b.folder)
	w.backups = append(w.backups, b)
}

// goBackTo makes the model that of a backup.
func (w *world) goBackTo(b backup) {
	later := slices.DeleteFunc(w.results, func(r result) bool { return r.step <= b.step })
	for i := range later {
		later[i].gone = true
	}
	w.results = slices.Concat(b.results, later)
}

func (w *world) restoreStores() {
	b := pick(w, w.backups)
	w.kill(w.Layout.Nodes...)
	w.persist("restore --accept-loss --dir cluster", b.folder, b.masterKey)
	w.start(w.load()...)
	w.awaitReady()
	w.goBackTo(b)
}

// restoreWithoutOne brings that store back once the others have a new result.
func (w *world) restoreWithoutOne() {
	b, absent := pick(w, w.backups), pick(w, w.stores())
	isAbsent := func(n deploy.Node) bool { return n.Name == absent.Name }
	present := slices.DeleteFunc(w.stores(), isAbsent)
	w.kill(w.Layout.Nodes...)
	if b.masterKey != w.masterKey {
		w.must("restore --for-hosts --dir cluster", b.folder, b.masterKey)
	}
	w.persist("restore --accept-loss --dir cluster", b.folder, "--without", absent.Name, "--stores", present[0].Name+","+present[1].Name)
	w.start(slices.DeleteFunc(slices.Clone(w.load()), isAbsent)...)
	w.must("store go-on --accept-loss --dir cluster --without", absent.Name)
	w.goBackTo(b)
	w.score(w.tenants[0])
	w.start(absent)
	w.awaitReady()
}

// keepCopy copies one store's disk, or dumps the database.
func (w *world) keepCopy() {
	name, path := database, w.t.TempDir()+"/copy"
	if w.storage != nil {
		e2e.Check(w.t, w.storage.Primary.Dump(database, path))
	} else {
		store := pick(w, w.stores())
		w.kill(store)
		w.copyDisk(store.Data, path)
		w.start(store)
		name = store.Name
	}
	w.awaitReady()
	w.copies[name] = append(w.copies[name], path)
}

func (w *world) copyDisk(from, to string) {
	e2e.Check(w.t, exec.Command("cp", "-a", "--sparse=always", from, to).Run())
}

// pickCopy returns "" for an empty disk or database. It favors the oldest copy, which differs most.
func (w *world) pickCopy(name string) string {
	copies := slices.Concat(w.copies[name], []string{""})
	return pick(w, []string{copies[0], pick(w, copies), pick(w, copies)})
}

func (w *world) swapRandomDisk() {
	store := pick(w, w.stores())
	w.swapDisk(store, w.pickCopy(store.Name))
}

func (w *world) swapDisk(store deploy.Node, old string) {
	w.awaitReady()
	w.kill(store)
	if e2e.Check(w.t, os.RemoveAll(store.Data)); old != "" {
		w.copyDisk(old, store.Data)
	}
	w.start(store)
	w.awaitReady()
}

func (w *world) loseDatabase() {
	w.kill(w.Layout.Nodes...)
	e2e.Check(w.t, w.storage.Primary.Query(w.t.Context(), "DROP DATABASE "+database+" WITH (FORCE)"))
	e2e.Check(w.t, w.storage.Primary.Create(w.t.Context(), database))
}

// restoreDatabase undoes nothing, since the bucket has the later results. Nor does goOnFromDump.
func (w *world) restoreDatabase() {
	b := pick(w, w.backups)
	w.loseDatabase()
	w.persist("restore --accept-loss --dir cluster", b.folder, b.masterKey)
	w.start(w.load()...)
	w.awaitReady()
}

func (w *world) goOnFromDump() {
	w.loseDatabase()
	if dump := w.pickCopy(database); dump != "" {
		e2e.Check(w.t, w.storage.Primary.Load(database, dump))
	}
	w.persist("store go-on --accept-loss --dir cluster")
	w.start(w.load()...)
	w.publish() // which that database may lack
}

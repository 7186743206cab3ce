package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

var smallPlan = Plan{Stores: 1, Gateways: 1, Provers: 1, Deadline: time.Minute, BasePort: 8440}

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func contents(dir string) map[string]string {
	files := map[string]string{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestACopyOfTheFolderNamesItsOwnFiles(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, smallPlan))
	copied := copyOf(t, dir)
	l := must(Load(copied))
	if paths := fmt.Sprint(l.CA, l.Nodes); strings.Contains(paths, dir) || l.Nodes[0].Argv[3] != filepath.Join(copied, "gateway-1", "node.json") {
		t.Errorf("the copy names %s", paths)
	}
}

func TestInitOverwritesNothingOfAnotherCluster(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, smallPlan))
	for path, text := range contents(dir) {
		if filepath.Base(path) == cluster.FoundingMarker {
			continue
		}
		host := filepath.Join(t.TempDir(), "a [host]")
		kept := strings.Replace(path, dir, host, 1)
		must(0, errors.Join(os.MkdirAll(filepath.Dir(kept), 0o700), os.WriteFile(kept, []byte(text), 0o600)))
		if _, err := Init(host, smallPlan); err == nil || !maps.Equal(contents(host), map[string]string{kept: text}) {
			t.Errorf("a cluster was laid over %s: %v", strings.TrimPrefix(path, dir), err)
		}
	}
}

// The database may have recorded the cluster's identity, and would then refuse any other.
func TestAnInterruptedInitCanBeRunAgain(t *testing.T) {
	dir, plan, identities := t.TempDir(), smallPlan, map[string]bool{}
	plan.Stores, plan.External = 0, &cluster.External{}
	obstacle := filepath.Join(dir, "prover-1")
	for _, fault := range []func() error{
		func() error { return errors.New("the commit got no answer") },
		func() error { return os.WriteFile(obstacle, nil, 0o600) }, // so that only some folders are written
	} {
		plan.Found = func(c *cluster.Config) error { identities[c.Cluster] = true; return fault() }
		if _, err := Init(dir, plan); err == nil {
			t.Fatal("the fault went unnoticed")
		}
	}
	must(0, os.Remove(obstacle))
	plan.Found = func(c *cluster.Config) error { identities[c.Cluster] = true; return nil }
	must(Init(dir, plan))
	if len(identities) != 1 {
		t.Errorf("the database was founded for %v", identities)
	}
	must(0, os.Remove(filepath.Join(dir, LayoutFile)))
	if _, err := Init(dir, plan); err == nil {
		t.Error("a finished cluster was taken for an unfinished one")
	}
}

// The original would have founded the same cluster again, and answered 404 for all that the copy had accepted.
func TestAnOriginalThatNeverRanFoundsNoClusterAfterItsCopy(t *testing.T) {
	ownHome(t)
	dir, plan := t.TempDir(), smallPlan
	plan.Stores = 3
	original := must(Init(dir, plan))
	copied := copyOf(t, dir)
	must(0, Adopt(copied, must(Load(copied)).Nodes[:3])) // the third store is for another host
	for i, want := range []bool{false, false, true} {
		if has := must(exists(filepath.Join(original.Nodes[1+i].Data, cluster.FoundingMarker))); has != want {
			t.Errorf("whether store-%d can found a cluster in the original is %v", i+1, has)
		}
		if !must(exists(filepath.Join(must(Load(copied)).Nodes[1+i].Data, cluster.FoundingMarker))) {
			t.Errorf("store-%d can found none in the copy", i+1)
		}
	}
}

// ownHome keeps the list of adopted folders out of the user's.
func ownHome(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
}

func TestAStaleCopyStaysRefused(t *testing.T) {
	ownHome(t)
	adopt := func(dir string, role cluster.Role) error {
		return Adopt(dir, slices.DeleteFunc(must(Load(dir)).Nodes, func(n Node) bool { return n.Role != role }))
	}
	dir := t.TempDir()
	must(Init(dir, smallPlan))
	must(0, os.Mkdir(filepath.Join(dir, "store-1", "data", "archive"), 0o700))
	first, second := copyOf(t, dir), copyOf(t, dir)
	must(0, os.MkdirAll(filepath.Join(first, "store-1", "data", "archive"), 0o700))
	must(0, adopt(second, cluster.Gateway))
	if adopt(second, cluster.Store) == nil {
		t.Error("running a host with no store has cleared the copy")
	}
	aside := filepath.Join(t.TempDir(), "aside")
	must(0, os.Rename(dir, aside))
	must(0, adopt(first, cluster.Store))
	must(0, os.Rename(aside, dir))
	if adopt(dir, cluster.Store) == nil {
		t.Error("the original may run again")
	}
	must(0, os.RemoveAll(dir))
	if adopt(second, cluster.Store) == nil {
		t.Error("two copies of a folder that has gone may both run")
	}
	must(0, os.RemoveAll(first))
	must(0, adopt(second, cluster.Store))
}

// The hosts share their disks and the user's home. The second was given a copy after the first store had started.
func TestACopyCountsOnlyForTheStoresThatHaveRunFromIt(t *testing.T) {
	ownHome(t)
	dir := t.TempDir()
	must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440}))
	must(0, os.Mkdir(filepath.Join(dir, "store-1", "data", "archive"), 0o700))
	copied := copyOf(t, dir)
	must(0, os.MkdirAll(filepath.Join(copied, "store-1", "data", "archive"), 0o700))
	must(0, Adopt(copied, must(Load(copied)).Nodes[2:3]))
	must(0, os.Mkdir(filepath.Join(copied, "store-2", "data", "archive"), 0o700))
	nodes := must(Load(dir)).Nodes
	if err := Adopt(dir, nodes[1:2]); err != nil {
		t.Errorf("the first store can't start again where it has always run: %v", err)
	}
	if Adopt(dir, nodes[2:3]) == nil {
		t.Error("the second store may run from both folders")
	}
}

// run stands for `up`, under which the stores leave their founding markers and make their archives.
func run(dir string) error {
	nodes := must(Load(dir)).Nodes
	if err := Adopt(dir, nodes); err != nil {
		return err
	}
	CountRun(nodes)
	defer CountRun(nodes)
	for _, n := range nodes {
		if n.Role == cluster.Store {
			must(0, os.RemoveAll(filepath.Join(n.Data, cluster.FoundingMarker)))
			must(0, os.MkdirAll(filepath.Join(n.Data, "archive"), 0o700))
		}
	}
	return nil
}

// restore stands for that command, which moves the stores' data aside.
func restore(dir string, names ...string) error {
	aside := map[string]string{}
	for _, name := range names {
		data := filepath.Join(dir, name, "data")
		aside[name] = filepath.Join(must(os.MkdirTemp(dir, "aside")), "data")
		must(0, errors.Join(os.MkdirAll(data, 0o700), os.Rename(data, aside[name]), os.MkdirAll(filepath.Join(data, "archive"), 0o700)))
	}
	return CountRestore(dir, names, aside)
}

func TestAFolderThatHasRunOnAnotherMachineIsNoOldCopy(t *testing.T) {
	ownHome(t)
	dir := t.TempDir()
	must(Init(dir, smallPlan))
	must(0, errors.Join(run(dir), run(dir)))
	t.Run("elsewhere", func(t *testing.T) {
		ownHome(t)
		must(0, run(dir))
	})
	if err := run(dir); err != nil {
		t.Error(err)
	}
}

func TestACopyFromAKilledFirstRunIsOldThoughOneOfItsStoresIsEmpty(t *testing.T) {
	ownHome(t)
	dir := t.TempDir()
	must(Init(dir, Plan{Stores: 3, Gateways: 1, Deadline: time.Minute, BasePort: 8440}))
	nodes := must(Load(dir)).Nodes
	CountRun(nodes)
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		must(0, errors.Join(os.Remove(filepath.Join(dir, name, "data", cluster.FoundingMarker)), os.Mkdir(filepath.Join(dir, name, "data", "archive"), 0o700)))
	}
	old := copyOf(t, dir)
	must(0, errors.Join(run(dir), os.RemoveAll(dir), os.Rename(old, dir), os.RemoveAll(filepath.Join(dir, "store-1", "data"))))
	if run(dir) == nil {
		t.Error("the old copy runs")
	}
}

func TestACopyThatWasMadeJustAfterARestoreGrowsOld(t *testing.T) {
	ownHome(t)
	dir := t.TempDir()
	must(Init(dir, smallPlan))
	must(0, errors.Join(run(dir), restore(dir, "store-1")))
	old := copyOf(t, dir)
	must(0, errors.Join(run(dir), os.RemoveAll(dir), os.Rename(old, dir)))
	if run(dir) == nil {
		t.Error("the old copy runs")
	}
}

func TestAnOldCopyIsRefusedWhereverTheNewerFolderHasGone(t *testing.T) {
	ownHome(t)
	dir, newer := t.TempDir(), filepath.Join(t.TempDir(), "newer")
	must(Init(dir, smallPlan))
	unused := copyOf(t, dir)
	must(0, run(dir))
	old := copyOf(t, dir)
	must(0, run(dir))
	must(0, os.Rename(dir, newer))
	for _, copied := range []string{unused, old} {
		if run(copied) == nil {
			t.Fatal("an old copy runs at a new path")
		}
		must(0, os.Rename(copied, dir))
		if run(dir) == nil {
			t.Fatal("an old copy runs at the first path")
		}
		must(0, os.RemoveAll(dir))
	}
	must(0, run(newer))
}

func TestOldDisksRunBesideANewOneAndSoDoRestoredOnes(t *testing.T) {
	ownHome(t)
	dir, plan := t.TempDir(), smallPlan
	plan.Stores = 3
	stores := must(Init(dir, plan)).Nodes[1:4]
	must(0, run(dir))
	putBack := func(stores []Node) {
		for _, n := range stores {
			must(0, cluster.WriteJSON(filepath.Join(n.Data, runsFile), 0))
		}
	}
	putBack(stores[:2])
	must(0, run(dir))
	putBack(stores)
	must(0, Adopt(dir, stores[:1])) // the others may be new, on their own hosts
	if run(dir) == nil {
		t.Fatal("three old disks run")
	}
	if restore(dir, "store-1") == nil || run(dir) == nil {
		t.Fatal("two old disks run, and outvote the one that was restored")
	}
	restore(dir, "store-2")
	must(0, errors.Join(restore(dir, "store-3"), run(dir)))
}

func TestASpareCopyWhereTheClusterOnceRanDoesNotStopTheLiveFolder(t *testing.T) {
	ownHome(t)
	first, second, live := t.TempDir(), filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "live")
	must(Init(first, smallPlan))
	for _, move := range [][2]string{{first, second}, {second, live}} {
		must(0, os.Rename(move[0], move[1]))
		must(0, run(move[1]))
	}
	spare := copyOf(t, live)
	must(0, run(live))
	must(0, os.Rename(spare, second))
	if err := run(live); err != nil {
		t.Errorf("the live folder is refused: %v", err)
	}
	if run(second) == nil {
		t.Error("the spare copy runs")
	}
	// Of two with one count, either may have been copied while the other ran on.
	must(0, errors.Join(os.RemoveAll(second), os.Rename(copyOf(t, live), second)))
	if err := run(live); err == nil || !strings.Contains(err.Error(), "Run the one that ran last") {
		t.Errorf("beside a copy that is not known to be older: %v", err)
	}
}

func TestADamagedRecordOfTheFoldersIsNamedWithAWayOut(t *testing.T) {
	ownHome(t)
	dir := t.TempDir()
	nodes := must(Init(dir, smallPlan)).Nodes
	must(0, run(dir))
	list, _, err := adopted(nodes)
	for _, record := range []string{must(list, err), strings.TrimSuffix(list, ".json") + ".runs"} {
		must(0, os.WriteFile(record, nil, 0o600))
		if err := run(dir); err == nil || !strings.Contains(err.Error(), record) || !strings.Contains(err.Error(), "delete the file") {
			t.Errorf("with an empty %s: %v", record, err)
		}
		must(0, os.Remove(record))
		must(0, run(dir))
	}
}

func TestASpareCopyWhereTheLiveFolderHasJustBeenDoesNotStopIt(t *testing.T) {
	ownHome(t)
	first, live := t.TempDir(), filepath.Join(t.TempDir(), "live")
	must(Init(first, smallPlan))
	must(0, run(first))
	spare := copyOf(t, first)
	must(0, run(first))
	must(0, errors.Join(os.Rename(first, live), os.Rename(spare, first)))
	if run(first) == nil {
		t.Error("the spare copy runs")
	}
	if err := run(live); err != nil {
		t.Errorf("the live folder is refused: %v", err)
	}
}

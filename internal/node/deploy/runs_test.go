package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

var threeStores = []string{"store-1", "store-2", "store-3"}

// ranOnce returns the folder of a cluster of three stores.
func ranOnce(t *testing.T) string {
	ownHome(t)
	dir, plan := t.TempDir(), smallPlan
	plan.Stores = 3
	must(Init(dir, plan))
	must(0, run(dir))
	return dir
}

func wipe(dir string, names ...string) {
	for _, name := range names {
		must(0, os.RemoveAll(filepath.Join(dir, name, "data")))
	}
}

// runAndKill stands for an `up` that never counts its stop, and under which the named stores get new disks and catch up.
func runAndKill(dir string, replaced ...string) error {
	nodes := must(Load(dir)).Nodes
	if err := Adopt(dir, nodes); err != nil {
		return err
	}
	count := must(CountRun(nodes))
	wipe(dir, replaced...)
	for _, n := range nodes {
		CountStore(n, count)
		must(0, os.MkdirAll(filepath.Join(n.Data, "archive"), 0o700))
	}
	return nil
}

func TestWhateverAFolderHasBeenThroughItRunsAndItsCopyGrowsOld(t *testing.T) {
	steps := []struct {
		name string
		do   func(dir string) error
	}{
		{"restore", func(dir string) error { return restore(dir, threeStores...) }},
		{"restore one", func(dir string) error { return restore(dir, "store-2") }},
		{"restore to new disks", func(dir string) error { wipe(dir, threeStores...); return restore(dir, threeStores...) }},
		{"refill and kill", func(dir string) error { wipe(dir, "store-1"); return runAndKill(dir) }},
		{"replace every disk and kill", func(dir string) error { return runAndKill(dir, threeStores...) }},
	}
	for i, first := range steps {
		for _, second := range slices.Concat(steps[:i], steps[i+1:]) {
			t.Run(fmt.Sprint(first.name, ", ", second.name), func(t *testing.T) {
				dir, newer := ranOnce(t), filepath.Join(t.TempDir(), "newer")
				if err := errors.Join(first.do(dir), second.do(dir)); err != nil {
					t.Fatal(err)
				}
				old := copyOf(t, dir)
				if err := runAndKill(dir); err != nil {
					t.Fatalf("the live folder is refused: %v", err)
				}
				must(0, errors.Join(os.Rename(dir, newer), os.Rename(old, dir)))
				for _, name := range threeStores {
					if run(dir) == nil {
						t.Fatalf("the old copy runs before %s is wiped", name)
					}
					wipe(dir, name)
				}
				must(0, errors.Join(run(dir), os.RemoveAll(dir))) // empty stores answer nothing
				if err := run(newer); err != nil {
					t.Errorf("the newer folder is refused: %v", err)
				}
			})
		}
	}
}

func TestARestoreInACopyLeavesTheLiveFolderCurrent(t *testing.T) {
	dir := ranOnce(t)
	drill := copyOf(t, dir)
	must(0, errors.Join(run(dir), restore(drill, threeStores...)))
	if err := run(dir); err != nil {
		t.Errorf("the live folder is refused: %v", err)
	}
	must(0, os.RemoveAll(dir))
	if run(drill) == nil {
		t.Error("the copy runs, though the cluster has run since it was restored")
	}
	must(0, errors.Join(restore(drill, threeStores...), run(drill)))
}

// The cluster had run only by its nodes' own commands when the copy was made.
func TestARestoreOfOneStoreDoesNotClearOldOnesThatHaveNoCount(t *testing.T) {
	dir := ranOnce(t)
	for _, name := range threeStores {
		must(0, os.Remove(filepath.Join(dir, name, "data", runsFile)))
	}
	for _, name := range threeStores[:2] {
		if restore(dir, name) == nil || run(dir) == nil {
			t.Fatalf("the old copy runs once %s is restored", name)
		}
	}
	must(0, errors.Join(restore(dir, "store-3"), run(dir)))
}

func TestAFolderStaysCurrentThoughEachStoreInTurnCatchesUpFromAnOldDisk(t *testing.T) {
	dir := ranOnce(t)
	nodes := must(Load(dir)).Nodes
	count := must(CountRun(nodes))
	for _, n := range nodes[1:4] {
		must(0, cluster.WriteJSON(filepath.Join(n.Data, runsFile), count-1))
		CountStore(n, count)
	}
	if err := run(dir); err != nil {
		t.Error(err)
	}
}

func TestAFolderThatAnotherUserHasRestoredRuns(t *testing.T) {
	dir := ranOnce(t)
	t.Run("another user", func(t *testing.T) {
		ownHome(t)
		must(0, restore(dir, threeStores...))
	})
	if err := run(dir); err != nil {
		t.Error(err)
	}
}

func TestACountThatCannotBeReadClearsNoOldCopy(t *testing.T) {
	dir := ranOnce(t)
	old := copyOf(t, dir)
	for _, folder := range []string{dir, old} {
		must(0, os.WriteFile(filepath.Join(folder, "store-1", "data", runsFile), nil, 0o600))
	}
	must(0, errors.Join(run(dir), os.RemoveAll(dir)))
	if err := run(old); err == nil || !strings.Contains(err.Error(), "may be an old copy") {
		t.Errorf("the old copy: %v", err)
	}
}

// loop puts a link to itself in a file's place, so that nothing below it can be looked up, even by root.
func loop(path string) {
	must(0, errors.Join(os.RemoveAll(path), os.Symlink(path, path)))
}

func TestARecordThatIsOutOfReachIsNotTakenForAbsent(t *testing.T) {
	dir := ranOnce(t)
	loop(filepath.Join(must(os.UserConfigDir()), "sliceproof"))
	if err := run(dir); err == nil || !strings.Contains(err.Error(), "XDG_CONFIG_HOME") {
		t.Errorf("with no answer about the record: %v", err)
	}
	t.Setenv("HOME", os.DevNull)
	if err := run(dir); err != nil {
		t.Errorf("for a user who has no home: %v", err)
	}
}

package incarnation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func storeIn(dir string) *cluster.Config {
	folder := filepath.Join(dir, "store-1")
	return &cluster.Config{Name: "store-1", Path: filepath.Join(folder, cluster.ConfigFile), Data: filepath.Join(folder, "data")}
}

// ranAtHome returns an operator's folder from which a store has run.
func ranAtHome(t *testing.T) (dir string) {
	dir = filepath.Join(t.TempDir(), "cluster")
	check(t, os.MkdirAll(storeIn(dir).Data, 0o700))
	check(t, os.Mkdir(filepath.Join(dir, "admin"), 0o700))
	check(t, os.WriteFile(filepath.Join(dir, "admin", cluster.ConfigFile), nil, 0o600))
	check(t, MoveIn(storeIn(dir)))
	if !AtHome(storeIn(dir).Data) {
		t.Fatal("the store is not at home")
	}
	return dir
}

func copyOfStore(t *testing.T, dir string) *cluster.Config {
	copied := storeIn(t.TempDir())
	check(t, os.CopyFS(copied.Data, os.DirFS(storeIn(dir).Data)))
	return copied
}

func TestAStoreIsNotAtHomeOnceACopyHasRun(t *testing.T) {
	dir := ranAtHome(t)
	first, second := copyOfStore(t, dir), copyOfStore(t, dir)
	if AtHome(first.Data) || !AtHome(storeIn(dir).Data) {
		t.Error("copying changed where the store is at home")
	}
	check(t, MoveIn(first))
	check(t, MoveIn(second))
	if AtHome(first.Data) || AtHome(storeIn(dir).Data) {
		t.Error("a folder is at home after a copy has run")
	}
	check(t, os.RemoveAll(dir))
	check(t, MoveIn(first))
}

func TestACopyThatCanNotReachItsOriginalDoesNotRun(t *testing.T) {
	dir := ranAtHome(t)
	copied := copyOfStore(t, dir)
	check(t, os.Rename(dir, dir+"-on-another-host"))
	own := filepath.Join(copied.Data, homeName)
	if err := MoveIn(copied); err == nil || !strings.Contains(err.Error(), own) {
		t.Fatalf("the refusal is %v", err)
	}
	check(t, os.Remove(own))
	check(t, MoveIn(copied))
}

func TestAStoreThatIsMovedOutOfTheOperatorsFolderRuns(t *testing.T) {
	from, to := storeIn(ranAtHome(t)), storeIn(t.TempDir())
	check(t, os.Rename(filepath.Dir(from.Path), filepath.Dir(to.Path)))
	check(t, MoveIn(to))
}

// To let it run, the move to external storage would need some other sign that it has.
func TestACopyOnAnotherHostNeedsNoOperator(t *testing.T) {
	knownbug.Expect(t, "P15")
	dir := ranAtHome(t)
	copied := copyOfStore(t, dir)
	check(t, os.Rename(dir, dir+"-on-another-host"))
	check(t, MoveIn(copied))
}

func TestHomeFollowsTheOperatorsWholeFolder(t *testing.T) {
	dir := ranAtHome(t)
	moved, copied := dir+"-moved", dir+"-copied"
	check(t, os.Rename(dir, moved))
	check(t, MoveIn(storeIn(moved)))
	check(t, os.CopyFS(copied, os.DirFS(moved)))
	if !AtHome(storeIn(moved).Data) || AtHome(storeIn(copied).Data) {
		t.Error("the folder that was moved is not the only home")
	}
	check(t, MoveIn(storeIn(copied)))
	if AtHome(storeIn(moved).Data) || !AtHome(storeIn(copied).Data) {
		t.Error("the copy that ran is not the only home")
	}
}

//go:build linux

package histories

// This file plays histories of one locked backup. Its runs overlap and stall, its bucket's clock moves, its objects are lost or damaged, and its
// copy of the cluster's folder is made afresh. After each run that exits 0, a plain restore must have all that was acknowledged before that run began.

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

var backupHistories = flag.Int("backups", 2, "how many histories of a locked backup to play. Any four in a row begin with this release and with 0.3.0, on each kind of storage")

// firstLocked is the first release with a locked backup.
const firstLocked = "0.3.0"

type backupHistory struct {
	*world
	bucket *servers.Fickle
	name   string // of the backup's folder in the bucket
	// draws are apart from the world's, which depend on the timing.
	draws *rand.Rand
	// drillPorts are those of the clusters that are restored, and never started.
	drillPorts int
}

func TestEveryBackupThatExitsZeroCanBeRestored(t *testing.T) {
	programOf(t, firstLocked)
	t.Setenv("GOMAXPROCS", "2")
	storage := startStorage(t)
	locked := e2e.Must(storage.Bucket.CreateLocked(t.Context()))
	for seed := *firstSeed; seed < *firstSeed+*backupHistories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := backupHistory{newWorld(t, seed, storage), locked.StartFickle(), fmt.Sprint("fickle-", seed), rand.New(rand.NewPCG(uint64(seed), 1)), e2e.Must(deploy.FreeBlock())}
			t.Cleanup(h.bucket.Close)
			h.locked = locked
			h.begin()
			faults := []func(){h.overlap, h.moveClock, h.copyFolder, func() { h.strike(servers.Lost) }, func() { h.strike(servers.Damaged) }}
			for range max(1, *length/len(faults)) {
				for _, i := range h.draws.Perm(len(faults)) {
					h.steps++
					faults[i]()
					h.backUpAndDrill(func() {})
				}
			}
			h.bucket.Ahead.Store(0)
			h.comeBackFrom(h.url())
			h.check()
		})
	}
}

// begin leaves a backup, and the copy of the folder that it runs from. If release 0.3.0 wrote that, its last manifest is not its latest.
func (h backupHistory) begin() {
	first, isExternal := []string{*subject, firstLocked}[h.seed%2], h.seed/2%2 == 1
	h.found(first, isExternal)
	h.copyFolder()
	h.steps++
	h.scoreRound()
	h.must(h.command()...)
	if first != *subject {
		release := h.stallARun()
		h.scoreRound()
		h.must(h.command()...)
		release()
		h.take(step{name: "migrate", play: (*world).migrate})
	}
	h.backUpAndDrill(func() {})
}

func (h backupHistory) url() string { return h.bucket.Folder(h.name) }

func (h backupHistory) command() []any {
	return []any{"backup --lock 1h --out", h.url(), "--cache", h.Path("cache"), "--dir", h.Path("copy")}
}

func (h backupHistory) copyFolder() {
	h.note("the folder is copied afresh")
	e2e.Check(h.t, os.RemoveAll(h.Path("copy")))
	for _, part := range []string{"admin", "gateway-1"} {
		h.copyDisk(filepath.Join(h.folder, part), filepath.Join(h.Path("copy"), part))
	}
	e2e.Check(h.t, os.WriteFile(filepath.Join(h.Path("copy"), deploy.LayoutFile), e2e.Must(os.ReadFile(filepath.Join(h.folder, deploy.LayoutFile))), 0o600))
}

// stallARun returns once a run has read the ledger. The function lets it write its manifest, at a later date than any other has, and waits for its end.
func (h backupHistory) stallARun() (release func()) {
	held, letGo := h.bucket.HoldManifest()
	ended := make(chan error, 1)
	go func() { _, err := h.run(2**patience, h.command()...); ended <- err }()
	select {
	case <-held:
	case err := <-ended:
		h.t.Fatal("the run wrote no manifest:", err)
	}
	release = sync.OnceFunc(func() {
		h.bucket.Ahead.Add(int64(2 * time.Second)) // since its dates may have only whole seconds
		letGo()
		h.note("the stalled run ends with %v", <-ended)
	})
	h.t.Cleanup(release)
	return release
}

func (h backupHistory) overlap() {
	h.note("a run stalls, and the next overtakes it")
	h.backUpAndDrill(h.stallARun())
}

func (h backupHistory) moveClock() {
	ahead := time.Duration(1+h.draws.IntN(10)) * time.Minute
	h.note("the bucket's clock is %v ahead for one run", ahead)
	h.bucket.Ahead.Add(int64(ahead))
	h.must(h.command()...)
	h.bucket.Ahead.Add(-int64(ahead))
}

// strike draws the kind of object first, since most objects are of earlier manifests.
func (h backupHistory) strike(fate servers.Fate) {
	kind := []string{"packs/", "packs/", "objects/", "objects/", "manifests/"}[h.draws.IntN(5)]
	versions := e2e.Must(h.bucket.Versions(h.t.Context(), h.name+"/backup/"+kind))
	v := versions[h.draws.IntN(len(versions))]
	h.note("%s is %s", v.Key, fate)
	h.bucket.Doom(v.VersionID, fate)
}

// backUpAndDrill has a new result backed up, and calls a function. It then restores the backup to a spare store, and has fsck read all of that.
func (h backupHistory) backUpAndDrill(between func()) {
	h.scoreRound()
	stores, disconnect := h.connect()
	head := e2e.Must(stores.Head(h.t.Context()))
	disconnect()
	h.must(h.command()...)
	between()

	spare := filepath.Join(h.t.TempDir(), "spare")
	h.must("init --stores 1 --gateways 1 --provers 1 --tenants 0 --dir", spare, "--base-port", h.drillPorts, h.masterKey.flag())
	var restored struct{ Segments uint64 }
	said, err := h.run(*patience, "restore --dir", spare, h.url())
	e2e.Check(h.t, err)
	if e2e.Check(h.t, json.Unmarshal(said, &restored)); restored.Segments < head {
		h.t.Fatalf("a restore has %d of the %d segments from before a run that exited 0", restored.Segments, head)
	}
	h.must("fsck --all-packs", filepath.Join(spare, "store-1", "data"))
}

//go:build linux

package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/checker/faults"
	"github.com/sliceproof/sliceproof/test/checker/judge"
	"github.com/sliceproof/sliceproof/test/checker/planted"
)

const root = "../.."

// build compiles a command of the project.
func build(t *testing.T, dir, pkg string) string {
	binary := filepath.Join(dir, filepath.Base(pkg))
	if out, err := exec.Command("go", "build", "-o", binary, root+"/"+pkg).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

// dependOnSource tells the test cache of the system's files, which nothing here imports.
func dependOnSource() {
	for _, folder := range []string{"cmd", "client", "internal"} {
		filepath.WalkDir(filepath.Join(root, folder), func(path string, _ fs.DirEntry, _ error) error {
			os.Stat(path)
			return nil
		})
	}
}

// TestShortRun plays the faults that are most likely to find something, once each.
// It measures no speed: the deadline and the patience are far beyond what a slow and
// busy machine needs, and the lulls between waves keep batches from waiting for them.
func TestShortRun(t *testing.T) {
	shortRun(t, "--stores=5",
		"--faults=partition-stores,wipe-minority,damage-archives,hide-keeper,start-keeper-last,power-off-rejoin,fill-disks,"+
			"aim-running,restore-backup,jump-gateway-clock,stall-logs,"+
			"kill-gateways,wake-old-scheduler,kill-sealers,partition-provers,lose-all-provers,roll-out-among-liars")
}

// TestShortRunOnExternalStorage has two failovers of PostgreSQL under Patroni.
func TestShortRunOnExternalStorage(t *testing.T) {
	if os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("needs the servers that make test installs, and SLICEPROOF_PYTHON")
	}
	shortRun(t, "--external", "--faults=cancel-commits,keep-deposed-primary,lose-standbys,lose-bucket,kill-gateways,wake-old-scheduler")
}

func shortRun(t *testing.T, flags ...string) {
	t.Parallel()
	dependOnSource()
	dir, err := os.MkdirTemp("", "sliceproof-checker-")
	if err != nil {
		t.Fatal(err)
	}
	source, _ := filepath.Abs(root)
	binary, err := planted.Bug{}.Build(t.Context(), source, dir)
	if err != nil {
		t.Fatal(err)
	}
	out, err := exec.Command(build(t, dir, "test/checker"), append([]string{"run", "--binary", binary, "--dir", filepath.Join(dir, "run"),
		"--provers=3", "--layers=2", "--width=16", "--rate=10", "--wave=4s", "--switch-every=3s", "--deadline=10m", "--patience=10m",
		"--job-every=3s",
	}, flags...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v; the logs and the history are in %s\n%s", err, dir, out)
	}
	t.Logf("\n%s", out)
	os.RemoveAll(dir)
	if strings.Contains(string(out), "NOT CHECKED") {
		const gap = "checker: power losses were only kills. Real ones need root, loop devices and mkfs.ext4.\n"
		// go test shows nothing of a test that passes. Someone at a terminal is told;
		// where nobody can be, it fails.
		if os.WriteFile("/dev/tty", []byte(gap), 0) != nil && os.Getenv("SLICEPROOF_NO_POWER_LOSS") == "" {
			t.Error(gap, "Set SLICEPROOF_NO_POWER_LOSS=1 to do without them.")
		}
	}
}

// TestPlantedBugsStillApply keeps `checker plant` from rotting as the system changes.
func TestPlantedBugsStillApply(t *testing.T) {
	for _, bug := range planted.Bugs {
		if _, err := bug.Apply(root); err != nil {
			t.Errorf("%v (test/checker/planted/bugs.go)", err)
		}
	}
}

// A bug whose text still applies may no longer compile, and then checks nothing.
func TestPlantedBugsAndTheLiarStillCompile(t *testing.T) {
	t.Parallel()
	dependOnSource()
	source, _ := filepath.Abs(root)
	for _, bug := range append([]planted.Bug{planted.Liar}, planted.Bugs...) {
		if err := bug.Compile(t.Context(), source, t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

func TestRelistingsAreStillKnownByTheirNames(t *testing.T) {
	for file, name := range map[string]string{"term.go": faults.Relisting, "metrics.go": `"relistings_total"`} {
		if text, _ := os.ReadFile(filepath.Join(root, "internal/role/scheduler", file)); !strings.Contains(string(text), name) {
			t.Errorf("the scheduler's %s no longer has %s, so the checker can't see a relisting", file, name)
		}
	}
}

func TestTheCheckerIsIndependent(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{join .Imports "\n"}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, imported := range strings.Fields(string(out)) {
		if pkg, ours := strings.CutPrefix(imported, "github.com/sliceproof/sliceproof/"); ours && pkg != "receipt" && !strings.HasPrefix(pkg, "test/checker/") {
			t.Errorf("the checker imports %s", pkg)
		}
	}
}

func TestNoRunWithUnexplainedCostsIsSaidToHaveKeptEveryPromise(t *testing.T) {
	one := judge.Tally{All: 1, Unexplained: 1}
	for _, costs := range []judge.Costs{{Late: one}, {Failed: one}, {Unavailable: one}, {Unanswered: one}} {
		if said := acquittal(costs); said == acquittal(judge.Costs{}) {
			t.Errorf("%v. %s", costs, said)
		}
	}
}

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

var (
	releaseCommits = map[string]string{"0.1.0": "0e5af0d", "0.2.0": "72850567", "0.2.1": "3ea7f577"}
	releaseBuilds  sync.Map // by the release, a function that returns its binary
)

// Release builds an earlier release from the repository's history, once, and returns its binary. It skips the test in a copy with no history.
func Release(t *testing.T, release string) string {
	commit := releaseCommits[release]
	if exec.Command("git", "cat-file", "-e", commit+"^{tree}").Run() != nil {
		t.Skipf("git has no commit %s, from which to build release %s", commit, release)
	}
	build, _ := releaseBuilds.LoadOrStore(release, sync.OnceValue(func() string {
		const script = `mkdir "$1" && git -C ../.. archive "$0" | tar -x -C "$1" && GOTOOLCHAIN=go1.26.8 go build -C "$1" -trimpath -buildvcs=false ./cmd/sliceproof`
		dir := filepath.Join(binaryDir, release)
		if out, err := exec.Command("sh", "-c", script, commit, dir).CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v\n%s", err, out))
		}
		return filepath.Join(dir, "sliceproof")
	}))
	return build.(func() string)()
}

package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

var (
	releases = map[string]struct{ commit, toolchain string }{
		"0.1.0": {"0e5af0d", "go1.26.8"}, "0.2.0": {"72850567", "go1.26.8"}, "0.2.1": {"3ea7f577", "go1.26.8"}, "0.3.0": {"47e14bbb", "go1.27.3"},
	}
	releaseBuilds sync.Map // by the release, a function that returns its binary
)

// Release builds an earlier release from the repository's history, once, and returns its binary. It skips the test in a copy with no history.
func Release(t *testing.T, release string) string {
	commit := releases[release].commit
	if exec.Command("git", "cat-file", "-e", commit+"^{tree}").Run() != nil {
		t.Skipf("git has no commit %s, from which to build release %s", commit, release)
	}
	build, _ := releaseBuilds.LoadOrStore(release, sync.OnceValue(func() string {
		const script = `mkdir "$1" && git -C ../.. archive "$0" | tar -x -C "$1" && GOTOOLCHAIN=$2 go build -C "$1" -trimpath -buildvcs=false ./cmd/sliceproof`
		dir := filepath.Join(binaryDir, release)
		if out, err := exec.Command("sh", "-c", script, commit, dir, releases[release].toolchain).CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v\n%s", err, out))
		}
		return filepath.Join(dir, "sliceproof")
	}))
	return build.(func() string)()
}

// LastReleasedProtocol is the receipt.Protocol of release 0.2.1.
const LastReleasedProtocol = 8

// NextProtocol builds this release, once, with a protocol that no earlier release has. So every published version must be compiled again.
// Once this release has such a protocol of its own, that is Binary.
var NextProtocol = sync.OnceValue(func() string {
	if receipt.Protocol > LastReleasedProtocol {
		return Binary()
	}
	dependOnSource()
	source, changed := Must(filepath.Abs("../../receipt/card.go")), filepath.Join(binaryDir, "card.go")
	overlay, path := filepath.Join(binaryDir, "overlay.json"), filepath.Join(binaryDir, "sliceproof-next")
	text := strings.Replace(string(Must(os.ReadFile(source))), fmt.Sprint("const Protocol = ", LastReleasedProtocol), fmt.Sprint("const Protocol = ", LastReleasedProtocol+1), 1)
	err := errors.Join(os.WriteFile(changed, []byte(text), 0o600), os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, source, changed), 0o600))
	if out, failure := exec.Command("go", "build", "-overlay", overlay, "-o", path, "../../cmd/sliceproof").CombinedOutput(); err != nil || failure != nil {
		panic(fmt.Sprintf("%v %v\n%s", err, failure, out))
	}
	return path
})

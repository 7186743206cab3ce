// Package e2e helps to test the whole system from outside: real processes of the real binary, real sockets and real
// proofs. Only tests may import it, from the folders beside it, and their TestMain must call Main.
package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// Patience is the clusters' deadline, and the bound on every wait. It is long,
// since these tests show what happens and not how fast, on any machine.
const Patience = 10 * time.Minute

var binaryDir string

// Main runs a package's tests, with a folder for the binary and for the key that salts their requests.
func Main(m *testing.M) {
	binaryDir = Must(os.MkdirTemp("", "sliceproof-test-"))
	defer os.RemoveAll(binaryDir)
	os.Setenv("SLICEPROOF_SALT_KEY", filepath.Join(binaryDir, "salt.key"))
	// The program's cache of manifests goes there too, and Go's own stays where it is.
	os.Setenv("GOCACHE", strings.TrimSpace(string(Must(exec.Command("go", "env", "GOCACHE").Output()))))
	os.Setenv("XDG_CACHE_HOME", binaryDir)
	// Python's libraries would each start a thread for every core, and those spin while they wait for each other.
	for _, name := range []string{"OMP_NUM_THREADS", "OMP_THREAD_LIMIT", "OPENBLAS_NUM_THREADS"} {
		os.Setenv(name, "1")
	}
	m.Run()
}

// Binary builds sliceproof, once, and returns its path.
var Binary = sync.OnceValue(func() string {
	dependOnSource()
	path := filepath.Join(binaryDir, "sliceproof")
	if out, err := exec.Command("go", "build", "-o", path, "../../cmd/sliceproof").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	return path
})

// dependOnSource reads the source's folders. go test repeats a cached result until something
// changes that the test's own process has read, and the program is built by another.
func dependOnSource() {
	for folder := range strings.FieldsSeq("client cmd deploy examples internal python receipt web") {
		filepath.WalkDir(filepath.Join("../..", folder), func(string, fs.DirEntry, error) error { return nil })
	}
}

// Must panics on an error.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Check ends the test on an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until ok holds, and ends the test after Patience.
func Eventually(t *testing.T, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > Patience {
			t.Fatal("gave up waiting")
		}
	}
}

// Flipped returns a copy of a file with one bit changed.
func Flipped(file []byte, at int) []byte {
	file = slices.Clone(file)
	file[at] ^= 1
	return file
}

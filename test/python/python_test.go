// Package python runs the tests of the Python package that need no cluster, in several processes at once.
package python

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// needACluster are run by test/users. Every other file test_*.py is run here.
var needACluster = []string{"test_client", "test_models"}

// shards is the number of processes. Each takes seconds to start, which is why a test doesn't get its own.
const shards = 12

const listTests = `
import importlib, sys, unittest
for name in sys.argv[1:]:
    for suite in unittest.defaultTestLoader.loadTestsFromModule(importlib.import_module(name)):
        print(*(test.id() for test in suite))
`

func TestPackage(t *testing.T) {
	python := e2e.InstallPackage(t, t.TempDir())
	list := []string{"-c", listTests}
	for _, file := range e2e.Must(filepath.Glob("../../python/tests/test_*.py")) {
		if module := strings.TrimSuffix(filepath.Base(file), ".py"); !slices.Contains(needACluster, module) {
			list = append(list, module)
		}
	}
	names := strings.Fields(python(t, list...))
	if t.Log(len(names), "tests"); len(names) < shards {
		t.Fatalf("found only %q", names)
	}
	// Tests with like names have like costs, so they are dealt in turn.
	var dealt [shards][]string
	for i, name := range names {
		dealt[i%shards] = append(dealt[i%shards], name)
	}
	for i, names := range dealt {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			python(t, append([]string{"-m", "unittest"}, names...)...)
		})
	}
}

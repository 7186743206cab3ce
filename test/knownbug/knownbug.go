// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// The README lists each such bug under "Known issues". Only tests may import it.
package knownbug

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// unmarked names the variable that takes the marks off, so that each known bug fails its test.
const unmarked = "SLICEPROOF_KNOWN_BUGS_FAIL"

// patience ends a test whose bug is a hang.
const patience = 10 * time.Minute

// Expect runs the calling test again in a process of its own, where it may fail, panic or hang, and then skips it
// with a report of what happened. It must come before anything that the test starts.
//
// A test that passes is reported too, and is not failed, because some bugs show only by chance.
func Expect(t *testing.T, bug string) {
	t.Helper()
	if os.Getenv(unmarked) != "" {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience+time.Minute)
	defer cancel()
	again := exec.CommandContext(ctx, os.Args[0], arguments(t.Name())...)
	again.Env = append(os.Environ(), unmarked+"=1")
	again.WaitDelay = time.Second
	output, err := again.CombinedOutput()
	if err == nil {
		t.Skipf("the known bug %s did not show. If it is fixed, remove the mark and its line in the README", bug)
	}
	// The prefix keeps the other process's verdicts from being read as this one's.
	t.Skipf("the known bug %s shows, as expected:\n| %s", bug, strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| "))
}

// arguments selects one test, and passes on the flags that the package's tests have defined.
func arguments(test string) []string {
	levels := strings.Split(test, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{"-test.run=" + strings.Join(levels, "/"), "-test.timeout=" + patience.String()}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

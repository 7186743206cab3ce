// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// docs/known-issues.md lists each such bug. A few tests show a limit that no design can remove, which the manual states.
// Only tests may import it.
package knownbug

import (
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// unmarked names the variable that takes the marks off, so that each known bug fails its test.
// Setting it shows each open bug as a failure, which is a gain that has no figure. It is off so that CI passes. Turn it on while
// you fix one. See journal/bugs/README.md.
const unmarked = "SLICEPROOF_KNOWN_BUGS_FAIL"

// apart is that variable's value in the process that Expect starts.
const apart = "apart"

// patience ends a test whose bug is a hang.
const patience = 10 * time.Minute

// Expect runs the calling test again in a process of its own, where it may fail, panic or hang, and then skips it
// with a report of what happened. It must come before anything that the test starts. Whatever that process leaves in its
// process group or its temporary folder is removed.
//
// If the test passes there, it fails here, so that no mark outlasts its bug.
func Expect(t *testing.T, bug string) {
	t.Helper()
	mark(t, bug, t.Fatalf)
}

// ByChance is Expect for a bug that shows only in some runs, or on some machines. A test that passes is skipped too.
func ByChance(t *testing.T, bug string) {
	t.Helper()
	mark(t, bug, t.Skipf)
}

func mark(t *testing.T, bug string, ifAbsent func(format string, args ...any)) {
	t.Helper()
	if value := os.Getenv(unmarked); value != "" {
		if value == apart && syscall.Getpgrp() == os.Getpid() {
			go endWithParent()
		}
		return
	}
	output, err := runApart(t)
	// The prefix keeps the other process's verdicts from being read as this one's.
	quoted := "\n| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
	switch {
	case !strings.Contains(output, "=== RUN   "+t.Name()+"\n") || strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skipf("the known bug %s was not tried (%v):%s", bug, err, quoted)
	case err == nil:
		ifAbsent("the known bug %s did not show. If it is fixed, remove the mark and its line among the known issues", bug)
	}
	t.Skipf("the known bug %s shows, as expected:%s", bug, quoted)
}

func runApart(t *testing.T) (output string, _ error) {
	limit := patience
	if deadline, ok := t.Deadline(); ok { // a hang must leave the package's other tests their time
		limit = min(limit, time.Until(deadline)/3)
	}
	temp, err := os.MkdirTemp("", "known") // the path of t.TempDir is too long for a socket below it
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temp)
	ctx, cancel := context.WithTimeout(t.Context(), 2*limit)
	defer cancel()
	again := exec.CommandContext(ctx, os.Args[0], arguments(t.Name(), limit)...)
	again.Env = append(os.Environ(), unmarked+"="+apart, "TMPDIR="+temp)
	again.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	again.WaitDelay = time.Second
	if _, err := again.StdinPipe(); err != nil { // for endWithParent
		return "", err
	}
	printed, err := again.CombinedOutput()
	if again.Process != nil {
		syscall.Kill(-again.Process.Pid, syscall.SIGKILL)
	}
	if errors.Is(err, exec.ErrWaitDelay) { // it passed, and something that it had started kept its output open
		err = nil
	}
	return string(printed), err
}

// endWithParent ends this process's group once its standard input is closed. No signal from a terminal reaches that group.
func endWithParent() {
	io.Copy(io.Discard, os.Stdin)
	syscall.Kill(0, syscall.SIGKILL)
}

// arguments selects one test, and passes on the flags that the package's tests have defined.
func arguments(test string, limit time.Duration) []string {
	levels := strings.Split(test, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{"-test.run=" + strings.Join(levels, "/"), "-test.v", "-test.timeout=" + limit.String()}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

package knownbug_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

var ending = flag.String("ending", "", "how TestMarked ends")

// TestMarked is run by the other tests. It leaves a file and a process behind.
func TestMarked(t *testing.T) {
	if *ending == "" {
		t.Skip("the other tests run it")
	}
	if *ending == "luck" {
		knownbug.ByChance(t, "X0")
	} else {
		knownbug.Expect(t, "X0")
	}
	os.WriteFile(filepath.Join(os.TempDir(), "litter"), nil, 0o600)
	if err := exec.Command("sh", "-c", `exec sleep 600 >"$STRAY"`).Start(); err != nil {
		t.Fatal(err)
	}
	awaitFile(os.Getenv("STRAY") + ".heard")
	switch *ending {
	case "fail":
		t.Error("the wrong answer")
	case "skip":
		t.Skip("it lacks a server")
	case "panic":
		go panic("the crash")
		fallthrough
	case "hang":
		time.Sleep(time.Hour)
	}
}

func awaitFile(path string) {
	for _, err := os.Stat(path); err != nil; _, err = os.Stat(path) {
		time.Sleep(10 * time.Millisecond)
	}
}

// start runs TestMarked until it has started its process. That writes to stray, which so ends when the process does.
func start(t *testing.T, temp string, output *strings.Builder, args ...string) (_ *exec.Cmd, stray *os.File) {
	fifo := filepath.Join(t.TempDir(), "stray")
	if err := exec.Command("mkfifo", fifo).Run(); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(os.Args[0], append(args, "-test.run=^TestMarked$", "-test.v")...)
	cmd.Env = append(os.Environ(), "SLICEPROOF_KNOWN_BUGS_FAIL=", "TMPDIR="+temp, "STRAY="+fifo)
	cmd.Stdout, cmd.Stderr = output, output
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	stray, err := os.Open(fifo)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stray.Close() })
	os.WriteFile(fifo+".heard", nil, 0o600)
	return cmd, stray
}

func expectEnded(t *testing.T, stray *os.File) {
	ended := make(chan struct{})
	go func() { stray.Read(make([]byte, 1)); close(ended) }()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("a process was left running")
	}
}

func TestAMarkedTestFailsOnlyOnceItsBugIsGoneAndLeavesNothing(t *testing.T) {
	for ending, c := range map[string]struct{ limit, want string }{
		"fail": {"10m", "the wrong answer"}, "panic": {"10m", "the crash"}, "pass": {"10m", "did not show"},
		"luck": {"10m", "did not show"}, "skip": {"10m", "was not tried"}, "hang": {"1m", "timed out"},
	} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			var output strings.Builder
			temp := t.TempDir()
			cmd, stray := start(t, temp, &output, "-ending="+ending, "-test.timeout="+c.limit)
			if err := cmd.Wait(); (err != nil) != (ending == "pass") || !strings.Contains(output.String(), c.want) {
				t.Errorf("%v: %.300s", err, &output)
			}
			if left, _ := os.ReadDir(temp); len(left) > 0 {
				t.Errorf("it left %v", left)
			}
			expectEnded(t, stray)
		})
	}
}

func TestAMarkedTestEndsWithItsParent(t *testing.T) {
	cmd, stray := start(t, t.TempDir(), new(strings.Builder), "-ending=hang")
	cmd.Process.Kill()
	cmd.Wait()
	expectEnded(t, stray)
}

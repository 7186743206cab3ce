package deploy

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func launch(ctx context.Context, dir string, started func(Node, *os.Process)) {
	node := Node{Name: "store-1", Role: cluster.Store, Argv: []string{"sleep", "600"}, Config: filepath.Join(dir, "node.json")}
	Launcher{Log: slog.New(slog.DiscardHandler), Started: started}.Up(ctx, []Node{node})
}

func alive(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

func TestUpRestartsAndStops(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var pids []int
	launch(ctx, t.TempDir(), func(_ Node, p *os.Process) {
		if pids = append(pids, p.Pid); len(pids) < 3 {
			p.Kill()
		} else {
			stop()
		}
	})
	if len(pids) != 3 || alive(pids[2]) {
		t.Errorf("after two deaths and a stop: %v", pids)
	}
}

func TestAKilledLauncherLeavesNoOrphan(t *testing.T) {
	if dir := os.Getenv("SLICEPROOF_TEST_LAUNCH"); dir != "" {
		launch(t.Context(), dir, func(_ Node, p *os.Process) { fmt.Println(p.Pid) })
	}
	launcher := exec.Command(must(os.Executable()), "-test.run", t.Name())
	launcher.Env = append(os.Environ(), "SLICEPROOF_TEST_LAUNCH="+t.TempDir())
	output := bufio.NewReader(must(launcher.StdoutPipe()))
	if err := launcher.Start(); err != nil {
		t.Fatal(err)
	}
	var pid int
	must(fmt.Fscan(output, &pid))
	launcher.Process.Kill()
	launcher.Wait()
	for start := time.Now(); alive(pid); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("process %d lives on", pid)
		}
	}
}

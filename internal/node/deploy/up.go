package deploy

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
)

// A Launcher runs nodes as child processes of this one.
type Launcher struct {
	Log *slog.Logger
	// Prepare, if not nil, may change a node's command before each start: add
	// arguments, say, or set its environment.
	Prepare func(Node, *exec.Cmd)
	// Started, if not nil, is told of each process.
	Started func(Node, *os.Process)
}

// A node's log is set aside, replacing the last one, when it has grown this large.
const maxLogBytes = 64 << 20

// stopOrder lets each role drain while those that it needs still run.
var stopOrder = []cluster.Role{cluster.Gateway, cluster.Scheduler, cluster.Prover, cluster.Sealer, cluster.Store}

// Up runs the nodes, and starts again any that exits, until ctx ends. Then it stops
// them, role by role, and returns. On Linux they die with this process however it
// ends. Each node's output goes to node.log beside its configuration.
func (l Launcher) Up(ctx context.Context, nodes []Node) {
	for _, role := range slices.Backward(stopOrder) {
		roleCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for _, n := range nodes {
			if n.Role == role {
				running.Go(func() { l.keep(roleCtx, n) })
			}
		}
	}
	<-ctx.Done()
}

// LogPath is where Up keeps the node's output.
func (n Node) LogPath() string { return filepath.Join(filepath.Dir(n.Config), "node.log") }

func (l Launcher) keep(ctx context.Context, n Node) {
	// The signal that a child gets at its parent's death follows the thread that
	// started it, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const first, longest = 250 * time.Millisecond, 5 * time.Second
	for wait := first; ; wait = min(2*wait, longest) {
		start := time.Now()
		err := l.run(ctx, n)
		if ctx.Err() != nil {
			return
		}
		if time.Since(start) > 2*longest {
			wait = first
		}
		l.Log.Warn("a node exited, and will be started again", "node", n.Name, "status", err, "log", n.LogPath())
		if !process.Sleep(ctx, wait) {
			return
		}
	}
}

func (l Launcher) run(ctx context.Context, n Node) error {
	output := &logFile{path: n.LogPath()}
	defer output.close()
	cmd := exec.CommandContext(ctx, n.Argv[0], n.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = childAttributes()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = daemon.StopTime
	if l.Prepare != nil {
		l.Prepare(n, cmd)
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	if l.Started != nil {
		l.Started(n, cmd.Process)
	}
	if err := cmd.Wait(); err != nil {
		return err
	}
	return fmt.Errorf("%v", cmd.ProcessState)
}

// A logFile appends to a file of bounded size. It drops what it can't write, since
// a full disk is no reason to block or break a node.
type logFile struct {
	path string
	file *os.File
	size int64
}

func (f *logFile) Write(p []byte) (int, error) {
	if f.size > maxLogBytes {
		f.close()
		os.Rename(f.path, f.path+".1")
	}
	if f.file == nil {
		var err error
		if f.file, err = os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600); err != nil {
			return len(p), nil
		}
		f.size, _ = f.file.Seek(0, io.SeekEnd)
	}
	n, _ := f.file.Write(p)
	f.size += int64(n)
	return len(p), nil
}

func (f *logFile) close() {
	if f.file != nil {
		f.file.Close()
	}
	f.file, f.size = nil, 0
}

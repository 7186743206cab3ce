//go:build linux

// Package servers sets up the real servers on which external storage is tested: PostgreSQL, alone or under
// Patroni, and SeaweedFS. `make servers` installs them. It imports nothing of the project.
package servers

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// fromPyPI finds a program beside the tests' Python, or else on the path.
func fromPyPI(name string) string {
	if python := os.Getenv("SLICEPROOF_PYTHON"); python != "" {
		return filepath.Join(filepath.Dir(python), name)
	}
	return name
}

// unprivileged returns a command that sees itself, and the caller's files, as an ordinary user's.
// PostgreSQL refuses to run as root.
func unprivileged(argv ...string) []string {
	return append([]string{"unshare", "--map-user=65534", "--map-group=65534"}, argv...)
}

func run(argv []string) error {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", argv, err, out)
	}
	return nil
}

// Start runs a server until stop is called or this process ends, and appends its output to a file.
func Start(argv []string, log string) (stop func(), _ error) {
	file, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = file, file
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// SIGQUIT is PostgreSQL's immediate shutdown, which also ends its other processes.
	return func() { cmd.Process.Signal(syscall.SIGQUIT); cmd.Wait() }, cmd.Start()
}

// await calls try until it succeeds. Its limit is only so that a hang ends.
func await(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := try(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

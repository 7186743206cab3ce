//go:build linux

// Package lab is a room of hosts on one Linux machine, and the means to hurt them.
// Each node has its own network namespace and address, and each store its own
// file system. All of it lies inside namespaces that end with this process, so
// nothing can be left behind, and no packet can leave.
//
// It needs iproute2, and for real power losses root, loop devices and mkfs.ext4.
// It imports nothing of the project.
package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
)

const insideVariable = "SLICEPROOF_CHECKER_INSIDE"

// Enter runs this program again in new namespaces, and exits as that does. There it returns.
func Enter() error {
	if os.Getenv(insideVariable) != "" {
		return errors.Join(
			syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""),
			syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_SHARED, ""), // with servers that have mounts of their own
			syscall.Mount("proc", "/proc", "proc", 0, ""),
			syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""), // for the namespaces' names
			os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin"))
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = os.Stdout, os.Stderr, append(os.Environ(), insideVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID,
		Pdeathsig:  syscall.SIGKILL,
	}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // the terminal tells the child too
	if err := cmd.Run(); cmd.ProcessState == nil {
		return fmt.Errorf("the checker needs to make namespaces, as root or in a user namespace: %w", err)
	}
	os.Exit(cmd.ProcessState.ExitCode())
	return nil
}

// run runs a tool, with the given lines as its input.
func run(input []string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(input, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", argv, err, bytes.TrimSpace(out))
	}
	return nil
}

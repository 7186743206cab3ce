//go:build linux

package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// SignalHost sends a signal to each process on a host that has the given name, or to all if that is empty.
// It looks again until it finds no new one, since they may be starting others.
func SignalHost(host, name string, signal syscall.Signal) {
	network, err := os.Stat("/run/netns/" + host)
	signalled := map[int]bool{}
	for before := -1; err == nil && before < len(signalled); {
		before = len(signalled)
		folders, _ := filepath.Glob("/proc/[0-9]*")
		for _, folder := range folders {
			var pid int
			fmt.Sscanf(folder, "/proc/%d", &pid)
			its, err := os.Stat(folder + "/ns/net")
			if err != nil || !os.SameFile(its, network) || signalled[pid] {
				continue
			}
			if command, _ := os.ReadFile(folder + "/comm"); name == "" || strings.TrimSpace(string(command)) == name {
				signalled[pid] = true
				syscall.Kill(pid, signal) // it may have ended already
			}
		}
	}
}

// Find lists the processes on a host whose command lines have the given text.
func Find(host, text string) (pids []int) {
	network, err := os.Stat("/run/netns/" + host)
	folders, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range folders {
		its, gone := os.Stat(folder + "/ns/net")
		command, _ := os.ReadFile(folder + "/cmdline")
		if err == nil && gone == nil && os.SameFile(its, network) && strings.Contains(string(command), text) {
			var pid int
			fmt.Sscanf(folder, "/proc/%d", &pid)
			pids = append(pids, pid)
		}
	}
	return pids
}

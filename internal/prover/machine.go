package prover

import (
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
)

// describeMachine returns the prover's offer of slots and memory. It tells hosts apart by Linux's boot ID and CPU
// affinity, and elsewhere by the host's name alone.
func describeMachine(b budget) duty.Offer {
	cores := runtime.GOMAXPROCS(0)
	host, _ := os.Hostname()
	return duty.Offer{
		// A task uses every core, but not all of the time: it also waits for its input,
		// and has parts that only a few cores can share. On one core a second task
		// would only make both take twice as long.
		Slots:         min(max(cores/4, 2), cores, 8),
		Memory:        b.tasks,
		VersionMemory: b.versions,
		HostMemory:    b.hostTasks,
		// Provers that are pinned to different cores share nothing that matters.
		Host:  host + " " + wordAfter("/proc/sys/kernel/random/boot_id", "") + " " + wordAfter("/proc/self/status", "Cpus_allowed_list:"),
		Share: min(1, float64(cores)/float64(runtime.NumCPU())),
	}
}

// machineMemory is the least of the machine's memory and the limits of the process's
// control group and of those above it. root is "/" but in tests. Off Linux it supposes 16 GiB.
func machineMemory(root string) int64 {
	memory := int64(16 << 30)
	if kib, err := strconv.ParseInt(wordAfter(path.Join(root, "proc/meminfo"), "MemTotal:"), 10, 64); err == nil {
		memory = kib << 10
	}
	for _, version := range []struct{ label, mount, file string }{
		{"0::", "sys/fs/cgroup", "memory.max"},
		{":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes"},
	} {
		for group := path.Clean("/" + wordAfter(path.Join(root, "proc/self/cgroup"), version.label)); ; group = path.Dir(group) {
			if limit, err := strconv.ParseInt(wordAfter(path.Join(root, version.mount, group, version.file), ""), 10, 64); err == nil {
				memory = min(memory, limit)
			}
			if group == "/" {
				break
			}
		}
	}
	return memory
}

// wordAfter returns the word after a label in a file, or "".
func wordAfter(file, label string) string {
	text, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(text), label)
	for word := range strings.FieldsSeq(rest) {
		return word
	}
	return ""
}

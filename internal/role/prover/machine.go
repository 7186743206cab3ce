package prover

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// describeMachine returns the prover's offer of slots and memory.
func describeMachine(b budget) duty.Offer {
	cores := parallel.Cores()
	return duty.Offer{
		Slots:         duty.SlotsFor(cores),
		Memory:        b.tasks,
		VersionMemory: b.versions,
		PairMemory:    b.pair,
		HostMemory:    b.hostTasks,
		Host:          hostID(),
		Cores:         cores,
		Share:         min(1, float64(cores)/float64(runtime.NumCPU())),
	}
}

// hostID tells hosts apart by their name and, on Linux, by their boot ID and CPU affinity: provers that are pinned to
// different cores share nothing that matters. The list of cores is hashed, since the scheduler cuts long names short.
func hostID() string {
	name, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var status procfs.ProcStatus
	if self, err := procfs.Self(); err == nil {
		status, _ = self.NewStatus()
	}
	return fmt.Sprintf("%s %s %x", name, bytes.TrimSpace(boot), crc32.ChecksumIEEE(fmt.Append(nil, status.CpusAllowedList)))
}

// leastMemory returns the least of the limits that can be read, or 16 GiB if none can.
func leastMemory(limits ...memlimit.Provider) int64 {
	var known []uint64
	for _, limit := range limits {
		if size, err := limit(); err == nil {
			known = append(known, size)
		}
	}
	if len(known) == 0 {
		return 16 << 30
	}
	return int64(slices.Min(known))
}

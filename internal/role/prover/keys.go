package prover

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// keySlack is for what no prediction counts: the memos of keys, kept answers, borrowed boundaries and the runtime.
const keySlack = 576 << 20

// spare is what is left beside so many bytes of tasks, and so many of versions and boundaries. Those
// are on the heap, where the collector needs an eighth more.
func (b budget) spare(tasks, heap int64) int64 { return b.aim - keySlack - tasks - heap/8*9 }

// keyRoom is what whole keys may take of that.
func (b budget) keyRoom(tasks, heap int64) int64 { return max(0, min(b.keys, b.spare(tasks, heap))) }

const markPeriod = 3 * time.Minute

// A lowMark is the least value of the last markPeriod, or of up to twice as long.
type lowMark struct {
	since        time.Time
	before, last int64
}

func (m *lowMark) add(value int64) (least int64) {
	if age := time.Since(m.since); age >= 2*markPeriod {
		m.since, m.before, m.last = time.Now(), value, value
	} else if age >= markPeriod {
		m.since, m.before, m.last = m.since.Add(markPeriod), m.last, value
	}
	m.last = min(m.last, value)
	return min(m.before, m.last)
}

// giveWay makes witnesses, boundaries and whole keys give way to a task or a version that is about to take its memory. Keys get the least room
// of the last few minutes, or else small tasks would build the keys that large ones then drop.
func (n *node) giveWay() {
	n.fitting.Lock()
	defer n.fitting.Unlock()
	n.mu.Lock()
	n.divideMemory()
	heap := n.boundaries.held.bytes()
	for _, v := range n.versions {
		if heap += v.resident; v.prover == nil {
			heap += v.resident // for its file, while it is loaded
		}
	}
	n.mu.Unlock()
	tasks := n.memory.inUse()
	proof.KeepKeys(n.keyRoom.add(n.memory.keyRoom(tasks, heap)))
	n.witnesses.setRoom(min(n.memory.keys, n.memory.spare(tasks, heap)-proof.KeptKeys()))
}

// dropQuietKeys lets an idle prover give its keys' memory back.
func (n *node) dropQuietKeys() {
	for process.Sleep(n.ctx, proof.KeepFor) {
		n.giveWay()
	}
}

// buildKey starts to make a key whole. If that fails, so will the next proof under the key, which reports why.
func (n *node) buildKey(build func()) {
	n.running.Go(func() {
		defer failOnPanic(new(error))
		n.cores.inBackground(build)
	})
}

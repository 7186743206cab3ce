package circuit

import (
	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// kept is all that is the same in every proof of a circuit.
type kept struct {
	key    provingKey
	stages []stage
	inputs []machine.Wire
}

// Keep readies the circuit for many proofs, which may run at once and must all be in this shape. It then
// lasts as long as memory.
func (c *Circuit) Keep(memory *arena.Arena, s Shape) *Circuit {
	k := &kept{key: c.commitWiring(memory, s)}
	k.key.Keep()
	k.stages, k.inputs = c.stages()
	c.kept = k
	return c
}

// KeptBytes predicts the memory of a kept circuit whose memo has been used before.
func (s Shape) KeptBytes() int64 {
	const perRow = 96 // of the recorded program and its stages, which are on the heap
	bytes := perRow*int64(s.Hashes+s.Wides+s.Gates) + s.Layouts(s.Opening.LogRows)[keyMatrix].KeptBytes(s.Opening)
	for t, table := range s.tables() {
		bytes += int64(table.key) * int64(arena.Size(4*(s.rows()[t]+air.BlockRows)))
	}
	return bytes
}

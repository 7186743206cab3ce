package circuit

import (
	"github.com/sliceproof/sliceproof/internal/zk/air"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// Keep readies the circuit for many proofs, which may run at once and must all be in this shape. It then
// lasts as long as memory.
func (c *Circuit) Keep(memory *arena.Arena, s Shape) *Circuit {
	key := c.commitWiring(memory, s)
	key.Keep()
	c.kept = &key
	return c
}

// KeptBytes predicts the memory of a kept circuit whose memo has been used before.
func (s Shape) KeptBytes() int64 {
	return s.programBytes() + s.wiringBytes() + s.Layouts(s.Opening.LogRows)[keyMatrix].KeptBytes(s.Opening)
}

// programBytes is for the recorded program and its stages, which are on the heap.
func (s Shape) programBytes() int64 { return 96 * int64(s.Hashes+s.Wides+s.Gates) }

func (s Shape) wiringBytes() (bytes int64) {
	for t, table := range s.tables() {
		bytes += int64(table.key) * int64(arena.Size(4*(s.rows()[t]+air.BlockRows)))
	}
	return bytes
}

// DetachedWiring is the commitment to the circuit's wiring, as whir.Params.Restore takes it.
func (c *Circuit) DetachedWiring(s Shape) *whir.Matrix {
	var memory arena.Arena
	defer memory.Release()
	return c.commitWiring(&memory, s).Detach()
}

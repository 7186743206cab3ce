package process

import "runtime/metrics"

// Memory is the Go runtime's, in bytes.
type Memory struct {
	// Held is what counts towards Limit, the collector's. Live is the part of it that no
	// collection could free: what the last one found in the heap, the stacks, and bookkeeping.
	Held, Live, Limit int64
	Collections       int64
}

// ReadMemory doesn't stop the world.
func ReadMemory() Memory {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held, heap := value(0)-value(1), value(2)+value(3)+value(4)
	return Memory{Held: held, Live: held - heap + value(5), Limit: value(6), Collections: value(7)}
}

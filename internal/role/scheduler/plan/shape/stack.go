package shape

// A StackSize is one size of stack, and what it should cost to prove and to seal, whichever versions share it.
type StackSize struct {
	Units       int
	Stack, Seal Cost
	// Wiring is the core-seconds that each unit adds if its prover has not hashed its wiring before.
	Wiring float64
}

// StackSizes ascend by their units.
type StackSizes []StackSize

// For returns the least size that has so many units, or else the largest.
func (sizes StackSizes) For(units int) StackSize {
	for _, size := range sizes {
		if size.Units >= units {
			return size
		}
	}
	return sizes[len(sizes)-1]
}

// Load predicts the load of proving a stack, so many of whose units are new to its prover. Units count as a batch's rows do.
func (sizes StackSizes) Load(size StackSize, unhashed int) Load {
	fixed := sizes[0].Stack.CoreSeconds
	return Load{fixed, size.Stack.CoreSeconds - fixed + size.Wiring*float64(unhashed)}
}

// MaxStackBytes bounds the StoredBytes of a stack's batches, since the stores hold several copies of its segment in memory.
const MaxStackBytes = 72 << 20

// StoredBytes bounds what so many results take in a segment, with their IDs and commitments.
func (m *Model) StoredBytes(requests int) int { return requests * (m.RowBytes + 512) }

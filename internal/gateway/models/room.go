package models

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/process"
)

// roomPatience is how long an import waits for the tenants' calls to end.
const roomPatience = 3 * time.Second

// MakeRoom takes the memory for importing a file out of the tenants' budget, unless the heap has more than a gateway
// needs otherwise. It reports whether the tenants have come within what is left. Either way, release must be called.
func (h *Handler) MakeRoom(ctx context.Context, fileBytes int64) (release func(), made bool) {
	need := fileBytes * limit.ImportedPerByte
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	made = h.withhold(need)
	for !made && process.Sleep(ctx, 20*time.Millisecond) {
		made = h.withhold(0)
	}
	return func() { h.withhold(-need) }, made
}

func (h *Handler) withhold(more int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.importing += more
	spare := max(h.HeapBytes-limit.HeapBytes, 0)
	return h.Tenants.Withhold(int(min(max(h.importing-spare, 0), limit.ImportBytes)))
}

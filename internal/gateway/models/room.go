package models

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/process"
)

// roomPatience is how long an import waits for the tenants' calls to end.
const roomPatience = 3 * time.Second

// importLimit is the memory that all imports together may take: what the tenants lend, and what the heap has beyond a
// gateway's other needs.
func (h *Handler) importLimit() int64 { return min(limit.ImportBytes+h.spare(), h.HeapBytes) }

func (h *Handler) spare() int64 { return max(h.HeapBytes-limit.HeapBytes, 0) }

// MakeRoom takes the memory for importing a file out of the tenants' budget, unless the heap has more than a gateway
// needs otherwise. It reports whether all imports fit, and the tenants have come within what is left. Either way, release must be called.
// It breaks off an upload that is in the way, since the caller is then the referee, and accepted requests wait for that.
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
	fits := h.importing <= h.importLimit()
	if !fits && h.breakOff != nil {
		h.breakOff()
	}
	return h.Tenants.Withhold(int(min(max(h.importing-h.spare(), 0), limit.ImportBytes))) && fits
}

// yieldWith says how to break off the upload that has room, or with nil that there is none.
func (h *Handler) yieldWith(breakOff func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.breakOff = breakOff
}

package models

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/process"
)

// roomPatience is how long an import waits for the tenants' calls to end.
const roomPatience = 3 * time.Second

// importLimit is the memory that all imports together may take: what the tenants lend, what the heap has beyond a
// gateway's other needs, and the part of the open requests' that is idle.
func (h *Handler) importLimit(idle int64) int64 {
	return min(limit.ImportBytes+h.spare()+idle, h.HeapBytes)
}

// LiveBytes measures the heap. It collects first, or an import that has just ended would count.
func LiveBytes() int64 {
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}

func (h *Handler) spare() int64 { return max(h.HeapBytes-limit.HeapBytes, 0) }

// MakeRoom takes the memory for importing a file out of the tenants' budget, unless the heap has more than a gateway
// needs otherwise. It reports whether all imports fit, and the tenants have come within what is left. Either way, release must be called.
// It breaks off an upload that is in the way, since the caller is then the referee, and accepted requests wait for that.
func (h *Handler) MakeRoom(ctx context.Context, fileBytes int64) (release func(), made bool) {
	need := fileBytes * limit.ImportedPerByte
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	var idle int64
	if need > h.importLimit(0) {
		idle = max(limit.IdleBytes-h.LiveBytes(), 0) // as if all that is live were open requests
	}
	made = h.withhold(need, idle)
	for !made && process.Sleep(ctx, 20*time.Millisecond) {
		made = h.withhold(0, idle)
	}
	return func() { h.withhold(-need, limit.IdleBytes) }, made
}

func (h *Handler) withhold(more, idle int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.importing += more
	fits := h.importing <= h.importLimit(idle)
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

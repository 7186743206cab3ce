package load

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// This file says what a run is waiting for, so that one that is killed leaves evidence.

// The stages of a request.
const (
	unsent uint32 = iota
	submitted
	accepted
	answered // and waiting to be compared with the model
	over
)

// overdue describes the requests that are older than the deadline and have not ended,
// or returns "" if there are none.
func (r *run) overdue(records []record, now time.Duration) string {
	var counts [over + 1]int
	oldest := -1
	for i := 0; i < len(records) && now-records[i].arrival > r.Deadline; i++ {
		if records[i].way == bulk {
			continue
		}
		s := r.stages[i].Load()
		if counts[s]++; s != over && oldest < 0 {
			oldest = i
		}
	}
	if oldest < 0 {
		return ""
	}
	return fmt.Sprintf("past the deadline: %d not yet sent, %d sent and not accepted, %d accepted and without a result, %d not yet compared; the oldest, %s, by %v",
		counts[unsent], counts[submitted], counts[accepted], counts[answered], r.id(oldest), (now - records[oldest].arrival - r.Deadline).Round(time.Second))
}

// holdings are the metrics that show where work is held up, and their short names.
var holdings = [][2]string{
	{"sliceproof_store_has_leader", "has_leader"},
	{"sliceproof_store_open_records", "open_records"},
	{"sliceproof_store_oldest_open_seconds", "oldest_open_seconds"},
	{"sliceproof_store_archive_segments", "segments"},
	{"sliceproof_gateway_calls_in_progress", "calls"},
	{"sliceproof_gateway_waits_in_progress", "waits"},
	{`sliceproof_scheduler_state{of="open_requests"}`, "open_requests"},
	{`sliceproof_scheduler_state{of="batches"}`, "batches"},
	{`sliceproof_scheduler_state{of="provers"}`, "provers"},
	{`sliceproof_scheduler_state{of="suspended_provers"}`, "suspended_provers"},
	{`sliceproof_scheduler_state{of="backlog_seconds"}`, "backlog_seconds"},
}

// Holdings says what each store and gateway holds, a line for each. The scheduler speaks for the provers.
func (m *Meter) Holdings(ctx context.Context) string {
	lines := make([]string, len(m.layout.Nodes))
	var wg sync.WaitGroup
	for i, node := range m.layout.Nodes {
		if node.Role == cluster.Prover {
			continue
		}
		wg.Go(func() {
			values, err := m.scrape(ctx, node)
			lines[i] = "\n  " + node.Name + ":"
			if err != nil {
				lines[i] += " " + err.Error()
			}
			for _, h := range holdings {
				if value, ok := values[h[0]]; ok {
					lines[i] += fmt.Sprintf(" %s=%.0f", h[1], value)
				}
			}
		})
	}
	wg.Wait()
	return strings.TrimPrefix(strings.Join(lines, ""), "\n")
}

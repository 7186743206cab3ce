package clients

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// watchNodes samples every node's metrics.
func (c *Clients) watchNodes(ctx context.Context) {
	var relisted sync.Map
	for Sleep(ctx, 5*time.Second) {
		var nodes sync.WaitGroup
		for _, node := range c.layout.Nodes {
			nodes.Go(func() {
				var page bytes.Buffer
				c.send(ctx, callTime, http.MethodGet, node.Metrics, c.adminToken(), nil, &page)
				if size := sample(page.String(), "process_resident_memory_bytes"); size > 0 {
					c.Edit(func(h *history.History) {
						h.Memory = append(h.Memory, history.Memory{At: c.Now(), Node: node.Name, Bytes: size})
					})
				}
				if n := sample(page.String(), "sliceproof_scheduler_relistings_total"); n > 0 {
					if before, _ := relisted.Swap(node.Name, n); before != n {
						c.NoteRelisting(fmt.Sprintf("%s has counted %v relistings", node.Name, n))
					}
				}
			})
		}
		nodes.Wait()
	}
}

// watchSelf records when the checker was kept from running for long enough to matter.
func (c *Clients) watchSelf(ctx context.Context) {
	const tick, noticeable = 10 * time.Millisecond, 50 * time.Millisecond
	for due := c.Now() + tick; Sleep(ctx, tick); due = c.Now() + tick {
		if now := c.Now(); now-due > noticeable {
			c.Edit(func(h *history.History) { h.Stalls = append(h.Stalls, history.Span{From: due, To: now}) })
		}
	}
}

// sample is 0 if the page lacks the metric.
func sample(page, metric string) float64 {
	_, rest, _ := strings.Cut(page, "\n"+metric+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

// NoteRelisting fails the run. Clients can't see that a scheduler had lost a request and
// found it again, but what mends a bug must not hide it.
func (o *Operator) NoteRelisting(evidence string) {
	now := o.Now()
	d := history.Demand{Span: history.Span{From: now, To: now}, Promise: history.OneOutcome, What: "the scheduler hears of every request", Unmet: evidence}
	o.record(d)
}

// BeginCalm records that the faults are over, and who the scheduler is until end is called.
// It can't see a scheduler succeed itself: their logs tell of that.
func (c *Clients) BeginCalm(ctx context.Context) (end func()) {
	c.Edit(func(h *history.History) { h.Calm = c.Now() })
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for ok := true; ok; ok = Sleep(ctx, 2*time.Second) {
			var s Status
			if c.Run(ctx, &s, "status", "--dir", c.Dir) == nil && s.Scheduler != "" {
				c.Edit(func(h *history.History) { h.Schedulers = slices.Compact(append(h.Schedulers, s.Scheduler)) })
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

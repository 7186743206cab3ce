package gateway

// This file is the calls of the transparency log (docs/design/log.md).

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
)

const plainText = "text/plain; charset=utf-8"

func (g *gateway) getCheckpoint(c *call) error {
	if err := g.results.AskHead(c.r.Context()); err != nil {
		return err
	}
	return g.sendFromLog(c, false, func(ctx context.Context) ([]byte, error) {
		return g.translog.Checkpoint(ctx, g.results.Head())
	})
}

func (g *gateway) getConsistency(c *call) error {
	from, badFrom := strconv.ParseUint(c.r.URL.Query().Get("from"), 10, 63)
	to, badTo := strconv.ParseUint(c.r.URL.Query().Get("to"), 10, 63)
	if badFrom != nil || badTo != nil || from > to {
		return problem.New(http.StatusBadRequest, "from, to: must be two sizes of the log, the smaller first")
	}
	if to > g.results.Head() {
		if err := g.results.AskHead(c.r.Context()); err != nil {
			return err
		}
	}
	if size := g.results.Head(); to > size {
		return problem.New(http.StatusBadRequest, "to: the log has only %d entries", size)
	}
	return g.sendFromLog(c, false, func(ctx context.Context) ([]byte, error) { return g.translog.Consistency(ctx, from, to) })
}

func (g *gateway) getInclusion(c *call) error {
	status, err := g.find(c)
	if err != nil {
		return err
	}
	if status.State == store.Open {
		return g.sendOutcome(c, status)
	}
	return g.sendFromLog(c, g.translog.Cached(status.Segment), func(ctx context.Context) ([]byte, error) {
		return g.translog.Inclusion(ctx, status.Segment, status.Header.Key)
	})
}

// sendFromLog makes its answer in the tenant's turn, unless that will be quick. An old hash can
// take some tens of segments to compute.
func (g *gateway) sendFromLog(c *call, quick bool, answer func(context.Context) ([]byte, error)) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	var body []byte
	compute := func() (err error) {
		body, err = answer(ctx)
		return err
	}
	var err error
	if quick {
		err = compute()
	} else {
		err = g.limits.hashing.Do(ctx, c.tenant, compute)
	}
	if err == nil {
		c.send(http.StatusOK, plainText, body)
	}
	return err
}

// followLog keeps the log's hashes up to date until ctx ends. Otherwise the first caller in a
// month to want a checkpoint would have to wait for a month's segments to be read.
func (g *gateway) followLog(ctx context.Context) {
	const period = 30 * time.Second
	for process.Sleep(ctx, period) {
		step, cancel := context.WithTimeout(ctx, period)
		head, err := g.stores.Head(step)
		if err == nil {
			g.translog.Checkpoint(step, head) // if it runs out of time, the next step continues
		}
		cancel()
	}
}

package clients

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Audit demands that a sample of the results can be read now, receipts and all.
func (c *Clients) Audit(ctx context.Context, when string) error {
	rng := rand.New(rand.NewPCG(uint64(c.Now()), 0))
	var group errgroup.Group
	for range 8 {
		if key, _, ok := c.ledger.anyDone(rng); ok {
			group.Go(func() error {
				return c.Demand(ctx, history.Retrievable, "a result is read "+when, func(ctx context.Context) error {
					if answer := c.get(ctx, history.Receipt, key); answer.Status != http.StatusOK {
						return fmt.Errorf("%v answered %d %s", key, answer.Status, answer.Answer.Error)
					}
					return nil
				})
			})
		}
	}
	return group.Wait()
}

// AuditArchive is the regulator's view. Every archived result must verify under one of the
// versions, and there must be no fewer than clients saw, nor more than they may have been
// promised. The sweep reads only some of the refused requests: this accounts for them all.
func (c *Clients) AuditArchive(ctx context.Context) error {
	args := []string{"audit", "--dir", c.Dir}
	for _, v := range c.setup.Versions {
		args = append(args, "--model", v.Commitment.String())
	}
	var report struct{ Verified int }
	least := c.Progress().Done
	if err := c.Demand(ctx, history.Verified, "the archive verifies", func(ctx context.Context) error { return c.Run(ctx, &report, args...) }); err != nil {
		return err
	}
	d := history.Demand{Span: history.Span{From: c.Now(), To: c.Now()}, Promise: history.OneOutcome, What: "the archive has one result for each that was done"}
	most := len(c.ledger.toSweep(0))
	log.Printf("the archive has %d results; clients saw %d, and at most %d requests were accepted", report.Verified, least, most)
	if report.Verified < least || report.Verified > most {
		d.Unmet = fmt.Sprintf("it has %d, and should have from %d to %d", report.Verified, least, most)
	}
	c.Edit(func(h *history.History) { h.Demands = append(h.Demands, d) })
	return nil
}

// DemandAnswer submits new requests until several in a row get one of the statuses.
func (c *Clients) DemandAnswer(ctx context.Context, p history.Promise, what string, statuses ...int) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	return c.Demand(ctx, p, what, func(ctx context.Context) error {
		for range 3 {
			key := history.Key{Tenant: s.tenant(), ID: fmt.Sprint("probe-", int64(c.Now()))}
			answer := c.put(ctx, key, s.submission())
			if answer.Status == http.StatusAccepted || unknown(answer) {
				c.stories.Go(func() { c.follow(c.life, key) })
			}
			if !slices.Contains(statuses, answer.Status) {
				return fmt.Errorf("%v answered %d %s", key, answer.Status, answer.Answer.Error)
			}
		}
		return nil
	})
}

// Drain waits for the clients that are still following their requests. One that is
// left waiting is for the sweep to find.
func (c *Clients) Drain(ctx context.Context) {
	drained := make(chan struct{})
	go func() { c.stories.Wait(); close(drained) }()
	select {
	case <-drained:
	case <-time.After(c.Patience):
	case <-ctx.Done():
	}
}

// Sweep reads every request that may have been accepted, and some that were not.
// It gives up when nothing has been read for as long as its patience lasts.
func (c *Clients) Sweep(ctx context.Context) {
	c.Edit(func(h *history.History) { h.Sweep = c.Now() })
	c.proofs.Clear()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stuck := time.AfterFunc(c.Patience, cancel)
	defer stuck.Stop()
	var group errgroup.Group
	group.SetLimit(2048)
	for _, key := range c.ledger.toSweep(5000) {
		group.Go(func() error {
			if ctx.Err() == nil {
				c.follow(ctx, key)
				stuck.Reset(c.Patience)
			}
			return nil
		})
	}
	group.Wait()
}

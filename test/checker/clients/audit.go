package clients

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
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
	args := c.auditArgs()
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
	c.record(d)

	// No wrong clock may have dated a result outside the run, where a period's audit would miss it.
	var period struct{ Verified int }
	slack := ClockSlack(c.setup.Deadline) + time.Minute
	rowsFile := filepath.Join(c.Dir, "rows.parquet")
	args = append(args, "--rows", rowsFile, "--from", time.Now().Add(-c.Now()-slack).Format(time.RFC3339), "--to", time.Now().Add(slack).Format(time.RFC3339))
	d.Promise, d.What, d.Unmet = history.Retrievable, "an audit of the run's period finds every result", ""
	if err := c.Run(ctx, &period, args...); err != nil || period.Verified < report.Verified {
		d.Unmet = fmt.Sprintf("it found %d of %d (%v)", period.Verified, report.Verified, err)
	}
	c.record(d)

	d.What, d.Unmet = "that audit writes a row for each result", ""
	type row struct {
		ID string `parquet:"id"`
	}
	if rows, err := parquet.ReadFile[row](rowsFile); err != nil || len(rows) != period.Verified {
		d.Unmet = fmt.Sprintf("it wrote %d for %d (%v)", len(rows), period.Verified, err)
	}
	c.record(d)
	return c.AuditLog(ctx)
}

func (c *Clients) auditArgs() []string {
	args := []string{"audit", "--dir", c.Dir}
	for _, v := range c.setup.Versions {
		args = append(args, "--model", v.Commitment.String())
	}
	return args
}

// ClockSlack is how far all the nodes' clocks may be wrong together.
func ClockSlack(deadline time.Duration) time.Duration { return 3 * deadline }

// DemandResult submits new requests until one is accepted and done.
func (c *Clients) DemandResult(ctx context.Context, when string) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	return c.Demand(ctx, history.Recovery, "a new request gets a result "+when, func(ctx context.Context) error {
		key := history.Key{Tenant: s.tenant(), ID: fmt.Sprint("probe-", int64(c.Now()))}
		answer := c.put(ctx, key, s.submission(key.Tenant))
		if answer.Status == http.StatusAccepted || unknown(answer) {
			c.stories.Go(func() { c.follow(c.life, key) })
		}
		for accepted := answer.Status == http.StatusAccepted; accepted && Sleep(ctx, 100*time.Millisecond); {
			answer = c.call(ctx, history.Call{Kind: history.Get, Key: key}, true)
			accepted = answer.Status == http.StatusAccepted || unknown(answer)
		}
		if answer.Answer.Status != "done" {
			return fmt.Errorf("%v answered %d %s %s", key, answer.Status, answer.Answer.Status, answer.Answer.Error)
		}
		return nil
	})
}

// ExpectAnswers watches the load for a while, in which every node runs and can be reached. The stores may be
// slow, so submissions may be refused. But 95% must be told for certain whether they were recorded.
func (c *Clients) ExpectAnswers(ctx context.Context, when string, d time.Duration) error {
	demand := history.Demand{Span: history.Span{From: c.Now()}, Promise: history.Busy, What: "submissions get a definite answer " + when}
	Sleep(ctx, d)
	demand.To = c.Now()
	var all, unsure int
	c.Edit(func(h *history.History) {
		for _, call := range h.Calls {
			impatient := call.Status == history.NoAnswer && call.To-call.From < callTime/2
			if call.Kind == history.Put && call.From > demand.From && !impatient {
				all++
				if unknown(call) {
					unsure++
				}
			}
		}
	})
	if 20*unsure > all || all == 0 {
		demand.Unmet = fmt.Sprintf("%d of %d got 503 or nothing", unsure, all)
	}
	c.record(demand)
	return ctx.Err()
}

// ExpectNoAcceptance submits a few new requests while nothing can be made durable.
func (c *Clients) ExpectNoAcceptance(ctx context.Context, when string) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	var group errgroup.Group
	for i := range 8 {
		key := history.Key{Tenant: s.tenant(), ID: fmt.Sprint("probe-", int64(c.Now()), "-", i)}
		sent := s.submission(key.Tenant)
		group.Go(func() error {
			answer := c.put(ctx, key, sent)
			d := history.Demand{Span: answer.Span, Promise: history.OneOutcome, What: "nothing is accepted " + when}
			if !unknown(answer) && answer.Status != http.StatusTooManyRequests {
				d.Unmet = fmt.Sprintf("%v answered %d", key, answer.Status)
			}
			c.record(d)
			c.stories.Go(func() { c.follow(c.life, key) })
			return ctx.Err()
		})
	}
	return group.Wait()
}

// DemandAnswer submits new requests until several in a row get one of the statuses.
func (c *Clients) DemandAnswer(ctx context.Context, p history.Promise, what string, statuses ...int) error {
	s := story{c, rand.New(rand.NewPCG(uint64(c.Now()), 0))}
	return c.Demand(ctx, p, what, func(ctx context.Context) error {
		for range 3 {
			key := history.Key{Tenant: s.tenant(), ID: fmt.Sprint("probe-", int64(c.Now()))}
			answer := c.put(ctx, key, s.submission(key.Tenant))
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

//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// watchCmd can't see what run sees of the nodes. Whoever breaks the cluster must keep within a
// minority of impaired stores, count the nodes that exit by themselves, and run fsck at the end.
type watchCmd struct {
	Dir string `required:"" type:"existingdir" help:"The folder that holds cluster.json."`
	Out string `required:"" type:"path" help:"A folder for the history."`
	workload
	Start   time.Time     `help:"When to begin the load, in RFC 3339, if whatever breaks the cluster needs to know."`
	RollOut time.Duration `help:"Publish and activate another version this long into the load."`
	// Strip makes the last reading show durability, where a gateway's cache could otherwise hide a loss. That gain was not measured.
	// It is off because the run then waits for a person. Turn it on when someone can stop nodes, as in any long check. See
	// journal/checker.md, "The check before it".
	Strip bool `help:"Before the last reading, wait for you to restart the gateways and then stop a minority of the stores."`
}

func (c *watchCmd) Run(ctx context.Context) error {
	if err := os.MkdirAll(c.Out, 0o777); err != nil {
		return err
	}
	o := c.operator(c.Dir)
	life, end := context.WithCancel(ctx)
	err := c.check(life, o)
	end()
	return conclude(o.Recorder, c.Out, err)
}

func (c *watchCmd) check(ctx context.Context, o *clients.Operator) error {
	users, err := clients.New(ctx, o, c.Model)
	if err != nil {
		return err
	}
	if err := users.Prepare(ctx); err != nil {
		return err
	}
	if err := users.Launch(ctx); err != nil {
		return err
	}
	if !c.Start.IsZero() && time.Since(c.Start) > 0 {
		return fmt.Errorf("it was not ready until %v after --start", time.Since(c.Start))
	}
	clients.Sleep(ctx, time.Until(c.Start))
	if err := c.offer(ctx, users, func() error { return c.attend(ctx, users) }); err != nil {
		return err
	}
	if _, err := o.Await(ctx, history.Recovery, "the cluster ends redundant", func(s clients.Status) bool { return s.Redundant }); err != nil {
		return err
	}
	if err := users.AuditArchive(ctx); err != nil {
		return err
	}
	if c.Strip {
		log.Print("restart the gateways now, and then stop a minority of the stores")
		if err := awaitStrip(ctx, o); err != nil {
			return err
		}
	}
	log.Print("reading everything again")
	users.Sweep(ctx)
	log.Print("judging")
	return ctx.Err()
}

// attend demands that results can be read, as run does after each fault. It doesn't know when
// those are, so it does so again and again while the load lasts.
func (c *watchCmd) attend(ctx context.Context, users *clients.Clients) error {
	group, ctx := errgroup.WithContext(ctx)
	if c.RollOut > 0 {
		group.Go(func() error {
			clients.Sleep(ctx, c.RollOut)
			log.Print("rolling a version out")
			defer log.Print("the rollout has ended")
			return users.RollOut(ctx)
		})
	}
	group.Go(func() error {
		for end := time.Now().Add(c.Duration); time.Until(end) > 0 && clients.Sleep(ctx, min(5*time.Second, time.Until(end))); {
			log.Printf("%+v", users.Progress())
			if err := users.Audit(ctx, "under load"); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// awaitStrip waits for a person, and so is no demand on the cluster.
func awaitStrip(ctx context.Context, o *clients.Operator) error {
	for clients.Sleep(ctx, time.Second) {
		var status clients.Status
		if o.Run(ctx, &status, "status", "--dir", o.Dir) != nil {
			continue
		}
		lost := 0
		for _, store := range status.Stores {
			if store.Phase == "unreachable" {
				lost++
			}
		}
		if lost > 0 && lost == len(status.Stores)/2 {
			break
		}
	}
	return ctx.Err()
}

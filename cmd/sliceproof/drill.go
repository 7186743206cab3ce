package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
)

// drillFlags say what happens to a benchmark's nodes during the load.
type drillFlags struct {
	Kill    []rig.Fault `placeholder:"WHO@WHEN[+DOWN]" help:"Kill a node, \"scheduler\", the stores' \"leader\", a \"machine\" with both, a zone or a part of the provers during the load, as in scheduler@2m,10%@2m,zone-a@1m+20s."`
	Freeze  []rig.Fault `placeholder:"WHO@WHEN[+DOWN]" help:"Freeze them, so that they are as silent as behind a partition."`
	Restart []rig.Fault `placeholder:"WHO@WHEN[+GAP]" help:"Stop and start them one by one, as a rollout does. WHO may be \"all\"."`
	Reclaim []rig.Fault `placeholder:"PART@WHEN+NOTICE" help:"With --autoscale, take back a part of the provers, as in 50%@2m+30s."`
}

// A drill does that.
type drill struct {
	*rig.Rig
	con   *console
	admin *client.Client
	meter *load.Meter
	start func(name string) error
}

func (d *drill) events(f drillFlags) (events []load.Event) {
	add := func(doing string, faults []rig.Fault, do func(context.Context, rig.Fault, []string) error) {
		for _, fault := range faults {
			events = append(events, load.Event{At: fault.At, Fault: true, Do: func(ctx context.Context) error {
				victims, err := d.victims(ctx, fault)
				if err == nil {
					d.con.note("%s %v at %v", doing, victims, fault.At)
					err = do(ctx, fault, victims)
				}
				if err != nil {
					return fmt.Errorf("%s %s: %w", doing, fault.Who, err)
				}
				return nil
			}})
		}
	}
	add("killing", f.Kill, d.kill)
	add("freezing", f.Freeze, d.freeze)
	add("restarting", f.Restart, d.restart)
	return events
}

// The stores' leader is known only from the metrics. The worst machine to lose has that store, the scheduler, and the gateways,
// sealers and provers of the scheduler's zone.
const storesLeader, worstMachine = "leader", "machine"

func (d *drill) victims(ctx context.Context, f rig.Fault) ([]string, error) {
	if f.Who != storesLeader && f.Who != worstMachine {
		return d.Victims(ctx, d.admin, f)
	}
	l, err := d.leaders(ctx)
	victims := []string{l.Store}
	for _, node := range d.Layout.Nodes {
		beside := node.Name == l.Scheduler || node.Zone != "" && node.Zone == l.SchedulerZone && node.Role != cluster.Store
		if f.Who == worstMachine && beside {
			victims = append(victims, node.Name)
		}
	}
	return victims, err
}

func (d *drill) kill(ctx context.Context, f rig.Fault, victims []string) (err error) {
	d.meter.ExpectStop(ctx, victims...)
	for _, name := range victims {
		err = errors.Join(err, d.Kill(name))
	}
	if f.Down > 0 && process.Sleep(ctx, f.Down) {
		for _, name := range victims {
			err = errors.Join(err, d.start(name))
		}
	}
	return err
}

func (d *drill) freeze(ctx context.Context, f rig.Fault, victims []string) error {
	d.meter.ExpectStop(ctx, victims...)
	for _, name := range victims {
		thaw, err := d.Freeze(name)
		if err != nil {
			return err
		}
		defer thaw()
	}
	if f.Down == 0 {
		<-ctx.Done()
	}
	process.Sleep(ctx, f.Down)
	return nil
}

func (d *drill) restart(ctx context.Context, f rig.Fault, victims []string) error {
	for _, name := range victims {
		d.meter.ExpectStop(ctx, name)
		if err := errors.Join(d.Stop(name), d.start(name)); err != nil {
			return err
		}
		process.Sleep(ctx, f.Down)
		if _, err := rig.Await(ctx, d.admin, func(s client.Status) bool { return s.Ready && s.Sound }); err != nil {
			return err
		}
	}
	return nil
}

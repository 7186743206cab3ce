package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
)

// dayFlags describe a load that changes over a day, and the provers that are bought for it.
type dayFlags struct {
	// Ramp gives an autoscaler time to follow the load, which is a gain that has no figure. It is off because a sudden step is the
	// harder test of a fixed fleet. Turn it on with --autoscale. See journal/a-paid-day.md.
	Ramp  bool      `help:"Reach each rate gradually, over its step."`
	Hours []float64 `placeholder:"H,..." help:"The hours of a day that each rate stands for. The report then says what that day would pay."`
	// Autoscale pays for only the provers that the load needs. It is off so that a benchmark has the same fleet throughout. Turn it
	// on to measure what a changing load pays. See journal/a-paid-day.md.
	Autoscale bool `help:"The provers follow sliceproof_scheduler_provers_wanted. bench plays the autoscaler, up to --cores."`
	Cores     int  `placeholder:"N" help:"The provers' cores in all. With --full-cores, the default of bench is three quarters of the machine's."`
	FullCores int  `placeholder:"N" help:"The cores that the highest rate needs. With fewer --cores, no rate passes that fraction of it."`
}

// fraction is how much of the highest rate the cores allow.
func (f dayFlags) fraction() float64 {
	if f.Cores == 0 || f.Cores >= f.FullCores {
		return 1
	}
	return float64(f.Cores) / float64(f.FullCores)
}

// shape gives the traffic its ramps and its hours, and fits its rates to the cores.
func (f dayFlags) shape(t *load.Traffic) error {
	if f.Cores < 0 || f.FullCores < 0 {
		return errors.New("--cores and --full-cores can't be negative")
	}
	if len(f.Hours) > 0 && (len(f.Hours) != len(t.Rates) || !(slices.Min(f.Hours) >= 0 && slices.Max(f.Hours) <= 24)) {
		return errors.New("--hours takes a number from 0 to 24 for each rate")
	}
	t.Ramp, t.Hours = f.Ramp, f.Hours
	t.Limit(f.fraction() * slices.Max(t.Rates))
	return nil
}

// scaleEvery is how often Kubernetes reads a metric.
const scaleEvery = 15 * time.Second

// sizeFleet makes the provers of the cores that are given. The rest of the machine is for the other roles and the generator.
func (c *benchCmd) sizeFleet() error {
	if c.Cores == 0 && (c.FullCores > 0 || c.Autoscale) {
		c.Cores = max(1, runtime.GOMAXPROCS(0)*3/4)
	}
	if c.Cores > 0 {
		c.ProverCores = min(cmp.Or(max(0, c.ProverCores), 4), c.Cores)
		c.Provers = c.Cores / c.ProverCores
		c.Cores = c.Provers * c.ProverCores
	}
	if c.Autoscale && c.Program != "" {
		return errors.New("--autoscale does not go with --program")
	}
	for _, reclaim := range c.Reclaim {
		if _, err := reclaim.Percent(); err != nil || reclaim.Down <= 0 || !c.Autoscale {
			return errors.New("--reclaim takes a part of the provers, a time and a notice, as in 50%@2m+30s, and needs --autoscale")
		}
	}
	return nil
}

// An autoscaler is the one that bench plays.
type autoscaler struct {
	*rig.Autoscaler
	began time.Time // to follow the figure
}

// follow runs the autoscaler until stop is called.
func (a *autoscaler) follow(ctx context.Context, meter *load.Meter) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	a.began = time.Now()
	go func() {
		defer close(done)
		a.Follow(ctx, scaleEvery, meter.Wanted)
	}()
	return func() { cancel(); <-done }
}

// autoscaler has no replicas yet.
func (c *benchCmd) autoscaler(r *rig.Rig, plan deploy.Plan, meter *load.Meter) *autoscaler {
	flags := func(name string) []string { return c.nodeFlags(name, cluster.Prover) }
	return &autoscaler{Autoscaler: &rig.Autoscaler{Rig: r, Zones: plan.Zones, Hosts: plan.ProverHosts, Flags: flags, Useful: meter.Useful}}
}

func (a *autoscaler) reclaims(ctx context.Context, con *console, reclaims []rig.Fault) (events []load.Event) {
	for _, reclaim := range reclaims {
		events = append(events, load.Event{At: reclaim.At, Do: func(context.Context) error {
			percent, err := reclaim.Percent()
			con.note("reclaiming %v at %v, on %v of notice", a.Reclaim(ctx, percent, reclaim.Down), reclaim.At, reclaim.Down)
			return err
		}})
	}
	return events
}

// starts says how soon the provers that were bought under load became useful.
type starts struct {
	Seconds []float64 `json:"seconds"`
	// Idle counts the provers that did no task.
	Idle int `json:"idle"`
}

func (a *autoscaler) starts() *starts {
	seconds, idle := a.Starts(a.began)
	return &starts{seconds, idle}
}

func (s *starts) String() string {
	if len(s.Seconds) == 0 {
		return fmt.Sprintf("%d provers, which did no task", s.Idle)
	}
	return fmt.Sprintf("%d provers, which had loaded all and done a task in %.1f s at the median, and %.1f s at most; %d more did no task",
		len(s.Seconds), s.Seconds[len(s.Seconds)/2], slices.Max(s.Seconds), s.Idle)
}

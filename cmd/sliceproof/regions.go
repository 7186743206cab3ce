package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/internal/tool/rig/wan"
)

// regionFlags put a benchmark's three zones far apart.
type regionFlags struct {
	RoundTrips []time.Duration `placeholder:"AB,AC,BC" help:"Make three zones into regions, with these round trips between them, as in 30ms,50ms,70ms. Needs Linux, but not root."`
	ClientsIn  int             `placeholder:"N" help:"With --round-trips: the clients are in the first, second or third region. Default: next to every gateway."`
	LoseRegion []rig.Fault     `placeholder:"HOW@WHEN[+DOWN]" help:"The scheduler's region loses its \"power\", is \"cut\" off from the other regions, or loses one \"link\": that to the stores' leader, if it is elsewhere."`
}

// place checks the flags, and gives the plan's nodes their regions' addresses.
func (f regionFlags) place(plan *deploy.Plan) error {
	for _, loss := range f.LoseRegion {
		if !slices.Contains([]string{"power", "cut", "link"}, loss.Who) || len(f.RoundTrips) == 0 {
			return errors.New("--lose-region takes power, cut or link, as in cut@20s, and needs --round-trips")
		}
	}
	if f.ClientsIn < 0 || f.ClientsIn > wan.Regions || f.ClientsIn > 0 && len(f.RoundTrips) == 0 {
		return errors.New("--clients-in takes 1, 2 or 3, and needs --round-trips")
	}
	if len(f.RoundTrips) == 0 {
		return nil
	}
	if len(plan.Zones) == 0 {
		plan.Zones = []string{"a", "b", "c"}
	}
	if len(f.RoundTrips) != len(wan.RoundTrips{}) || len(plan.Zones) != wan.Regions || slices.Min(f.RoundTrips) < 0 {
		return errors.New("--round-trips takes three times, as in 30ms,50ms,70ms, for three zones")
	}
	var hosts []string
	for region := range wan.Regions {
		hosts = append(hosts, wan.Address(region).String())
	}
	plan.StoreHosts, plan.GatewayHosts, plan.ProverHosts, plan.BasePort = hosts, hosts, hosts, 8440
	return nil
}

func (f regionFlags) distances() wan.Map {
	if f.ClientsIn == 0 {
		return wan.Map{RoundTrips: wan.RoundTrips(f.RoundTrips), ClientsIn: wan.Clients}
	}
	return wan.Map{RoundTrips: wan.RoundTrips(f.RoundTrips), ClientsIn: f.ClientsIn - 1}
}

// leaders name the nodes through which every request passes, with their zones. Where they are decides much of a wait between regions.
type leaders struct {
	Scheduler     string `json:"scheduler"`
	SchedulerZone string `json:"scheduler_zone,omitempty"`
	Store         string `json:"store"`
	StoreZone     string `json:"store_zone,omitempty"`
}

func (l leaders) String() string {
	return fmt.Sprintf("%s in zone %s, and %s in zone %s", l.Scheduler, cmp.Or(l.SchedulerZone, "-"), l.Store, cmp.Or(l.StoreZone, "-"))
}

func (d *drill) leaders(ctx context.Context) (leaders, error) {
	scheduler, err := d.Victims(ctx, d.admin, rig.Fault{Who: "scheduler"})
	if err != nil {
		return leaders{}, err
	}
	store := d.meter.StoresLeader()
	return leaders{scheduler[0], d.Node(scheduler[0]).Zone, store, d.Node(store).Zone}, nil
}

// regionEvents lose the region that has the scheduler at the time.
func (d *drill) regionEvents(losses []rig.Fault) (events []load.Event) {
	for _, loss := range losses {
		events = append(events, load.Event{At: loss.At, Fault: true, Do: func(ctx context.Context) error {
			if err := d.loseRegion(ctx, loss); err != nil {
				return fmt.Errorf("--lose-region %s: %w", loss.Who, err)
			}
			return nil
		}})
	}
	return events
}

func (d *drill) loseRegion(ctx context.Context, loss rig.Fault) (err error) {
	l, err := d.leaders(ctx)
	if err != nil {
		return err
	}
	region := rig.Region(d.Node(l.Scheduler))
	others := []int{(region + 1) % wan.Regions, (region + 2) % wan.Regions}
	var victims []string
	switch loss.Who {
	case "link":
		if rig.Region(d.Node(l.Store)) == others[1] {
			slices.Reverse(others)
		}
		others = others[:1]
	case "power":
		if victims, err = d.Victims(ctx, d.admin, rig.Fault{Who: "zone-" + l.SchedulerZone}); err != nil {
			return err
		}
		d.meter.ExpectStop(ctx, victims...)
		others = append(others, wan.Clients)
	}
	d.con.note("losing zone %s (%s) at %v; the leaders were %v", l.SchedulerZone, loss.Who, loss.At, l)
	// The links go first, so that no peer hears a dying node's connections close.
	mend := d.Network.Cut(region, others...)
	for _, name := range victims {
		err = errors.Join(err, d.Kill(name))
	}
	if loss.Down == 0 {
		<-ctx.Done()
	}
	returns := process.Sleep(ctx, loss.Down) && loss.Down > 0
	if mend(); returns {
		for _, name := range victims {
			err = errors.Join(err, d.start(name))
		}
	}
	return err
}

package demand

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
)

// Live batches miss their targets once they take over liveShare of the provers' time. Standard ones can wait, so all batches
// together may take standardShare. journal/provers-wanted.md has the loads to which liveShare was fitted.
const liveShare, standardShare = 0.5, 0.8

// A price is the seconds that a version's batches take of a typical prover.
type price struct {
	// least is for the cheapest batch, which has room for so many rows, and row is for each further row.
	least, rows, row float64
	// slices is the most provers that one batch can keep busy.
	slices float64
}

func (p price) of(requests float64) float64 { return p.least + p.row*max(0, requests-p.rows) }

// price is zero if no prover has ever been timed. It needs no live prover, and so no menu.
func (d *Demand) price(v *catalog.Version) price {
	if d.record.Speed == 0 || v.Shape == nil {
		return price{}
	}
	p, rates := price{least: math.Inf(1), row: math.Inf(1)}, v.Costs.Rates()
	for _, class := range v.Shape.Classes {
		seconds := d.meter.Work(class, &rates) / d.record.Speed
		if seconds < p.least {
			p.least, p.rows = seconds, float64(class.Rows)
		}
		p.row, p.slices = min(p.row, seconds/float64(class.Rows)), max(p.slices, float64(class.Cut.Slices))
	}
	if v.Menu != nil { // which knows the classes that these provers have the memory for
		bulk := v.Menu.Short().Bulk
		p.row = bulk.Work / float64(bulk.Rows) / d.record.Speed
	}
	return p
}

// The batches of a convoy fill for convoyFill of their wait, since their stack, seal and commit take the rest. On fewer provers they fill
// for longer. From the loss of a zone until its provers are replaced they may for convoyFillAfterLoss, and their callers then wait
// about a third longer. A spare that kept the target even then would add a third to a day's provers.
const convoyFill, convoyFillAfterLoss = 0.4, 0.7

// A load is in provers. The work takes so many, and needs so many to be on time.
type load struct{ takes, needs float64 }

// unpaired is the part of a batch's price that is left once its narrow tasks run two at a time, as they do in a convoy.
func unpaired(v *catalog.Version, requests float64) float64 {
	if v.Menu == nil {
		return 1
	}
	f := v.Menu.Cover(int(requests))
	return 1 - f.Shared()*f.Pool.Capacity/f.Work
}

// urgentLoad prices the live and standard work in the batches that its waits allow.
func (d *Demand) urgentLoad(convoysFill float64) load {
	// alone is the provers that the dearest live batch needs to be on time, however rarely one comes.
	var live, standard, alone float64
	// The batches of convoys take so many provers, and need so many.
	var convoys load
	// A gateway takes a job back if its tenant is over a limit, and such a job must buy nothing.
	reserved := map[[32]byte]int{}
	for _, j := range d.requests.Jobs() {
		if j.Reserved() && j.Class != service.Bulk {
			reserved[j.Model] += j.Unloaded
		}
	}
	for _, v := range d.catalog.Versions {
		open := float64(v.Queue.OpenIn(service.Live) + v.Queue.OpenIn(service.Standard) - reserved[v.Model])
		if len(d.accepted[v.Model]) == 0 && open == 0 {
			continue
		}
		p, arriving := d.price(v), 0.0
		for _, s := range d.accepted[v.Model] {
			wait := s.wait
			if s.class == service.Live && d.catalog.ManyQuiet {
				wait = d.catalog.Wait(v, wait)
			}
			rate := s.comingRate(d.clock.Now)
			// Any other batch fills for half of its first request's wait, and is proved in the other half.
			half, fill := wait.Seconds()/2, wait.Seconds()/2
			inConvoy := s.class == service.Live && wait <= service.InLineWait
			if inConvoy {
				fill = convoysFill * wait.Seconds()
			}
			requests := 1 + rate*fill
			provers := p.of(requests) * rate / requests
			if arriving += provers; s.class == service.Live {
				alone = max(alone, min(p.of(requests)/half/liveShare, p.slices))
			}
			switch {
			case inConvoy:
				provers *= unpaired(v, requests)
				convoys.takes, convoys.needs = convoys.takes+provers, convoys.needs+provers/(capacity.ConvoyShare*v.Nearness())
			case s.class == service.Live:
				live += provers
			default:
				standard += provers
			}
		}
		// Work that is still open counts even if it came long ago, as when every prover was lost.
		standard += max(0, p.row*open/d.standardWait().Seconds()-arriving, leastLoad)
	}
	takes := convoys.takes + live + standard
	return load{takes, max(convoys.needs+live/liveShare, takes/standardShare, alone)}
}

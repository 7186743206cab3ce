// Package demand works out how many provers the promises and targets need, for an autoscaler, and how much bulk work
// the provers that an autoscaler may yet buy could take. docs/design/autoscaling.md explains the formula.
//
// It promises that the figure follows the work that clients offer, and never how busy the present provers are: batches shrink
// to use whatever time is spare, so provers look busy at any load. It may import catalog and the packages below that.
package demand

import (
	"math"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

const (
	// Lead is the time that an autoscaler may take to make a wanted prover useful.
	Lead = 90 * time.Second
	// The figure falls only once fewer provers have been enough for holdFor, with slack times the work. Otherwise it would follow
	// each lull, and a prover would be stopped before the next had started.
	holdFor = Lead
	slack   = 1.1
	// An order is filled if the fleet has filledAt of it. Kubernetes ignores the last tenth.
	filledAt = 0.9
	// reviseEvery is how often the figure is worked out.
	reviseEvery = time.Second
)

// Limits bound what an autoscaler can buy. Zero is no bound.
type Limits struct {
	// Cores is the most that the operator has declared. Only a declared maximum is counted on for bulk work.
	Cores int
	// Replicas is how many the scheduler lets connect.
	Replicas int
}

// A Record is what an autoscaler has been asked for, and what it buys.
type Record struct {
	// Wanted is the provers that are needed. Overdue says that the autoscaler has long failed to bring them.
	Wanted  int  `json:"wanted"`
	Overdue bool `json:"overdue,omitempty"`
	// Speed, Cores and VersionMemory are those of the typical prover, and Zones is how many zones have provers.
	Speed         float64 `json:"speed"`
	Cores         int     `json:"cores"`
	VersionMemory int64   `json:"version_memory"`
	Zones         int     `json:"zones"`
}

// A Demand is one term's view of the offered work, and of the provers that it needs.
type Demand struct {
	clock    *clock.Clock
	requests *queue.Table
	fleet    *fleet.Fleet
	meter    *capacity.Meter
	catalog  *catalog.Catalog
	limits   Limits

	offered
	record Record
	// recent has what was enough at each revision of the last holdFor, and zones how many zones had provers in the last zoneMemory.
	recent, zones peak
	revised       time.Time
	// urgent is the load of the live and standard work, as of the last revision.
	urgent load
	// urgentAfterLoss is that work in the larger batches that may follow the loss of a zone.
	urgentAfterLoss load
	// ordered is the figure as it stood at orderedAt, when the fleet last had all that had been asked for.
	ordered   int
	orderedAt time.Time
}

// New starts from an earlier scheduler's record, which may be empty. A new scheduler has seen no traffic yet, so it would
// have the autoscaler stop every prover. It therefore holds the recorded figure as if it had just worked that out.
func New(clock *clock.Clock, requests *queue.Table, fleet *fleet.Fleet, meter *capacity.Meter, catalog *catalog.Catalog, limits Limits, record Record) *Demand {
	d := &Demand{
		clock: clock, requests: requests, fleet: fleet, meter: meter, catalog: catalog, limits: limits, record: record,
		offered: newOffered(), ordered: record.Wanted, orderedAt: clock.Now,
	}
	d.recent.add(record.Wanted, clock.Now.Add(holdFor))
	d.zones.add(record.Zones, clock.Now.Add(zoneMemory))
	return d
}

// Record is what the next scheduler needs, to go on with the same figure.
func (d *Demand) Record() Record { return d.record }

// Wanted is how many provers like the present ones are needed. It is at least 1, so that the first request is not refused.
func (d *Demand) Wanted() int { return max(1, d.record.Wanted) }

// Missing is how many wanted provers, within the declared cores, are long overdue. While any is, only the present provers are counted on.
func (d *Demand) Missing() int {
	if !d.record.Overdue || d.limits.Cores == 0 {
		return 0
	}
	return max(0, d.Wanted()-d.present())
}

// Revise works the figure out again, if that is due. It needs the catalog to be fresh.
func (d *Demand) Revise() {
	now := d.clock.Now
	if !d.clock.Warm() || now.Sub(d.revised) < reviseEvery {
		return
	}
	d.revised = now
	d.describeProvers()
	d.forget(now)
	d.urgent, d.urgentAfterLoss = d.urgentLoad(convoyFill), d.urgentLoad(convoyFillAfterLoss)
	bulk, refused, memory := d.bulkPace(), d.refusedPace(), d.memoryLoad()
	d.recent.add(d.enough(slack, bulk, refused, memory), now.Add(holdFor))
	held := min(d.record.Wanted, d.recent.at(now))
	d.record.Wanted = min(max(d.enough(1, bulk, refused, memory), held), d.most())
	d.watchOrder()
}

// enough is the formula, for so many times the work. Its numbers are provers.
func (d *Demand) enough(times, bulk, refused, memory float64) int {
	// A flood may be of any size, and clients repeat what is refused. So refusals add no more than the accepted work needs.
	refused = min(refused, max(d.urgent.needs, leastForRefusals))
	afterLoss := max(times*(d.urgentAfterLoss.needs+refused), memory)
	if d.limits.Cores == 0 {
		afterLoss = max(afterLoss, times*bulk) // its jobs were admitted on the provers that outlast a zone
	}
	return max(d.withSpare(afterLoss), roundUp(times*(d.urgent.needs+refused)), roundUp(times*(d.urgent.takes+refused+bulk)))
}

// leastForRefusals is the provers that refused work may ask for even if none has been accepted.
const leastForRefusals = 4

// watchOrder finds out whether the autoscaler delivers.
func (d *Demand) watchOrder() {
	if float64(d.present()) >= filledAt*float64(min(d.ordered, d.Wanted())) {
		d.ordered, d.orderedAt, d.record.Overdue = d.Wanted(), d.clock.Now, false
	} else if d.clock.Since(d.orderedAt) > 2*Lead {
		d.record.Overdue = true
	}
}

func roundUp(provers float64) int { return int(math.Ceil(min(provers, math.MaxInt32))) }

// A peak is the highest of some numbers, each of which counts until a time of its own. Those times must not go back.
type peak []struct {
	n     int
	until time.Time
}

func (p *peak) add(n int, until time.Time) {
	kept := len(*p)
	for kept > 0 && (*p)[kept-1].n <= n {
		kept--
	}
	*p = append((*p)[:kept], peak{{n, until}}...)
}

func (p *peak) at(now time.Time) int {
	for len(*p) > 0 && (*p)[0].until.Before(now) {
		*p = (*p)[1:]
	}
	if len(*p) == 0 {
		return 0
	}
	return (*p)[0].n
}

// Package report describes the scheduler to operators: its queues, provers and batches, recent latencies,
// the archive's growth, and how many provers the traffic needs.
//
// It promises that no decision depends on it. It may import all the planner's other packages, and none of them may import it.
package report

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/batcher"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/headroom"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A Reporter reads the planner's other packages, and keeps the statistics that only operators need.
type Reporter struct {
	clock    *clock.Clock
	requests *queue.Table
	fleet    *fleet.Fleet
	meter    *capacity.Meter
	catalog  *catalog.Catalog
	work     *workload.Workload
	batcher  *batcher.Batcher
	headroom *headroom.Headroom
	demand   *demand.Demand

	history  history
	growth   growth
	punctual map[shape.Digest]*punctuality
}

// New returns a reporter with no statistics.
func New(
	clock *clock.Clock, requests *queue.Table, fleet *fleet.Fleet, meter *capacity.Meter,
	catalog *catalog.Catalog, work *workload.Workload, batcher *batcher.Batcher, headroom *headroom.Headroom, demand *demand.Demand,
) *Reporter {
	return &Reporter{
		clock: clock, requests: requests, fleet: fleet, meter: meter, catalog: catalog, work: work, batcher: batcher, headroom: headroom, demand: demand,
		punctual: map[shape.Digest]*punctuality{},
	}
}

// Decided takes some requests that now have their outcomes.
func (r *Reporter) Decided(requests []queue.Decided) {
	for _, request := range requests {
		if request.Class != service.Bulk {
			r.history.add(r.clock.Now, r.clock.Since(request.Accepted), r.clock.Deadline)
		}
		if hasOwnTarget := request.Asked > 0 && request.Asked != r.clock.AskedTarget; request.Class == service.Live && request.Job == "" && hasOwnTarget {
			r.countPunctual(request)
		}
	}
}

// Stored says that the archive has grown by so many bytes.
func (r *Reporter) Stored(bytes int) { r.growth.add(r.clock.Now, bytes) }

// A Summary is the little that every gateway is told, several times a second.
type Summary struct {
	// Provers counts the live provers.
	Provers int
	// ProversMissing is how many the autoscaler has long failed to bring, within the declared cores.
	ProversMissing int
	// BytesPerDay is how much each store's archive would grow in a day of the recent traffic.
	BytesPerDay int64
	// Waiting says what the open requests are waiting for.
	Waiting []batcher.Wait
	// Refusals are the versions that clients ask for and no prover can take.
	Refusals []command.Refusal
	// Misses are the versions that keep missing their names' target latencies.
	Misses []Miss
}

// Summary describes the planner as of its last event.
func (r *Reporter) Summary() Summary {
	s := Summary{Provers: len(r.fleet.Live()), ProversMissing: r.demand.Missing(), BytesPerDay: r.growth.perDay(r.clock.Now), Waiting: r.batcher.Waiting()}
	s.Misses = r.misses()
	for _, v := range r.catalog.Versions {
		if refusal := (command.Refusal{Model: v.Commitment, Why: v.Refusal}); v.Refusal != "" && !slices.Contains(s.Refusals, refusal) {
			s.Refusals = append(s.Refusals, refusal)
		}
	}
	return s
}

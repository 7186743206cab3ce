package demand

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// zoneMemory is how long a zone counts after its last prover has gone. The spare was bought for that loss, so
// the loss must not ask for a larger spare.
const zoneMemory = time.Hour

// describeProvers finds the typical prover. Medians keep one prover's word from mattering. With no provers the last description stands.
func (d *Demand) describeProvers() {
	var speeds []float64
	var cores []int
	var memory []int64
	zones := map[string]bool{}
	for _, p := range d.fleet.Live() {
		if speed := d.meter.Sustained(p.Name); speed > 0 {
			speeds = append(speeds, speed/min(1, p.Crowding())) // A large prover runs several tasks side by side.
		}
		cores, memory, zones[p.Zone] = append(cores, p.Cores), append(memory, p.RoomForVersions()), true
	}
	r := &d.record
	r.Speed, r.Cores, r.VersionMemory = cmp.Or(median(speeds), r.Speed), cmp.Or(median(cores), r.Cores), cmp.Or(median(memory), r.VersionMemory)
	delete(zones, "")
	d.zones.add(len(zones), d.clock.Now.Add(zoneMemory))
	r.Zones = d.zones.at(d.clock.Now)
}

func median[T cmp.Ordered](values []T) (middle T) {
	if slices.Sort(values); len(values) > 0 {
		middle = values[(len(values)-1)/2]
	}
	return middle
}

// present counts the provers that are not about to stop.
func (d *Demand) present() (n int) {
	for _, p := range d.fleet.Live() {
		if !p.Draining {
			n++
		}
	}
	return n
}

// settleTime is how long a new prover takes, once it has loaded the versions, to hash their keys and be timed.
const settleTime = 10 * time.Second

// AwaitsReplacement reports whether a prover that has been given notice should go on working. Suppose that a cloud takes half of the
// fleet back. If those provers left at once, the rest would have twice the work until new ones were useful. A prover that the autoscaler
// itself stops is not wanted, and without declared cores no new one may be coming, so in those cases the prover leaves at once.
func (d *Demand) AwaitsReplacement(name string) bool {
	settled := 0
	for _, p := range d.fleet.Live() {
		if p.Name != name && !p.Draining && len(p.Loaded) > 0 && d.clock.Since(p.LoadedAt) >= settleTime {
			settled++
		}
	}
	return d.limits.Cores > 0 && settled < d.Wanted()
}

// most is the provers that the limits allow.
func (d *Demand) most() int {
	most := math.MaxInt32
	if d.limits.Replicas > 0 {
		most = d.limits.Replicas
		for _, p := range d.fleet.Live() {
			if !p.Replica {
				most++
			}
		}
	}
	if d.limits.Cores > 0 {
		most = min(most, d.limits.Cores/max(1, d.record.Cores))
	}
	return most
}

// afterLoss is how many of n provers, spread evenly, outlast the largest zone. With one zone or none, they lose one prover.
func (d *Demand) afterLoss(n int) int {
	if zones := d.record.Zones; zones > 1 {
		return n - (n+zones-1)/zones
	}
	return max(0, n-1)
}

// withSpare is the fewest provers of which so many outlast that loss.
func (d *Demand) withSpare(provers float64) int {
	kept := roundUp(provers)
	if zones := d.record.Zones; zones > 1 {
		return kept + (kept+zones-2)/(zones-1)
	}
	return kept + min(kept, 1)
}

// inUseFor is how long a version counts as in use after a client has asked for it.
const inUseFor = 10 * time.Minute

// memoryLoad is the provers that it takes to hold the versions in use. However large a version is, one prover holds it.
func (d *Demand) memoryLoad() (provers float64) {
	for _, v := range d.catalog.Versions {
		if v.Shape != nil && (v.Queue.Open() > 0 || d.clock.Since(v.Wanted) < inUseFor) {
			provers += min(1, max(float64(v.Shape.Resident)/float64(max(1, d.record.VersionMemory)), 1.0/duty.MaxLoads))
		}
	}
	if provers <= 1 {
		return 0 // bulk work alone then needs no spare
	}
	return provers
}

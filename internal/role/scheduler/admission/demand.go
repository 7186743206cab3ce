package admission

import (
	"math"
	"time"
)

// A tenant that is being refused holds less than it would, and one with a dear version holds much however little it sends. So
// beside a flood, what they hold can't tell the two apart. What they ask for can.

// demandPeriod is the seconds over which that is averaged.
const demandPeriod = 5

// demand is the fraction of the cluster's time that each tenant has lately asked for, whether or not it got in.
type demand struct {
	tenants     map[string]float64
	most, total float64
}

// add counts some work that a tenant asks for, and returns how much its holdings count against it.
func (d *demand) add(tenant string, work float64) float64 {
	d.tenants[tenant] += work / demandPeriod
	own := d.tenants[tenant]
	d.most, d.total = max(d.most, own), d.total+work/demandPeriod
	switch {
	// The cluster can do all that is asked for, so its backlog is only that of batches which are filling.
	case d.total < 0.5:
		return 0.25
	case d.total < 1:
		return 0.5
	case d.most > max(1, d.total/2) && (own*float64(len(d.tenants)) < 1 || 2*own < d.most && d.total-d.most < 1):
		// The flood is another's. Where many are heavy, the reserve is needed as slack.
		return 0
	}
	return 1
}

func (d *demand) fade(passed time.Duration) {
	const negligible = 1e-7
	if d.tenants == nil {
		d.tenants = map[string]float64{}
	}
	left := math.Exp(-max(0, passed.Seconds()) / demandPeriod)
	d.most, d.total = d.most*left, d.total*left
	for tenant, share := range d.tenants {
		if d.tenants[tenant] = share * left; share*left < negligible {
			delete(d.tenants, tenant)
		}
	}
}

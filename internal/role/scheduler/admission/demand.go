package admission

import (
	"math"
	"time"
)

// Suppose that one tenant floods the cluster, and another sends a few requests for a dear version. The flooder is being refused, so
// it holds less work than it asks for, and the dear version's tenant may hold as much. What the two tenants hold can't tell them
// apart, but what they ask for can. So each gateway counts what is asked of it, and blames each tenant accordingly.

// demandPeriod is the seconds over which demand is averaged.
const demandPeriod = 5

// demand is the fraction of the cluster's time that each tenant has lately asked for, whether or not its work was admitted.
type demand struct {
	tenants map[string]float64
	// most is the largest of the tenants' fractions, and total is their sum.
	most, total float64
}

// add counts some work that a tenant asks for, and returns the tenant's blame.
func (d *demand) add(tenant string, work float64) float64 {
	d.tenants[tenant] += work / demandPeriod
	own := d.tenants[tenant]
	d.most, d.total = max(d.most, own), d.total+work/demandPeriod
	return d.blame(own)
}

// blame says how far a tenant with a given demand is the cause of an overload, from 0 to 1. A tenant with no blame may use all of
// the reserve and the extra room. That room is also the slack for a lost zone, so the tenants that are excused must not be able
// to fill the cluster between them. The question is therefore whether the cluster could keep up if no tenant asked for more than this one.
func (d *demand) blame(own float64) float64 {
	ifAllAlike, besideLargest := own*float64(len(d.tenants)), d.total-d.most
	oneFloods := d.most > max(1, d.total/2)
	switch {
	// The cluster can do all that is asked for, so its backlog is only that of batches which are filling.
	case d.total < 0.5:
		return 0.25
	case oneFloods && ifAllAlike < 1:
		return 0
	// The other tenants' demand is a sample of a few seconds, so their blame grows by degrees as it passes the capacity.
	case oneFloods && 2*own < d.most:
		return min(max(min(ifAllAlike, besideLargest)-1, 0), 1)
	case min(ifAllAlike, besideLargest+own) < 1:
		return 0.5
	}
	return 1
}

func (d *demand) fade(passed time.Duration) {
	var left float64
	d.tenants, left = faded(d.tenants, passed)
	d.most, d.total = d.most*left, d.total*left
}

// faded ages some amounts, which may be nil, and returns the fraction that is left of each.
func faded[K comparable](amounts map[K]float64, passed time.Duration) (_ map[K]float64, left float64) {
	const negligible = 1e-7
	if amounts == nil {
		amounts = map[K]float64{}
	}
	left = math.Exp(-max(0, passed.Seconds()) / demandPeriod)
	for key, amount := range amounts {
		if amounts[key] = amount * left; amount*left < negligible {
			delete(amounts, key)
		}
	}
	return amounts, left
}

package report

import (
	"fmt"
	"maps"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A version misses its target once over missShare of its requests of the last half minute have been late, and at least
// leastMisses have. A few stalls and cold keys must not call the operator.
const missShare, leastMisses = 0.05, 8

// A Miss says that a version's live requests take longer than the target latency of their name, and why.
type Miss struct {
	Model shape.Digest
	Why   string
}

// punctuality counts one version's requests whose name has a target latency of its own.
type punctuality struct {
	target    time.Duration // of the last late request
	all, late queue.Rate
}

func (r *Reporter) countPunctual(d queue.Decided) {
	p := r.punctual[d.Model]
	if p == nil {
		p = &punctuality{}
		r.punctual[d.Model] = p
	}
	if p.all.Add(r.clock.Now, 1); r.clock.Since(d.Accepted) > d.Asked {
		p.target = d.Asked
		p.late.Add(r.clock.Now, 1)
	}
}

func (r *Reporter) misses() (misses []Miss) {
	now := r.clock.Now
	maps.DeleteFunc(r.punctual, func(_ shape.Digest, p *punctuality) bool { return p.all.Count(now) < 0.1 })
	for _, v := range r.catalog.Versions {
		if p := r.punctual[v.Model]; p != nil && p.late.Count(now) >= max(leastMisses, missShare*p.all.Count(now)) {
			why := fmt.Sprintf("%.0f%% of its recent live requests took over %v: %s", 100*p.late.At(now)/p.all.At(now), p.target, r.batcher.WhyLate(v, p.target))
			misses = append(misses, Miss{v.Model, why})
		}
	}
	return misses
}

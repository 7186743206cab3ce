package batcher

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// Suppose that a large model and six small ones are all in line, and share one pacer. The large model's fixed costs would keep
// that pacer in debt, and the small models would miss their targets for its sake. So each version in a convoy has a pacer of its
// own, and a part of the share of fixed costs.
//
// The parts are in proportion to what one batch of each version costs, so that all the versions close equally often and can
// share stacks. But a dear version's part is no more than dearest times that of a typical version.
const dearest = 3

// A convoyPacer paces one version's members of convoys.
type convoyPacer struct {
	pacer
	// overhead is the seconds of the provers' time that the version's recent batches took beyond their rows, on average.
	overhead float64
	// load is the fraction of the provers' time that those overheads have lately taken.
	load queue.Rate
}

func (c *Batcher) convoyPacer(v *catalog.Version) *convoyPacer {
	if c.convoyPacers[v] == nil {
		c.convoyPacers[v] = &convoyPacer{load: queue.Rate{Period: 5 * time.Second}}
	}
	return c.convoyPacers[v]
}

// divideShare counts the overhead of a batch that is closing, and returns its version's average overhead, so that padding
// does not part one version from its convoy. It also returns the version's part of a share: the due part, or all that the
// other versions leave, if that is more.
func (c *Batcher) divideShare(v *catalog.Version, overhead, share float64) (average, part float64) {
	own := c.convoyPacer(v)
	if own.overhead == 0 {
		own.overhead = overhead
	}
	own.overhead += (overhead - own.overhead) / 4
	own.load.Add(c.clock.Now, overhead)
	overheads, left := []float64{own.overhead}, share
	for _, other := range c.catalog.Versions {
		if p := c.convoyPacers[other]; p != nil && p != own && p.load.At(c.clock.Now) > capacity.NoticeableLoad {
			overheads, left = append(overheads, p.overhead), left-p.load.At(c.clock.Now)
		}
	}
	slices.Sort(overheads)
	most, total := dearest*overheads[(len(overheads)-1)/2], 0.0
	for _, o := range overheads {
		total += min(o, most)
	}
	if total == 0 {
		return 0, share
	}
	return own.overhead, max(share*min(own.overhead, most)/total, left)
}

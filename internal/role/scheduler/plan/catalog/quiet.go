package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// A version with little traffic pays a batch's whole fixed cost for nearly every request. If keeping all the versions to the
// target would cost more than the pacer allows, every one would be late. So the quietest give way, until the rest can be on time.
// If there are many, they all give way even on idle provers, since each of their batches makes a busy version's stack slower.

const (
	// quietWait is how many targets a quiet version's live requests wait.
	quietWait = 4
	// Only a version with under quietRate of the mean version's traffic gives way. Among equals nothing would be gained.
	// The mean leaves out a version whose requests overflow, or a flood of that version would make all the others seem quiet.
	// Even the first second of a flood, which does not overflow, would do so for several seconds.
	quietRate = 0.25
	// affordable is how much of the pacer's share may be planned for. Near all of it, batches queue.
	affordable = 0.6
	// fewMembers is the batches a second that would put one in every other stack.
	fewMembers = 0.8
)

// Wait is how soon a live request is due, if it asks for so long. One that doesn't say is due in the target.
func (c *Catalog) Wait(v *Version, asked time.Duration) time.Duration {
	if asked <= 0 {
		asked = c.clock.Target
	}
	if v.longest.Quiet && asked >= c.clock.Target {
		return max(asked, quietWait*c.clock.Target)
	}
	return asked
}

// EndOfLine is the due time of work that is in no hurry, and joins now.
func (c *Catalog) EndOfLine() time.Time { return c.clock.Now.Add(c.requests.Longest()) }

func (c *Catalog) findQuiet() {
	// A version's classes of length count as one, since they share batches when they are quiet. The longest stands for them.
	rateOf := func(v *Version, rate func(*queue.Queue) float64) (sum float64) {
		for _, length := range v.Lengths() {
			sum += rate(length.Queue)
		}
		return sum
	}
	rate := func(v *Version) float64 {
		return rateOf(v, func(q *queue.Queue) float64 { return q.Rate(c.clock.Now, service.Live) })
	}
	punctual := func(q *queue.Queue) float64 {
		if q.Tier(queue.Overflow).Len() > 0 {
			return 0
		}
		return q.PunctualRate(c.clock.Now)
	}
	var versions []*Version
	var total, provers, stores float64
	// batches is how many a version has in a second if they stay open for so many targets. charge adds those, or takes them away.
	batches := func(v *Version, targets float64) float64 { return 1 / (targets*c.clock.Target.Seconds() + 1/rate(v)) }
	charge := func(v *Version, targets, sign float64) {
		f, n := v.Menu.Cover(1), sign*batches(v, targets)
		provers, stores = provers+n*f.Fixed*c.Fleet().Overlap(v.Team), stores+n*f.Storing
	}
	for _, v := range c.Versions {
		if v.Quiet = false; v.Menu != nil && v.IsLongest() {
			versions, total = append(versions, v), total+rateOf(v, punctual)
			charge(v, 0.5, 1)
		}
	}
	slices.SortStableFunc(versions, func(a, b *Version) int { return cmp.Compare(rate(a), rate(b)) })
	var members float64 // that the quiet ones would bring to the stacks in a second
	versions = slices.DeleteFunc(versions, func(v *Version) bool { return rate(v) >= quietRate*total/float64(len(versions)) })
	for _, v := range versions {
		members += batches(v, 0.5)
	}
	c.ManyQuiet = members > fewMembers
	for _, v := range versions {
		if max(provers/capacity.MaxFixedShare, stores/capacity.MaxStoringShare) <= affordable && !c.ManyQuiet {
			return
		}
		v.Quiet = true
		charge(v, 0.5, -1)
		charge(v, quietWait-0.5, 1)
	}
}

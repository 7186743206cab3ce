package catalog

// A version whose requests vary in length is one Version for each class of length. Each has its own queue, costs and menu, so
// the rest of the planner need not know of lengths. The classes share only their weights: provers load them together, under the
// version's commitment. So the longest class, which has that commitment as its Model, is placed for them all.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// Lengths lists the classes of length of a described version, in ascending order. A version that has none lists itself.
// The caller must not change the list.
func (v *Version) Lengths() []*Version { return v.longest.lengths }

// Longest returns the class of length that stands for the whole commitment.
func (v *Version) Longest() *Version { return v.longest }

// Commitments counts the versions, however many classes of length each has.
func (c *Catalog) Commitments() (n int) {
	for _, v := range c.Versions {
		if v.IsLongest() {
			n++
		}
	}
	return n
}

// IsLongest reports whether the Version stands for its whole commitment.
func (v *Version) IsLongest() bool { return v.longest == v }

// Join makes a described Version the next shorter class of a commitment that has been described.
func (c *Catalog) Join(shorter, commitment shape.Digest) {
	v, longest := c.Version(shorter), c.Version(commitment)
	if v.longest != longest {
		v.Commitment, v.longest, longest.lengths = commitment, longest, slices.Insert(longest.lengths, 0, v)
		v.holders, v.avoided, v.unloadable = longest.holders, longest.avoided, longest.unloadable
	}
}

// inheritCosts spares a shorter class a trial of its own. Costs only correct the predictions, and those err alike at every length.
func (v *Version) inheritCosts() {
	if !v.Costs.Proved && v.longest.Costs.Proved {
		v.Costs = v.longest.Costs
		v.Costs.Largest, v.Costs.Warm = 0, 0
	}
}

// anyLength reports whether something holds of any of a version's classes of length.
func (v *Version) anyLength(holds func(*Version) bool) bool {
	return slices.ContainsFunc(v.Lengths(), holds)
}

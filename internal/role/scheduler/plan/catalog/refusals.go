package catalog

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/placement"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// reviseRefusal reports a version's refusal once, and again only if the reason changes.
func (c *Catalog) reviseRefusal(v *Version) {
	why := ""
	wanted := c.clock.Since(v.Wanted) < admission.Lifetime || v.Queue.Open() > 0
	if c.clock.Warm() && len(c.fleet.Live()) > 0 && wanted {
		if why = c.WhyTooLarge(v); why == "" && !slices.ContainsFunc(c.fleet.Live(), v.LoadableBy) {
			why = c.WhyUnloadable(v)
		}
	}
	if why != "" && why != v.Refusal {
		c.out.Emit(command.Refusal{Model: v.Commitment, Why: why})
	}
	v.Refusal = why
}

// WhyTooLarge says why no live prover could prove even a version's smallest batch, or returns "".
func (c *Catalog) WhyTooLarge(v *Version) string {
	var most int64
	for _, prover := range c.fleet.Live() {
		most = max(most, prover.Memory)
	}
	if need := v.Shape.LeastMemory(); c.clock.Warm() && len(c.fleet.Live()) > 0 && need > most {
		return fmt.Sprintf("a task of its smallest batch needs %d MiB of memory, and no prover has more than %d MiB for tasks; "+
			"cut it into more slices, or give the provers more memory", need>>20, most>>20)
	}
	return ""
}

// WhyUnloadable says why no prover is on its way to taking a version's tasks.
func (c *Catalog) WhyUnloadable(v *Version) string {
	for _, prover := range c.fleet.Live() {
		if why, broken := prover.Broken[v.Commitment]; broken {
			return fmt.Sprintf("%s can't load the model: %s", prover.Name, why)
		}
	}
	if len(c.fleet.Live()) == 0 {
		return "there are no provers"
	}
	return fmt.Sprintf("the provers' memory is full of versions that are in use: %s; or use fewer versions at once", c.needed(v.Shape.Resident))
}

// needed says what would make room for a version of so many bytes.
func (c *Catalog) needed(bytes int64) string {
	var most int64
	for _, p := range c.fleet.Live() {
		most = max(most, p.RoomForVersions())
	}
	return fmt.Sprintf("%d MiB more are needed, and none of the %d provers has more than %d MiB for all its versions, or holds more than %d; "+
		"add a prover, or give them more memory", (bytes+1<<20-1)>>20, len(c.fleet.Live()), most>>20, duty.MaxLoads)
}

// WhyNoRoom says why the provers could not hold all the versions that would be active after a switch, or returns "". It allows a
// switch that makes nothing worse, so that a cluster which has lost provers can still roll back. It counts only versions that have been described.
// The first of after is the one that is being activated.
func (c *Catalog) WhyNoRoom(before, after []shape.Digest) string {
	tooLarge := func(model shape.Digest) string {
		if v := c.byModel[model]; v != nil && v.Shape != nil {
			return c.WhyTooLarge(v)
		}
		return ""
	}
	replaced := slices.DeleteFunc(slices.Clone(before), func(model shape.Digest) bool { return slices.Contains(after, model) })
	noWorse := len(replaced) > 0 && !slices.ContainsFunc(replaced, func(model shape.Digest) bool { return tooLarge(model) == "" })
	if len(after) > 0 && tooLarge(after[0]) != "" && !noWorse {
		return tooLarge(after[0])
	}
	lacking := func(models []shape.Digest) (bytes int64) {
		var sizes []int64
		for _, v := range c.Versions {
			if v.Shape != nil && slices.Contains(models, v.Model) {
				sizes = append(sizes, v.Shape.Resident)
			}
		}
		for _, i := range placement.Homeless(c.shelves(), sizes) {
			bytes += sizes[i]
		}
		return bytes
	}
	if !c.clock.Warm() || len(c.fleet.Live()) == 0 {
		return ""
	}
	if bytes := lacking(after); bytes > lacking(before) {
		return "the provers can't hold it beside the other active versions: " + c.needed(bytes)
	}
	bulk := c.withLongJobs()
	if bytes := lacking(slices.Concat(after, bulk)); bytes > lacking(slices.Concat(before, bulk)) {
		return "the provers can't hold it until an earlier version's bulk jobs have ended or been cancelled: " + c.needed(bytes)
	}
	return ""
}

// withLongJobs lists the versions whose bulk work would keep their memory for over a deadline.
func (c *Catalog) withLongJobs() (models []shape.Digest) {
	for _, v := range c.Versions {
		if v.BulkPrice*float64(v.Queue.OpenIn(service.Bulk)) > c.clock.Mark(1) {
			models = append(models, v.Commitment)
		}
	}
	return models
}

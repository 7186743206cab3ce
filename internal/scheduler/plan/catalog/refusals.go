package catalog

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/command"
)

// reviseRefusal reports a version's refusal once, and again only if the reason changes.
func (c *Catalog) reviseRefusal(v *Version) {
	why := ""
	wanted := c.clock.Since(v.Wanted) < admission.Lifetime || v.Unprovable && v.Queue.Open() > 0
	if c.clock.Warm() && len(c.fleet.Live()) > 0 && wanted {
		if why = c.WhyTooLarge(v); why == "" && !slices.ContainsFunc(c.fleet.Live(), v.LoadableBy) {
			why = c.WhyUnloadable(v)
		}
	}
	if why != "" && why != v.Refusal {
		c.out.Emit(command.Refusal{Model: v.Model, Why: why})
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
		if why, broken := prover.Broken[v.Model]; broken {
			return fmt.Sprintf("%s can't load the model: %s", prover.Name, why)
		}
	}
	if len(c.fleet.Live()) == 0 {
		return "there are no provers"
	}
	if v.listed.IsZero() && c.clock.Now.Before(v.asideUntil) {
		return "the provers with the memory for it could not load it, or are suspended; it has made way for other versions, and will be tried again"
	}
	if v.listed.IsZero() && len(c.loads) == duty.MaxLoads {
		return fmt.Sprintf("the provers keep at most %d versions loaded, and that many are in use", duty.MaxLoads)
	}
	if v.listed.IsZero() && len(c.loads) == 1 {
		return fmt.Sprintf("no prover has the memory for it beside the version that is in use: the two need %d MiB, and may have %d MiB; "+
			"give the provers more memory, or publish while that version is idle", (v.Shape.Resident+c.loads[0].Shape.Resident)>>20, c.room().pair>>20)
	}
	return fmt.Sprintf("the provers' memory is full of versions that are in use: it needs %d MiB, and no prover has more than %d MiB for all its versions; "+
		"give the provers more memory, or use fewer versions at once", v.Shape.Resident>>20, c.room().usual>>20)
}

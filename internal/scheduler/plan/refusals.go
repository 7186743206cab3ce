package plan

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
)

// A Refusal says why every request for a version is answered busy, however idle the provers are.
// It is also a command, to report that this has begun. No decision depends on it.
type Refusal struct {
	Model Digest
	Why   string
}

// Refusals lists the versions that clients ask for and no prover can take, as of the last refresh.
func (p *Planner) Refusals() (refusals []Refusal) {
	for _, v := range p.catalog.versions {
		if v.refusal != "" {
			refusals = append(refusals, Refusal{v.model, v.refusal})
		}
	}
	return refusals
}

// noteRefusal reports a version's refusal once, and again only if the reason changes.
func (c *catalog) noteRefusal(v *version) {
	why := ""
	if c.Warm() && len(c.fleet.Live()) > 0 && c.now.Sub(v.wanted) < admission.Lifetime {
		if why = c.misfit(v); why == "" && !slices.ContainsFunc(c.fleet.Live(), v.loadableBy) {
			why = c.unattended(v)
		}
	}
	if why != "" && why != v.refusal {
		c.emit(Refusal{v.model, why})
	}
	v.refusal = why
}

// misfit says why no live prover could prove even a version's smallest batch, or returns "".
func (c *catalog) misfit(v *version) string {
	var most int64
	for _, prover := range c.fleet.Live() {
		most = max(most, prover.Memory)
	}
	if need := v.shape.LeastMemory(); c.Warm() && len(c.fleet.Live()) > 0 && need > most {
		return fmt.Sprintf("a task of its smallest batch needs %d MiB of memory, and no prover has more than %d MiB for tasks; "+
			"cut it into more slices, or give the provers more memory", need>>20, most>>20)
	}
	return ""
}

// unattended says why no prover is on its way to taking a version's tasks.
func (c *catalog) unattended(v *version) string {
	for _, prover := range c.fleet.Live() {
		if why, broken := prover.Broken[v.model]; broken {
			return fmt.Sprintf("%s can't load the model: %s", prover.Name, why)
		}
	}
	if len(c.fleet.Live()) == 0 {
		return "there are no provers"
	}
	if v.listed.IsZero() && len(c.loads) == MaxLoads {
		return fmt.Sprintf("the provers keep at most %d versions loaded, and that many are in use", MaxLoads)
	}
	return fmt.Sprintf("the provers' memory is full of versions that are in use: it needs %d MiB, and no prover has more than %d MiB for all its versions; "+
		"give the provers more memory, or use fewer versions at once", v.shape.Resident>>20, c.room()>>20)
}

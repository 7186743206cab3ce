package catalog

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

// A Team is the provers that can take some version, as of one refresh. Most versions have the same one.
type Team struct {
	provers []*fleet.Prover
	speeds  map[*fleet.Prover]float64
	overlap map[*Team]float64
}

// team returns the team of some provers, and adds it if it is new.
func (c *Catalog) team(provers []*fleet.Prover) *Team {
	if i := slices.IndexFunc(c.Teams, func(t *Team) bool { return slices.Equal(t.provers, provers) }); i >= 0 {
		return c.Teams[i]
	}
	t := &Team{provers: slices.Clone(provers), speeds: map[*fleet.Prover]float64{}, overlap: map[*Team]float64{}}
	for _, p := range provers {
		t.speeds[p] = c.speed(p)
	}
	c.Teams = append(c.Teams, t)
	return t
}

// speed is a prover's when its host is busy.
func (c *Catalog) speed(p *fleet.Prover) float64 { return c.meter.Speed(p.Name) / p.Crowding() }

// Fleet is the team of all the provers. It is nil before the first refresh.
func (c *Catalog) Fleet() *Team {
	if len(c.Teams) == 0 {
		return nil
	}
	return c.Teams[0]
}

// Overlap is the fraction of its speed that a team lacks while another is busy. A version that has lost all its
// provers has no team, and its work counts for all, since any may get it.
func (t *Team) Overlap(other *Team) float64 {
	if t == other || other == nil || len(t.provers) == 0 {
		return 1
	}
	if _, known := t.overlap[other]; !known {
		var shared, all float64
		for _, p := range t.provers {
			shared, all = shared+other.speeds[p], all+t.speeds[p]
		}
		t.overlap[other] = shared / all
	}
	return t.overlap[other]
}

// Nearness is the part of a version's provers that its convoys can count on. A convoy's tasks stay in the scheduler's region unless that
// is full. Closing more often would then only make them queue, so a prover in another region counts as a half.
func (v *Version) Nearness() float64 {
	far := 0
	for _, prover := range v.Eligible {
		if prover.Distance > 0 {
			far++
		}
	}
	if far == len(v.Eligible) {
		return 1
	}
	return 1 - float64(far)/2/float64(len(v.Eligible))
}

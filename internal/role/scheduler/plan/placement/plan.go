package placement

import (
	"cmp"
	"slices"
)

// A plan is the copies that have been handed out so far.
type plan struct {
	provers  []Prover
	versions []Version
	shelves  []shelf
	placed   []placed
	load     float64 // of all the versions
	zone     []int   // of each prover
	zones    int
}

// placed is one version's copies.
type placed struct {
	on     []bool
	zones  []int
	copies int
	speed  float64
}

func newPlan(provers []Prover, versions []Version) *plan {
	s := &plan{provers: provers, versions: versions, shelves: make([]shelf, len(provers)), load: 1e-9}
	numbers := map[string]int{}
	for _, p := range provers {
		if _, ok := numbers[p.Zone]; !ok {
			numbers[p.Zone], s.zones = s.zones, s.zones+1
		}
		s.zone = append(s.zone, numbers[p.Zone])
	}
	for _, v := range versions {
		s.placed, s.load = append(s.placed, placed{on: make([]bool, len(provers)), zones: make([]int, s.zones)}), s.load+v.Load
	}
	return s
}

// A need is a version's for one more copy. The least goes first.
type need struct {
	step    int
	plenty  float64
	version int
}

func (a need) compare(b need) int {
	return cmp.Or(a.step-b.step, cmp.Compare(a.plenty, b.plenty), a.version-b.version)
}

func (s *plan) overloaded(v int) bool { return s.placed[v].speed < margin*s.versions[v].Load }

func (s *plan) need(i int) need {
	v, has := s.versions[i], s.placed[i]
	switch {
	case v.Use == InUse && has.copies == 0:
		return need{first, 0, i}
	case v.Use == InUse && has.copies < minCopies:
		return need{enough, min(float64(has.copies)/minCopies, has.speed/(margin*v.Load)), i}
	case v.Use == InUse && s.overloaded(i):
		return need{enough, has.speed / (margin * v.Load), i}
	case v.Use == InUse:
		return need{more, has.speed * float64(v.Bytes) / max(v.Load, minLoad*s.load), i}
	case v.Use == Recent && has.copies == 0:
		return need{standby, 0, i}
	}
	return need{leftOver, 0, i}
}

// fill hands out the copies that are allowed, up to those of a step.
func (s *plan) fill(last int, allowed func(v, p int) bool) {
	needs := make([]need, len(s.versions))
	for v := range needs {
		needs[v] = s.need(v)
	}
	slices.SortFunc(needs, need.compare)
	for len(needs) > 0 && needs[0].step <= last {
		v := needs[0].version
		p := s.choose(v, allowed)
		if p < 0 {
			needs = needs[1:]
			continue
		}
		has := &s.placed[v]
		has.on[p], has.copies, has.speed = true, has.copies+1, has.speed+s.provers[p].Speed
		has.zones[s.zone[p]]++
		s.shelves[p].add(v, s.versions[v].Bytes)

		next := s.need(v)
		i, _ := slices.BinarySearchFunc(needs[1:], next, need.compare)
		copy(needs, needs[1:i+1])
		needs[i] = next
	}
}

// choose returns the best prover for a version's next copy, or -1. The first copies that stay are packed closely, so that a new
// large version may find a prover to itself. All others go where there is most room.
func (s *plan) choose(v int, allowed func(v, p int) bool) (best int) {
	version, has := &s.versions[v], &s.placed[v]
	better := func(p, than int) bool {
		if a, b := has.zones[s.zone[p]], has.zones[s.zone[than]]; a != b {
			return a < b
		}
		if version.Held[p] != version.Held[than] {
			return version.Held[p]
		}
		if has.copies == 0 && version.Held[p] {
			return s.shelves[p].bytes > s.shelves[than].bytes
		}
		return s.provers[p].Room-s.shelves[p].bytes > s.provers[than].Room-s.shelves[than].bytes
	}
	best = -1
	for p := range s.provers {
		if !has.on[p] && allowed(v, p) && s.shelves[p].fits(s.provers[p], version.Bytes) && (best < 0 || better(p, best)) {
			best = p
		}
	}
	return best
}

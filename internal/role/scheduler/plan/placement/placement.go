// Package placement decides which provers keep which versions loaded.
//
// It promises that no prover is given more than fits in its memory, that every prover holds everything if that fits, and that
// a copy is moved only to make room for one that is needed more. It keeps no state, and imports only duty.
package placement

// If provers are lost until a version fits on none, it is answered busy. While its accepted requests wait, so are all other
// versions, until one runs out of work and makes room.

import (
	"cmp"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// Copies are handed out one at a time, to the version that needs another most, until nothing more fits. In order:
//
//  1. The first copy of each version that is in use.
//  2. Its second and third, in other zones, and then enough for some times its load.
//  3. One copy of each version that has lately been in use.
//  4. More of those in use, by their load for each byte. So the small ones end up everywhere.
//  5. The rest.
const (
	first = iota
	enough
	standby
	more
	leftOver
)

const (
	minCopies = 3
	// A version has enough provers if they could do so many times its work.
	margin = 4
	// minLoad is the share of all the work that a version counts for, however little it has.
	minLoad = 0.005
)

// A Prover is one that can hold versions.
type Prover struct {
	Zone  string
	Speed float64
	// Room is its memory for versions. Any one may pass that, and so may two large ones and a few small, up to Pair.
	// That lets a large model be replaced by its next version.
	Room, Pair int64
}

// Use is how much a version is needed.
type Use int

const (
	InUse Use = iota
	Recent
	Unused
)

// A Version is one that provers could hold.
type Version struct {
	Bytes int64
	Use   Use
	// Load is the sum of the speeds that its work takes.
	Load float64
	// Held are the provers that have it now, and Able those that can be counted on for its tasks, by their indices.
	Held, Able []bool
}

// Place returns the indices of the versions that each prover should hold, the most needed first. The versions are listed
// by their claims to a first copy.
func Place(provers []Prover, versions []Version) [][]int {
	s := newPlan(provers, versions)
	able := func(v, p int) bool { return versions[v].Able[p] }
	spread := func(v, p int) bool {
		return able(v, p) && (s.overloaded(v) || s.placed[v].zones[s.zone[p]]*s.zones < minCopies)
	}
	// fill first keeps the copies that are there, so only a greater need moves any.
	fill := func(last int, allowed func(v, p int) bool) {
		s.fill(last, func(v, p int) bool { return versions[v].Held[p] && allowed(v, p) })
		s.fill(last, allowed)
	}
	s.fill(first, able)
	fill(enough, spread)
	fill(standby, able)
	fill(more, able)
	// A prover that can't be counted on may yet be all that there is.
	fill(leftOver, func(int, int) bool { return true })

	loads := make([][]int, len(provers))
	for p := range loads {
		loads[p] = s.shelves[p].versions
	}
	return loads
}

// Homeless returns the indices of the versions that no prover would hold, if all were placed afresh.
func Homeless(provers []Prover, sizes []int64) (homeless []int) {
	shelves, order := make([]shelf, len(provers)), make([]int, len(sizes))
	for v := range order {
		order[v] = v
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	for _, v := range order {
		p := 0
		for p < len(provers) && !shelves[p].fits(provers[p], sizes[v]) {
			p++
		}
		if p == len(provers) {
			homeless = append(homeless, v)
		} else {
			shelves[p].add(v, sizes[v])
		}
	}
	return homeless
}

// A shelf is the versions of one prover.
type shelf struct {
	versions               []int
	bytes, largest, second int64
}

func (s *shelf) count(bytes int64) {
	s.bytes, s.largest, s.second = s.bytes+bytes, max(s.largest, bytes), max(s.second, min(s.largest, bytes))
}

func (s *shelf) add(v int, bytes int64) {
	s.versions = append(s.versions, v)
	s.count(bytes)
}

func (s shelf) fits(p Prover, bytes int64) bool {
	s.count(bytes)
	within := s.bytes <= p.Room || s.bytes <= p.Pair && s.bytes-s.largest-s.second <= p.Room/4
	return len(s.versions) == 0 || within && len(s.versions) < duty.MaxLoads
}

package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// exchange has 48 provers in three zones, each with room for two large versions beside the small ones. The first version has most of the load.
func exchange(large int) (provers []Prover, versions []Version) {
	for p := range 48 {
		provers = append(provers, Prover{Zone: fmt.Sprint(p % 3), Speed: 4, Room: 2 << 30, Pair: 2 << 30})
	}
	for v := range 200 {
		versions = append(versions, Version{Bytes: 2 << 20, Load: 0.01, Held: make([]bool, 48), Able: slices.Repeat([]bool{true}, 48)})
		if v < large {
			versions[v].Bytes = 645 << 20
		}
	}
	versions[0].Load = 40
	return provers, versions
}

// settle places the versions, and returns how many copies must be loaded.
func settle(provers []Prover, versions []Version) (loaded int) {
	for p, loads := range Place(provers, versions) {
		for v := range versions {
			holds := slices.Contains(loads, v)
			if holds && !versions[v].Held[p] {
				loaded++
			}
			versions[v].Held[p] = holds
		}
	}
	return loaded
}

func TestSmallVersionsAreEverywhereAndLargeOnesInEveryZone(t *testing.T) {
	provers, versions := exchange(11)
	settle(provers, versions)
	bytes := make([]int64, len(provers))
	for v, version := range versions {
		copies, zones := 0, map[string]bool{}
		for p, held := range version.Held {
			if held {
				copies, zones[provers[p].Zone], bytes[p] = copies+1, true, bytes[p]+version.Bytes
			}
		}
		if len(zones) < 3 || float64(4*copies) < margin*version.Load || v >= 11 && copies < len(provers) {
			t.Errorf("version %d has %d copies, in %d zones", v, copies, len(zones))
		}
	}
	if slices.Max(bytes) > provers[0].Room {
		t.Error("a prover holds too much")
	}
}

func TestFewCopiesMove(t *testing.T) {
	provers, versions := exchange(11)
	settle(provers, versions)
	r, moved := rand.New(rand.NewPCG(1, 1)), 0
	for range 20 {
		for v := range versions {
			versions[v].Load *= 0.8 + 0.45*r.Float64()
		}
		r.Shuffle(len(versions), func(a, b int) { versions[a], versions[b] = versions[b], versions[a] })
		moved += settle(provers, versions)
	}
	// The busy version may spread to the eight provers that lack it, but nothing moves back.
	if moved > 8 {
		t.Errorf("%d copies moved while the loads only wandered", moved)
	}
	if moved = settle(provers[:47], versions); moved > 2 {
		t.Errorf("%d copies moved for the loss of one prover", moved)
	}
}

func TestAVersionThatTurnsBusyGetsMoreProvers(t *testing.T) {
	provers, versions := exchange(11)
	settle(provers, versions)
	versions[0].Load, versions[5].Load = 0.01, 30
	if loaded := settle(provers, versions); loaded < 24 {
		t.Errorf("only %d copies were loaded", loaded)
	}
}

func BenchmarkPlace(b *testing.B) {
	provers, versions := exchange(11)
	settle(provers, versions)
	for b.Loop() {
		Place(provers, versions)
	}
}

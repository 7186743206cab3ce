package plan

import (
	"flag"
	"fmt"
	"testing"
)

// A rule that passes for one seed may only suit that seed's arrivals. So a test of waits or refusals judges eight.
const seeds = 8

var allSeeds = flag.Bool("all-seeds", false, "play all eight seeds of the long simulations too")

// everySeed plays a short simulation with each seed, in parallel.
func everySeed(t *testing.T, play func(t *testing.T, seed uint64)) { playSeeds(t, seeds, play) }

// eachSeed plays a long simulation with the first two seeds, and in make check-worlds with all.
func eachSeed(t *testing.T, play func(t *testing.T, seed uint64)) {
	if *allSeeds {
		playSeeds(t, seeds, play)
	} else {
		playSeeds(t, 2, play)
	}
}

func playSeeds(t *testing.T, n uint64, play func(t *testing.T, seed uint64)) {
	for seed := uint64(1); seed <= n; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed)
		})
	}
}

//go:build linux

// Package histories plays random histories of what an operator may do by the guides, on real processes and under load. Disks, databases
// and settings come back from any earlier step. After each step a gateway that has just started must read just what a model says is kept.
package histories

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	firstSeed = flag.Int("seed", 1, "the first seed; an odd one has the built-in stores, and an even one PostgreSQL and S3")
	seeds     = flag.Int("seeds", 0, "how many to play")
	length    = flag.Int("steps", 8, "how many steps each has after its upgrade")
	subject   = flag.String("release", "", "an earlier release to test in this one's place, which shows that the histories find its bugs")
	without   = flag.String("without", "^$", "a pattern for the steps to leave out")
	patience  = flag.Duration("patience", e2e.Patience, "the bound on each wait")
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A step begins and ends with a running cluster. Under some, requests keep coming.
type step struct {
	name   string
	weight int
	loaded bool
	play   func(*world)
}

var (
	// Release 0.2.0 plays these too, before its upgrade.
	routineSteps = []step{
		{"back up", 1, true, (*world).backUp},
		{"replace the master key", 2, true, (*world).replaceKey},
		{"erase a tenant", 1, true, (*world).erase},
	}
	retentionSteps = []step{
		{"let everything expire", 2, false, (*world).expireAll},
		{"run a scheduler with an old retention", 1, true, (*world).runStaleScheduler},
	}
	storeSteps = []step{
		{"restore", 2, false, (*world).restoreStores},
		{"restore without a store", 2, false, (*world).restoreWithoutOne},
		{"bring back an old or empty disk", 3, true, (*world).swapRandomDisk},
	}
	databaseSteps = []step{
		{"restore into an empty database", 2, false, (*world).restoreDatabase},
		{"go on from an old or empty database", 4, false, (*world).goOnFromDump},
	}
)

func TestAnOperatorsHistoryLosesNothing(t *testing.T) {
	if *seeds == 0 {
		t.Skip("make check-histories runs this")
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var last string
			if *subject == "" {
				last = e2e.Binary()
			} else {
				last = e2e.Release(t, *subject)
			}
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			w := begin(t, random, seed%2 == 0, last)
			kinds := [][]step{routineSteps, retentionSteps, storeSteps}
			if w.storage != nil {
				kinds[2] = databaseSteps
			}
			w.take(routineSteps[0])
			for range *length {
				w.take(w.draw(kinds...))
			}
			for _, store := range w.stores() { // so that no copy hides what another lacks
				w.take(step{name: "empty " + store.Name, play: func(w *world) { w.swapDisk(store, "") }})
			}
			w.must("fsck --dir cluster")
		})
	}
}

// begin starts a cluster with any release, and brings it up to the last.
func begin(t *testing.T, random *rand.Rand, external bool, last string) *world {
	first := []string{"", "0.1.0", "0.2.0"}[random.IntN(3)]
	t.Log("begin with", cmp.Or(first, "the last release"))
	if first == "" {
		return newWorld(t, random, external, last)
	}
	w := newWorld(t, random, external, e2e.Release(t, first))
	if first == "0.1.0" {
		w.take(step{name: "migrate", play: func(w *world) { w.migrate(last) }})
		return w
	}
	w.take(w.draw(routineSteps))
	w.take(step{name: "upgrade node by node", loaded: true, play: func(w *world) { w.roll(last) }})
	return w
}

func (w *world) draw(kinds ...[]step) step {
	var lots []step
	for _, steps := range kinds {
		for _, s := range steps {
			if !regexp.MustCompile(*without).MatchString(s.name) {
				lots = append(lots, slices.Repeat([]step{s}, s.weight)...)
			}
		}
	}
	return pick(w, lots)
}

func pick[T any](w *world, among []T) T { return among[w.random.IntN(len(among))] }

func (w *world) take(s step) {
	w.steps++
	w.score(pick(w, w.tenants))
	w.keepCopy()
	w.t.Log(s.name)
	if s.loaded {
		w.underLoad(func() { s.play(w) })
	} else {
		s.play(w)
	}
	w.check()
}

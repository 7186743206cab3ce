//go:build linux

// Package histories plays random histories of what an operator may do by the guides, on real processes and under load. Disks, databases
// and settings come back from any earlier step. After each step a gateway that has just started must read just what a model says is kept.
// See journal/histories.md.
package histories

import (
	"cmp"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/e2e"
)

var (
	firstSeed   = flag.Int("seed", 1, "the first seed. Any twelve in a row begin with each release, on each kind of storage")
	seeds       = flag.Int("seeds", 6, "how many to play")
	length      = flag.Int("steps", 5, "how many steps each has after its upgrade")
	subject     = flag.String("release", "", "an earlier release to test in this one's place, which shows that the histories find its bugs")
	storeFlag   = flag.Int("stores", 0, "found every cluster with this release and so many stores. Otherwise its clusters have six in every other six seeds")
	newProtocol = flag.Bool("new-protocol", false, "give this release a protocol that no earlier one has, so that an upgrade changes every commitment")
	without     = flag.String("without", "^$", "a pattern for the steps to leave out")
	patience    = flag.Duration("patience", e2e.Patience, "the bound on each wait")
	wrecks      = flag.String("keep", "", "a folder in which to keep the files of each history that fails")
)

func TestMain(m *testing.M) { e2e.Main(m) }

// A step begins and ends with a running cluster.
type step struct {
	name   string
	weight int
	traits traits
	play   func(*world)
}

// traits say when a step may be taken, and how.
type traits int

const (
	onStores traits = 1 << iota
	onDatabase
	withFirstRelease
	withSecondRelease
	withStoreAway
	withNoProver
	onlyEven // it needs four or six stores
	loaded   // requests keep coming while it is taken

	onEither = onStores | onDatabase
	routine  = onEither | withSecondRelease | withNoProver | loaded
)

var (
	backUp   = step{"back up", 2, routine | withFirstRelease | withStoreAway, (*world).backUp}
	search   = step{"search the raw bytes", 1, onEither | withNoProver, (*world).search}
	emptyAll = step{"empty each store's disk in turn", 1, onStores | withNoProver, (*world).emptyEachDisk}
	checkup  = step{"run fsck and audit", 1, onEither | withNoProver, (*world).runCheckers}

	// changes take a cluster forward.
	changes = []step{
		backUp,
		{"back up to a locked bucket", 4, routine | withStoreAway, (*world).backUpToBucket},
		{"replace the master key", 4, routine | withStoreAway, (*world).replaceKey},
		{"replace another key", 1, routine, (*world).replaceOtherKey},
		{"replace the model, and retire the old one", 1, onEither | withSecondRelease, (*world).replaceModel},
		{"add or replace a node", 2, onEither | withSecondRelease | loaded, (*world).addNode},
		{"leave work open", 2, onEither | withStoreAway, (*world).leaveWorkOpen},
		{"end many jobs", 4, onEither | withSecondRelease | withStoreAway, (*world).endManyJobs},
		{"lose some segments, and give them up", 4, onEither, (*world).loseSegments},
		{"lose a job's piece, and give it up", 1, onEither, (*world).losePiece},
		{"deliver late copies of refused calls", 2, onEither, (*world).deliverLateCopies},
		{"erase a tenant", 3, onEither | withSecondRelease | loaded, (*world).erase},
		{"revoke a tenant or a token", 2, routine, (*world).revoke},
		{"change who may use a model", 2, onEither | withSecondRelease | loaded, (*world).restrict},
		{"let everything expire", 4, onEither | withSecondRelease | withStoreAway | withNoProver, (*world).expireAll},
	}
	// recoveries begin another history.
	recoveries = []step{
		{"move to a new cluster", 1, onEither, (*world).move},
		{"restore", 3, onStores, (*world).restoreStores},
		{"restore from a locked bucket", 4, onStores, (*world).restoreFromBucket},
		{"lose everything but a locked bucket", 3, onEither, (*world).loseEverything},
		{"restore without a store", 4, onStores, (*world).restoreWithoutOne},
		{"go on without a store", 1, onStores | withNoProver, (*world).goOnWithoutOne},
		{"go on from old disks", 2, onStores, (*world).goOnFromOldDisks},
		{"restore into an old or empty database", 4, onDatabase | loaded, (*world).restoreDatabase},
		{"go on from an old or empty database", 6, onDatabase | loaded, (*world).goOnFromDump},
	}
	// returns bring a part of the past into the present, or look for what has come with it.
	returns = []step{
		search, emptyAll, checkup,
		{"bring back a store's disk", 8, onStores | withNoProver | loaded, (*world).swapStoresDisk},
		{"lose a region, and bring back a store's disk", 8, onStores | onlyEven | withNoProver | loaded, (*world).swapDiskWithoutRegion},
		{"start without a store", 4, onStores | onlyEven | withNoProver, (*world).startWithoutOne},
		{"put the newer disks back", 6, onStores, (*world).putNewerDisksBack},
		{"replace a store", 1, onStores | withNoProver | loaded, (*world).replaceStore},
		{"bring back a gateway's or scheduler's disk", 2, onEither | withStoreAway | withNoProver | loaded, (*world).swapOtherDisk},
		{"run a gateway or scheduler of an earlier step", 2, onEither | withStoreAway | loaded, (*world).runOldNode},
		{"run a node with an old retention", 1, onEither | withStoreAway | loaded, (*world).runWithOldRetention},
	}
	anyStep = slices.Concat(changes, recoveries, returns)
	// A loss mostly needs a change, a recovery and a return, in that order. Steps that are all drawn alike seldom have it.
	cycle = [][]step{changes, changes, recoveries, anyStep, returns}
)

func TestAnOperatorsHistoryLosesNothing(t *testing.T) {
	for _, release := range []string{*subject, firstRelease, secondRelease, thirdRelease} {
		programOf(t, release)
	}
	t.Setenv("GOMAXPROCS", "2") // for the nodes, whose idle threads would otherwise take much of the time
	storage := startStorage(t)
	locked := e2e.Must(storage.Bucket.CreateLocked(t.Context()))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, storage)
			w.locked = locked
			w.begin()
			w.take(backUp)
			for i := range *length {
				w.takeOneOf(cycle[i%len(cycle)])
			}
			for _, last := range []step{search, emptyAll, checkup} {
				if w.allows(last) {
					w.take(last)
				}
			}
		})
	}
}

// begin starts a cluster with any release, and brings it up to the last.
func (w *world) begin() {
	first := []string{*subject, firstRelease, secondRelease}[w.seed%3]
	if first == secondRelease && (w.seed/3+w.seed/6)%2 == 1 {
		first = thirdRelease
	}
	if *storeFlag > 0 {
		first = *subject
	}
	w.t.Log("begin with", cmp.Or(first, "this release"))
	w.found(first, w.seed%2 == 0 && *storeFlag == 0)
	if first == *subject {
		return
	}
	if first == firstRelease {
		if w.database == "" { // which that release could not back up
			w.meanwhile(withFirstRelease)
		}
		w.take(step{name: "migrate", play: (*world).migrate})
	} else {
		w.meanwhile(withSecondRelease)
		if w.toss() {
			w.take(step{name: "end some jobs", play: (*world).endManyJobs})
		}
		w.take(step{name: "migrate", traits: loaded, play: (*world).migrate})
	}
}

func (w *world) allows(s step) bool {
	needed := w.condition | onStores
	if w.database != "" {
		needed = w.condition | onDatabase
	}
	fits := s.traits&onlyEven == 0 || len(w.stores())%2 == 0
	return fits && s.traits&needed == needed && !regexp.MustCompile(*without).MatchString(s.name)
}

// takeOneOf draws among the steps that may be taken now, if there are any.
func (w *world) takeOneOf(steps []step) {
	var lots []step
	for _, s := range steps {
		if w.allows(s) {
			lots = append(lots, slices.Repeat([]step{s}, s.weight)...)
		}
	}
	if lots != nil {
		w.take(pick(w, lots))
	}
}

// meanwhile takes a few steps within another, which has brought the cluster into some condition.
func (w *world) meanwhile(condition traits) {
	before := w.condition
	w.condition |= condition
	w.depth++
	for range w.random.IntN(3) {
		w.takeOneOf(w.innerSteps)
	}
	w.depth--
	w.condition = before
}

func pick[T any](w *world, among []T) T { return among[w.random.IntN(len(among))] }

func (w *world) toss() bool { return w.random.IntN(2) == 0 }

func (w *world) take(s step) {
	w.steps++
	proving := w.condition&withNoProver == 0
	if proving && (s.traits&loaded == 0 || w.toss() || len(w.kept) == 0) {
		w.scoreRound()
	}
	w.keepCopies()
	w.t.Logf("%s %2d %s%s", time.Now().UTC().Format("15:04:05.0"), w.steps, strings.Repeat("  ", w.depth), s.name)
	if s.traits&loaded != 0 && proving && w.release != firstRelease { // whose open requests only it could finish after a restore
		w.underLoad(func() { s.play(w) })
	} else {
		s.play(w)
	}
	w.check()
}

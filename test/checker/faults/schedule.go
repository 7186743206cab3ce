//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A lane plays one fault at a time. The two lanes run side by side, so that trouble
// among the stores meets trouble among the gateways and provers.
type lane int

const (
	storeLane lane = iota
	workerLane
)

type fault struct {
	name  string
	lane  lane
	alone bool // the other lane waits
	play  func(*scene)
}

var catalog = []fault{
	{"kill-stores", storeLane, false, killStores},
	{"pause-stores", storeLane, false, pauseStores},
	{"wake-stores-late", storeLane, false, wakeStoresLate},
	{"partition-stores", storeLane, false, partitionStores},
	{"bridge-stores", storeLane, false, bridgeStores},
	{"split-brain", storeLane, false, splitBrain},
	{"power-off-stores", storeLane, false, powerOffStores},
	{"wipe-store", storeLane, false, wipeStore},
	{"roll-back-stores", storeLane, false, rollBackStores},
	{"damage-archives", storeLane, false, damageArchives},
	{"wipe-minority", storeLane, false, wipeMinority},
	{"wipe-in-turn", storeLane, false, wipeInTurn},
	{"hide-keeper", storeLane, false, hideKeeper},
	{"start-keeper-last", storeLane, false, startKeeperLast},
	{"power-off-rejoin", storeLane, false, powerOffRejoin},
	{"fill-disks", storeLane, false, fillDisks},
	{"choke-disks", storeLane, false, chokeDisks},
	{"replace-store", storeLane, true, replaceStore},
	{"blackout", storeLane, true, blackout},
	{"flip-stopped", storeLane, false, damageStopped(flipAnywhere)},
	{"flip-running", storeLane, false, damageRunning(flipAnywhere)},
	{"aim-stopped", storeLane, false, damageStopped(flipAimed)},
	{"aim-running", storeLane, false, damageRunning(flipAimed)},
	{"truncate-stopped", storeLane, false, damageStopped(cutShort)},
	{"truncate-running", storeLane, false, damageRunning(cutShort)},
	{"restore-backup", storeLane, true, restoreBackup},
	{"restore-last-backup", storeLane, true, restoreLastBackup},
	{"go-on-and-return", storeLane, true, goOnAndReturn},
	{"jump-store-clock", storeLane, false, jumpStoreClock},
	{"slow-all-disks", storeLane, true, slowAllDisks},
	{"slow-some-disks", storeLane, false, slowSomeDisks},
	{"stall-logs", storeLane, true, stallLogs},
	{"stop-stores", storeLane, false, stopStores},
	{"stop-all", storeLane, true, stopAll},

	{"kill-gateways", workerLane, false, killGateways},
	{"kill-scheduler", workerLane, false, killScheduler},
	{"pause-gateway", workerLane, false, pauseGateway},
	{"wake-old-scheduler", workerLane, false, wakeOldScheduler},
	{"cut-off-scheduler", workerLane, false, cutOffScheduler},
	{"strand-gateway", workerLane, false, strandGateway},
	{"strand-scheduler", workerLane, true, strandScheduler},
	{"kill-sealers", workerLane, false, killSealers},
	{"pause-sealer", workerLane, false, pauseSealer},
	{"kill-provers", workerLane, false, killProvers},
	{"pause-provers", workerLane, false, pauseProvers},
	{"partition-provers", workerLane, false, partitionProvers},
	{"lose-all-provers", workerLane, true, loseAllProvers},
	{"roll-out-among-liars", workerLane, false, rollOutAmongLiars},
	{"throttle-provers", workerLane, false, throttleProvers},
	{"jump-scheduler-clock", workerLane, false, jumpSchedulerClock},
	{"jump-gateway-clock", workerLane, false, jumpGatewayClock},
	{"jump-prover-clock", workerLane, false, jumpProverClock},
	{"jump-all-clocks", workerLane, true, jumpAllClocks},
	{"fill-gateway-disks", workerLane, true, fillGatewayDisks},
	{"replace-keys", workerLane, true, replaceKeys},
	{"churn-replicas", workerLane, false, churnReplicas},
	{"stop-workers", workerLane, false, stopWorkers},
	{"restart-gateways-in-outage", workerLane, true, restartGatewaysInOutage},
	{"limit-tenant", workerLane, true, limitTenant},
}

func catalogFor(external bool) []fault {
	if !external {
		return catalog
	}
	return slices.Concat(databaseFaults, slices.DeleteFunc(slices.Clone(catalog), func(f fault) bool { return f.lane == storeLane }))
}

// drillsFor lists those that are played only by name. Most need a run of their own shape, which the Makefile has.
func drillsFor(external bool) []fault {
	drills := []fault{
		{"kill-each-in-turn", storeLane, true, killEachInTurn},
		{"add-spare-provers", workerLane, true, addSpareProvers},
		{"flood-handshakes", workerLane, true, floodOfHandshakes},
		{"flood-no-token", workerLane, true, floodWithNoToken},
		{"flood-by-tenant", workerLane, true, floodByATenant},
		{"burst-past-deaf-scheduler", workerLane, true, burstPastDeafScheduler},
		{"submit-files", workerLane, true, submitFiles},
		{"mix-calls", workerLane, true, mixCalls},
		{"false-boundaries", workerLane, true, falseBoundaries},
		{"lose-large-provers", workerLane, true, loseLargeProvers},
		{"retire-versions", workerLane, true, retireVersions},
		{"abandon-switch", workerLane, true, abandonSwitch},
		{"erase-tenant", workerLane, false, eraseTenant},
	}
	if external {
		return append(drills, fault{"slow-database", storeLane, true, slowDatabase}, fault{"stall-bucket", storeLane, true, stallBucket})
	}
	return append(slices.Concat(drills, coldFaults),
		fault{"crash-beside-slow-disk", storeLane, true, crashBesideSlowDisk},
		fault{"reboot-beside-silence", storeLane, false, rebootBesideSilence},
		fault{"start-without-one", storeLane, false, startWithoutOne},
		fault{"fail-reads", storeLane, false, failReads},
		fault{"fail-syncs", storeLane, false, failSyncs},
		fault{"kill-commands", storeLane, true, killCommands},
		fault{"replace-unheard", storeLane, true, replaceUnheard})
}

// openDrill ends a schedule of all. It is not dealt with them, so that a seed keeps its order.
var openDrill = fault{"blackout-with-open-work", storeLane, true, blackoutWithOpenWork}

// A Schedule is the faults of each lane, in order.
type Schedule struct {
	// Rest, if any, comes before each fault, which is then played alone.
	Rest  time.Duration
	lanes [2][]fault
	seed  uint64
}

// NewSchedule deals each of the named faults, or of all, once a round. The seed
// fixes their order, their victims and their pauses.
func NewSchedule(names, except []string, rounds int, seed uint64, external bool) (*Schedule, error) {
	var deck []fault
	catalog := catalogFor(external)
	known := slices.Concat(catalog, drillsFor(external), []fault{openDrill})
	for _, name := range names {
		i := slices.IndexFunc(known, func(f fault) bool { return f.name == name })
		switch {
		case i >= 0:
			deck = append(deck, known[i])
		case name == "all":
			deck = append(deck, catalog...)
		case name == "storage" && external:
			deck = append(deck, databaseFaults...)
		case name != "none":
			return nil, fmt.Errorf("no fault is named %q: there are all, none and %v", name, Names(external))
		}
	}
	for _, name := range except {
		if !slices.Contains(Names(external), name) {
			return nil, fmt.Errorf("no fault is named %q: there are %v", name, Names(external))
		}
	}
	deck = slices.DeleteFunc(deck, func(f fault) bool { return slices.Contains(except, f.name) })
	s, rng := &Schedule{seed: seed}, rand.New(rand.NewPCG(seed, 4))
	for range rounds {
		for _, i := range rng.Perm(len(deck)) {
			s.lanes[deck[i].lane] = append(s.lanes[deck[i].lane], deck[i])
		}
	}
	if slices.Contains(names, "all") && !slices.Contains(except, openDrill.name) {
		s.lanes[storeLane] = append(s.lanes[storeLane], openDrill)
	}
	return s, nil
}

// Names lists the faults.
func Names(external bool) (names []string) {
	for _, f := range slices.Concat(catalogFor(external), drillsFor(external)) {
		names = append(names, f.name)
	}
	return append(names, openDrill.name)
}

// Play plays a schedule to its end, and tells of each fault when the cluster is over it.
func (c *Cluster) Play(ctx context.Context, s *Schedule, users *clients.Clients, tell func(history.Fault)) error {
	var stage sync.RWMutex
	group, ctx := errgroup.WithContext(ctx)
	for lane, faults := range s.lanes {
		group.Go(func() error {
			for i, f := range faults {
				turn := stage.RLocker()
				if f.alone || s.Rest > 0 {
					turn = &stage
				}
				turn.Lock()
				clients.Sleep(ctx, s.Rest)
				scene := &scene{Cluster: c, ctx: ctx, clients: users, down: map[string]func(){}, rng: rand.New(rand.NewPCG(s.seed, uint64(1000*(i+1)+lane)))}
				played := scene.play(f)
				turn.Unlock()
				users.Edit(func(h *history.History) { h.Faults = append(h.Faults, played) })
				if tell(played); scene.err != nil {
					return scene.err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *scene) play(f fault) history.Fault {
	span := history.Span{From: s.clients.Now()}
	f.play(s)
	span.To = s.clients.Now()
	undone := s.err == nil
	for _, end := range s.ends {
		if undone {
			end()
		}
	}
	s.audit("after a fault")
	if f.lane == storeLane {
		s.awaitRedundancy()
	}
	s.demandAnswer(history.Recovery, "work is accepted again", http.StatusAccepted)
	// The run ends here, with no last reading. A gateway's memory may have hidden that results are lost too.
	if undone && errors.Is(s.err, clients.ErrUnmet) && s.restartGateways() == nil {
		s.clients.Audit(s.ctx, "by gateways that remember nothing")
	}
	return history.Fault{Span: span, Name: f.name, Steps: s.steps}
}

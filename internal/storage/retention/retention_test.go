package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const retention = 100 * time.Hour

// A world has real stores, and a wall clock and a stopwatch that only the test moves.
type world struct {
	*testing.T
	ctx     context.Context
	below   store.Store
	version store.Version
	gateway *vault.Vault
	keeper  *Keeper

	wall      time.Time
	stopwatch Reading
}

func (w *world) Now(context.Context) (time.Time, error) { return w.wall, nil }

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{T: t, ctx: t.Context(), below: storetest.Start(t, deploy.Plan{}).Client(), wall: time.Now(), stopwatch: Reading{"first", 0}}
	w.version, w.gateway = storetest.Activate(w.ctx, w.below, "v1"), w.newVault()
	w.restart()
	w.declare(retention, "gateway-1", "scheduler-1", "scheduler-2")
	return w
}

func (w *world) newVault() *vault.Vault {
	v := vault.New(w.below, vault.NoMaster)
	v.Clock, v.Retention = w, retention
	return v
}

func (w *world) restart() {
	w.keeper = &Keeper{Vault: w.newVault(), Stopwatch: func(context.Context) (Reading, error) { return w.stopwatch, nil }}
	w.keeper.Roster.Members = []cluster.Member{{Name: "gateway-1"}, {Name: "scheduler-1"}, {Name: "scheduler-2"}}
}

func (w *world) declare(setting time.Duration, nodes ...string) {
	v := w.newVault()
	v.Retention = setting
	for _, node := range nodes {
		must(0, declare(w.ctx, v, node))
	}
}

// run makes a pass now, and then as often as Run would for a short retention.
func (w *world) run(hours int) {
	for must(0, w.keeper.Pass(w.ctx)); hours > 0; hours -= 2 {
		w.sleep(2)
		must(0, w.keeper.Pass(w.ctx))
	}
}

func (w *world) sleep(hours time.Duration) {
	w.wall = w.wall.Add(hours * time.Hour)
	var outcomes Probe
	if outcomes.try(w.ctx, w.gateway, time.Hour); outcomes.Readable() {
		w.stopwatch.Elapsed += hours * time.Hour
	}
}

func (w *world) accept(i int, fingerprint byte) store.Request {
	r := storetest.Request(i, w.version)
	r.Accepted, r.Header.Fingerprint[0] = w.wall, fingerprint
	if !must(w.gateway.Accept(w.ctx, r, w.version)).Fresh {
		w.Fatalf("request %d is known", i)
	}
	return r
}

func (w *world) decide(r store.Request) {
	must(w.gateway.Decide(w.ctx, body.Draft{Failures: []body.Failure{{Request: &r, Reason: "too late"}}}, nil, w.wall))
}

func (w *world) expect(when string, states ...store.State) {
	w.Helper()
	for i, want := range states {
		if got := must(w.gateway.Read(w.ctx, storetest.Request(i, w.version).Header.Key)).State; got != want {
			w.Fatalf("%s, request %d has the state %d, and not %d", when, i, got, want)
		}
	}
}

func TestAnOutcomeGoesAtItsAgeAndFreesItsID(t *testing.T) {
	w := newWorld(t)
	w.decide(w.accept(0, 1))
	old := must(w.below.Segment(w.ctx, 1))
	w.run(20)
	w.decide(w.accept(1, 1))
	w.run(78)
	w.expect("just before", store.Decided, store.Decided)
	w.run(10)
	w.expect("just after", store.Absent, store.Decided)
	if _, err := must(w.newVault().Open(w.ctx, old)).Rows(old.Outcomes[0].Header.Key.Tenant); !errors.Is(err, store.ErrExpired) {
		t.Error("an old copy of its segment is read with the new ring:", err)
	}
	if _, err := w.gateway.Body(w.ctx, 1); !errors.Is(err, store.ErrExpired) {
		t.Error("a process with the old ring serves it:", err)
	}
	w.decide(w.accept(0, 2))
	w.run(30)
	w.expect("once the first ID is used again", store.Decided, store.Absent)
	w.run(80)
	head := must(w.below.Head(w.ctx))
	if w.run(220); must(w.below.Head(w.ctx)) != head {
		t.Error("the log of an idle cluster grows")
	}
}

func TestNoWallClockDeletesEarly(t *testing.T) {
	w := newWorld(t)
	w.decide(w.accept(0, 1))
	w.run(50)
	w.wall = w.wall.AddDate(20, 0, 0)
	w.run(20)
	w.stopwatch = Reading{"another machine's", 1000 * retention}
	w.restart()
	w.run(28)
	w.expect("with every clock twenty years ahead", store.Decided)
	w.run(10)
	w.expect("at its true age", store.Absent)
}

func TestTimeCountsWhileEverySchedulerIsStopped(t *testing.T) {
	w := newWorld(t)
	w.decide(w.accept(0, 1))
	w.run(0)
	w.sleep(100)
	w.restart()
	w.run(0)
	w.expect("after a restart beside the same gateway", store.Absent)
}

func TestAMarkOfAnotherHistoryDeletesNothing(t *testing.T) {
	w := newWorld(t)
	w.keeper.marks = map[store.Head]time.Duration{{Number: 1, Hash: store.Digest{1}}: -retention}
	w.keeper.now = w.stopwatch
	must(0, w.keeper.saveMarks(w.ctx))
	w.decide(w.accept(0, 1))
	w.wall = w.wall.Add(retention)
	w.run(10)
	w.expect("after a go-on", store.Decided)
}

func TestAnInputKeepsItsKeyUntilItIsDecided(t *testing.T) {
	w := newWorld(t)
	open := w.accept(0, 1)
	stored := must(store.Listing(w.ctx, w.below)).Accepted[0]
	w.run(2)
	w.decide(w.accept(1, 1))
	w.run(110)
	// This one was held up on its way, by a gateway that has heard of no expiry.
	late := storetest.Request(2, w.version)
	late.Accepted = open.Accepted.Add(-time.Hour)
	must(w.gateway.Accept(w.ctx, late, w.version))
	if readable := must(store.Listing(w.ctx, w.newVault())).Accepted; len(readable) != 2 {
		t.Fatalf("%d open requests can be read", len(readable))
	}
	w.expect("past its age", store.Open, store.Absent, store.Open)
	w.decide(open)
	w.decide(late)
	w.run(110)
	if _, err := must(w.newVault().Ring(w.ctx)).Inputs(stored.Period); !errors.Is(err, store.ErrExpired) {
		t.Error("an expired request's input still has its key:", err)
	}
}

func TestASegmentThatWasHeldUpKeepsItsKey(t *testing.T) {
	w := newWorld(t)
	slow, began := w.accept(0, 1), w.wall
	w.run(2)
	w.decide(w.accept(1, 1))
	w.run(110)
	must(w.gateway.Decide(w.ctx, body.Draft{Failures: []body.Failure{{Request: &slow, Reason: "too late"}}}, nil, began))
	w.gateway = w.newVault()
	w.expect("after a scheduler's long pause", store.Decided, store.Absent)
}

// restored stores have all that they had, in another incarnation.
type restored struct{ store.Store }

func (restored) Incarnation(context.Context) (store.Incarnation, error) {
	return store.Incarnation{Counter: 2, ID: 2}, nil
}

func TestNothingIsDeletedUntilEveryNodeHasTheSameRetention(t *testing.T) {
	added := store.Adding(cluster.Member{Name: "gateway-2"})
	for want, disagree := range map[string]func(*world){
		"200h0m0s at gateway-1":  func(w *world) { w.declare(2*retention, "gateway-1") },
		"50h0m0s at gateway-1":   func(w *world) { w.declare(retention/2, "gateway-1") },
		"none at scheduler-2":    func(w *world) { w.declare(0, "scheduler-2") },
		"has yet to declare":     func(w *world) { w.declare(2*retention, "gateway-1", "scheduler-1", "scheduler-2") },
		"no word from gateway-2": func(w *world) { must(w.below.Tokens(w.ctx, added)) },
		"no word from gateway-1, scheduler-2": func(w *world) {
			w.below = restored{w.below}
			w.restart()
			w.declare(retention, "scheduler-1")
		},
	} {
		t.Run(want, func(t *testing.T) {
			w := newWorld(t)
			w.decide(w.accept(0, 1))
			w.run(0)
			disagree(w)
			w.sleep(300)
			if err := w.keeper.Pass(w.ctx); err == nil || !strings.Contains(err.Error(), want) {
				t.Error("the pass says", err)
			}
			w.expect("while they differ", store.Decided)
			must(0, w.below.Revoke(w.ctx, map[string]bool{store.NodeEntry("gateway-2"): true}))
			w.declare(retention, "gateway-1", "scheduler-1", "scheduler-2")
			w.run(0)
			w.expect("once they agree", store.Absent)
		})
	}
}

func TestANewRetentionCountsTheAgesSoFar(t *testing.T) {
	for _, before := range []time.Duration{0, 1000 * retention} {
		t.Run(before.String(), func(t *testing.T) {
			w := newWorld(t)
			w.keeper.Vault.Retention = before
			for i := range 3 {
				w.decide(w.accept(i, 1))
				w.run(10)
			}
			w.run(88)
			w.expect("before the change", store.Decided, store.Decided, store.Decided)
			w.restart()
			w.run(0)
			w.expect("after it", store.Absent, store.Absent, store.Decided)
		})
	}
}

func TestFewMarksGiveEveryAgeToWithinA25th(t *testing.T) {
	const last = 10000
	a := ages{marks: map[store.Head]time.Duration{}}
	for number := uint64(1); number <= last; number++ {
		a.now.Elapsed += time.Hour
		a.marks[store.Head{Number: number}] = a.now.Elapsed
		a.thin()
	}
	marks := a.list().Marks
	if len(marks) > 300 || marks[0].Head.Number != 1 || marks[len(marks)-1].Head.Number != last {
		t.Fatalf("%d marks begin with %v", len(marks), marks[0])
	}
	for i, m := range marks[1:] {
		if hours, counted := last-marks[i].Head.Number-1, last-m.Head.Number; 25*hours > 26*counted {
			t.Errorf("an age of %d hours counts as %d", hours, counted)
		}
	}
}

func TestAnotherGatewaysStopwatchAddsNothingToAnAge(t *testing.T) {
	w := newWorld(t)
	w.decide(w.accept(0, 1))
	w.run(50)
	w.wall, w.stopwatch = w.wall.Add(retention), Reading{"another gateway's", 1000 * retention}
	w.run(48)
	w.expect("just before its age", store.Decided)
	w.run(2)
	w.expect("at its age", store.Absent)
}

func TestANodeWithNoRetentionLearnsWhatHasExpired(t *testing.T) {
	w := newWorld(t)
	w.decide(w.accept(0, 1))
	old := must(w.below.Segment(w.ctx, 1))
	w.run(110)
	w.gateway.Retention = 0
	must(0, declare(w.ctx, w.gateway, "gateway-1"))
	if err := w.gateway.CheckKept(w.ctx, old); !errors.Is(err, store.ErrExpired) || w.gateway.Young(w.ctx, old.Time) {
		t.Error("it would serve what it has cached:", err)
	}
}

func TestTheRingForgetsANoticeThatAGoOnHasLost(t *testing.T) {
	w := newWorld(t)
	w.decide(w.accept(0, 1))
	w.run(110)
	ring := must(w.below.Keyring(w.ctx, store.Keyring{}))
	opened, master, _ := keyring.Open(ring, keyring.NoMaster)
	ring = opened.Wrap(master)
	ring.Notices = map[string]uint64{store.OfExpiry: 8, "rival": 9}
	must(w.below.Keyring(w.ctx, ring))
	w.restart()
	w.run(0)
	must(0, w.gateway.Erase(w.ctx, "rival"))
	if notices := must(w.below.Keyring(w.ctx, store.Keyring{})).Notices; notices[store.OfExpiry] != 2 || notices["rival"] != 3 {
		t.Error("the ring names the segments", notices)
	}
}

// unreadable stores give no segment up to the last.
type unreadable struct {
	store.Store
	why  error
	last uint64
}

func (s unreadable) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number > s.last {
		return s.Store.Segment(ctx, number)
	}
	return nil, store.Unavailable(s.why)
}

func TestNoOutcomeAgesWhileItsBucketIsDown(t *testing.T) {
	for _, fault := range []unreadable{
		{why: store.ErrCold, last: 1}, {why: store.ErrCold, last: 2}, {why: store.ErrColdLost, last: 1}, {why: store.ErrColdLost, last: 2},
	} {
		t.Run(fmt.Sprint(fault.why, fault.last), func(t *testing.T) {
			w := newWorld(t)
			w.decide(w.accept(0, 1))
			w.decide(w.accept(1, 1))
			w.run(40)
			fault.Store = w.below
			w.keeper.Vault.Store, w.gateway.Store = fault, fault
			for range 50 {
				w.sleep(2)
				w.keeper.Pass(w.ctx)
			}
			w.gateway.Store = w.below
			w.restart()
			w.run(56)
			w.expect("after the outage", store.Decided)
			w.run(10)
			w.expect("once it has been on offer for the retention", store.Absent)
		})
	}
}

func TestAnOutcomeThatNoKeeperHasTimedGoesAtItsAge(t *testing.T) {
	w := newWorld(t)
	knownbug.Expect(t, "SS6")
	w.decide(w.accept(0, 1))
	w.sleep(200)
	w.run(10)
	w.expect("at twice its retention", store.Absent)
}

// denyCold has a bucket deny its segments for a whole retention. It holds the first few of four.
func denyCold(w *world, cold uint64) {
	for i := range 4 {
		w.decide(w.accept(i, 1))
	}
	w.run(0)
	w.gateway.Store = unreadable{Store: w.below, why: store.ErrColdLost, last: cold}
	w.sleep(100)
	w.gateway.Store = w.below
	w.run(10)
	w.expect("once the bucket has them again", store.Decided)
}

func TestNoOutcomeAgesWhileABucketDeniesMostSegments(t *testing.T) { denyCold(newWorld(t), 3) }

func TestNoOutcomeAgesWhileABucketDeniesItsOnlySegment(t *testing.T) { denyCold(newWorld(t), 1) }

func TestOutcomesAgeAgainOnceALossIsGivenUp(t *testing.T) {
	for lost := range uint64(7) {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			w := newWorld(t)
			for i := range 7 {
				w.decide(w.accept(i, 1))
			}
			w.run(0)
			fault := unreadable{w.below, store.ErrColdLost, lost}
			w.keeper.Vault.Store, w.gateway.Store = fault, fault
			var outcomes Probe
			if outcomes.try(w.ctx, w.gateway, time.Hour); (outcomes.Loss() != nil) != (lost > 0) {
				t.Error("the status would say:", outcomes.Loss())
			}
			w.giveUp(1, lost)
			w.run(98)
			w.gateway.Store = w.below
			w.expect("just before its age", store.Decided)
			w.gateway.Store = fault
			w.run(10)
			w.expect("just after", slices.Repeat([]store.State{store.Absent}, 7)...)
		})
	}
}

type leaseless struct{ store.Burier }

func (leaseless) AwaitLeases(context.Context, uint64) error { return nil }

// giveUp records the loss of some segments, if there are any.
func (w *world) giveUp(first, last uint64) {
	var found vault.Losses
	for number := first; number <= last; number++ {
		found.Segments = append(found.Segments, store.LostSegment{Number: number, Buried: true})
	}
	if err := w.newVault().GiveUp(w.ctx, leaseless{}, found); err != nil {
		panic(err)
	}
}

// lacking stores have lost one segment's body, and perhaps its header.
type lacking struct {
	store.Store
	number uint64
	header bool
}

func (s lacking) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number == s.number {
		return nil, store.Unavailable(store.ErrColdLost)
	}
	return s.Store.Segment(ctx, number)
}

func (s lacking) Headings(ctx context.Context, first uint64, count int) ([]store.Heading, error) {
	if s.header && s.number-first < uint64(count) {
		return nil, store.Unavailable(store.ErrColdLost)
	}
	return s.Store.Headings(ctx, first, count)
}

// The log has an outcome that has expired, its notice, and three more outcomes.
func TestNoLostSegmentKeepsAKeyForGood(t *testing.T) {
	for _, fault := range []lacking{{number: 2}, {number: 3}, {number: 4}, {number: 5}, {number: 2, header: true}, {number: 3, header: true}, {number: 4, header: true}} {
		t.Run(fmt.Sprint(fault.number, fault.header), func(t *testing.T) {
			w := newWorld(t)
			w.decide(w.accept(0, 1))
			w.run(110)
			var kept []*store.Segment
			for i := range 3 {
				w.decide(w.accept(1+i, 1))
				kept = append(kept, must(w.below.Segment(w.ctx, uint64(3+i))))
				w.run(10)
			}
			fault.Store = w.below
			w.keeper.Vault.Store, w.gateway.Store = fault, fault
			w.giveUp(fault.number, fault.number)
			for range 60 {
				w.sleep(2)
				w.keeper.Pass(w.ctx)
				ring, expired := must(w.below.Keyring(w.ctx, store.Keyring{})), must(w.below.Expired(w.ctx))
				for _, s := range kept {
					if s.Number > expired.Segment && s.Period.Time < ring.Disposal.Before {
						t.Fatalf("segment %d has lost its key early", s.Number)
					}
				}
			}
			if ring := must(w.below.Keyring(w.ctx, store.Keyring{})); ring.Disposal.Before <= kept[2].Period.Time || ring.Notices[store.OfExpiry] <= 5 {
				t.Errorf("the last outcome still has its key, or the ring names the notice in segment %d", ring.Notices[store.OfExpiry])
			}
		})
	}
}

package server_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// Plain Raft loses acknowledged writes here: store 1, having forgotten them, elects
// store 2, which never had them.
func TestTheOnlyUpToDateStoreIsAwayWhileAnotherReturnsWithLess(t *testing.T) {
	t.Parallel()
	for _, away := range []string{"paused", "cut off"} {
		for _, disk := range []string{"old", "empty"} {
			t.Run(away+", "+disk, func(t *testing.T) {
				t.Parallel()
				d := layOut(t, 3).wire().begin()
				l := d.load()
				restore := d.backUp(1)
				d.cutOff(2)
				l.progress()

				if away == "paused" {
					d.pause(0)
				} else {
					d.cutOff(0)
				}
				if disk == "old" {
					restore()
				} else {
					d.wipe(1)
				}
				d.start(1)
				d.reconnect(2)
				d.expectWaiting()

				d.resume(0)
				d.reconnect(0)
				l.settle()
			})
		}
	}
}

func TestAllLosePowerAndTheUpToDateStoreStartsLast(t *testing.T) {
	t.Parallel()
	for last := range 3 {
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			t.Parallel()
			old, behind := (last+1)%3, (last+2)%3
			d := layOut(t, 3).begin()
			l := d.load()
			restore := d.backUp(old)
			d.kill(behind)
			l.progress()
			d.kill(d.all()...)
			restore()
			d.start(old, behind)
			d.expectWaiting()
			d.start(last)
			l.settle()
		})
	}
}

func TestTwoOfFiveLoseTheirDisksAtOnce(t *testing.T) {
	t.Parallel()
	d := layOut(t, 5).begin()
	l := d.load()
	leader := d.leader()
	d.wipe(leader, (leader+1)%5)
	l.progress()
	d.start(leader, (leader+1)%5)
	d.awaitRedundant()

	// And again, in a power cut, so that there is no quorum to join.
	d.kill(d.all()...)
	d.wipe(0, 3)
	d.start(d.all()...)
	l.settle()
}

func TestPowerFailsDuringARejoin(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l := d.load()
	// The delays run from before the archive is copied to after the first vote.
	for delay := 10 * time.Millisecond; delay < time.Second; delay = delay * 8 / 5 {
		d.wipe(1)
		d.start(1)
		time.Sleep(delay)
		d.kill(d.all()...)
		d.start(d.all()...)
		d.awaitRedundant()
	}
	l.settle()
}

func TestEveryDiskIsWipedInTurn(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).begin()
			l := d.load()
			for turn := range 2 * stores {
				d.wipe(turn % stores)
				d.start(turn % stores)
				d.awaitRedundant()
			}
			l.settle()
		})
	}
}

// Store 1 takes its copy of a segment, is wiped, and is redundant again, all before
// the segment is committed. That copy must not count towards the majority.
func TestACopyThatWasLostDoesNotCount(t *testing.T) {
	t.Parallel()
	d := layOut(t, 5).wire().begin()
	r := request(1, d.version)
	must(d.client.Accept(d.ctx, r, d.version))
	d.awaitRedundant()
	holds := func(i int, pattern string) bool {
		return len(must(filepath.Glob(filepath.Join(d.nodes[i].Data, "archive", pattern)))) > 0
	}

	for d.leader() == 1 { // or its loss would make the call start again
		d.stop(1)
		d.start(1)
		d.awaitRedundant()
	}
	d.hold(0, 2, 3, 4)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		credentials, coordinator := must(rpc.LoadCredentials(d.config("gateway-1"))), d.config("store-1").Self()
		for d.ctx.Err() == nil {
			if _, err := builtin.FinishCall.Call(d.ctx, credentials, coordinator, new(results("proof", r))); err == nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	}()
	eventually(t, "store 1 has its copy", func() bool { return holds(1, "staged/*.seg") })
	d.stop(1)
	d.wipe(1)
	d.start(1)
	d.await("it is sound again", func(h store.Health) bool { return h.Stores[1].CaughtUp && h.Stores[1].Sound })
	for _, i := range []int{1, 3, 4} { // so that none can fetch a copy afterwards
		d.hold(i, d.all()...)
	}
	d.release(0, 2)
	<-finished

	for i := range 3 {
		if !holds(i, "staged/*.seg") && !holds(i, "segments/*/*.seg") {
			t.Errorf("the segment is committed, and store %d of the only three that can have it does not", i)
		}
	}
}

// The log keeps 1,500 entries for a follower that lags. Beyond that the follower copies the state.
func TestAStoreThatWasCutOffForLong(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	l := d.load()
	d.cutOff(2)
	var wg sync.WaitGroup
	for range 50 {
		wg.Go(func() {
			for range 100 {
				check(d.client.DropBatch(d.ctx, "none"))
			}
		})
	}
	wg.Wait()
	d.reconnect(2)
	d.awaitRedundant()
	d.kill(d.all()...)
	d.wipe(0)
	d.start(d.all()...)
	l.settle()
}

func TestEmptyDisksFoundNothing(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.wipe(d.all()...)
	d.start(d.all()...)
	d.expectWaiting()
}

// killedWithAnOutcome returns three dead stores, each of which has the request's result.
func killedWithAnOutcome(t *testing.T) (*drill, store.Request) {
	d := layOut(t, 3).begin()
	r := request(1, d.version)
	must(d.client.Accept(d.ctx, r, d.version))
	must(d.client.Finish(d.ctx, results("proof", r)))
	d.awaitRedundant()
	d.kill(d.all()...)
	return d, r
}

func TestOutcomesAreServedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	d, r := killedWithAnOutcome(t)
	d.start(1, 2)
	must(d.client.Read(d.ctx, r.Header.Key))
	d.await("they know whom they wait for", func(h store.Health) bool {
		return strings.Contains(h.Stores[2].Detail, "no answer from store-1,")
	})
	d.kill(1)

	read, again := must(d.client.Read(d.ctx, r.Header.Key)), must(d.client.Accept(d.ctx, r, d.version))
	if read != again || string(must(d.client.Segment(d.ctx, read.Segment)).Payload) != "proof" {
		t.Errorf("Read gave %+v and Accept %+v", read, again)
	}
	must(d.client.File(d.ctx, d.version.Model, "card"))
}

func TestAResultIsReadInTimeFromTheLastOfFiveStoresToBeAsked(t *testing.T) {
	t.Parallel()
	d := layOut(t, 5).begin()
	r := request(1, d.version)
	must(d.client.Accept(d.ctx, r, d.version))
	number := must(d.client.Finish(d.ctx, results("proof", r)))
	d.awaitRedundant()
	config := d.config("gateway-1")
	credentials := must(rpc.LoadCredentials(config))
	defer credentials.Close()
	client := builtin.NewClient(config, credentials)
	must(client.Segment(d.ctx, number)) // so that it knows the incarnation
	d.pause(1, 2, 3, 4)
	must(client.Segment(d.ctx, number)) // so that it begins with the first store
	d.pause(0)
	d.resume(4)
	ctx, cancel := context.WithTimeout(d.ctx, limit.StoreTime)
	defer cancel()
	if _, err := client.Segment(ctx, number); err != nil {
		t.Error(err)
	}
}

func TestAReadWithoutAQuorumAsksTheArchivesAgain(t *testing.T) {
	t.Parallel()
	d, r := killedWithAnOutcome(t)

	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	read := make(chan store.Status)
	go func() {
		status, _ := d.client.Read(ctx, r.Header.Key)
		read <- status
	}()
	time.Sleep(time.Second) // so that it first asks when nobody answers
	d.start(1, 2)           // which have no quorum, since they wait for the third
	if status := <-read; status.State != store.Decided {
		t.Errorf("Read gave %+v", status)
	}
}

var faults = flag.Int("faults", 15, "the number of faults in each run of TestRandomFaults")

// Any number of stores may be down, paused or cut off at once. Only a minority may
// have lost a disk since the cluster was last redundant.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(stores)))
			d := layOut(t, stores).wire().begin()
			l := d.load()
			var restores []func()
			for i := range stores {
				restores = append(restores, d.backUp(i))
			}
			heal := func(i int) {
				d.reconnect(i)
				if d.resume(i); d.running[i] == nil {
					d.start(i)
				}
			}
			healAll := func() {
				for i := range stores {
					heal(i)
				}
			}
			for fault, losses := 0, 0; fault < *faults; fault++ {
				switch i := random.IntN(stores); random.IntN(6) {
				case 0:
					d.kill(i)
				case 1:
					d.pause(i)
				case 2:
					d.cutOff(i)
				case 3:
					d.kill(d.all()...)
					healAll()
				default:
					if losses++; losses > recovery.Minority(stores) {
						healAll()
						d.awaitRedundant()
						losses = 1
					}
					if random.IntN(2) == 0 {
						d.wipe(i)
					} else {
						restores[i]()
					}
					d.start(i)
				}
				for range stores {
					time.Sleep(time.Duration(random.IntN(2000/stores)) * time.Millisecond)
					heal(random.IntN(stores))
				}
			}
			healAll()
			l.settle()
			t.Logf("%d faults, %d requests", *faults, l.count())
		})
	}
}

// One store is lost for good, and another restarts. That one can't tell its crash from an old disk.
func TestAnAcceptedRequestEndsThoughOneStoreIsLostAndAnotherRestarts(t *testing.T) {
	knownbug.ByChance(t, "S4")
	d := layOut(t, 3).begin()
	r := request(1, d.version)
	must(d.client.Accept(d.ctx, r, d.version))
	d.kill(1, 2)
	d.start(1)
	ctx, cancel := context.WithTimeout(d.ctx, 10*time.Second)
	defer cancel()
	if _, err := d.client.Finish(ctx, results("proof", r)); err != nil {
		t.Errorf("the request gets no outcome: %+v", d.client.Health(d.ctx).Stores)
	}
}

func TestWaitingStoresNameTheWayOut(t *testing.T) {
	t.Parallel()
	d, _ := killedWithAnOutcome(t)
	d.start(0, 1)
	var detail string
	d.await("they wait", func(h store.Health) bool {
		detail = h.Stores[0].Detail
		return strings.Contains(detail, "no answer from store-3,")
	})
	if !strings.Contains(detail, "an empty disk") || !strings.Contains(detail, "store go-on --without store-3") {
		t.Errorf("they say %q", detail)
	}
}

// Or a gateway would have to read the whole log to prove one outcome.
func TestTheLogsCachedHashesAreReadWithoutAQuorum(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	check(d.client.PutCached(d.ctx, store.Digest{}, "log", []byte("a hash")))
	d.awaitRedundant()
	d.kill(1, 2)
	d.await("there is no quorum", func(h store.Health) bool { return !h.Stores[0].Quorum })
	ctx, cancel := context.WithTimeout(d.ctx, 30*time.Second)
	defer cancel()
	if data, err := d.client.Cached(ctx, store.Digest{}, "log"); string(data) != "a hash" {
		t.Errorf("got %q, %v", data, err)
	}
}

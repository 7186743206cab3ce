package sealers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

// These tests run in simulated time.

const fails, hangs = -1, 1000 * time.Hour

// A rig is a pool whose sealers take given times.
type rig struct {
	Pool
	t     *testing.T
	takes sync.Map // by name; a sealer that is not there sends no offers
}

func test(t *testing.T, slots int, takes map[string]time.Duration, f func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t}
		for name, d := range takes {
			r.takes.Store(name, d)
		}
		go func() {
			for ok := true; ok; ok = process.Sleep(t.Context(), proverapi.GreetEvery) {
				for name := range r.takes.Range {
					r.Hear(cluster.Peer{Name: name.(string)}, slots)
				}
			}
		}()
		synctest.Wait()
		f(r)
	})
}

func (r *rig) attempt(ctx context.Context, to cluster.Peer) (string, error) {
	d, there := r.takes.Load(to.Name)
	if !there || d.(time.Duration) == fails || !process.Sleep(ctx, d.(time.Duration)) {
		return "", errors.New("no seal")
	}
	return to.Name, nil
}

// expect does so many tasks at once, and checks that the last is done within a time.
func (r *rig) expect(tasks int, within time.Duration) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), within)
	defer cancel()
	var all sync.WaitGroup
	for range tasks {
		all.Go(func() {
			if _, _, err := Do(ctx, &r.Pool, time.Now(), r.attempt); err != nil {
				r.t.Error(err)
			}
		})
	}
	all.Wait()
	synctest.Wait()
	for _, s := range r.sealers {
		if s.allRunning() != 0 || len(r.waiting) > 0 {
			r.t.Errorf("%s still has %d slots taken, and %d attempts wait", s.Name, s.allRunning(), len(r.waiting))
		}
	}
}

func TestAllSlotsWorkAtOnce(t *testing.T) {
	test(t, 4, map[string]time.Duration{"a": time.Second, "b": time.Second}, func(r *rig) { r.expect(16, 2100*time.Millisecond) })
}

func TestASealerThatFailsOrStallsCostsLittle(t *testing.T) {
	for fault, within := range map[time.Duration]time.Duration{fails: 1100 * time.Millisecond, hangs: 3300 * time.Millisecond} {
		test(t, 1, map[string]time.Duration{"a": time.Second, "b": time.Second}, func(r *rig) {
			r.expect(2, 1100*time.Millisecond)
			r.takes.Store("a", fault)
			r.expect(1, within)
		})
	}
}

// A starved sealer has a twentieth of its time.
func TestASlowSealerIsPassedOverUntilItHasRecovered(t *testing.T) {
	test(t, 1, map[string]time.Duration{"a": 20 * time.Second, "b": time.Second}, func(r *rig) {
		r.expect(1, 6*time.Second)
		for range 20 {
			r.expect(1, 1100*time.Millisecond)
		}
		if slots := r.Slots(); slots > 1.5 {
			t.Errorf("they count for %.2f slots", slots)
		}
		r.takes.Store("a", time.Second)
		if time.Sleep(forgetAfter); r.Slots() != 2 {
			t.Errorf("they count for %.2f slots after its recovery", r.Slots())
		}
	})
}

func TestTheOnlySealerIsTriedAgainAndMayBeVerySlow(t *testing.T) {
	for _, fault := range []time.Duration{fails, hangs} {
		test(t, 1, map[string]time.Duration{"a": fault}, func(r *rig) {
			time.AfterFunc(10*time.Second, func() { r.takes.Store("a", time.Second) })
			r.expect(1, firstLimit+2*time.Second)
		})
	}
	test(t, 1, map[string]time.Duration{"a": 100 * time.Second}, func(r *rig) { r.expect(1, 200*time.Second) })
}

func TestTasksWaitForASealerAndTheOldestGoesFirst(t *testing.T) {
	test(t, 1, nil, func(r *rig) {
		var all sync.WaitGroup
		done := make(chan int, 3)
		for _, age := range []int{1, 3, 2} {
			all.Go(func() {
				Do(r.t.Context(), &r.Pool, time.Now().Add(-time.Duration(age)*time.Hour), r.attempt)
				done <- age
			})
		}
		time.Sleep(time.Minute)
		r.takes.Store("a", time.Second)
		if all.Wait(); !slices.Equal([]int{<-done, <-done, <-done}, []int{3, 2, 1}) {
			t.Error("they were done in another order")
		}
		r.takes.Delete("a")
		if time.Sleep(proverapi.GreetingLasts); len(r.Live()) > 0 || r.Slots() > 0 {
			t.Error("a silent sealer still counts")
		}
	})
}

func TestANewTermsFirstSealsStayInItsRegion(t *testing.T) {
	const slots = 4
	p := &Pool{RoundTrip: func(peer cluster.Peer) time.Duration {
		return map[string]time.Duration{"far": 70 * time.Millisecond}[peer.Name]
	}}
	p.Hear(cluster.Peer{Name: "far"}, slots)
	p.Hear(cluster.Peer{Name: "near"}, slots)
	for i, want := range []string{"near", "near", "near", "near", "far"} {
		if got := <-p.ask(service.InLine, time.Now(), nil, nil).got; got.Name != want {
			t.Errorf("seal %d goes to the %s sealer", i, got.Name)
		}
	}
}

func TestNeitherLaneKeepsTheOtherFromASealer(t *testing.T) {
	for _, slots := range []int{1, 4} {
		for flooding, other := range map[service.Lane]service.Lane{service.Ordinary: service.InLine, service.InLine: service.Ordinary} {
			var p Pool
			p.Hear(cluster.Peer{Name: "a"}, slots)
			dealt := func(lane service.Lane) (n int) {
				for range 10 {
					n += len(p.ask(lane, time.Now(), nil, nil).got)
				}
				return n
			}
			if first, second := dealt(flooding), dealt(other); first != slots || second != (slots+1)/2 {
				t.Errorf("of %d slots lane %d has %d, and then the other lane %d", slots, flooding, first, second)
			}
		}
	}
}

// twoRegions has a near sealer and a far sealer, which have each made a seal of each lane.
func twoRegions() *Pool {
	p := &Pool{RoundTrip: func(peer cluster.Peer) time.Duration {
		return map[string]time.Duration{"b-far": 30 * time.Millisecond}[peer.Name]
	}}
	for name, travel := range map[string]time.Duration{"a-near": 0, "b-far": 90 * time.Millisecond} {
		p.Hear(cluster.Peer{Name: name}, 4)
		p.sealers[name].timings = [service.Lanes]timing{
			service.InLine: {60*time.Millisecond + travel, time.Now()}, service.Ordinary: {400*time.Millisecond + travel, time.Now()},
		}
	}
	return p
}

func TestBulkSealsDoNotSendInLineSealsAbroad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := twoRegions()
		for range 8 {
			<-p.ask(service.Ordinary, time.Now(), nil, nil).got
		}
		p.release(p.sealers["a-near"], service.Ordinary, 2*time.Second, true)
		for i := range 2 {
			if got := <-p.ask(service.InLine, time.Now(), nil, nil).got; got.Name != "a-near" {
				t.Errorf("in-line seal %d goes to %s", i, got.Name)
			}
		}
		if patience := p.patience(service.InLine); patience > 400*time.Millisecond {
			t.Errorf("it gets a copy after %v", patience)
		}
		if first := p.Live()[0].Name; first != "b-far" {
			t.Error("a model is compiled by", first)
		}
	})
}

func TestASealerThatWasSlowOnceIsTriedAgainWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := twoRegions()
		p.release(<-p.ask(service.InLine, time.Now(), nil, nil).got, service.InLine, 450*time.Millisecond, false)
		abroad := 0
		for ; ; abroad++ {
			p.Hear(cluster.Peer{Name: "a-near"}, 4)
			p.Hear(cluster.Peer{Name: "b-far"}, 4)
			got := <-p.ask(service.InLine, time.Now(), nil, nil).got
			if got.Name == "a-near" {
				break
			}
			time.Sleep(time.Second)
			p.release(got, service.InLine, 160*time.Millisecond, true)
		}
		if abroad < 2 || abroad > 10 {
			t.Errorf("the seals go abroad for %d s", abroad)
		}
	})
}

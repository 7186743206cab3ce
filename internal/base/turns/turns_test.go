package turns

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A rig is a queue for one core, whose rounds end when the test says.
type rig struct {
	Queue
	t    *testing.T
	ends chan struct{}
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, ends: make(chan struct{})}
		r.Cores, r.Yield = 1, func() { <-r.ends }
		test(r)
		close(r.ends)
		synctest.Wait()
		if len(r.accounts) > 0 || r.known != 0 || r.work != 0 {
			t.Errorf("an idle queue has %d accounts, of which %d are tenants'", len(r.accounts), r.known)
		}
	})
}

func (r *rig) endRounds(n int) {
	for range n {
		r.ends <- struct{}{}
		synctest.Wait()
	}
}

// ask has the caller ask for n turns of 100 µs, of which a round has a hundred. It counts those that begin.
func (r *rig) ask(who Caller, n int) *atomic.Int64 {
	begun := new(atomic.Int64)
	for range n {
		go func() {
			r.Take(who, RoundWork/100, nil)
			begun.Add(1)
		}()
	}
	synctest.Wait()
	return begun
}

func (r *rig) expect(what string, begun *atomic.Int64, want int64) {
	r.t.Helper()
	if got := begun.Swap(0); got != want {
		r.t.Errorf("%s: %d turns began, want %d", what, got, want)
	}
}

func TestAFloodBeginsOneRoundOfWorkAtATime(t *testing.T) {
	withRig(t, func(r *rig) {
		flood := r.ask(Caller{Tenant: "alice"}, 1000)
		r.expect("at first", flood, 100)
		r.expect("another tenant, at once", r.ask(Caller{Tenant: "bob"}, 3), 3)
		r.endRounds(2)
		flood.Store(0)
		r.endRounds(1)
		r.expect("alone again", flood, 100)
	})
}

func TestTwoFloodsShareEqually(t *testing.T) {
	withRig(t, func(r *rig) {
		large, small := r.ask(Caller{Tenant: "alice"}, 5000), r.ask(Caller{Stranger: 7}, 500)
		r.endRounds(2)
		large.Store(0)
		small.Store(0)
		r.endRounds(4)
		r.expect("the large one", large, 200)
		r.expect("the small one", small, 200)
	})
}

func TestStrangersAtManyAddressesLeaveATenantHalf(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range uint8(Strangers) {
			r.ask(Caller{Stranger: i}, 50)
		}
		r.expect("the tenant", r.ask(Caller{Tenant: "alice"}, 500), 50)
	})
}

func TestCostlyWorkIsOwedToLaterRounds(t *testing.T) {
	withRig(t, func(r *rig) {
		r.Charge(Caller{Tenant: "alice"}, 3*RoundWork)
		next := r.ask(Caller{Tenant: "alice"}, 1)
		r.endRounds(2)
		r.expect("in debt", next, 0)
		r.endRounds(1)
		r.expect("once it is paid", next, 1)
	})
}

func TestTheNewestCanGoFirstAndOneThatLeftCostsNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		who, left := Caller{NewestFirst: true}, make(chan struct{})
		older := r.ask(who, 300)
		newest := r.ask(who, 1)
		go func() {
			if r.Take(who, time.Hour, left) {
				t.Error("it had a turn after it had left")
			}
		}()
		synctest.Wait()
		close(left)
		synctest.Wait()
		r.endRounds(1)
		r.expect("the newest", newest, 1)
		r.expect("the older ones", older, 199)
	})
}

func TestHandshakesGetWhatOthersLeaveWithinTheStrangersHalf(t *testing.T) {
	withRig(t, func(r *rig) {
		flood := r.ask(Caller{Handshake: true}, 5000)
		for round := range 6 {
			flood.Store(0)
			for _, light := range []Caller{{Tenant: "alice"}, {Tenant: "bob"}, {Tenant: "carol"}, {}} {
				r.ask(light, 1)
			}
			if r.endRounds(1); round == 5 {
				r.expect("beside four that take one turn each", flood, 49)
			}
		}
	})
}

func TestAFloodFromEverywhereDoesNotThinTheShareOfATenantsAddresses(t *testing.T) {
	withRig(t, func(r *rig) {
		for share := range uint8(Strangers) {
			r.ask(Caller{Stranger: share}, 50)
		}
		known := r.ask(Caller{Stranger: Strangers}, 1000)
		r.endRounds(2)
		known.Store(0)
		r.endRounds(2)
		r.expect("in two rounds", known, 100)
	})
}

func TestLiveWorkPassesOnlyItsOwnCallersOtherWork(t *testing.T) {
	withRig(t, func(r *rig) {
		flood, bob := r.ask(Caller{Tenant: "alice"}, 1000), r.ask(Caller{Tenant: "bob"}, 1000)
		live := r.ask(Caller{Tenant: "alice", Live: true}, 1000)
		r.endRounds(2) // in which Alice pays for the whole round that she had alone
		flood.Store(0)
		bob.Store(0)
		live.Store(0)
		r.endRounds(1)
		r.expect("her live work", live, 25)
		r.expect("her other work", flood, 25)
		r.expect("Bob's", bob, 50)
	})
}

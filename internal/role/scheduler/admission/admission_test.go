package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

var (
	start       = time.Unix(1_700_000_000, 0)
	dear, cheap = [32]byte{1}, [32]byte{2}
)

// grant has headroom for so many dear requests, or four times as many cheap ones.
func grant(gateways int, free, reserve float64, held map[string]float64) Grant {
	return Grant{Gateways: gateways, Held: held, Terms: map[[32]byte]Terms{
		dear:  {Price: 1, Live: Room{Headroom: free - 1, Reserve: reserve}},
		cheap: {Price: 0.25, Live: Room{Headroom: free - 0.25, Reserve: reserve}},
	}}
}

func one(tenant string, model [32]byte) service.Ask {
	return service.Ask{Tenant: tenant, Model: model, Count: 1}
}

// drain takes permits until it is refused.
func drain(w *Controller, now time.Time, tenant string, model [32]byte) (permits []*Permit) {
	for {
		t, _ := w.Admit(now, one(tenant, model))
		if t == nil {
			return permits
		}
		permits = append(permits, t)
	}
}

func want(t *testing.T, what string, permits []*Permit, n int) {
	t.Helper()
	if len(permits) != n {
		t.Errorf("%s: %d permits, want %d", what, len(permits), n)
	}
}

func TestAControllerWithNoGrantIsBusy(t *testing.T) {
	var w Controller
	if permit, wait := w.Admit(start, one("a", dear)); permit != nil || wait.RetryAfter < time.Second || w.Covers(start, dear) {
		t.Error(permit, wait)
	}
}

func TestGatewaysSplitTheHeadroom(t *testing.T) {
	var w Controller
	w.Renew(start, grant(4, 100, 0, nil))
	want(t, "a quarter", drain(&w, start, "a", dear), 25)
}

func TestABurstThatTheSchedulerHasNotYetSeenIsNotRefused(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 1000, 300, nil))
	for range 50 {
		w.Admit(start, one("a", dear))
	}
	w.Renew(start, grant(1, 1000, 300, nil))
	want(t, "all but the reserve", drain(&w, start, "a", dear), 650)
}

func TestModelsDrawOnTheSameHeadroom(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 100, 0, nil))
	for range 75 {
		w.Admit(start, one("a", dear))
	}
	want(t, "the last quarter", drain(&w, start, "a", cheap), 100)
}

func TestReserveGoesToThoseWhoHoldLeast(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 150, 100, map[string]float64{"bulk": 950, "middling": 450}))
	want(t, "the heaviest", drain(&w, start, "bulk", dear), 50)
	want(t, "one with half as much", drain(&w, start, "middling", dear), 60)
	want(t, "a newcomer", drain(&w, start, "new", dear), 38)
}

// A dip in the measured capacity can take most of the reserve at once.
func TestATenantUnderAnEqualShareMayUseNearlyAllTheReserve(t *testing.T) {
	held := map[string]float64{"giant": 1400, "light": 60}
	for i := range 35 {
		held[strconv.Itoa(i)] = 30
	}
	var w Controller
	w.Renew(start, grant(1, 100, 1700, held))
	if permit, _ := w.Admit(start, one("light", dear)); permit == nil {
		t.Error("a tenant that holds less than the mean was refused")
	}
	want(t, "the giant", drain(&w, start, "giant", dear), 0)
}

func TestGrantsOutlastAnElectionAndNoLonger(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 150, 100, nil))
	want(t, "while it is renewed", drain(&w, start, "a", dear), 50)
	want(t, "during an election", drain(&w, start.Add(3*time.Second), "a", dear), 100)
	w.Renew(start, grant(1, 1000, 0, nil))
	want(t, "long after", drain(&w, start.Add(Lifetime), "a", dear), 0)
}

func TestPermitsCountUntilTheSchedulerHasSeenThem(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 10, 0, nil))
	permits := drain(&w, start, "a", dear)
	later := start.Add(5 * time.Second)
	permits[0].Settle(start, 0)
	permits[1].Settle(start, 1)
	permits[1].Settle(start, 0) // too late
	permits[2].Settle(later, 1)
	// The rest are still on their way to slow stores.
	w.Renew(later, grant(1, 10, 0, nil))
	want(t, "one refunded and one seen", drain(&w, later, "a", dear), 2)
}

func TestNoCapacityIsBelievedOnlyWhenItIsNews(t *testing.T) {
	var w Controller
	w.Renew(start, Grant{Terms: map[[32]byte]Terms{dear: {}}})
	if w.Covers(start.Add(time.Millisecond), dear) || !w.Covers(start.Add(-time.Millisecond), dear) {
		t.Fail()
	}
}

func TestATenantIsWeighedByItsWorkAndNotByItsRequests(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 150, 100, map[string]float64{"dear": 100, "cheap": 0}))
	drain(&w, start, "dear", dear)
	if n := len(drain(&w, start, "cheap", cheap)); n < 150 {
		t.Errorf("the tenant with less work got %d requests, which is fewer than the other holds", n)
	}
}

func TestTheFirstRequestForAVersionPaysForItsBatch(t *testing.T) {
	var w Controller
	g := Grant{Gateways: 1, Terms: map[[32]byte]Terms{}}
	for model := range byte(40) {
		g.Terms[[32]byte{model}] = Terms{Price: 0.001, Opening: 10, Live: Room{Headroom: 35}}
	}
	w.Renew(start, g)
	var permits []*Permit
	for model := range g.Terms {
		if p, _ := w.Admit(start, one("a", model)); p != nil {
			permits = append(permits, p)
		}
	}
	want(t, "batches", permits, 4)
}

func TestABatchsOpeningIsNotChargedTwiceToItsOwnRows(t *testing.T) {
	var w Controller
	w.Renew(start, Grant{Gateways: 1, Terms: map[[32]byte]Terms{dear: {Price: 1, Opening: 10, Live: Room{Headroom: 9}}}})
	want(t, "rows", drain(&w, start, "a", dear), 10)
}

func TestEachClassHasItsRoomAndAllDrawOnTheSame(t *testing.T) {
	var w Controller
	terms := Terms{Price: 1, Live: Room{Headroom: 29}, Overflow: Room{Headroom: 19}, Standard: Room{Headroom: 9}}
	w.Renew(start, Grant{Overflowing: map[string]bool{"flood": true}, Terms: map[[32]byte]Terms{dear: terms}})
	file := service.Ask{Tenant: "a", Model: dear, Class: service.Standard, Count: 7}
	if permit, _ := w.Admit(start, file); permit == nil {
		t.Error("the first file was refused")
	}
	if permit, busy := w.Admit(start, file); permit != nil || busy.Fit != 3 {
		t.Error("the second file:", permit, busy)
	}
	want(t, "a tenant over its share", drain(&w, start, "flood", dear), 13)
	want(t, "the live requests of the file's tenant", drain(&w, start, "a", dear), 10)
}

func TestSeveralRequestsAreAdmittedAllOrNone(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 10, 0, nil))
	if permit, busy := w.Admit(start, service.Ask{Tenant: "a", Model: dear, Count: 11}); permit != nil || busy.Fit != 10 {
		t.Error(permit, busy)
	}
	permit, _ := w.Admit(start, service.Ask{Tenant: "a", Model: dear, Count: 10})
	permit.Settle(start, 7)
	want(t, "those that were not recorded", drain(&w, start, "a", dear), 3)
}

func TestBesideAFloodTheReserveGoesToThoseWhoAskForLittle(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 40, 100, map[string]float64{"flood": 19, "light": 20}))
	w.Admit(start, service.Ask{Tenant: "flood", Model: dear, Count: 3}) // refused, and the load is no longer light
	want(t, "by what it holds", drain(&w, start, "light", dear), 0)
	for range 7 {
		want(t, "the flood", drain(&w, start, "flood", dear), 0)
	}
	want(t, "until it asks for half as much as the flood", drain(&w, start, "light", dear), 3)
}

func TestWithNoFloodHalfOfTheReserveIsForAll(t *testing.T) {
	var w Controller
	w.Renew(start, grant(1, 60, 100, map[string]float64{"heaviest": 20}))
	want(t, "until it asks for the whole cluster", drain(&w, start, "heaviest", dear), 4)
}

func TestTheExtraIsOnlyForASmallTenantBesideAGiant(t *testing.T) {
	var w Controller
	w.Renew(start, Grant{Gateways: 1, Terms: map[[32]byte]Terms{dear: {Price: 1, Live: Room{Headroom: -2, Extra: 5}}}})
	w.Admit(start, service.Ask{Tenant: "giant", Model: dear, Count: 100})
	want(t, "the giant", drain(&w, start, "giant", dear), 0)
	want(t, "a small tenant", drain(&w, start, "small", dear), 4)
}

// asking returns a controller that has only extra room, and whose tenants have asked for so many times the cluster's capacity.
func asking(fractions map[string]float64) *Controller {
	var w Controller
	w.Renew(start, Grant{Gateways: 1, Terms: map[[32]byte]Terms{dear: {Price: 0.001, Live: Room{Headroom: -1, Extra: 10}}}})
	for tenant, fraction := range fractions {
		w.Excuse(service.Ask{Tenant: tenant, Job: "file", Model: dear, Count: int(fraction * demandPeriod / 0.001)})
	}
	return &w
}

func TestTheExtraGoesToTenantsThatCouldNotFillTheClusterBetweenThem(t *testing.T) {
	for name, c := range map[string]struct {
		fractions map[string]float64
		admitted  bool
	}{
		"beside a flood of just under the capacity":    {map[string]float64{"flood": 0.95, "other": 0.3, "asker": 0.01}, true},
		"beside two floods":                            {map[string]float64{"flood": 1.9, "second": 1.9, "asker": 0.02}, true},
		"beside a flood, with others just over full":   {map[string]float64{"flood": 8, "other": 0.7, "asker": 0.4}, true},
		"beside a flood, with others at twice as much": {map[string]float64{"flood": 8, "other": 1, "asker": 1}, false},
		"one of several that overload it together":     {map[string]float64{"first": 0.4, "second": 0.4, "asker": 0.35}, false},
		"the flooder": {map[string]float64{"asker": 1.1, "other": 0.01}, false},
	} {
		if permit, _ := asking(c.fractions).Admit(start, one("asker", dear)); (permit != nil) != c.admitted {
			t.Errorf("%s: admitted is %v, want %v", name, permit != nil, c.admitted)
		}
	}
}

func TestOnlyTheExcusedGetTheExtraRoom(t *testing.T) {
	var w Controller
	w.Renew(start, Grant{Terms: map[[32]byte]Terms{dear: {Price: 1, Standard: Room{Headroom: -1, Extra: 100}}}})
	admitted := func(tenant string) bool {
		job := service.Ask{Tenant: tenant, Job: "file", Model: dear, Class: service.Standard, Count: 10}
		job.Excused = w.Excuse(job)
		permit, _ := w.Admit(start, job)
		return permit != nil
	}
	if !admitted("flood") || admitted("flood") || !admitted("light") {
		t.Error("each tenant's first file should be admitted, and not a second at once")
	}
}

func TestARefusalSaysThatTheVersionIsTooSlow(t *testing.T) {
	var c Controller
	c.Renew(start, Grant{Gateways: 1, Terms: map[[32]byte]Terms{dear: {Price: 1, TooSlow: true, Live: Room{Headroom: -1}}}})
	if permit, busy := c.Admit(start, service.Ask{Model: dear, Class: service.Live, Count: 1}); permit != nil || !busy.TooSlow {
		t.Errorf("got %v and %+v", permit, busy)
	}
}

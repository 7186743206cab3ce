package credit

import (
	"testing"
	"time"
)

var (
	start      = time.Unix(1_700_000_000, 0)
	dear, easy = [32]byte{1}, [32]byte{2}
)

func grant(gateways, free, reserve int, held map[string]int) Grant {
	return Grant{Gateways: gateways, Held: held, Rooms: map[[32]byte]Room{
		dear: {Free: free, Reserve: reserve, Rate: 10},
		easy: {Free: 4 * free, Reserve: 4 * reserve, Rate: 40},
	}}
}

// drain takes tickets until it is refused.
func drain(w *Wallet, now time.Time, tenant string, model [32]byte) (tickets []*Ticket) {
	for {
		t, _ := w.Admit(now, tenant, model)
		if t == nil {
			return tickets
		}
		tickets = append(tickets, t)
	}
}

func want(t *testing.T, what string, tickets []*Ticket, n int) {
	t.Helper()
	if len(tickets) != n {
		t.Errorf("%s: %d tickets, want %d", what, len(tickets), n)
	}
}

func TestEmptyWalletIsBusy(t *testing.T) {
	var w Wallet
	if ticket, wait := w.Admit(start, "a", dear); ticket != nil || wait < time.Second || w.Covers(start, dear) {
		t.Error(ticket, wait)
	}
}

func TestGatewaysSplitTheRoom(t *testing.T) {
	var w Wallet
	w.Renew(start, grant(4, 100, 0, nil))
	want(t, "a quarter", drain(&w, start, "a", dear), 25)
}

func TestABurstThatTheSchedulerHasNotYetSeenIsNotRefused(t *testing.T) {
	var w Wallet
	w.Renew(start, grant(1, 1000, 300, nil))
	for range 50 {
		w.Admit(start, "a", dear)
	}
	w.Renew(start, grant(1, 1000, 300, nil))
	want(t, "all but the reserve", drain(&w, start, "a", dear), 650)
}

func TestModelsDrawOnTheSameRoom(t *testing.T) {
	var w Wallet
	w.Renew(start, grant(1, 100, 0, nil))
	for range 75 {
		w.Admit(start, "a", dear)
	}
	want(t, "the last quarter", drain(&w, start, "a", easy), 100)
}

func TestReserveGoesToThoseWhoHoldLeast(t *testing.T) {
	var w Wallet
	w.Renew(start, grant(1, 150, 100, map[string]int{"bulk": 950, "middling": 450}))
	want(t, "the heaviest", drain(&w, start, "bulk", dear), 50)
	want(t, "one with half as much", drain(&w, start, "middling", dear), 61)
	want(t, "a newcomer", drain(&w, start, "new", dear), 37)
}

func TestCreditsOutlastAnElectionAndNoLonger(t *testing.T) {
	var w Wallet
	w.Renew(start, grant(1, 150, 100, nil))
	want(t, "while it is renewed", drain(&w, start, "a", dear), 50)
	want(t, "during an election", drain(&w, start.Add(3*time.Second), "a", dear), 100)
	w.Renew(start, grant(1, 1000, 0, nil))
	want(t, "long after", drain(&w, start.Add(Lifetime), "a", dear), 0)
}

func TestTicketsCountUntilTheSchedulerHasSeenThem(t *testing.T) {
	var w Wallet
	w.Renew(start, grant(1, 10, 0, nil))
	tickets := drain(&w, start, "a", dear)
	later := start.Add(5 * time.Second)
	tickets[0].Refund()
	tickets[1].Spend(start)
	tickets[1].Refund() // too late
	tickets[2].Spend(later)
	// The rest are still on their way to slow stores.
	w.Renew(later, grant(1, 10, 0, nil))
	want(t, "one refunded and one seen", drain(&w, later, "a", dear), 2)
}

func TestNoCapacityIsBelievedOnlyWhenItIsNews(t *testing.T) {
	var w Wallet
	w.Renew(start, Grant{Rooms: map[[32]byte]Room{dear: {}}})
	if w.Covers(start.Add(time.Millisecond), dear) || !w.Covers(start.Add(-time.Millisecond), dear) {
		t.Fail()
	}
}

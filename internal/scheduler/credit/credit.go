// Package credit is admission control as a gateway sees it. The scheduler works
// out how many more requests the cluster could finish in time, and each gateway
// spends its share of that room without asking again.
//
// It promises that the gateways together admit no more than the room, give or
// take one request each, and that as the room runs out it goes to the tenants
// who hold least. It does no I/O, reads no clock, and imports nothing of the
// project.
package credit

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Lifetime is how long a grant may be spent: long enough to outlast an
	// election, and short enough that the cluster is much as it was.
	Lifetime = 15 * time.Second
	// overdue is the age at which a grant should have been renewed.
	overdue = time.Second
	// lag is how long the stores may take to tell the scheduler of a request.
	lag = 250 * time.Millisecond
)

// A Grant is the scheduler's view of the room, as of one moment.
type Grant struct {
	// Gateways is how many share the room.
	Gateways int
	// Rooms is by model commitment. They are one resource in different units, so
	// spending any of them shrinks them all.
	Rooms map[[32]byte]Room
	// Held counts each tenant's open requests.
	Held map[string]int
}

// A Room is how many more requests for one model could be finished in time.
type Room struct {
	// Free is negative if there is already too much to do.
	Free int
	// Reserve is the last part of Free, which is kept for the lighter tenants.
	Reserve int
	// Rate is the number of requests that the cluster finishes in a second.
	Rate float64
}

// A Wallet holds a gateway's share of the latest grant. Its zero value is empty,
// and it is safe for concurrent use.
type Wallet struct {
	mu    sync.Mutex
	grant Grant
	asked time.Time
	// The most that any tenant holds, and about the mean of those that hold any.
	heaviest int
	mean     float64

	// The tickets that the grant may not take account of, and their totals.
	tickets []*Ticket
	seconds float64
	spent   map[string]int
}

// A Ticket is leave to accept one request. Call Spend or Refund once it is known
// what became of the request. Only the first call counts.
type Ticket struct {
	wallet  *Wallet
	tenant  string
	seconds float64 // of the whole cluster's time
	settled time.Time
	void    bool
}

// Renew replaces the grant with one that was asked for at the given time.
func (w *Wallet) Renew(asked time.Time, g Grant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.grant, w.asked, w.heaviest = g, asked, 0
	w.grant.Gateways = max(1, g.Gateways)
	w.tickets = slices.DeleteFunc(w.tickets, func(t *Ticket) bool {
		return t.void || !t.settled.IsZero() && t.settled.Before(asked.Add(-lag))
	})
	w.mean = 1
	for _, n := range g.Held {
		w.mean += float64(n) / float64(len(g.Held))
	}
	w.seconds, w.spent = 0, map[string]int{}
	for _, t := range w.tickets {
		w.seconds += t.seconds
		w.spent[t.tenant]++
	}
	// A tenant may hold only what the scheduler has yet to hear of.
	for _, holders := range []map[string]int{g.Held, w.spent} {
		for tenant := range holders {
			w.heaviest = max(w.heaviest, w.held(tenant))
		}
	}
}

// held supposes that the other gateways see the same traffic as this one.
func (w *Wallet) held(tenant string) int {
	return w.grant.Held[tenant] + w.spent[tenant]*w.grant.Gateways
}

// weight rises from 0 for a tenant that holds nothing to 1 for the heaviest. Half
// of it is in proportion, which levels the heavy tenants with each other. Half is a
// soft step at the mean, or beside one giant all the others would look alike.
func (w *Wallet) weight(held int) float64 {
	step := func(held float64) float64 { return 1 - 1/(1+math.Pow(held/w.mean, 4)) }
	own, most := float64(held), float64(max(1, w.heaviest))
	return (own/most + step(own)/max(step(most), 1e-9)) / 2
}

// Covers reports whether the wallet knows enough to answer a request for the
// model that arrived at the given time. That there is no capacity at all is
// believed only of a grant that is newer than the request.
func (w *Wallet) Covers(arrived time.Time, model [32]byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	room, ok := w.grant.Rooms[model]
	return ok && (w.asked.After(arrived) || room.Rate > 0 && arrived.Sub(w.asked) < Lifetime)
}

// Admit returns a ticket, or else nil and how long the tenant should wait.
//
// A tenant must leave a part of the reserve untouched, according to what it
// holds: all of it if it is the heaviest, none if it holds nothing. So a lone
// tenant may fill the cluster, those who ask for too much level out, and the rest
// are not refused. This is the dynamic threshold of Choudhury and Hahne's
// shared-memory switches (1998).
func (w *Wallet) Admit(now time.Time, tenant string, model [32]byte) (*Ticket, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	room, age := w.grant.Rooms[model], now.Sub(w.asked)
	if room.Rate <= 0 || age >= Lifetime {
		return nil, 5 * time.Second
	}
	free := float64(room.Free) - w.seconds*room.Rate*float64(w.grant.Gateways)
	// During an election the reserve is all the room that is to come.
	if age < overdue {
		free -= float64(room.Reserve) * w.weight(w.held(tenant))
	}
	if free < 0.5 {
		wait := time.Duration(min((1-free)/room.Rate, 30) * float64(time.Second))
		return nil, max(wait, time.Second)
	}
	t := &Ticket{wallet: w, tenant: tenant, seconds: 1 / room.Rate}
	w.tickets = append(w.tickets, t)
	w.seconds += t.seconds
	w.spent[tenant]++
	w.heaviest = max(w.heaviest, w.held(tenant))
	return t, 0
}

// Spend says that the request was recorded by the given time, or may have been.
func (t *Ticket) Spend(now time.Time) {
	t.wallet.mu.Lock()
	defer t.wallet.mu.Unlock()
	if t.settled.IsZero() && !t.void {
		t.settled = now
	}
}

// Refund says that the request was certainly not recorded.
func (t *Ticket) Refund() {
	w := t.wallet
	w.mu.Lock()
	defer w.mu.Unlock()
	if t.settled.IsZero() && !t.void {
		t.void = true
		w.seconds -= t.seconds
		w.spent[t.tenant]--
	}
}

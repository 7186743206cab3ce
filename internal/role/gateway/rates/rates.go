// Package rates holds each tenant to its number of new requests in a second, over all gateways.
//
// One gateway, which the scheduler names, keeps the count, and the others ask it for each request. While it can't
// be reached, each allows an equal share. It promises that no second has more than the rate while one gateway
// counts for all, and that a tenant has its whole rate however it spreads its calls. It may import rpc and cluster.
package rates

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// askTime is how long a request waits for the gateway that counts.
const askTime = 500 * time.Millisecond

// A request takes Count of a tenant's Rate slots for a second or, with Refund, gives back those of them that it still holds.
type request struct {
	Ticket Ticket
	Tenant string
	Rate   int
	Count  int
	Refund bool
	// Longer is how much longer than a second the slots are held.
	Longer time.Duration `cbor:",omitempty"`
	// A job has so many Lines, and its tenant now has the rate Pace.
	Lines, Pace int `cbor:",omitempty"`
}

// A Ticket names the slots that one call of Take took.
type Ticket uint64

type slot struct {
	since  time.Time
	ticket Ticket
	// A job's slot has its lines, and when it was taken.
	lines int
	taken time.Time
}

// countCall returns zero, or else how long it will be until the slots are free.
var countCall = rpc.Method[request, time.Duration]{Path: "/gateway/rate", Callers: []cluster.Role{cluster.Gateway}}

// A Limiter is one gateway's part. It is safe for concurrent use.
type Limiter struct {
	self     string
	gateways func() []cluster.Peer
	dialer   rpc.Dialer
	counter  func() string

	mu    sync.Mutex
	taken map[string][]slot // by tenant, oldest first
	// full is until when a tenant is known to have no slot, so that a flood is not passed on.
	full map[string]time.Time
	// owed is until when a tenant's rate is used up by the lone requests that came while no job counted. Its next job counts from then.
	owed map[string]time.Time
}

// New returns the named gateway's Limiter. counter returns a gateway's name, or "".
func New(self string, gateways func() []cluster.Peer, dialer rpc.Dialer, counter func() string) *Limiter {
	return &Limiter{
		self: self, gateways: gateways, dialer: dialer, counter: counter,
		taken: map[string][]slot{}, full: map[string]time.Time{}, owed: map[string]time.Time{},
	}
}

// Handle answers the other gateways.
func (l *Limiter) Handle(mux *http.ServeMux) {
	countCall.Handle(mux, func(_ context.Context, _ pki.Identity, r *request) (*time.Duration, error) {
		return new(l.count(*r)), nil
	})
}

// Take counts n requests, if the tenant's rate allows them all. Zero is no limit.
func (l *Limiter) Take(ctx context.Context, tenant string, rate, n int) (Ticket, bool) {
	if rate == 0 {
		return 0, true
	}
	l.mu.Lock()
	full := time.Now().Before(l.full[tenant])
	l.mu.Unlock()
	ticket := Ticket(rand.Uint64())
	return ticket, !full && l.ask(ctx, request{Ticket: ticket, Tenant: tenant, Rate: rate, Count: n})
}

// Refund undoes the counting of n of a ticket's requests, which were not recorded or were not new.
func (l *Limiter) Refund(ctx context.Context, tenant string, ticket Ticket, rate, n int) {
	if rate > 0 && n > 0 {
		l.ask(ctx, request{Ticket: ticket, Tenant: tenant, Rate: rate, Count: n, Refund: true})
	}
}

// TakeJob counts a job's lines, which no one second could hold. The tenant may then submit no other job for as long as they
// would take at what its lone requests leave of its rate. So a file holds up no live work, and both share one rate. A refusal has a wait.
func (l *Limiter) TakeJob(ctx context.Context, tenant string, rate, lines int) (refund func(), wait time.Duration) {
	if rate == 0 {
		return func() {}, 0
	}
	r := request{Ticket: Ticket(rand.Uint64()), Tenant: jobsOf(tenant), Rate: 1, Count: 1, Lines: lines, Pace: rate}
	r.Longer = longer(lines, rate)
	return func() { l.Refund(ctx, r.Tenant, r.Ticket, 1, 1) }, l.forward(ctx, r)
}

func jobsOf(tenant string) string { return tenant + "\njobs" }

// longer is how much longer than a second so many lines take at a rate.
func longer(lines, rate int) time.Duration {
	return time.Duration(lines)*time.Second/time.Duration(rate) - time.Second
}

func (l *Limiter) ask(ctx context.Context, r request) bool {
	asked := time.Now()
	wait := l.forward(ctx, r)
	l.mu.Lock()
	defer l.mu.Unlock()
	// A slot may be refunded through another gateway, so a refusal is believed only briefly.
	if r.Count == 1 || r.Refund {
		l.full[r.Tenant] = asked.Add(min(wait, 50*time.Millisecond))
	}
	return wait == 0
}

func (l *Limiter) forward(ctx context.Context, r request) time.Duration {
	counter := l.counter()
	if counter == l.self {
		return l.count(r)
	}
	gateways := l.gateways()
	if i := slices.IndexFunc(gateways, func(p cluster.Peer) bool { return p.Name == counter }); i >= 0 {
		// A caller who hangs up must not get its request counted against this gateway's share instead.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTime)
		defer cancel()
		if wait, err := countCall.Call(ctx, l.dialer, gateways[i], &r); err == nil {
			return *wait
		}
	}
	share := func(rate int) int { return max(1, rate/max(1, len(gateways))) }
	if r.Rate = share(r.Rate); r.Pace > 0 {
		r.Pace = share(r.Pace)
		r.Longer = longer(r.Lines, r.Pace)
	}
	return l.count(r)
}

// count is a sliding window. A token bucket would let twice the rate through in its first second.
func (l *Limiter) count(r request) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, taken := time.Now(), l.taken[r.Tenant]
	if r.Pace > 0 && len(taken) > 0 && taken[0].lines > 0 {
		if sooner := taken[0].taken.Add(longer(taken[0].lines, r.Pace)); sooner.Before(taken[0].since) { // the rate has been raised
			taken[0].since = sooner
		}
	}
	for len(taken) > 0 && now.Sub(taken[0].since) >= time.Second {
		taken = taken[1:]
	}
	switch {
	case r.Refund:
		// A ticket's slots lie together, and most often near the end.
		for end := len(taken); end > 0; end-- {
			if taken[end-1].ticket == r.Ticket {
				start := max(end-r.Count, 0)
				for taken[start].ticket != r.Ticket {
					start++
				}
				l.delayJobs(r, taken[start].taken, start-end)
				taken = slices.Delete(taken, start, end)
				break
			}
		}
	case len(taken)+r.Count <= r.Rate:
		owed := max(l.owed[r.Tenant].Sub(now), 0)
		r.Longer, r.Lines = r.Longer+owed, r.Lines+int(math.Ceil(owed.Seconds()*float64(r.Pace)))
		delete(l.owed, r.Tenant)
		taken = append(taken, slices.Repeat([]slot{{now.Add(r.Longer), r.Ticket, r.Lines, now}}, r.Count)...)
		l.delayJobs(r, now, r.Count)
	case r.Count > r.Rate:
		wait = time.Second
	default:
		wait = time.Second - now.Sub(taken[len(taken)+r.Count-1-r.Rate].since)
	}
	l.taken[r.Tenant] = taken
	return wait
}

// delayJobs has a tenant's jobs pay for n of its lone requests, which were taken at some time.
func (l *Limiter) delayJobs(r request, at time.Time, n int) {
	account, cost := jobsOf(r.Tenant), time.Duration(n)*time.Second/time.Duration(r.Rate)
	if jobs := l.taken[account]; len(jobs) > 0 && !at.Before(jobs[0].taken) && at.Sub(jobs[0].since) < time.Second {
		jobs[0].lines, jobs[0].since = jobs[0].lines+n, jobs[0].since.Add(cost)
	} else {
		l.owed[account] = time.Now().Add(max(time.Until(l.owed[account]), 0) + cost)
	}
}

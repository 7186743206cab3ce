// Package admission is admission control as a gateway sees it. The scheduler works out how much more
// work the cluster could finish in time, and each gateway spends its share of that headroom without
// asking again. Work is counted in seconds of the whole cluster's time.
//
// It promises that the gateways together admit no more than the headroom, give or take one request
// each, and that as the headroom runs out it goes to the tenants who hold least work. It does no
// I/O, reads no clock, and imports nothing of the project.
package admission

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

// A Grant is the scheduler's view of the headroom, as of one moment.
type Grant struct {
	// Gateways is how many share the headroom.
	Gateways int
	// Terms is by model commitment. All versions draw on the same cluster, so a request for any of
	// them shrinks the headroom of all.
	Terms map[[32]byte]Terms
	// Held is the work of each tenant's open requests.
	Held map[string]float64
}

// Terms are those on which requests for one version are admitted. The zero value admits none.
type Terms struct {
	// Price is the work of one request, and Opening what the first adds by starting a batch.
	Price, Opening float64
	// Headroom is how much more work could go ahead of a request and leave it on time.
	// It is negative if there is already too much to do.
	Headroom float64
	// Reserve is the last part of Headroom, which is kept for the lighter tenants.
	Reserve float64
}

// A Wallet holds a gateway's share of the latest grant. Its zero value is empty,
// and it is safe for concurrent use.
type Wallet struct {
	mu    sync.Mutex
	grant Grant
	asked time.Time
	// The most that any tenant holds, and the mean of those that hold any.
	heaviest, mean float64

	// permits are those that the grant may not take account of. The rest are their totals.
	permits []*Permit
	spent   float64
	spentBy map[string]float64
	opened  map[[32]byte]bool
}

// A Permit allows one request to be accepted. Call Spend or Refund once it is known what became of the request.
// Only the first call counts.
type Permit struct {
	wallet *Wallet
	tenant string
	model  [32]byte
	// work is the request's, as if every gateway had admitted one like it.
	work    float64
	settled time.Time
	void    bool
}

// Renew replaces the grant with one that was asked for at the given time.
func (w *Wallet) Renew(asked time.Time, g Grant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.grant, w.asked = g, asked
	w.grant.Gateways = max(1, g.Gateways)
	w.permits = slices.DeleteFunc(w.permits, func(p *Permit) bool {
		return p.void || !p.settled.IsZero() && p.settled.Before(asked.Add(-lag))
	})
	w.heaviest, w.mean = 0, 0
	for _, work := range g.Held {
		w.heaviest, w.mean = max(w.heaviest, work), w.mean+work/float64(len(g.Held))
	}
	w.spent, w.spentBy, w.opened = 0, map[string]float64{}, map[[32]byte]bool{}
	for _, p := range w.permits {
		w.count(p)
	}
}

func (w *Wallet) count(p *Permit) {
	// The other gateways' first requests for the version would share the same batch.
	if !w.opened[p.model] {
		w.opened[p.model] = true
		w.spent += w.grant.Terms[p.model].Opening
	}
	w.spent += p.work
	w.spentBy[p.tenant] += p.work
	w.heaviest = max(w.heaviest, w.held(p.tenant))
}

func (w *Wallet) held(tenant string) float64 { return w.grant.Held[tenant] + w.spentBy[tenant] }

// weight rises from 0 for a tenant that holds nothing to 1 for the heaviest. One half is proportional to what the
// tenant holds, which evens out the heavy tenants. The other half is a smooth step: without it, one
// giant tenant would make all the others weigh nearly the same.
//
// The step is at the mean, which by Little's law is what a tenant holds if it uses an equal share. One that uses
// half of that may come near the mean when its requests bunch up, so beside a giant, which holds over ten times the
// mean, the step moves up to twice the mean. It can't always be there: many heavy tenants would then fill the reserve,
// which is also slack for the deadline.
func (w *Wallet) weight(held float64) float64 {
	if held <= 0 {
		return 0
	}
	middle := max(min(2*w.mean, w.heaviest/10), w.mean, 1e-9)
	step := func(held float64) float64 { return 1 - 1/(1+math.Pow(held/middle, 4)) }
	return (held/w.heaviest + step(held)/max(step(w.heaviest), 1e-9)) / 2
}

// Covers reports whether the wallet knows enough to answer a request for the model that arrived at the given time.
// A grant that shows no capacity at all counts only if it is newer than the request.
func (w *Wallet) Covers(arrived time.Time, model [32]byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	terms, ok := w.grant.Terms[model]
	return ok && (w.asked.After(arrived) || terms.Price > 0 && arrived.Sub(w.asked) < Lifetime)
}

// Admit returns a permit, or else nil and how long the tenant should wait.
//
// A tenant must leave a part of the reserve untouched, according to what it
// holds: all of it if it is the heaviest, none if it holds nothing. So a lone
// tenant may fill the cluster, those who ask for too much level out, and the rest
// are not refused. This is the dynamic threshold of Choudhury and Hahne's
// shared-memory switches (1998).
func (w *Wallet) Admit(now time.Time, tenant string, model [32]byte) (*Permit, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	terms, age := w.grant.Terms[model], now.Sub(w.asked)
	if terms.Price <= 0 || age >= Lifetime {
		return nil, 5 * time.Second
	}
	free := terms.Headroom - w.spent
	// During an election the reserve is all the headroom that is to come.
	if age < overdue {
		free -= terms.Reserve * w.weight(w.held(tenant))
	}
	if free < 0 {
		return nil, max(time.Duration(min(-free, 30)*float64(time.Second)), time.Second)
	}
	p := &Permit{wallet: w, tenant: tenant, model: model, work: terms.Price * float64(w.grant.Gateways)}
	w.permits = append(w.permits, p)
	w.count(p)
	return p, 0
}

// Spend says that the request was recorded by the given time, or may have been.
func (p *Permit) Spend(now time.Time) {
	p.wallet.mu.Lock()
	defer p.wallet.mu.Unlock()
	if p.settled.IsZero() && !p.void {
		p.settled = now
	}
}

// Refund says that the request was certainly not recorded.
func (p *Permit) Refund() {
	w := p.wallet
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.settled.IsZero() && !p.void {
		p.void = true
		w.spent -= p.work
		w.spentBy[p.tenant] -= p.work
	}
}

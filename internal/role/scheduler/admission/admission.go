// Package admission is admission control as a gateway sees it. docs/design/admission.md has the design.
//
// Suppose that one tenant sends three times what the provers can do. If the gateways accepted all of that, every tenant's requests
// would soon miss the deadline. If a gateway asked the scheduler about each request, every call would pay a round trip, and
// none could be accepted during an election. So the scheduler works out how much more work the cluster could finish in time,
// and each gateway spends its share of that headroom without asking again. Work is counted in seconds of the whole cluster's time.
//
// The package promises that the gateways together admit no more than the room that was granted, give or take one request
// each, and that the last of the headroom goes to the tenants who hold least work. The package does no
// I/O, reads no clock, and of the project imports only service.
package admission

import (
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

const (
	// Lifetime is how long a grant may be spent: long enough to outlast an
	// election, and short enough that the cluster is much as it was.
	Lifetime = 15 * time.Second
	// overdue is the age at which a grant should have been renewed.
	overdue = time.Second
	// A permit counts against a new grant unless its requests were recorded at least lag before what the scheduler has heard.
	lag = 250 * time.Millisecond
	// A tenant is a giant if it holds over giant times the mean tenant's work.
	giant = 10
)

// A Grant is the scheduler's view of the headroom, as of one moment.
type Grant struct {
	// Gateways is how many share the headroom.
	Gateways int
	// Terms has each version's terms, under the key that service.QueueOf gives. All versions draw on the same cluster, so a
	// request for any version shrinks every version's headroom.
	Terms map[[32]byte]Terms
	// Held is the work of each tenant's open requests.
	Held map[string]float64
	// Overflowing are the tenants that hold more than their share of the live work.
	Overflowing map[string]bool
	// OverflowingIn has, for each version, the tenants that hold more than their share in that version's work alone.
	OverflowingIn map[[32]byte]map[string]bool
	// Behind is the age of what the scheduler has heard from the stores. The grant may leave out any younger request.
	Behind time.Duration
	// Expires is the served time at which a request that is accepted now is to fail.
	Expires time.Duration
}

// Terms say how many requests for one version may be admitted. The zero value admits none.
type Terms struct {
	// Price is the work of one request, and Opening is the fixed cost that a request adds if it starts a batch.
	Price, Opening float64
	// Live is the room for live requests, which go before all work that is due later. Overflow is the room for the live requests
	// of an overflowing tenant, and Standard for standard work. Both of these kinds wait behind the whole backlog.
	Live, Overflow, Standard Room
	// Light is the work of lone live requests that may come in the ordinary lane, and leave the version light.
	Light float64
	// InLine is the room for in-line requests, however full the other rooms are.
	InLine InLine
	// TooSlow says that even the version's quickest batch would miss the deadline. TooSlow only explains a refusal.
	TooSlow bool
}

// Room is how much more work may be admitted.
type Room struct {
	// Headroom is how much more work could go ahead of a request and leave it on time.
	// It is negative if there is already too much to do.
	Headroom float64
	// Reserve is the last part of Headroom, which is kept for the lighter tenants.
	Reserve float64
	// Extra is room beyond Headroom that would keep the deadline, but is the slack for a lost zone. A tenant may use
	// a part of Extra, according to how little blame the tenant has for an overload.
	Extra float64
}

// A Verdict is the scheduler's answer to a job that asks to be admitted.
type Verdict struct {
	Admitted bool
	// Expires is the served time at which the job's lines are to fail.
	Expires time.Duration
	Busy    service.Busy
}

// A Controller holds a gateway's share of the latest grant. Its zero value is empty,
// and it is safe for concurrent use.
type Controller struct {
	mu    sync.Mutex
	grant Grant
	asked time.Time
	// heaviest is the most work that any tenant holds, and mean is the average over the tenants that hold any.
	heaviest, mean float64
	demand         demand
	lane           lane

	// permits are the permits that the scheduler may not have heard of when it made the grant.
	permits []*Permit
	// spent is the work of those permits. spentLight is the part that was admitted as light.
	spent, spentLight float64
	// spentBy is each tenant's part of spent.
	spentBy map[string]float64
	// opened has the versions whose Opening is counted in spent.
	opened map[[32]byte]bool
}

// A Permit allows some requests to be accepted. Call Settle once it is known what became of them.
type Permit struct {
	// Expires is the served time at which the requests are to fail. It assumes that all the time since the scheduler last heard
	// the stores has been served, so no request fails early.
	Expires time.Duration
	// Lane is the lane in which the requests were admitted.
	Lane service.Lane

	controller *Controller
	tenant     string
	model      [32]byte
	count      int
	// work is the requests' work times the number of gateways, since every gateway may be admitting as much.
	work float64
	// rows is work at the in-line Price, if the requests are in line.
	rows    float64
	settled time.Time
	void    bool
	// light says that the requests fitted into their version's Light room.
	light bool
}

// Renew replaces the grant with one that was asked for at the given time.
func (c *Controller) Renew(asked time.Time, g Grant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.demand.fade(asked.Sub(c.asked))
	c.lane.renew(asked.Sub(c.asked))
	c.grant, c.asked = g, asked
	c.grant.Gateways = max(1, g.Gateways)
	c.permits = slices.DeleteFunc(c.permits, func(p *Permit) bool {
		return p.void || !p.settled.IsZero() && p.settled.Before(asked.Add(-g.Behind-lag))
	})
	c.heaviest, c.mean = 0, 0
	for _, work := range g.Held {
		c.heaviest, c.mean = max(c.heaviest, work), c.mean+work/float64(len(g.Held))
	}
	c.spent, c.spentLight, c.spentBy, c.opened = 0, 0, map[string]float64{}, map[[32]byte]bool{}
	for _, p := range c.permits {
		c.count(p)
	}
}

func (c *Controller) count(p *Permit) {
	// The other gateways' first requests for the version would share the same batch.
	if !c.opened[p.model] {
		c.opened[p.model] = true
		c.spent += c.grant.Terms[p.model].Opening
	}
	c.spend(p, 1)
	c.heaviest = max(c.heaviest, c.held(p.tenant))
}

// spend counts a fraction of a permit's work as spent. A negative fraction is given back.
func (c *Controller) spend(p *Permit, fraction float64) {
	work := fraction * p.work
	c.spent += work
	c.spentBy[p.tenant] += work
	if p.Lane == service.InLine {
		c.lane.spent += work
		c.lane.spentRows[p.model] += fraction * p.rows
	} else if p.light {
		c.spentLight += work
	}
}

func (c *Controller) held(tenant string) float64 { return c.grant.Held[tenant] + c.spentBy[tenant] }

// weight is the fraction of the reserve that a tenant must leave to others: 0 for a tenant that holds nothing, and 1 for the
// heaviest tenant. Half of the weight is proportional to what the tenant holds, which evens out the heavy tenants. The other
// half is a smooth step. Without the step, one giant tenant would make all other tenants weigh nearly the same.
//
// The step is at the mean holding, which by Little's law is what a tenant holds if it uses an equal share. A tenant that uses
// half of a share may come near the mean when its requests bunch up, so beside a giant the step moves up to twice the mean.
// The step can't always be that high: many heavy tenants would then fill the reserve, which is also slack for the deadline.
func (c *Controller) weight(held float64) float64 {
	if held <= 0 {
		return 0
	}
	heaviest := max(c.heaviest, held)
	middle := max(min(2*c.mean, heaviest/giant), c.mean, 1e-9)
	step := func(held float64) float64 { return 1 - 1/(1+math.Pow(held/middle, 4)) }
	return (held/heaviest + step(held)/max(step(heaviest), 1e-9)) / 2
}

// Covers reports whether the controller knows enough to answer a request for the model that arrived at the given time.
// A grant that shows no capacity at all counts only if it is newer than the request.
func (c *Controller) Covers(arrived time.Time, model [32]byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	terms, ok := c.grant.Terms[model]
	return ok && (c.asked.After(arrived) || terms.Price > 0 && arrived.Sub(c.asked) < Lifetime)
}

// Excuse counts a job in its tenant's demand, and returns the value for the job's Excused field, which the scheduler needs to
// admit the job. A job can't be sent in parts, so the tenant's blame goes by what the tenant asked for before the job.
func (c *Controller) Excuse(job service.Ask) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	price := c.grant.Terms[job.Queue()].Price * float64(c.grant.Gateways)
	if price == 0 {
		return 0
	}
	blame := c.demand.add(job.Tenant, 0)
	c.demand.add(job.Tenant, price*float64(job.Count))
	return 1 - blame
}

// Admit returns a permit, or else nil and how long the tenant should wait.
//
// A tenant must leave a fraction of the reserve untouched, according to the work that it
// holds: the heaviest tenant leaves the whole reserve, and a tenant with no work leaves none. So a lone
// tenant may fill the cluster, tenants that ask for too much level out, and the other tenants
// are not refused. This is the dynamic threshold of Choudhury and Hahne's
// shared-memory switches (1998).
func (c *Controller) Admit(now time.Time, ask service.Ask) (*Permit, service.Busy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	terms, age := c.grant.Terms[ask.Queue()], now.Sub(c.asked)
	if terms.Price <= 0 || age >= Lifetime {
		return nil, service.Busy{RetryAfter: 5 * time.Second}
	}
	price, room := terms.Price*float64(c.grant.Gateways), terms.Standard
	loneLive, work := ask.Class == service.Live && ask.Job == "", price*float64(ask.Count)
	p := &Permit{Expires: c.grant.Expires + c.grant.Behind + age, controller: c, tenant: ask.Tenant, model: ask.Queue(), count: ask.Count, work: work}
	asksInLine := loneLive && ask.Within > 0 && ask.Within <= terms.InLine.Wait
	// A flood that the ordinary lane can't keep up with would gain nothing by a part of the in-line lane.
	floods := c.grant.OverflowingIn[p.model][p.tenant]
	if rows := terms.InLine.Price * float64(c.grant.Gateways*ask.Count); asksInLine && !floods && c.lane.take(terms.InLine, p, rows) {
		c.demand.add(ask.Tenant, rows)
		return c.issue(p), service.Busy{}
	}
	light := loneLive && c.spentLight+work <= terms.Light
	overflowing := c.grant.Overflowing
	if light {
		overflowing = c.grant.OverflowingIn[ask.Queue()]
	}
	if ask.Class == service.Live && overflowing[ask.Tenant] {
		room = terms.Overflow
	} else if ask.Class == service.Live {
		room = terms.Live
	}
	blame := 1 - ask.Excused
	if ask.Job == "" {
		blame = c.demand.add(ask.Tenant, work)
	}
	if light && !overflowing[ask.Tenant] { // whatever else the tenant floods, these requests cause no overload
		room.Headroom += room.Extra
	} else {
		room.Headroom += room.Extra * (1 - blame)
	}
	// A version's own room allows for its opening already. Counting the opening again would keep out the rest of the batch.
	opened := 0.0
	if c.opened[ask.Queue()] {
		opened = terms.Opening
	}
	// free is the room for one more request, once so many have been admitted.
	free := func(admitted int) float64 {
		work, held := price*float64(admitted), c.held(ask.Tenant)
		// A job can't be sent in parts, so it is weighed by what its tenant held before it.
		if ask.Job == "" {
			held += work
		}
		free := room.Headroom + opened - c.spent - work
		// During an election no new grant comes, so any tenant may use the reserve.
		if isFresh := age < overdue; isFresh {
			free -= room.Reserve * c.weight(held) * blame
		}
		return free
	}
	if short := -free(ask.Count - 1); short > 0 {
		fit := sort.Search(ask.Count-1, func(n int) bool { return free(n) < 0 })
		return nil, service.Busy{Fit: fit, TooSlow: terms.TooSlow, RetryAfter: max(time.Duration(min(short, 30)*float64(time.Second)), time.Second)}
	}
	p.light = light
	return c.issue(p), service.Busy{}
}

func (c *Controller) issue(p *Permit) *Permit {
	c.permits = append(c.permits, p)
	c.count(p)
	return p
}

// Settle says how many of the requests were recorded by the given time, or may have been. Only the first call counts.
func (p *Permit) Settle(now time.Time, recorded int) {
	c := p.controller
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.settled.IsZero() {
		used := float64(recorded) / float64(p.count)
		c.spend(p, used-1)
		p.settled, p.void, p.work, p.rows = now, recorded == 0, used*p.work, used*p.rows
	}
}

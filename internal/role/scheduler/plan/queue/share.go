package queue

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// Only so much live work can be on time at once, and the tenants share that budget by max-min fairness. Whatever a tenant
// sends beyond its share could not be on time without making another's late. It overflows, and is due later.

// Waits say when requests are due.
type Waits struct {
	// Budget is the seconds of live work that the tenants share.
	Budget float64
	// Longest is the wait at the end of the line, and the most that a live request has. When it falls, work does
	// not pass that which joined before it, unless it would then wait for more than Most.
	Longest, Most time.Duration
}

// never is the due time of the first bulk line. It is after every live and standard request's.
var never = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// A holding is some open live requests, and the seconds of their work.
type holding struct {
	requests int
	work     float64
}

// holdings are by tenant. A tenant that holds nothing has no entry, and so no rounding errors.
type holdings map[string]holding

func (all holdings) add(tenant string, n int, price float64) {
	if h := all[tenant]; h.requests+n == 0 {
		delete(all, tenant)
	} else {
		all[tenant] = holding{h.requests + n, h.work + float64(n)*price}
	}
}

// over lists the tenants that hold more than a level.
func (all holdings) over(level float64) map[string]bool {
	over := map[string]bool{}
	for tenant, h := range all {
		if h.work > level {
			over[tenant] = true
		}
	}
	return over
}

type shares struct {
	waits   Waits
	tenants holdings
	// level is the most that one tenant may hold.
	level float64
	// overflowed counts the open requests that did. end is the latest due time that has been given to work at the end of the line.
	overflowed int
	end        time.Time
}

func (s *shares) count(r *request, n int) {
	if r.Class != service.Live || r.tier == InLine {
		return
	}
	if r.tier == Overflow {
		s.overflowed += n
	} else {
		r.queue.inTier += n
	}
	s.tenants.add(r.Key.Tenant, n, r.price)
	r.queue.live.add(r.Key.Tenant, n, r.price)
}

// Share divides the budget by what the tenants hold now. It binds the requests that are added from now on.
func (t *Table) Share(waits Waits) {
	held := make([]float64, 0, len(t.shares.tenants))
	for _, h := range t.shares.tenants {
		held = append(held, h.work)
	}
	t.shares.waits, t.shares.level = waits, FairLevel(held, waits.Budget)
	// Two tiers need two batches, which is a waste if neither can pass the other. But a flood must not pass itself.
	if waits.Longest.Seconds() <= 2*waits.Budget && t.shares.overflowed == 0 {
		t.shares.level = math.Inf(1)
	}
}

// FairLevel is the most that anyone may take of a budget under max-min fairness, beside what each takes now. It sorts those.
func FairLevel(taken []float64, budget float64) float64 {
	slices.Sort(taken)
	for len(taken) > 1 && taken[0]*float64(len(taken)) <= budget {
		budget, taken = budget-taken[0], taken[1:]
	}
	return budget / float64(max(1, len(taken)))
}

// Longest is that of the last Waits.
func (t *Table) Longest() time.Duration { return t.shares.waits.Longest }

// Overflowing lists the tenants that are over their share.
func (t *Table) Overflowing() map[string]bool { return t.shares.tenants.over(t.shares.level) }

// OverflowingIn lists the tenants that are over their share by what they hold of one version alone.
func (t *Table) OverflowingIn(q *Queue) map[string]bool { return q.live.over(t.shares.level) }

// place returns the tier and the due time of some live or standard work, which asks to be due at the given time.
// Live work overflows if held, the work that counts against its tenant, is over the tenant's share.
func (s *shares) place(class service.Class, held float64, accepted, due time.Time) (Tier, time.Time) {
	end := accepted.Add(max(s.waits.Longest, min(s.end.Sub(accepted), s.waits.Most)))
	switch {
	case class != service.Live:
		s.end = end
		return Standard, end
	case held > s.level:
		s.end = end
		return Overflow, end
	}
	return Live, accepted.Add(min(due.Sub(accepted), s.waits.Longest))
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

package plan

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// However fast the provers are, the open requests must fit in a gateway's memory and in the stores.
// A small request also has its header, and its share of the proofs that wait to be joined.
const (
	maxOpenBytes    = 480 << 20
	minRequestBytes = 2 << 10
)

// A headroom works out what may be admitted, as of one moment. It changes nothing.
type headroom struct {
	*frame
	fleet   *fleet.Fleet
	catalog *catalog
	// open counts the requests with no outcome, and outstanding is how many seconds their work would take.
	open        int
	outstanding float64
}

func (p *Planner) headroom() *headroom {
	return &headroom{p.frame, p.fleet, p.catalog, p.requests.Len(), p.batcher.outstanding}
}

// Grant says how much more work could be finished in time, for so many gateways to share.
// It leaves out the versions that are still being loaded or measured.
func (p *Planner) Grant(gateways int) admission.Grant { return p.headroom().grant(gateways) }

func (h *headroom) grant(gateways int) admission.Grant {
	g := admission.Grant{Gateways: gateways, Terms: map[Digest]admission.Terms{}, Held: map[string]float64{}}
	bytes := h.openBytes()
	for _, v := range h.catalog.versions {
		terms := h.terms(v, bytes)
		soon := func(prover *fleet.Prover) bool { return v.loadableBy(prover) && !prover.Suspended(h.now) }
		if v.shape != nil && (terms.Price > 0 || !slices.ContainsFunc(h.fleet.Live(), soon) || h.catalog.misfit(v) != "") {
			g.Terms[v.model] = terms
		}
		if v.menu == nil || v.queue.Open() == 0 {
			continue
		}
		// A version's tenants share its batches' fixed costs.
		each := terms.Price + v.menu.Cover(1).Busy/float64(v.queue.Open())
		for tenant, n := range v.queue.Held() {
			g.Held[tenant] += each * float64(n)
		}
	}
	return g
}

// secondsPerByte makes the bound on the open requests' bytes one on seconds, so that there is one resource to share.
func (h *headroom) secondsPerByte() float64 { return h.mark(dueMark) / maxOpenBytes }

func (v *version) requestBytes() int { return max(v.shape.RowBytes, minRequestBytes) }

// openBytes is the open requests' bytes, as seconds.
func (h *headroom) openBytes() (seconds float64) {
	for _, v := range h.catalog.versions {
		if v.shape != nil {
			seconds += float64(v.queue.Open()*v.requestBytes()) * h.secondsPerByte()
		}
	}
	return seconds
}

// measured reports whether there are provers for the version, and it is known what they can deliver.
func (v *version) measured() bool {
	return v.menu != nil && v.menu.Steady.Pool.Measured && v.costs.Proved && !v.suspended
}

// terms price a request as in the version's steady class. Asking whether any class could finish it in time would
// admit more, but under overload the smallest would always be the first to say yes, and the cluster would spend
// itself on fixed costs.
func (h *headroom) terms(v *version, bytes float64) admission.Terms {
	// The menu is as of the last refresh, and the last prover may have left since.
	if !v.measured() || len(v.eligible) == 0 {
		return admission.Terms{}
	}
	steady, quickest := v.menu.Steady, v.menu.Quickest
	t := admission.Terms{Price: max(steady.Busy/float64(steady.Rows), float64(v.requestBytes())*h.secondsPerByte())}
	if v.queue.Len() == 0 {
		t.Opening = v.menu.Cover(1).Busy
	}
	// The heaviest tenant has the same limit on every version. If one with a short tail had a higher limit,
	// a flood of it would keep the cluster too full for any other.
	heavy := h.mark(admitMark) - h.catalog.allowance
	// A batch is not opened unless there is time for its rows to be worth its fixed cost.
	light := h.mark(dueMark) - max(min(2*t.Opening, steady.Busy), t.Price) - steady.Tail
	// Slack gives way if it would leave no time to fill one batch during the tail of the last.
	if steady.Latency() <= h.mark(lateMark) {
		least := v.menu.Depth - t.Price
		if t.Opening > 0 {
			least -= steady.Busy - t.Price
		}
		heavy, light = max(heavy, least), max(light, least)
	}
	// The first batches of a new size take longer than forecast, since the provers touch new memory and hash new keys.
	if v.largest < steady.Rows {
		heavy, light = heavy-steady.Busy/2, light-steady.Busy/2
	}
	if v.queue.Len() > 0 && v.closing(h.now) {
		// A request may now be the one that opens the next batch.
		heavy, light = heavy-v.menu.Share(1), light-v.menu.Share(1)
	}
	t.Headroom = min(light-h.outstanding, h.mark(dueMark)-bytes)
	if h.open == 0 && h.outstanding == 0 && quickest.Makespan <= h.mark(1) {
		t.Headroom = max(t.Headroom, 0)
	}
	t.Reserve = max(0, t.Headroom-min(heavy-h.outstanding, h.mark(dueMark-growthMark)-bytes))
	return t
}

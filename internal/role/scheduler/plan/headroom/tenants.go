package headroom

import (
	"maps"
	"slices"
)

// held is the work of each tenant's open requests. A version's tenants share its batches' fixed costs.
//
// The overhead is the part of that work which comes of the tenants' using different versions, however little each
// asks for. Every tenant needs one batch. A tenant that spreads its requests over many versions answers for its other batches itself.
func (h *Headroom) held() (held map[string]float64, overhead float64) {
	held = map[string]float64{}
	largest, dearest := map[string]float64{}, 0.0
	for _, v := range h.catalog.Versions {
		if v.Menu == nil || v.Queue.Open() == 0 {
			continue
		}
		price, fixed := h.price(v), v.Menu.Cover(1).Busy
		for tenant, n := range v.Queue.Held() {
			share := fixed * float64(n) / float64(v.Queue.Open())
			held[tenant], largest[tenant] = held[tenant]+price*float64(n)+share, max(largest[tenant], share)
		}
		dearest = max(dearest, fixed)
	}
	// The sum must not depend on the map's order.
	for _, share := range slices.Sorted(maps.Values(largest)) {
		overhead += share
	}
	return held, max(0, overhead-dearest)
}

// heaviest returns the most that a tenant holds, and whether a second tenant holds over half as much.
func heaviest(held map[string]float64) (first float64, contested bool) {
	var second float64
	for _, work := range held {
		first, second = max(first, work), max(second, min(first, work))
	}
	return first, 2*second > first
}

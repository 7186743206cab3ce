package queue

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"
)

// Suppose that every tenant sends claims to a small model, and also more notes than the cluster can prove. Each tenant
// is then over its share. If that were all that counted, the claims would wait at the end of the line with the notes, and
// would be refused with them, though all the claims together take a hundredth of the cluster's time.
//
// So a part of the cluster's time is set aside for the live requests of the cheapest versions. A version whose rows fit
// into that part is light. What a tenant holds of other versions does not count against its requests for a light one.
// Dearer work can't take the part away, since the versions are fitted into it in the order of their prices.

const (
	// lightShare is the part of the cluster's time that the light versions' rows may take together. Work that admission
	// has planned to end by clock.LateMark is still on time if it loses that part.
	lightShare = 0.14
	// lightPeriod is the time over which a version's load is averaged. A sudden flood therefore stops being light
	// within lightShare of this time in work.
	lightPeriod = 5 * time.Second
)

// lightness is what a Queue knows of whether its version is light.
type lightness struct {
	// live is what each tenant holds of the version's live work.
	live holdings
	// arrivals counts the lone live requests of the ordinary lane.
	arrivals Rate
	// inTier counts the open requests of the live tier. A new scheduler may find a whole flood there, long after its arrival.
	inTier int
	// allowance is the part of lightShare that cheaper versions have left.
	allowance float64
	light     bool
}

// spare is the part of the cluster's time that a version could still take and be light. It is negative if the version is not.
func (q *Queue) spare(now time.Time) float64 {
	if q.price == 0 { // which is not known yet
		return -1
	}
	return q.allowance - q.price*max(q.arrivals.At(now), float64(q.inTier)/lightPeriod.Seconds())
}

// FindLight decides which versions are light, by their prices as last set.
func (t *Table) FindLight(now time.Time) {
	left := lightShare
	for _, model := range slices.SortedFunc(maps.Keys(t.queues), func(a, b [32]byte) int {
		return cmp.Or(cmp.Compare(t.queues[a].price, t.queues[b].price), bytes.Compare(a[:], b[:]))
	}) {
		q := t.queues[model]
		q.allowance = left
		if q.light = q.spare(now) >= 0; q.light {
			left = q.spare(now)
		}
	}
}

// arrive counts a lone live request. A flood must stop being light at once, and not at the next call of FindLight.
func (q *Queue) arrive(now, accepted time.Time) {
	q.arrivals.Add(accepted, 1)
	q.light = q.light && q.spare(now) >= 0
}

// heldAgainst is the work that counts against a lone request's tenant, if the request is live.
func (t *Table) heldAgainst(r *request) float64 {
	if r.queue.light {
		return r.queue.live[r.Key.Tenant].work
	}
	return t.shares.tenants[r.Key.Tenant].work
}

// LightRoom is the seconds of work that could come at once, and leave the version light.
func (q *Queue) LightRoom(now time.Time) float64 {
	if !q.light {
		return 0
	}
	return max(0, q.spare(now)) * lightPeriod.Seconds()
}

// PartlyInLine reports whether over a hundredth of the version's lone live requests have lately come in the ordinary lane.
func (q *Queue) PartlyInLine(now time.Time) bool { return 100*q.arrivals.At(now) > q.inLine.At(now) }

// InLinePeriod is the time over which InLineRate averages.
const InLinePeriod = 5 * time.Second

// InLineRate is the requests that have lately joined the in-line lane in a second.
func (q *Queue) InLineRate(now time.Time) float64 { return q.inLine.At(now) }

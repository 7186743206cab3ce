package client

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"
)

// probe picks a gateway whose exclusion has run out, if c is a submission, and renews that for all other calls.
// So one submission finds out whether the gateway is still down, or still the scheduler's, and not a full share of them.
func (gs *gateways) probe(c call) (_ *gateway, at int64) {
	now := time.Now().UnixNano()
	for _, g := range gs.all {
		if at := g.excludedAt.Load(); c.submission && at != 0 && !recent(at) && g.excludedAt.CompareAndSwap(at, now) {
			return g, now
		}
	}
	return nil, 0
}

// order spreads calls over the gateways. It puts first the one that is probed, if any. The healthy gateways come next, and the near
// ones before the far, since a result takes three calls in a row. Then come those that hold their whole share of maxUploading, so that a
// gateway which stops answering can't take up the others' shares. Then come those that have just refused, since a refusal may be slow.
// Those that have failed come last, however long ago that was, since each call at a gateway
// that is cut off may take seconds. A probe brings them back, or a call that the others did not answer.
func (gs *gateways) order(c call, probed *gateway) []*gateway {
	var first, healthy, far, crowded, full, down []*gateway
	for _, g := range gs.all {
		switch {
		case g == probed:
			first = append(first, g)
		case g.failedAt.Load() != 0:
			down = append(down, g)
		case c.submission && recent(g.busyAt.Load()):
			full = append(full, g)
		case c.submission && g.uploading.Load() >= maxUploading/int64(len(gs.all)):
			crowded = append(crowded, g)
		case g.far.Load():
			far = append(far, g)
		default:
			healthy = append(healthy, g)
		}
	}
	rotate := func(s []*gateway, by uint64) []*gateway {
		start := by % uint64(max(len(s), 1))
		return slices.Concat(s[start:], s[:start])
	}
	if c.first > 0 {
		return rotate(gs.all, uint64(c.first+c.turn))
	}
	hash := maphash.String(gs.seed, cmp.Or(c.about, c.path))
	for _, group := range [][]*gateway{healthy, far, crowded, full, down} {
		first = append(first, rotate(group, hash)...)
	}
	return rotate(first, uint64(c.turn))
}

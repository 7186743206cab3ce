package client

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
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

// The reasons to ask a gateway later, from the least. Each outweighs all lesser ones together.
const (
	isFar = 1 << iota
	isStarved
	// isOutrun is for the in-line lane.
	isOutrun
	// isCrowded is for a submission that would wait for its tenant's window. It is also for a gateway that holds its whole share of
	// maxUploading, so that one which stops answering can't take up the others' shares.
	isCrowded
	// hasRefused is for a submission, since a refusal may be slow.
	hasRefused
	// hasFailed holds however long ago that was, since each call at a gateway that is cut off may take seconds. A probe brings the
	// gateway back, or a call that the others did not answer.
	hasFailed
)

// drawbacks sums the reasons to ask g later than other gateways.
func (gs *gateways) drawbacks(g *gateway, c call) (sum int) {
	add := func(reason int, holds bool) {
		if holds {
			sum += reason
		}
	}
	add(isFar, time.Now().UnixNano() < g.farUntil.Load())
	add(isStarved, g.starved.Load())
	add(isOutrun, c.lane == service.InLine && time.Since(time.Unix(0, g.outrunAt.Load())) < outrunTime)
	add(hasFailed, g.failedAt.Load() != 0)
	if c.submission {
		add(isCrowded, g.uploading.Load() >= maxUploading/int64(len(gs.all)) || g.submitting.full(sender{c.token, c.lane}))
		add(hasRefused, recent(g.busyAt[c.lane].Load()))
	}
	return sum
}

// order puts first the gateway that is probed, if any, and then those with the least drawbacks. It spreads calls over equal gateways.
func (gs *gateways) order(c call, probed *gateway) []*gateway {
	rotate := func(s []*gateway, by uint64) []*gateway {
		start := by % uint64(len(s))
		return slices.Concat(s[start:], s[:start])
	}
	if c.first > 0 {
		return rotate(gs.all, uint64(c.first+c.turn))
	}
	equals := map[int][]*gateway{}
	for _, g := range gs.all {
		rank := -1
		if g != probed {
			rank = gs.drawbacks(g, c)
		}
		equals[rank] = append(equals[rank], g)
	}
	var ordered []*gateway
	hash := maphash.String(gs.seed, cmp.Or(c.about, c.path))
	for _, rank := range slices.Sorted(maps.Keys(equals)) {
		ordered = append(ordered, rotate(equals[rank], hash)...)
	}
	return rotate(ordered, uint64(c.turn))
}

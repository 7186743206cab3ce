package client

// Suppose that the near gateway has a sixth of the processor time that its load needs. It still answers every probe, and every call in
// the end, so it is neither silent nor failed. Its calls' times alone don't convict it either, since stores that stall make every
// gateway slow. Only a race can tell. So an overdue call of the in-line lane is made at a second gateway too. If the second answers, and
// the first still has not after graceTime, the first is outrun: that lane's calls leave it for outrunTime.
//
// Each gateway has one call in such a race at a time, so a slow cluster gets no more load from it. A liar can win any race. So a
// gateway that is outrun has not failed, and no refusal or false answer stands until that gateway has been asked again, with no race.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

const (
	// overdueTime is more than a healthy gateway takes to have a request recorded between regions.
	overdueTime = 300 * time.Millisecond
	// heldOverdueTime is for a wait, which lasts until its result has been proved.
	heldOverdueTime = time.Second
	// graceTime outlasts a busy host's usual pauses, since a region's whole load moves when its gateway loses a race.
	graceTime  = 400 * time.Millisecond
	outrunTime = 10 * time.Second
)

var errOutrun = errors.New("another gateway answered the same call far sooner")

// An attempt is how a call ended at one gateway.
type attempt struct {
	by     *gateway
	answer *answer
	err    error
}

// hedge makes a call at a gateway and, if it is overdue there, at a rival. It returns the first gateway's attempt, unless only the rival
// has an answer. inDoubt says that the rival may have acted on the call, whatever the first gateway said.
func (gs *gateways) hedge(ctx context.Context, g *gateway, c call) (_ attempt, inDoubt bool) {
	first := attempt{by: g}
	if !c.mayRace() || len(gs.all) == 1 {
		first.answer, first.err = gs.tryPastProxy(ctx, g, c)
		return first, false
	}
	racing, stop := context.WithCancel(ctx)
	defer stop()
	firstRunning, endFirst := context.WithCancelCause(racing)
	defer endFirst(nil)
	var sent atomic.Bool
	rivals := make(chan attempt, 1)
	overdue := time.AfterFunc(c.overdueAfter(), func() {
		second := attempt{by: gs.rival(g, c), err: errOutrun}
		if second.by != nil && !gs.link.thin() && g.racing.CompareAndSwap(false, true) {
			defer g.racing.Store(false)
			sent.Store(true)
			second.answer, second.err = gs.try(racing, second.by, c)
		}
		if second.err == nil && c.hasNews != nil && !c.hasNews(second.answer) {
			second.err = errPending
		}
		if rivals <- second; second.err == nil && process.Sleep(firstRunning, graceTime) {
			g.outrunAt.Store(time.Now().UnixNano())
			endFirst(errOutrun)
			gs.silence.endAttemptsAt(g, errOutrun)
		}
	})
	first.answer, first.err = gs.tryPastProxy(firstRunning, g, c)
	if endFirst(nil); overdue.Stop() || first.err == nil {
		return first, false
	}
	second := <-rivals
	if second.err == nil {
		return second, false
	}
	return first, sent.Load() && c.judge(second.err) == failed && !neverSent(second.err)
}

// mayRace is false of a long body, which would take the uplink twice.
func (c call) mayRace() bool {
	return c.lane == service.InLine && !c.unraced && len(c.body) <= progressBytes
}

func (c call) overdueAfter() time.Duration {
	if c.unheld != "" {
		return heldOverdueTime
	}
	return overdueTime
}

// rival returns the best gateway but g, or nil. It must be at worst far, and have answered a probe lately, or the race could last as long as its own fault.
func (gs *gateways) rival(g *gateway, c call) *gateway {
	for _, other := range gs.order(c, nil) {
		if other != g && gs.drawbacks(other, c) <= isFar && recent(other.promptAt.Load()) {
			return other
		}
	}
	return nil
}

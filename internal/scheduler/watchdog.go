package scheduler

import (
	"errors"
	"fmt"
	"time"
)

// How long each duty may take before the scheduler resigns. Calls to the stores get
// longer, since a successor would wait for the same stores, and must list the open requests first.
const (
	tickLimit  = 10 * time.Second
	storeLimit = time.Minute
)

var errStuck = errors.New("the scheduler has stopped making progress")

// watch ends the term, and so lets another be elected, unless done is called within limit. The timer
// takes no lock and writes no log, so it fires whatever has stopped the duty.
func (t *term) watch(duty string, limit time.Duration) (done func() bool) {
	return time.AfterFunc(limit, func() { t.resign(fmt.Errorf("%w: %s took over %v", errStuck, duty, limit)) }).Stop
}

const (
	// A seal takes a second or so on one core. One that takes slowSeal and a third of the deadline leaves no time to admit anything.
	slowSeal = 15 * time.Second
	// starvedEvery is the least time between a gateway's resignations over slow seals, since the others may be as slow.
	starvedEvery = 10 * time.Minute
)

// resignIfStarved makes way for another gateway after a slow seal. It is called once the batch is stored, so that
// every term makes progress, however slow all the gateways are.
func (t *term) resignIfStarved(sealTime time.Duration) {
	if sealTime <= max(slowSeal, t.Node.Deadline.Duration/3) || len(t.Node.Gateways) < 2 || t.ctx.Err() != nil {
		return
	}
	if last := t.starved.Load(); last == nil || time.Since(*last) >= starvedEvery {
		t.starved.Store(new(time.Now()))
		t.resign(fmt.Errorf("%w: a seal took %v, and another gateway may be faster", errStuck, sealTime.Round(time.Second)))
	}
}

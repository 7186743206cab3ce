package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A ballotBox is a Store that only elects. Each call takes a round trip, and waits out any outage.
type ballotBox struct {
	Store
	roundTrip time.Duration
	down      atomic.Bool

	mu     sync.Mutex
	record LeaderRecord
}

func (b *ballotBox) Elect(ctx context.Context, r ElectRequest) (LeaderRecord, error) {
	for time.Sleep(b.roundTrip); b.down.Load() || ctx.Err() != nil; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			return LeaderRecord{}, Unavailable(ctx.Err())
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.record, _ = r.Wins(b.record)
	return b.record, nil
}

// A contest has a holder, and a standby that finds the holder silent when it is told to.
type contest struct {
	box                                *ballotBox
	held                               context.Context
	die                                context.CancelFunc
	silent, seconded, inDoubt, deposed atomic.Bool
}

func inContest(t *testing.T, roundTrip time.Duration, play func(*testing.T, *contest)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c, standing := &contest{box: &ballotBox{roundTrip: roundTrip}}, func() Standing { return Standing{} }
		var alive context.Context
		alive, c.die = context.WithCancel(ctx)
		c.held, _, _ = Campaign(alive, c.box, "holder", standing, Watch{Doubt: c.inDoubt.Store})
		go func() {
			_, _, err := Campaign(ctx, c.box, "standby", standing, Watch{
				Silent: func(string) bool { return c.silent.Load() }, Seconded: func(string) bool { return c.seconded.Load() },
			})
			c.deposed.Store(err == nil)
		}()
		time.Sleep(10 * time.Second)
		play(t, c)
	})
}

func TestDeposingNeedsTwoObservers(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 70 * time.Millisecond, 200 * time.Millisecond} {
		inContest(t, roundTrip, func(t *testing.T, c *contest) {
			c.silent.Store(true)
			if time.Sleep(time.Hour); c.deposed.Load() {
				t.Fatalf("at %v, a holder that renews is deposed for its silence", roundTrip)
			}
			c.die()
			if time.Sleep(600*time.Millisecond + 8*roundTrip); !c.deposed.Load() {
				t.Errorf("at %v, a holder that is silent and does not renew is still in office", roundTrip)
			}
		})
	}
}

// The holder's region is lost together with the stores' leader, so the standby has no reading that shows a missed renewal.
func TestAThirdSchedulerIsASecondObserver(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	inContest(t, roundTrip, func(t *testing.T, c *contest) {
		c.seconded.Store(true)
		if time.Sleep(time.Hour); c.deposed.Load() {
			t.Fatal("a holder that answers the standby is deposed on the third scheduler's word")
		}
		c.box.down.Store(true)
		c.die()
		c.silent.Store(true)
		time.Sleep(time.Second)
		c.box.down.Store(false)
		if time.Sleep(2 * roundTrip); !c.deposed.Load() {
			t.Error("a holder that two schedulers find silent is still in office")
		}
	})
}

func TestAHolderThatAsksToBeReplacedIsSoOnlyByOneWithMoreReach(t *testing.T) {
	for reach, replaces := range map[int]bool{1: false, 2: false, 3: true} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			box, hurry := &ballotBox{roundTrip: 7 * time.Millisecond}, make(chan struct{}, 1)
			Campaign(ctx, box, "holder", func() Standing { return Standing{Reach: 2} }, Watch{})
			var elected atomic.Bool
			go func() {
				_, _, err := Campaign(ctx, box, "standby", func() Standing { return Standing{Reach: reach} }, Watch{Hurry: hurry})
				elected.Store(err == nil)
			}()
			if time.Sleep(time.Second); elected.Load() {
				t.Fatal("the standby has not waited to be asked")
			}
			hurry <- struct{}{}
			if time.Sleep(100 * time.Millisecond); elected.Load() != replaces {
				t.Errorf("with a reach of %d against 2, elected is %t", reach, !replaces)
			}
		})
	}
}

func TestAnOutageEndsNoTerm(t *testing.T) {
	inContest(t, time.Millisecond, func(t *testing.T, c *contest) {
		c.box.down.Store(true)
		if time.Sleep(time.Hour); !c.inDoubt.Load() {
			t.Error("the holder is in no doubt")
		}
		c.box.down.Store(false)
		if time.Sleep(10 * time.Second); c.held.Err() != nil || c.inDoubt.Load() || c.deposed.Load() {
			t.Errorf("after the outage: ended %v, in doubt %v, deposed %v", c.held.Err(), c.inDoubt.Load(), c.deposed.Load())
		}
	})
}

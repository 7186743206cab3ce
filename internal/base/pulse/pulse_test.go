package pulse

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A peer answers each probe after its delay, or never if that is negative.
type peer struct{ delay, probes atomic.Int64 }

func answering(after time.Duration) *peer {
	p := &peer{}
	p.delay.Store(int64(after))
	return p
}

func (p *peer) freeze() { p.delay.Store(-1) }

func newWatcher() *Watcher[*peer] {
	return &Watcher[*peer]{Linger: time.Second, Probe: func(ctx context.Context, p *peer) error {
		p.probes.Add(1)
		delay := time.Duration(p.delay.Load())
		if delay < 0 {
			<-ctx.Done()
			return errors.New("no answer")
		}
		time.Sleep(delay)
		return nil
	}}
}

// until returns how long it took for a condition to hold, or limit.
func until(limit time.Duration, holds func() bool) time.Duration {
	began := time.Now()
	for time.Since(began) < limit && !holds() {
		time.Sleep(10 * time.Millisecond)
		synctest.Wait() // for the beats and answers of the same instant, which would otherwise come before or after by chance
	}
	return time.Since(began)
}

func TestTheLimitFollowsTheRoundTrip(t *testing.T) {
	const ms = time.Millisecond
	for roundTrip, within := range map[time.Duration]time.Duration{0: 510 * ms, 30 * ms: 610 * ms, 70 * ms: 810 * ms, 200 * ms: 1300 * ms, 900 * ms: 4000 * ms} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // for the watcher to stop
			w, p := newWatcher(), answering(roundTrip)
			silent := func() bool { return w.Of(p).Silent() }
			if took := until(time.Minute, silent); took < time.Minute {
				t.Errorf("a peer that answers in %v is silent after %v", roundTrip, took)
			}
			p.freeze()
			if took := until(time.Minute, silent); took > within || took < 3*roundTrip {
				t.Errorf("at a round trip of %v, a frozen peer is silent after %v", roundTrip, took)
			}
			time.Sleep(Every)
			p.delay.Store(int64(roundTrip))
			if took := until(time.Minute, func() bool { return !silent() }); took > MaxLimit+2*roundTrip+Every {
				t.Errorf("a peer that is back stays silent for %v", took)
			}
		})
	}
}

// beats has an observer beat on time for so long.
func beats(p *Pulse, from time.Time, d time.Duration) (now time.Time) {
	for now = from; now.Sub(from) < d; {
		now = now.Add(Every)
		p.Beat(now)
	}
	return now
}

func heard() (*Pulse, time.Time) {
	p, now := &Pulse{}, time.Unix(1000, 0)
	p.Beat(now)
	p.Answer(now)
	return p, now
}

func TestAnObserverThatWasPausedSuspectsNobody(t *testing.T) {
	for _, pause := range []time.Duration{4 * Every, time.Second, time.Hour} {
		p, now := heard()
		p.Ask(now)
		now = beats(p, now, MinLimit-Every).Add(pause)
		if p.Beat(now); p.Silent() {
			t.Errorf("after a pause of %v, the peer is silent before its answer could be read", pause)
		}
		if beats(p, now, MaxLimit); !p.Silent() {
			t.Errorf("after a pause of %v, the peer is never silent", pause)
		}
	}
}

func TestASlowAnswerRaisesTheLimitForAWhileAndAnOutageDoesNot(t *testing.T) {
	p, now := heard()
	p.Ask(now)
	now = beats(p, now, 10*time.Second)
	if p.Answer(now); p.Limit() != MinLimit {
		t.Error("after an outage the limit is", p.Limit())
	}
	p.Ask(now)
	now = beats(p, now, 300*time.Millisecond)
	if p.Answer(now); p.Limit() != MinLimit+900*time.Millisecond {
		t.Error("after a slow answer the limit is", p.Limit())
	}
	if beats(p, now, 2*time.Minute); p.Limit() > MinLimit+20*time.Millisecond {
		t.Error("two minutes later the limit is", p.Limit())
	}
}

func TestAPeerIsASuspectOnlyWhileAnotherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w, peers := newWatcher(), []*peer{answering(0), answering(20 * time.Millisecond), answering(-1)}
		suspects := func() []bool { return Suspects([]*Pulse{w.Of(peers[0]), w.Of(peers[1]), w.Of(peers[2])}) }
		if took := until(time.Minute, func() bool { return slices.Equal(suspects(), []bool{false, false, true}) }); took > time.Second {
			t.Error("a peer that was frozen from the start is a suspect only after", took)
		}
		peers[0].freeze()
		peers[1].freeze()
		if until(time.Minute, func() bool { return slices.Contains(suspects()[:2], true) }) < time.Minute {
			t.Error("a peer is blamed, though all fell silent together")
		}
	})
}

func TestAPeerThatThawsKeepsItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		thaw := time.Now().Add(8 * time.Second)
		w := &Watcher[int]{Linger: 20 * time.Second, Probe: func(ctx context.Context, _ int) error {
			select {
			case <-time.After(time.Until(thaw)):
			case <-ctx.Done():
			}
			return ctx.Err()
		}}
		w.Of(1)
		if time.Sleep(9 * time.Second); w.Of(1).Limit() != MinLimit {
			t.Error("its limit is", w.Of(1).Limit())
		}
	})
}

func TestProbesStopWhenNobodyAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, p := newWatcher(), answering(0)
		w.Of(p)
		if time.Sleep(time.Minute); p.probes.Load() > 12 {
			t.Error("it made so many probes:", p.probes.Load())
		}
	})
}

func TestDistanceGoesByTheQuickestAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the watcher to stop
		const ms = time.Millisecond
		w, peers := newWatcher(), []*peer{answering(ms), answering(3 * ms), answering(30 * ms)}
		near := func(among ...int) []bool {
			var pulses []*Pulse
			for _, i := range among {
				pulses = append(pulses, w.Of(peers[i]))
			}
			return Near(pulses)
		}
		watchFor := func(d time.Duration) { until(d, func() bool { near(0, 1, 2); return false }) }
		watchFor(time.Second)
		if got := near(0, 1); slices.Contains(got, true) {
			t.Errorf("on one site, these are nearer than others: %v", got)
		}
		peers[0].delay.Store(int64(80 * ms))
		watchFor(5 * time.Second)
		if got := near(0, 1, 2); !slices.Equal(got, []bool{true, true, false}) || w.Of(peers[0]).Distance() != 0 {
			t.Errorf("after the first peer has been busy for five seconds, these are near: %v", got)
		}
		watchFor(2 * time.Minute)
		if got, distance := near(0, 1, 2), w.Of(peers[0]).Distance(); !slices.Equal(got, []bool{false, true, false}) || distance.Round(ms) != 80*ms {
			t.Errorf("after the first peer's route has changed, these are near: %v, and its distance is %v", got, distance)
		}
	})
}

func TestAStarvedPeerIsSuspectOnlyBesideOneThatIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the watcher to stop
		const starvedAndNear, alsoStarved, far = 0, 1, 2
		w := &Watcher[int]{Linger: time.Second, Probe: func(_ context.Context, peer int) error {
			if peer != far {
				return ErrStarved
			}
			time.Sleep(3 * FarBy)
			return nil
		}}
		pulses := func() []*Pulse { return []*Pulse{w.Of(starvedAndNear), w.Of(alsoStarved), w.Of(far)} }
		until(5*time.Second, func() bool { return pulses() == nil })
		if all := pulses(); !slices.Equal(Suspects(all), []bool{true, true, false}) || slices.Contains(Suspects(all[:far]), true) || Near(all)[starvedAndNear] {
			t.Errorf("the suspects are %v, or among the starved %v, and the near ones %v", Suspects(all), Suspects(all[:far]), Near(all))
		}
	})
}

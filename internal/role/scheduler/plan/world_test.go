package plan

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

var (
	worlds     = flag.Int("worlds", 32, "how many worlds TestWorlds draws")
	firstWorld = flag.Uint64("first-world", 0, "the seed of the first of them")
)

// TestWorlds holds the planner to three properties, in worlds that nobody chose:
//
//  1. Where no prover is lost or slowed, 99% of accepted requests are on time.
//  2. Once things have settled, a load under half of the capacity is not refused, and nor is a
//     tenant under half of its share.
//  3. No request waits past the target latency beside an idle prover that could take it.
func TestWorlds(t *testing.T) {
	playEach(t, *worlds, playWorld)
}

// TestWorldsWithSlowSeals does the same in a quarter as many worlds, whose schedulers have one core.
func TestWorldsWithSlowSeals(t *testing.T) {
	playEach(t, *worlds/4, playWithSlowSeals)
}

// playEach plays so many worlds, from the first that the flags name.
func playEach(t *testing.T, n int, play func(*testing.T, uint64)) {
	for seed := *firstWorld; seed < *firstWorld+uint64(n); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			markIfKnown(t)
			play(t, seed)
		})
	}
}

// In this world the oldest batches' slices wait for the one fast host, while slow provers' tasks keep needing copies there.
func TestCopiesDoNotStarveAnOlderBatch(t *testing.T) { playWorld(t, 854) }

// In this world one prover was slowed for a while, after which twenty versions seem too slow to accept.
func TestTrialsOfManyVersionsDoNotFillTheCluster(t *testing.T) { playWorld(t, 11980) }

// In this world a dear version is tried again while the queue is full, on the only prover.
func TestAWorldWithNoFaultIsOnTime(t *testing.T) { playWorld(t, 2998) }

// In this world requests are admitted behind a trial whose cost is underestimated, and two more trials start before they are done.
func TestAWorldOfDearVersionsIsOnTime(t *testing.T) { playWorld(t, 44852) }

// In this world a light tenant's version is so dear that it holds more than the flooder.
func TestALightTenantWithADearVersionIsNotRefused(t *testing.T) { playWorld(t, 40821) }

func playWorld(t *testing.T, seed uint64) {
	t.Parallel()
	drawWorld(t, seed).play()
}

func playWithSlowSeals(t *testing.T, seed uint64) {
	t.Parallel()
	w := drawWorld(t, seed)
	w.commitTime += time.Second
	w.play()
}

func (w *world) play() {
	w.publish()
	w.turmoil()
	w.calm()
	w.flood()
	w.Log(w.describe(), w.sim)
}

// publish publishes all but a few of the models, which turmoil may.
func (w *world) publish() {
	w.mustPublish(w.catalog[:len(w.catalog)-min(2, len(w.catalog)/2)]...)
}

// turmoil changes the traffic and the fleet at random for a few deadlines.
func (w *world) turmoil() {
	for range 6 {
		rates := w.reckless()
		if w.rand.IntN(2) == 0 {
			rates = w.within(between(w.rand, 0.02, 0.9), 1)
		}
		switch w.rand.IntN(3) {
		case 0:
			n := w.rand.IntN(len(w.spares) + 1)
			// A prover that shares a live one's cores would slow it.
			for !w.rough && 0 < n && n < len(w.spares) && w.spares[n].host == w.spares[n-1].host {
				n++
			}
			w.join(w.spares[:n]...)
			w.spares = w.spares[n:]
		case 1:
			if len(w.models) < len(w.catalog) {
				w.startPublishing(w.catalog[len(w.models)])
			}
		}
		mend := func() {}
		if w.rough {
			mend = w.harm(rates)
		}
		w.offer(rates, time.Duration(between(w.rand, 0.1, 1)*float64(w.config.Deadline)))
		mend()
		if tenant := w.rand.IntN(2 * len(w.uses)); tenant < len(w.uses) && w.uses[tenant].published {
			w.offer(w.burst(tenant), time.Second)
		}
	}
	if !w.rough {
		w.drain()
		w.judge("in turmoil")
	}
}

// burst is two deadlines' worth of one tenant's requests in a second.
func (w *world) burst(tenant int) traffic {
	rates := make(traffic, len(w.uses))
	request, _ := w.price(w.uses[tenant])
	rates[tenant] = min(2*w.config.Deadline.Seconds()/request, 50_000)
	return rates
}

// harm does something to the cluster, and returns what ends it, if anything does.
func (w *world) harm(rates traffic) (mend func()) {
	live := w.live()
	victim := pick(w.rand, live...)
	switch w.rand.IntN(6) {
	case 0:
		lost := slices.DeleteFunc(slices.Clone(live), func(p *simProver) bool { return p != victim && (p.zone == "" || p.zone != victim.zone) })
		if len(lost) < len(live) {
			w.kill(lost...)
		}
	case 1:
		w.kill(live...)
		return func() { w.join(live...) }
	case 2:
		slow := between(w.rand, 2, 20)
		victim.host.speed /= slow
		return func() { victim.host.speed *= slow }
	case 3:
		w.bias = between(w.rand, 2, 8)
		return func() { w.bias = 1 }
	case 4:
		usual := victim.faults
		with(faults{stall: 1, hold: w.config.Deadline / 5}, live)
		return func() { with(usual, live) }
	case 5:
		w.planner = nil
		w.offer(rates, 2500*time.Millisecond)
		w.elect()
	}
	return func() {}
}

// calm offers under half of the capacity.
func (w *world) calm() {
	w.flushFiles()
	rates := w.within(between(w.rand, 0.1, 0.5), 1)
	w.offer(rates, 3*w.config.Deadline)
	w.reset()
	w.neglected = ""
	w.offer(rates, w.config.Deadline)
	if n := sum(w.refused); n > 0 {
		w.Errorf("in the calm, %.0f of %.0f requests were refused, %s: %v", n, sum(w.offered), cmp.Or(w.whyRefused[:]...), w.sim)
	}
	w.judge("in the calm")
}

// flood has one tenant ask for several times the capacity, and each of the others for under half of its share.
func (w *world) flood() {
	rates := w.within(0.5, 0.5/float64(len(w.uses)))
	flooder := slices.IndexFunc(rates, func(rate float64) bool { return rate > 0 })
	if flooder < 0 {
		return
	}
	request, _ := w.price(w.uses[flooder])
	rates[flooder] = between(w.rand, 1.5, 4) / request
	w.reset()
	w.offer(rates, w.config.Deadline)
	before := w.refused
	clear(w.whyRefused[:])
	w.offer(rates, 3*w.config.Deadline/2)
	for tenant, n := range w.refused {
		if tenant != flooder && n > before[tenant] && w.habits[tenant].class <= w.habits[flooder].class {
			w.Errorf("in the flood, a light tenant had %d of %d refused, %s: %v", n, w.offered[tenant], w.whyRefused[tenant], w.sim)
			break
		}
	}
	w.drain()
	w.judge("in the flood")
}

// judge checks the first property and the third, since the last reset.
func (w *world) judge(when string) {
	accepted, onTime := w.failed, 0
	for k, latencies := range w.byKind {
		if slices.Sort(latencies); k.class != service.Bulk {
			n, _ := slices.BinarySearch(latencies, w.config.Deadline.Seconds())
			accepted, onTime = accepted+len(latencies), onTime+n
		}
	}
	if float64(onTime) < 0.99*float64(accepted) {
		w.Errorf("%s, %d of %d requests were late: %v", when, accepted-onTime, accepted, w.sim)
	}
	if w.neglected != "" {
		w.Errorf("%s, %s", when, w.neglected)
	}
	w.neglected = ""
}

func (w *world) offer(rates traffic, d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.advance() {
		for tenant, rate := range rates {
			w.send(tenant, w.arrivals(rate))
		}
		if w.nightly && w.now.Sub(epoch)%time.Second == 0 {
			w.keepBulkWaiting()
		}
		if len(w.committing) > 0 {
			w.commits = append(w.commits, w.now)
		}
		if w.now.Sub(epoch)%(10*step) == 0 && w.neglected == "" {
			w.lookForNeglect()
		}
	}
}

// lookForNeglect allows a second for reacting. A prover could take a request if it has the version
// loaded, is about as fast and has as much memory as any, and its host's cores are free. The stores and the
// scheduler must have time for another batch too.
func (w *world) lookForNeglect() {
	for len(w.commits) > 0 && w.now.Sub(w.commits[0]) > 10*time.Second {
		w.commits = w.commits[1:]
	}
	if time.Duration(len(w.commits))*step > 3*time.Second {
		return
	}
	live := w.live()
	for _, m := range w.catalog {
		for len(w.waiting[m]) > 0 && w.waiting[m][0].batched {
			w.waiting[m] = w.waiting[m][1:]
		}
		if len(w.waiting[m]) == 0 || w.now.Sub(w.waiting[m][0].Accepted) < w.config.Target+time.Second {
			continue
		}
		for _, p := range live {
			better := func(other *simProver) bool {
				busy := other.host == p.host && w.now.Sub(other.worked) < time.Second
				return busy || other.memory > p.memory || w.speed(other, live) > 1.5*w.speed(p, live)
			}
			if slices.Contains(p.loaded, m.digest) && !slices.ContainsFunc(live, better) {
				w.neglected = fmt.Sprintf("at %v a request had waited %v beside %s", w.now.Sub(epoch), w.now.Sub(w.waiting[m][0].Accepted), p.name)
				if w.planner != nil {
					w.neglected += fmt.Sprint(": ", w.planner.Summary().Waiting)
				}
			}
		}
	}
}

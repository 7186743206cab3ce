// Package sealers gives a scheduler's tasks to the sealers.
//
// It promises that a task is tried until one attempt succeeds or its context ends, that a sealer which stalls, dies or is
// slow delays it only a little if there is another, that the most urgent task gets the next free slot, and that neither lane
// can keep the other from a sealer. It knows nothing of what the tasks are, and may import pulse, service, cluster and proverapi.
package sealers

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

const (
	// Until a task has been timed, tasks are taken to need firstGuess, so that none gets a needless copy. But they are dealt as if
	// they needed quickGuess. Beside firstGuess no distance would count, and a new term would send its second seal abroad.
	firstGuess, quickGuess = 2 * time.Second, 150 * time.Millisecond
	// A sealer's timing is forgotten after forgetFactor times its length, and at most forgetAfter. So a sealer that was slow for a
	// moment is soon tried again, and a sealer that stays slow delays few tasks.
	forgetFactor, forgetAfter = 20, time.Minute
	// A sealer that has not been timed lately has a cold connection, over which TCP takes about so many round trips to send a proof each way.
	roundTrips = 8
)

// A Pool is the sealers that a scheduler hears, for one kind of task. The zero value is empty. It is safe for concurrent use.
type Pool struct {
	// Suspects, unless it is nil, marks the sealers that have stopped answering. It must be set before any use.
	Suspects func([]cluster.Peer) []bool
	// RoundTrip, unless it is nil, gives a sealer's distance. It must be set before any use.
	RoundTrip func(cluster.Peer) time.Duration

	mu      sync.Mutex
	sealers map[string]*sealer
	waiting []*waiter // the most urgent first
}

type sealer struct {
	cluster.Peer
	slots   int
	running [service.Lanes]int
	heard   time.Time
	suspect bool // as of the last call of live
	// travel is what its distance adds to a task, as of the last call of live.
	travel time.Duration
	// timings are by lane, since a seal of bulk batches takes several times as long as an in-line seal.
	timings [service.Lanes]timing
}

// A timing is a sealer's usual time for a task, as of some moment.
type timing struct {
	took time.Duration
	at   time.Time
}

func (t timing) forgotten() bool {
	return t.took == 0 || time.Since(t.at) > min(forgetFactor*t.took, forgetAfter)
}

func (s *sealer) allRunning() int { return s.running[service.Ordinary] + s.running[service.InLine] }

// hasSlot lets a lane have half of the slots even while the other lane holds them all. A sealer may thus run half as many tasks again.
func (s *sealer) hasSlot(lane service.Lane) bool {
	return s.allRunning() < s.slots || 2*s.running[lane] < s.slots
}

// A waiter is an attempt that has no slot yet.
type waiter struct {
	lane  service.Lane
	since time.Time
	// It gets no slot of busy, which is at the same task, nor one of failed while another sealer is live.
	busy, failed *sealer
	got          chan *sealer
}

// Hear takes a sealer's offer.
func (p *Pool) Hear(peer cluster.Peer, slots int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sealers == nil {
		p.sealers = map[string]*sealer{}
	}
	if s := p.sealers[peer.Name]; s == nil || s.Peer != peer {
		p.sealers[peer.Name] = &sealer{Peer: peer}
	}
	s := p.sealers[peer.Name]
	s.slots, s.heard = slots, time.Now()
	p.deal()
}

// live lists the sealers that take work, by name.
func (p *Pool) live() (live []*sealer) {
	var peers []cluster.Peer
	for _, name := range slices.Sorted(maps.Keys(p.sealers)) {
		if s := p.sealers[name]; s.slots > 0 && time.Since(s.heard) < proverapi.GreetingLasts {
			live, peers = append(live, s), append(peers, s.Peer)
			if p.RoundTrip != nil {
				s.travel = roundTrips * p.RoundTrip(s.Peer)
			}
		}
	}
	if p.Suspects != nil {
		for i, suspect := range p.Suspects(peers) {
			live[i].suspect = suspect
		}
	}
	return slices.DeleteFunc(live, func(s *sealer) bool { return s.suspect })
}

// suspected reports whether a sealer has stopped answering while another answers.
func (p *Pool) suspected(s *sealer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.live()
	return s.suspect
}

// Live lists the sealers that take work. The near sealers come last: they make the in-line seals, and a gateway has the first
// sealer compile a model.
func (p *Pool) Live() []cluster.Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	var far, near []cluster.Peer
	for _, s := range p.live() {
		if s.travel > 0 {
			far = append(far, s.Peer)
		} else {
			near = append(near, s.Peer)
		}
	}
	return append(far, near...)
}

// Slots is how many tasks the live sealers do at once. A slow sealer's count for less.
func (p *Pool) Slots() (slots float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	live := p.live()
	for _, s := range live {
		speed := 1.0
		for lane := range service.Lanes {
			best := usual(live, lane, firstGuess)
			speed = min(speed, float64(best)/float64(s.expected(lane, best)))
		}
		slots += float64(s.slots) * speed
	}
	return slots
}

// usual is the time that the fastest of some sealers takes for a lane's task, or guess if none has been timed.
func usual(sealers []*sealer, lane service.Lane, guess time.Duration) (best time.Duration) {
	for _, s := range sealers {
		if took := s.timings[lane].took; took > 0 && (best == 0 || took < best) {
			best = took
		}
	}
	return cmp.Or(best, guess)
}

// expected takes a sealer that has not been timed lately to be as fast as the best, but for its distance.
func (s *sealer) expected(lane service.Lane, best time.Duration) time.Duration {
	if s.timings[lane].forgotten() {
		return best + s.travel
	}
	return s.timings[lane].took
}

// deal gives free slots to the waiters, each that of the sealer which should be done first.
func (p *Pool) deal() {
	live := p.live()
	p.waiting = slices.DeleteFunc(p.waiting, func(w *waiter) bool {
		best := usual(live, w.lane, quickGuess)
		// A slot has cores of its own, so even a full sealer takes only about twice as long as an idle sealer.
		wait := func(s *sealer) time.Duration {
			return s.expected(w.lane, best) * time.Duration(s.slots+s.allRunning()) / time.Duration(s.slots)
		}
		var chosen *sealer
		for _, s := range live {
			if s.hasSlot(w.lane) && s != w.busy && (s != w.failed || len(live) == 1) && (chosen == nil || wait(s) < wait(chosen)) {
				chosen = s
			}
		}
		if chosen != nil {
			chosen.running[w.lane]++
			w.got <- chosen
		}
		return chosen != nil
	})
}

// ask queues an attempt. The caller must receive from its channel and then release that sealer, or else withdraw it.
func (p *Pool) ask(lane service.Lane, since time.Time, busy, failed *sealer) *waiter {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := &waiter{lane, since, busy, failed, make(chan *sealer, 1)}
	i := len(p.waiting)
	for i > 0 && p.waiting[i-1].since.After(since) {
		i--
	}
	p.waiting = slices.Insert(p.waiting, i, w)
	p.deal()
	return w
}

func (p *Pool) withdraw(w *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = slices.DeleteFunc(p.waiting, func(other *waiter) bool { return other == w })
	select {
	case s := <-w.got:
		s.running[w.lane]--
		p.deal()
	default:
	}
}

// release frees a slot that was held for so long. An attempt that did not succeed can show only that its sealer is slow.
func (p *Pool) release(s *sealer, lane service.Lane, took time.Duration, succeeded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s.running[lane]--
	switch last := s.timings[lane]; {
	case succeeded && !last.forgotten():
		s.timings[lane] = timing{last.took + (took-last.took)/4, time.Now()}
	case succeeded || took > s.expected(lane, usual(p.live(), lane, firstGuess)):
		s.timings[lane] = timing{max(took, time.Millisecond), time.Now()}
	}
	p.deal()
}

// patience is how long an attempt may take before it gets a copy.
func (p *Pool) patience(lane service.Lane) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return lateFactor*usual(p.live(), lane, firstGuess) + lateSlack
}

package plan

import (
	"slices"
	"strings"
	"time"
)

const (
	// Silence is how long a prover may go unheard before its tasks are given to others.
	Silence = 5 * time.Second
	// sessionGap is how long a session must be unheard before another may take its name.
	sessionGap = 2 * time.Second
	maxSlots   = 16
	// fewSlots are allowed to any prover: one task computes while the next is fetched.
	fewSlots = 2
)

// An Offer is what a prover says of itself in each heartbeat. It is believed as
// a limit on what the prover is given, and never as evidence of speed.
type Offer struct {
	// Session changes when the prover restarts.
	Session uint64
	// Addr is where other provers fetch boundaries from it.
	Addr string
	// Slots and Memory bound the tasks that it runs side by side.
	Slots  int
	Memory int64
	// VersionMemory bounds the versions that it keeps loaded.
	VersionMemory int64
	// Provers with the same Host share its cores and its HostMemory. Share is the
	// part of those cores that this one uses when it is busy.
	Host       string
	HostMemory int64
	Share      float64
	// Loaded are the versions that it is ready to prove. Broken says why it can't
	// load others.
	Loaded []Digest
	Broken map[Digest]string
	// Kept are the tasks that it has done, or is doing, for an earlier scheduler.
	Kept []Part
}

type prover struct {
	Offer
	name          string
	host          *host // nil if it is dead
	joined, heard time.Time
	ended         uint64 // the last session to have left
	// graced says that it has had its loadGrace, and has done no task since. It gets
	// another only if nobody is ready, or restarting would make it capacity for ever.
	graced   bool
	slots    int        // as many as it offers, unless that is more than is usual
	attempts []*Attempt // ordered and not yet answered
	revision uint64
	// slowness is its recent tasks' times over what the average prover's would be.
	slowness float64
	standing
}

func (p *prover) has(model Digest) bool { return slices.Contains(p.Loaded, model) }

// Orders are all that a prover should be doing. They are sent whole every time,
// so a lost message needs no repair.
type Orders struct {
	// Revision grows when there is news.
	Revision uint64
	Load     []Digest
	// Batches are those in flight. What is kept for any other may go.
	Batches  []string
	Attempts []*Attempt
}

// Orders returns a prover's orders.
func (m *Machine) Orders(name string) Orders {
	o := Orders{}
	for _, b := range m.batches {
		o.Batches = append(o.Batches, b.ID)
	}
	if p := m.provers[name]; p != nil {
		o.Revision, o.Attempts = p.revision, slices.Clone(p.attempts)
		for _, v := range m.loads {
			if p.holds(v) {
				o.Load = append(o.Load, v.model)
			}
		}
	}
	return o
}

func (m *Machine) wake(p *prover) {
	p.revision++
	m.emit(Wake{p.name})
}

// Hear is a prover's heartbeat, and its first is how it joins. It reports false, and ignores
// the offer, while another process is sending heartbeats under the same name.
func (m *Machine) Hear(now time.Time, name string, offer Offer) bool {
	m.now = now
	p := m.provers[name]
	if p == nil {
		p = &prover{name: name, slowness: 1}
		m.provers[name] = p
	}
	if offer.Session != 0 && offer.Session == p.ended {
		return true // its farewell overtook it
	}
	if p.host != nil && p.Session != offer.Session && now.Sub(p.heard) < sessionGap {
		return false
	}
	if p.host != nil && (p.Session != offer.Session || p.Host != offer.Host) {
		m.lose(p, "it restarted")
	}
	m.noteKept(p, offer.Kept)
	offer.Kept, offer.Slots = nil, min(max(offer.Slots, 1), maxSlots)
	if !(offer.Share > 0 && offer.Share <= 1) {
		offer.Share = 1
	}
	p.Offer, p.heard, m.lastSeen = offer, now, now
	if p.host == nil {
		i, _ := slices.BinarySearchFunc(m.live, name, func(p *prover, name string) int { return strings.Compare(p.name, name) })
		m.live, p.slots = slices.Insert(m.live, i, p), min(p.Slots, fewSlots)
		if !p.graced || !slices.ContainsFunc(m.live, func(p *prover) bool { return len(p.Loaded) > 0 }) {
			p.joined, p.graced = now, true
		}
		m.house(p)
		m.wake(p)
		m.emit(Incident{name, Joined, ""})
	}
	return true
}

// allowSlots gives no prover more slots than the median asks for. Tasks that share
// a prover are allowed longer, so one that boasted could sit on much of a batch.
func (m *Machine) allowSlots() {
	var offers [maxSlots + 1]int
	for _, p := range m.live {
		offers[p.Slots]++
	}
	median := 0
	for below := 0; 2*below < len(m.live); below += offers[median] {
		median++
	}
	for _, p := range m.live {
		p.slots = min(p.Slots, max(median, fewSlots))
	}
}

// Leave says that a prover is stopping, and which session that ends, unless it is 0.
func (m *Machine) Leave(now time.Time, name string, session uint64) {
	m.now = now
	p := m.provers[name]
	if p == nil {
		return
	}
	p.ended = session
	if p.host != nil && (session == 0 || session == p.Session) {
		m.lose(p, "it stopped")
		m.dispatch()
	}
}

// Provers counts those that are live.
func (m *Machine) Provers() int { return len(m.live) }

// Deserted reports whether clients are waiting and no prover has called for so long
// that the fault may be this scheduler's. One that has never had a prover waits
// longer, or a cluster without any would do nothing but hold elections.
func (m *Machine) Deserted() bool {
	since, limit := m.lastSeen, 2*Silence
	if since.IsZero() {
		since, limit = m.started, trialPatience+2*Silence
	}
	asked := slices.ContainsFunc(m.versions, func(v *version) bool { return m.now.Sub(v.wanted) < Silence })
	return m.now.Sub(since) > limit && (asked || len(m.open) > 0)
}

func (m *Machine) expireProvers() {
	for i := len(m.live) - 1; i >= 0; i-- {
		if p := m.live[i]; m.now.Sub(p.heard) > Silence {
			m.lose(p, "it fell silent")
		}
	}
}

func (m *Machine) lose(p *prover, why string) {
	attempts := slices.Clone(p.attempts)
	if len(attempts) > 0 {
		m.abandonAll(p)
		m.miss(p)
	}
	for _, a := range attempts {
		if b := a.task.batch; b.Trial() && !b.ended {
			m.setBack(a, "its prover died, perhaps for want of memory")
		}
	}
	m.live = remove(m.live, p)
	m.evict(p)
	m.emit(Incident{p.name, Left, why})
}

// crew returns the provers that may be given a version's tasks. Those on the
// bench are used only if there are no others: the worst they can do is waste time
// that would otherwise pass unused.
func (m *Machine) crew(v *version) []*prover {
	var good, benched []*prover
	for _, p := range m.live {
		switch {
		case !p.has(v.model):
		case m.benched(p):
			benched = append(benched, p)
		default:
			good = append(good, p)
		}
	}
	if len(good) == 0 && v.units == 0 {
		return benched
	}
	return good
}

// Package fleet keeps track of the provers: which are alive, which share a host, how much more
// each may be given, and how each has behaved.
//
// It promises that what a prover says of itself can only limit what it is given. The package does no
// I/O, reads no clock, and of the project imports only duty and service.
package fleet

import (
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

const (
	// Silence is how long a prover may go unheard before its tasks are given to others.
	Silence = 5 * time.Second
	// A prover that is unheard for heartbeatGap gets no new tasks, and another process may take its name.
	heartbeatGap = 2 * time.Second

	maxSlots = 16
	// fewSlots are allowed to any prover: one task computes while the next is fetched.
	fewSlots = 2
)

// An Offer is what a prover says of itself in each heartbeat.
type Offer = duty.Offer

// A Prover is one name's record. It outlasts the prover's sessions, so that a restart ends no penalty.
type Prover struct {
	Offer
	Name string
	Reputation
	// LoadedAt is when it last finished loading a version.
	LoadedAt time.Time
	// Distance is its round trip to the scheduler, or zero if it is in the scheduler's region.
	Distance time.Duration

	// falseAlarms is the logarithm of Patience.
	falseAlarms float64

	host      *host // nil if it is dead
	heard     time.Time
	suspected bool
	absent    bool
	ended     uint64 // the last session to have left
	slots     int    // as many as it offers, unless that is more than is usual
	jobs      []*Job
	lanes     [service.Lanes][]*Job // jobs, by their lanes
	has       map[[32]byte]bool     // Loaded, as a set
}

// Alive reports whether the prover has joined and not left.
func (p *Prover) Alive() bool { return p.host != nil }

// Responsive reports whether the prover would take a new task: its heartbeats are on time, it is no suspect, and it is not about to exit.
func (p *Prover) Responsive(now time.Time) bool {
	return p.beating(now) && !p.suspected && (!p.Draining || p.Stays())
}

// Stays reports whether a draining prover is to go on working. The planner clears MayStay in the offer of a prover that is not needed.
func (p *Prover) Stays() bool { return p.Draining && p.MayStay }

// Suspect says that the prover has probably stopped, so that its jobs are late. The suspicion lasts until the next heartbeat.
func (p *Prover) Suspect() {
	p.suspected = true
	for _, j := range p.jobs {
		j.SetLate()
	}
}

// SetDistance sets the prover's Distance, for the jobs that start from now on.
func (p *Prover) SetDistance(roundTrip time.Duration) { p.Distance = roundTrip }

// Suspected reports whether the prover has been under suspicion since its last heartbeat.
func (p *Prover) Suspected() bool { return p.suspected }

func (p *Prover) beating(now time.Time) bool { return now.Sub(p.heard) < heartbeatGap }

// Has reports whether the prover has loaded a version.
func (p *Prover) Has(model [32]byte) bool { return p.has[model] }

// A Fleet is every prover that one scheduler has heard from. The zero value is empty.
type Fleet struct {
	provers map[string]*Prover
	live    []*Prover
	hosts   map[string]*host
	lied    time.Time
}

// Prover returns nil if the name has never been heard.
func (f *Fleet) Prover(name string) *Prover { return f.provers[name] }

// Live lists the live provers by name. The caller must not change or keep the list.
func (f *Fleet) Live() []*Prover { return f.live }

// A Session says whose a heartbeat is, among the processes that have had one name.
type Session int

const (
	Current   Session = iota // or the first since the name's last one left
	Departed                 // its farewell overtook this heartbeat
	Duplicate                // another process is sending heartbeats under the name
	Restarted                // the last process has gone without a farewell, and must be removed
)

// Identify says whose a heartbeat is.
func (f *Fleet) Identify(now time.Time, name string, offer Offer) Session {
	switch p := f.provers[name]; {
	case p == nil:
		return Current
	case offer.Session != 0 && offer.Session == p.ended:
		return Departed
	case !p.Alive() || p.Session == offer.Session && p.Host == offer.Host:
		return Current
	case p.Session != offer.Session && p.beating(now):
		return Duplicate
	}
	return Restarted
}

// Hear takes a heartbeat of a name's current session, and reports whether it is the first.
func (f *Fleet) Hear(now time.Time, name string, offer Offer) (p *Prover, joined bool) {
	if f.provers == nil {
		f.provers, f.hosts = map[string]*Prover{}, map[string]*host{}
	}
	if f.provers[name] == nil {
		f.provers[name] = &Prover{Name: name}
	}
	p = f.provers[name]
	offer.Slots = min(max(offer.Slots, 1), maxSlots)
	if !(offer.Share > 0 && offer.Share <= 1) {
		offer.Share = 1
	}
	if !slices.Equal(p.Loaded, offer.Loaded) {
		if slices.ContainsFunc(offer.Loaded, func(model [32]byte) bool { return !p.has[model] }) {
			p.LoadedAt = now
		}
		p.has = make(map[[32]byte]bool, len(offer.Loaded))
		for _, model := range offer.Loaded {
			p.has[model] = true
		}
	}
	p.Offer, p.heard, p.suspected, p.absent = offer, now, false, false
	if p.Alive() {
		return p, false
	}
	i, _ := slices.BinarySearchFunc(f.live, name, func(p *Prover, name string) int { return strings.Compare(p.Name, name) })
	f.live, p.slots = slices.Insert(f.live, i, p), min(p.Slots, fewSlots)
	if f.hosts[p.Host] == nil {
		f.hosts[p.Host] = &host{since: now}
	}
	p.host = f.hosts[p.Host]
	p.host.provers = append(p.host.provers, p)
	return p, true
}

// EndSession records that a session has ended, and returns its prover if that must now be removed.
// Session 0 stands for whichever is current.
func (f *Fleet) EndSession(name string, session uint64) *Prover {
	p := f.provers[name]
	if p == nil {
		return nil
	}
	p.ended = session
	if !p.Alive() || session != 0 && session != p.Session {
		return nil
	}
	return p
}

// FindAbsent notes the live provers whose heartbeats are overdue.
func (f *Fleet) FindAbsent(now time.Time) {
	for _, p := range f.live {
		p.absent = !p.beating(now)
	}
}

// Present leaves the absent provers out of a list, unless all are absent. It may change the list's elements.
//
// Suppose that the fastest prover dies just as a flood begins. It counts as alive until Silence has passed, and all that time
// the gateways would admit work at its speed, which the other provers would then need minutes for. So an absent prover,
// which gets no new task, counts in no forecast either.
func Present(provers []*Prover) []*Prover {
	if !slices.ContainsFunc(provers, func(p *Prover) bool { return !p.absent }) {
		return provers
	}
	return slices.DeleteFunc(provers, func(p *Prover) bool { return p.absent })
}

// Silent lists the live provers that have not been heard for Silence.
func (f *Fleet) Silent(now time.Time) (silent []*Prover) {
	for _, p := range f.live {
		if now.Sub(p.heard) > Silence {
			silent = append(silent, p)
		}
	}
	return silent
}

// Remove ends the life of a prover that has no jobs.
func (f *Fleet) Remove(p *Prover) {
	f.live, p.host.provers = remove(f.live, p), remove(p.host.provers, p)
	if len(p.host.provers) == 0 {
		delete(f.hosts, p.Host)
	}
	// The record is kept for long, and a replica can take many names, so it must be small.
	p.host, p.Loaded, p.has, p.Broken = nil, nil, nil, nil
}

// ForgetAfter is how long a dead replica's record is kept, which is until any ban has ended.
const ForgetAfter = maxSuspension

// ForgetReplicas drops the records of the dead replicas that were last heard before a time, and returns their names.
func (f *Fleet) ForgetReplicas(before time.Time) (names []string) {
	for name, p := range f.provers {
		if p.Replica && !p.Alive() && p.heard.Before(before) {
			names = append(names, name)
			delete(f.provers, name)
		}
	}
	return names
}

// AllotSlots gives no prover more slots than the median asks for. Tasks that share a prover are allowed longer, so
// one that overstated its slots could hold up much of a batch.
func (f *Fleet) AllotSlots() {
	var offers [maxSlots + 1]int
	for _, p := range f.live {
		offers[p.Slots]++
	}
	median := 0
	for below := 0; 2*below < len(f.live); below += offers[median] {
		median++
	}
	for _, p := range f.live {
		p.slots = min(p.Slots, max(median, fewSlots))
	}
}

func remove[T comparable](s []T, x T) []T {
	return slices.DeleteFunc(s, func(y T) bool { return y == x })
}

// Package plan is the scheduler's reasoning, as a state machine: events in,
// commands out. It decides when a batch closes, who does which task, who has
// cheated, and how much more work could be finished in time.
//
// It does no I/O, reads no clock, starts no goroutine and draws no random
// number, so the same events always give the same commands. It never looks
// inside a proof: its driver verifies them and reports what each one links.
// No promise about results rests on it, only those about time. It imports
// nothing of the project but package credit.
package plan

import (
	"slices"
	"time"
)

// Digest is unnamed so that other packages' digests can be assigned to and from it.
type Digest = [32]byte

// The marks by which the deadline is spent, as fractions of it. What lies beyond
// them is slack for wrong forecasts, lost provers and an election.
const (
	// No request is kept waiting, for the sake of a larger batch, past aimMark, or
	// past aimSlack seconds before a short deadline: an election is no shorter for it.
	aimMark  = 0.75
	aimSlack = 10
	// Any tenant's request is admitted if it should be done by admitMark, and a
	// light tenant's if by reserveMark.
	admitMark   = 0.80
	reserveMark = 0.92
	// Past lateMark, being on time matters and cost does not.
	lateMark = 0.93
	// At failMark a request fails explicitly.
	failMark = 2
)

const (
	// TickEvery is how often the driver should call Tick.
	TickEvery = 50 * time.Millisecond
	// Warmup is how long a new scheduler waits for the provers to find it, before it
	// judges the cluster's capacity or redoes work that they may have kept.
	Warmup = time.Second
)

// A Machine is one term's scheduler. It is not safe for concurrent use. Every
// event carries the time, which must not go back.
type Machine struct {
	deadline time.Duration
	started  time.Time
	now      time.Time
	commands []Command

	open     map[Key]*request
	arrivals []*request     // the open requests, and some that are gone, oldest first
	held     map[string]int // open requests by tenant
	versions []*version
	loads    []*version // the versions that provers should have ready
	batches  []*batch   // in flight, the most urgent first
	opened   uint64     // how many batches this machine has opened

	provers  map[string]*prover // the dead too, so that bans outlast a restart
	live     []*prover          // by name
	lastSeen time.Time          // when a prover was last heard from
	hosts    map[string]*host
	attempts map[uint64]*Attempt
	assigned uint64

	// hop is the usual time from a proof's arrival to its being verified, in seconds.
	hop float64
	// Until waryUntil every forward pass is done twice.
	waryUntil time.Time

	latencies []latencies
	storing   storing
}

// New returns a machine with no requests, no provers and no knowledge of models.
func New(now time.Time, deadline time.Duration) *Machine {
	return &Machine{
		deadline: deadline, started: now, now: now,
		open: map[Key]*request{}, held: map[string]int{},
		provers: map[string]*prover{}, hosts: map[string]*host{}, attempts: map[uint64]*Attempt{},
	}
}

// Tick lets time pass.
func (m *Machine) Tick(now time.Time) {
	m.now = now
	m.expireRequests()
	m.expireProvers()
	m.allowSlots()
	m.markStragglers()
	m.unclog()
	m.chooseLoads()
	for _, v := range m.versions {
		m.forecast(v)
	}
	for _, v := range m.versions {
		m.tendTrial(v)
		m.closeBatches(v)
	}
	for _, b := range slices.Clone(m.batches) {
		m.referUncheckable(b)
	}
	m.dispatch()
}

// Commands returns what the driver must do, and forgets it.
func (m *Machine) Commands() []Command {
	commands := m.commands
	m.commands = nil
	return commands
}

func (m *Machine) emit(c Command) { m.commands = append(m.commands, c) }

// Warm reports whether the provers have had time to find this scheduler.
func (m *Machine) Warm() bool { return m.now.Sub(m.started) >= Warmup }

// mark is a fraction of the deadline, and age the time since t, both in seconds.
func (m *Machine) mark(fraction float64) float64 { return fraction * m.deadline.Seconds() }
func (m *Machine) age(t time.Time) float64       { return m.now.Sub(t).Seconds() }

func remove[T comparable](s []T, x T) []T {
	return slices.DeleteFunc(s, func(y T) bool { return y == x })
}

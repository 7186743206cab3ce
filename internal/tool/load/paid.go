package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// An operator pays for the cores that are reserved, and not for those that are busy. A prover is paid from its order to its exit.
// The other roles are paid at reserve times their processor time, since they are scaled to keep half of their cores busy.
const reserve = 2

// A Payment is core-seconds that are paid for, or so many in each second.
type Payment struct {
	Provers float64 `json:"provers"`
	Others  float64 `json:"other_roles"`
}

func (p Payment) total() float64 { return p.Provers + p.Others }

// An instalment is what had been paid by some time.
type instalment struct {
	at time.Time
	Payment
}

// A Phase is the time of one of a run's rates. The last goes on until the last answer.
type Phase struct {
	Tally
	// Rate is the mean requests a second that all the generators are to offer, in all ways.
	Rate   float64          `json:"rate"`
	Groups map[string]Tally `json:"groups,omitempty"`
	// PaidCores is what was paid in the phase, over the time in which its requests arrived.
	PaidCores Payment `json:"paid_cores"`

	from, to time.Time
	length   time.Duration
	hours    float64
}

// phases splits a run's requests by the rate at which they arrived.
func (r *run) phases(records []record, offered, elapsed time.Duration) []Phase {
	phases := make([]Phase, min(len(r.Rates), int(offered/r.Duration)+1))
	parts := make([][]record, len(phases))
	for _, rec := range records {
		i := min(int(rec.arrival/r.Duration), len(phases)-1)
		parts[i] = append(parts[i], rec)
	}
	for i, part := range parts {
		from := time.Duration(i) * r.Duration
		s := &phases[i]
		*s = Phase{Tally: tally(part, r.Deadline), Rate: r.meanRate(i), Groups: map[string]Tally{}, from: r.start.Add(from), length: r.Duration}
		if s.to = s.from.Add(r.Duration); i == len(phases)-1 {
			s.to, s.length = r.start.Add(elapsed), max(offered-from, time.Millisecond)
		}
		if len(r.Hours) == len(phases) {
			s.hours = r.Hours[i]
		}
		for name, group := range byGroup(part) {
			s.Groups[name] = tally(group, r.Deadline)
		}
	}
	return phases
}

// addInstalment needs the meter's lock.
func (m *Meter) addInstalment() {
	next, proverCores := instalment{at: time.Now()}, 0.0
	for _, n := range m.nodes {
		if n.Role != cluster.Prover {
			next.Others += reserve * n.own.spent.cpu
		}
		if !n.silent {
			// A scheduler can't see a prover that has been ordered and has not come. An autoscaler orders those that are wanted.
			ordered := n.provers
			if m.Autoscaled {
				ordered = max(ordered, n.wanted)
			}
			proverCores = max(proverCores, n.proverCores*float64(ordered)/float64(max(1, n.provers)))
		}
	}
	if proverCores > 0 { // The provers are still paid during an election.
		m.proverCores = proverCores
	}
	if m.Bought != nil {
		next.Provers = m.Bought()
	} else if n := len(m.paid); n > 0 {
		next.Provers = m.paid[n-1].Provers + m.proverCores*next.at.Sub(m.paid[n-1].at).Seconds()
	}
	m.paid = append(m.paid, next)
}

// paidBy interpolates between the instalments.
func (m *Meter) paidBy(t time.Time) Payment {
	i, _ := slices.BinarySearchFunc(m.paid, t, func(p instalment, t time.Time) int { return p.at.Compare(t) })
	if i == 0 || i == len(m.paid) {
		return m.paid[max(0, i-1)].Payment
	}
	a, b := m.paid[i-1], m.paid[i]
	part := float64(t.Sub(a.at)) / float64(b.at.Sub(a.at))
	return Payment{a.Provers + part*(b.Provers-a.Provers), a.Others + part*(b.Others-a.Others)}
}

// Paid is what an operator would have paid for a run.
type Paid struct {
	CoreSeconds Payment `json:"core_seconds"`
	PerResult   float64 `json:"per_result"`
	// PerResultOfDay weighs each phase by the hours that it stands for. It is zero if the traffic has no Hours.
	PerResultOfDay float64 `json:"per_result_of_day,omitempty"`
}

// Pay adds to a report what was paid in each of its phases, and in all. It must follow Costs. It adds nothing if the schedulers are
// of a release that does not count the provers' cores.
func (m *Meter) Pay(r *Report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var paid Paid
	var dayPaid, dayResults float64
	for i := range r.Phases {
		s := &r.Phases[i]
		from, to := m.paidBy(s.from), m.paidBy(s.to)
		provers, others := to.Provers-from.Provers, to.Others-from.Others
		s.PaidCores = Payment{provers / s.length.Seconds(), others / s.length.Seconds()}
		paid.CoreSeconds = Payment{paid.CoreSeconds.Provers + provers, paid.CoreSeconds.Others + others}
		dayPaid += s.hours * s.PaidCores.total()
		dayResults += s.hours * s.Rate * float64(s.Verified) / float64(max(1, s.Offered))
	}
	if paid.PerResult = paid.CoreSeconds.total() / float64(max(1, r.Verified)); dayResults > 0 {
		paid.PerResultOfDay = dayPaid / dayResults
	}
	if paid.CoreSeconds.Provers > 0 {
		r.Paid = &paid
	}
}

func (p Paid) String() string {
	text := fmt.Sprintf("%.5f core-seconds a result, of which %.0f%% for the provers", p.PerResult, 100*p.CoreSeconds.Provers/p.CoreSeconds.total())
	if p.PerResultOfDay > 0 {
		text += fmt.Sprintf("; %.5f over the day that the phases stand for", p.PerResultOfDay)
	}
	return text
}

func (s Phase) String() string {
	var waits []string
	for _, name := range slices.Sorted(maps.Keys(s.Groups)) {
		waits = append(waits, fmt.Sprintf("%s %.2f", name, s.Groups[name].P99))
	}
	if waits == nil {
		waits = []string{fmt.Sprintf("%.2f", s.P99)}
	}
	return fmt.Sprintf("%.0f a second on %.1f + %.1f paid cores; %d refused; p99 %s", s.Rate, s.PaidCores.Provers, s.PaidCores.Others, s.Refused, strings.Join(waits, ", "))
}

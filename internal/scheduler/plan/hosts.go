package plan

import "time"

// A host is the cores that some provers share. Eight provers that each use all of
// one machine are worth one prover, not eight, but would not seem so until all
// were busy at once, and by then too much would have been admitted.
//
// So capacity is counted in units: a unit is a prover that has its cores to
// itself. An attempt's service is the units' time that it has had, supposing that
// all who share a prover or a host get equal parts.
type host struct {
	provers []*prover
	since   time.Time // up to which service has been counted
}

func (m *Machine) house(p *prover) {
	if m.hosts[p.Host] == nil {
		m.hosts[p.Host] = &host{since: m.now}
	}
	p.host = m.hosts[p.Host]
	p.host.provers = append(p.host.provers, p)
}

func (m *Machine) evict(p *prover) {
	if p.host.provers = remove(p.host.provers, p); len(p.host.provers) == 0 {
		delete(m.hosts, p.Host)
	}
	p.host = nil
}

// crowding is how many times over the host's cores are asked for by those of its
// provers that count, and at least 1.
func (h *host) crowding(counts func(*prover) bool) float64 {
	demand := 0.0
	for _, p := range h.provers {
		if counts(p) {
			demand += p.Share
		}
	}
	return max(1, demand)
}

// units is what some provers are worth when all of them are busy.
func units(provers []*prover) (total float64) {
	demand := make(map[*host]float64, len(provers))
	for _, p := range provers {
		demand[p.host] += p.Share
	}
	for _, p := range provers {
		total += 1 / max(1, demand[p.host])
	}
	return total
}

// serve counts service up to now. Call it before the host's attempts change.
func (h *host) serve(now time.Time) {
	if !now.After(h.since) {
		return
	}
	seconds := now.Sub(h.since).Seconds() / h.crowding(func(p *prover) bool { return len(p.attempts) > 0 })
	for _, p := range h.provers {
		for _, a := range p.attempts {
			// Any beyond its slots are late, or done for an earlier scheduler.
			a.service += seconds / float64(min(len(p.attempts), p.slots+1))
		}
	}
	h.since = now
}

// A load is the attempts that are thought to be using a prover or a host. One that
// is late is more likely stalled, and is left out.
type load struct {
	tasks  int
	memory int64
}

func loadOf(provers ...*prover) (l load) {
	for _, p := range provers {
		for _, a := range p.attempts {
			if !a.late {
				l.tasks, l.memory = l.tasks+1, l.memory+a.Memory
			}
		}
	}
	return l
}

// hasSlot reports whether a prover and its host can take another task, if given
// so many extra slots.
func (p *prover) hasSlot(extra int) bool {
	if len(p.attempts) >= 2*p.slots+extra || loadOf(p).tasks >= p.slots+extra {
		return false
	}
	return len(p.host.provers) == 1 || float64(loadOf(p.host.provers...).tasks) < float64(p.slots)/p.Share+float64(extra)
}

// memory is what a prover's tasks may use. It keeps its buffers for a while after
// a task, so those who share a host can't each count on all of the host's.
func (p *prover) memory() int64 {
	return min(p.Memory, p.HostMemory/int64(len(p.host.provers)+1)*2)
}

// hasMemory lets a task that is too large for any company run alone.
func (p *prover) hasMemory(need int64) bool {
	own, all := loadOf(p), loadOf(p.host.provers...)
	return (own.tasks == 0 || own.memory+need <= p.memory()) && (all.tasks == 0 || all.memory+need <= p.HostMemory)
}

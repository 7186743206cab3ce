package plan

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/credit"
)

const (
	// MaxLoads bounds the versions that a prover is asked to keep loaded, however small they are.
	MaxLoads = 1024
	// minLoads fit in any prover, or a large model could never be replaced by its next version.
	minLoads = 2
	// forgetAfter is how long a version that is not loaded is remembered with no work to do.
	forgetAfter = time.Minute
)

// A version is one model commitment's queue, and what is known of its cost.
type version struct {
	model  Digest
	layout *layout // nil until Describe
	times  Times
	queue  []*request // in no batch yet, oldest first
	trial  *trial
	// laggards are, for each kind of which a batch has one task, the last prover that
	// was slower than expected. Were it given every one, it could stretch
	// what is expected without end, by always answering just before it is late.
	laggards [kinds]*prover

	joined time.Time // when the scheduler last heard of a new request for it
	wanted time.Time // when a client last asked for it
	listed time.Time // when the provers were told to load it; zero if they aren't
	closed time.Time // when its last batch closed
	tried  time.Time // when its last trial ended
	// needs is the memory of this version and of those listed before it.
	needs int64

	// As of the last tick: the provers' worth at its disposal, and the forecast for
	// each class that they have the memory for.
	units     float64
	forecasts []forecast
}

func (m *Machine) version(model Digest) *version {
	for _, v := range m.versions {
		if v.model == model {
			return v
		}
	}
	v := &version{model: model}
	m.versions = append(m.versions, v)
	return v
}

// Describe makes a version known, with its tasks' times if they are on record.
func (m *Machine) Describe(now time.Time, model Digest, shape Shape, times Times) {
	m.now = now
	if v := m.version(model); v.layout == nil {
		v.layout, v.times, v.wanted = newLayout(shape), times, now
		m.chooseLoads()
		m.forecast(v)
	}
}

// Want says that a client has asked for a version, whether or not it got in.
func (m *Machine) Want(now time.Time, model Digest) {
	m.now = now
	m.version(model).wanted = now
}

func (m *Machine) hasWork(v *version) bool {
	return len(v.queue) > 0 || v.trial != nil || slices.ContainsFunc(m.batches, func(b *batch) bool { return b.version == v })
}

// holds reports whether a prover has the memory to keep a version loaded.
func (p *prover) holds(v *version) bool {
	return !v.listed.IsZero() && p.host != nil && v.needs <= p.versionMemory()
}

func (p *prover) versionMemory() int64 {
	return max(0, min(p.VersionMemory, p.HostMemory/int64(len(p.host.provers))))
}

// chooseLoads fills the provers' memory with the versions that have work, then with those that
// gateways may still be admitting requests for, and then with those that were last asked for.
func (m *Machine) chooseLoads() {
	ranks := map[*version]int{}
	for _, v := range m.versions {
		switch listed := !v.listed.IsZero(); {
		case m.hasWork(v) && listed:
			ranks[v] = -3
		case m.hasWork(v):
			ranks[v] = -2
		case listed && m.now.Sub(v.wanted) < credit.Lifetime:
			ranks[v] = -1
		}
	}
	slices.SortStableFunc(m.versions, func(a, b *version) int { return cmp.Or(ranks[a]-ranks[b], b.wanted.Compare(a.wanted)) })
	var room int64
	for _, p := range m.live {
		room = max(room, p.versionMemory())
	}
	var loads []*version
	for _, v := range m.versions {
		if v.layout == nil || len(loads) == MaxLoads || len(loads) >= minLoads && v.layout.Resident > room {
			v.listed = time.Time{}
			continue
		}
		room, loads = room-v.layout.Resident, append(loads, v)
		if v.listed.IsZero() {
			v.listed = m.now
		}
	}
	// A prover with less memory holds a prefix of the list, so the order must not keep changing.
	slices.SortFunc(loads, func(a, b *version) int {
		return cmp.Or(a.listed.Compare(b.listed), bytes.Compare(a.model[:], b.model[:]))
	})
	var total int64
	for i, v := range loads {
		total += v.layout.Resident
		if v.needs = 0; i >= minLoads {
			v.needs = total
		}
	}
	if !slices.Equal(loads, m.loads) {
		m.loads = loads
		for _, p := range m.live {
			m.wake(p)
		}
	}
	m.versions = slices.DeleteFunc(m.versions, func(v *version) bool {
		idle := ranks[v] == 0 && v.listed.IsZero() && m.now.Sub(v.wanted) > forgetAfter
		if idle {
			m.emit(Forget{v.model})
		}
		return idle
	})
}

package plan

import (
	"slices"
	"time"
)

const (
	// MaxLoads is how many versions a prover is asked to have ready at once.
	MaxLoads = 4
	// maxVersions bounds the versions that are remembered with no work to do.
	maxVersions = 32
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
	tried  time.Time // when its last trial ended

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

// urgency is the time since which a version's oldest work has waited, or zero if
// it has none.
func (m *Machine) urgency(v *version) time.Time {
	for _, b := range m.batches {
		if b.version == v {
			return b.oldest
		}
	}
	if len(v.queue) > 0 {
		return v.queue[0].Accepted
	}
	if v.trial != nil {
		return v.trial.started
	}
	return time.Time{}
}

// chooseLoads has the provers load the versions with the oldest work, and then
// those that were last asked for.
func (m *Machine) chooseLoads() {
	slices.SortStableFunc(m.versions, func(a, b *version) int {
		switch ua, ub := m.urgency(a), m.urgency(b); {
		case ua.IsZero() && ub.IsZero():
			return b.wanted.Compare(a.wanted)
		case ua.IsZero() || ub.IsZero():
			return ub.Compare(ua)
		default:
			return ua.Compare(ub)
		}
	})
	for n := len(m.versions); n > maxVersions && m.urgency(m.versions[n-1]).IsZero(); n-- {
		m.emit(Forget{m.versions[n-1].model})
		m.versions = m.versions[:n-1]
	}
	m.loads = nil
	news := false
	for _, v := range m.versions {
		if v.layout == nil || len(m.loads) == MaxLoads {
			v.listed = time.Time{}
			continue
		}
		m.loads = append(m.loads, v.model)
		if v.listed.IsZero() {
			v.listed, news = m.now, true
		}
	}
	if news {
		for _, p := range m.live {
			m.wake(p)
		}
	}
}

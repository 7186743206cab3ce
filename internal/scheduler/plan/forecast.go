package plan

import (
	"slices"
	"time"
)

const (
	// loadGrace is how long a prover counts towards capacity while it loads a model.
	loadGrace = time.Minute

	// Seconds allowed for passing a task's answer on to the next task, besides
	// verifying it, and for storing a batch's results.
	relayTime        = 0.05
	finishTime       = 0.3
	finishTimePerRow = 50e-6
)

// maxBatches bounds the batches in flight, and so the proofs held in memory. A batch
// spends much of its time on a few joins, so many provers need many batches.
func (m *Machine) maxBatches() int { return min(max(12, len(m.live)/3), 96) }

// A forecast is what one batch of a class would take, in seconds.
type forecast struct {
	*Class
	paces [kinds]pace
	// work is the time for which it would keep all the provers busy, and span the
	// time from its first task to its results.
	work, span float64
}

// forecast brings a version's forecasts up to date.
func (m *Machine) forecast(v *version) {
	v.units, v.forecasts = 0, v.forecasts[:0]
	if v.layout == nil {
		return
	}
	var able []*prover
	var memories []int64
	for _, p := range m.live {
		loading := m.now.Sub(v.listed) < loadGrace || m.now.Sub(p.joined) < loadGrace
		if _, broken := p.Broken[v.model]; !m.benched(p) && !broken && p.holds(v) && (loading || p.has(v.model)) {
			able, memories = append(able, p), append(memories, p.memory())
		}
	}
	v.units = units(able)
	slices.Sort(memories)
	for i := range v.layout.Classes {
		c := &v.layout.Classes[i]
		// If even the smallest class needs a prover to itself, those that need little more are no worse.
		if i > 0 && len(able) > 0 && !slices.ContainsFunc(able, func(p *prover) bool { return c.memory() <= p.Memory }) {
			break
		}
		if len(memories) > 0 && c.memory() > max(memories[len(memories)/2], v.layout.Classes[0].memory()*5/4) {
			break
		}
		v.forecasts = append(v.forecasts, m.forecastClass(v, c))
	}
}

// forecastClass takes the levels of the tree one after another. A level lasts as
// long as its longest task, or as its tasks take when spread over the provers,
// plus a ragged end. In truth levels overlap, so this errs on the safe side.
func (m *Machine) forecastClass(v *version, c *Class) forecast {
	f := forecast{Class: c}
	for kind := range kinds {
		f.paces[kind] = v.times.pace(kind, c.Rows)
	}
	l := v.layout
	levels := make([]struct{ work, longest float64 }, l.height[len(l.Nodes)-1]+2)
	add := func(level int, kind Kind, cost Cost) {
		levels[level].work += cost.CoreSeconds * f.paces[kind].service / max(1, v.units)
		levels[level].longest = max(levels[level].longest, cost.CoreSeconds*f.paces[kind].wall)
	}
	for _, chunk := range l.Chunks(c.Rows, c.Rows) {
		add(0, Run, c.runCost(chunk))
	}
	for i, node := range l.Nodes {
		add(l.height[i]+1, node.Kind, c.Nodes[i])
	}
	f.span = finishTime + finishTimePerRow*float64(c.Rows)
	for _, level := range levels {
		f.work += level.work
		f.span += max(level.longest, level.work+level.longest/2) + relayTime + m.hop
	}
	// A batch has so many slices and joins that one of them may well straggle. A
	// short wait for its copy comes out of the slack, and a long one is planned for.
	longest := 0.0
	for i, node := range l.Nodes {
		if node.Kind == Slice || node.Kind == Join {
			longest = max(longest, c.Nodes[i].CoreSeconds*f.paces[node.Kind].wall)
		}
	}
	f.span += min(max(0, lateFactor*longest-m.mark(lateMark-admitMark)), m.mark(0.1))
	f.work = max(f.work, f.span/float64(m.maxBatches()))
	return f
}

// cover is the forecast of the smallest class that holds so many requests, or
// else of the largest.
func (v *version) cover(requests int) *forecast {
	for i := range v.forecasts {
		if f := &v.forecasts[i]; f.Rows >= requests {
			return f
		}
	}
	return &v.forecasts[len(v.forecasts)-1]
}

// pace is that of a task's kind and class, as of the last tick.
func (t *task) pace() pace {
	if v := t.batch.version; len(v.forecasts) > 0 {
		return v.cover(t.batch.Rows).paces[t.kind]
	}
	return unmeasured
}

// backlog is how long the provers need for the batches in flight, in seconds.
func (m *Machine) backlog() (seconds float64) {
	for _, b := range m.batches {
		for _, t := range b.tasks {
			// What a prover has kept is as good as done, until it is late.
			if t.answer != nil || t.keeper != nil || len(t.attempts) > 0 && t.attempts[0].Resume && !t.attempts[0].late {
				continue
			}
			left := t.cost.CoreSeconds * t.pace().service
			if len(t.attempts) > 0 && !t.attempts[0].late {
				left = max(0, left-t.attempts[0].service)
			}
			seconds += left / max(1, b.version.units)
		}
	}
	return seconds
}

// otherQueues is how long they need for what is queued for other versions than v.
func (m *Machine) otherQueues(v *version) (seconds float64) {
	for _, other := range m.versions {
		if n := len(other.queue); other != v && n > 0 && len(other.forecasts) > 0 {
			f := other.cover(n)
			seconds += f.work * max(1, float64(n)/float64(f.Rows))
		}
	}
	return seconds
}

package plan

import (
	"maps"
	"math"

	"github.com/sliceproof/sliceproof/internal/scheduler/credit"
)

// However fast the provers are, the open requests must fit in a gateway's memory
// and in etcd.
const (
	maxOpen      = 400_000
	maxOpenBytes = 400 << 20
)

// Grant says how many more requests could be finished in time, for so many
// gateways to share. It leaves out the versions that have never been measured.
func (m *Machine) Grant(gateways int) credit.Grant {
	g := credit.Grant{Gateways: gateways, Rooms: map[Digest]credit.Room{}, Held: maps.Clone(m.held)}
	for _, v := range m.versions {
		if v.times.largest() > 0 {
			g.Rooms[v.model] = m.room(v)
		}
	}
	return g
}

// room treats the cluster as a pipe that carries batches of its steady class.
// Counting in fractions of a batch makes room appear evenly as work is done.
//
// It would be more generous to ask whether any class could finish one more
// request in time. But under overload the smallest class would always be the
// first to say yes, and the cluster would spend itself on fixed costs.
func (m *Machine) room(v *version) credit.Room {
	// The forecast is as of the last tick, and the last prover may have left since.
	if len(m.live) == 0 || v.units == 0 || v.times.largest() == 0 || m.misfit(v) != "" {
		return credit.Room{}
	}
	f := m.steadyClass(v)
	rate := float64(f.Rows) / f.work
	ahead := m.backlog() + m.otherQueues(v) + m.storeDelay()
	bound := float64(min(maxOpen, maxOpenBytes/max(1, v.layout.RowBytes)))
	by := func(mark float64) int {
		inTime := rate*(m.mark(mark)-ahead-f.span) - float64(len(v.queue))
		return int(math.Floor(min(inTime, bound*mark/reserveMark-float64(len(m.open)))))
	}
	free := by(reserveMark)
	room := credit.Room{Free: free, Reserve: free - by(admitMark), Rate: rate}
	// An idle cluster has no use for slack.
	if ahead == 0 && len(v.queue) == 0 && len(m.open) == 0 && f.span <= m.mark(1) {
		room.Free = max(room.Free, 1)
	}
	return room
}

// steadyClass is the class with the highest throughput of those that can follow
// one another for ever: a request may wait for one batch's work while its own
// batch fills, and then for that batch's span.
func (m *Machine) steadyClass(v *version) *forecast {
	best := &v.forecasts[0]
	// If none can, one that takes little longer than the smallest is still better.
	limit := max(m.aim(v), 1.15*(best.work+best.span))
	for i := range v.forecasts {
		f := &v.forecasts[i]
		if f.work+f.span <= limit && f.span < m.mark(admitMark) && float64(f.Rows)/f.work > (1+thrift)*float64(best.Rows)/best.work {
			best = f
		}
	}
	return best
}

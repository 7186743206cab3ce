package gateway

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// What a wait holds, its stack included, and what a submission of a thousand floats does.
const (
	waitBytes = 18 << 10
	callBytes = 72 << 10
)

// watchMemory fits the waits and the calls to the memory that all else leaves.
//
// Each of a gateway's bounds fits in its memory, but not all at once, and the scheduler's
// open requests come on top. With nearly all of its limit live, the collector would take half
// of the cores, calls would pile up, and the scheduler would lose its seat.
func (l *limits) watchMemory(ctx context.Context, read func() cluster.Memory) {
	var seen int64
	for cluster.Sleep(ctx, 250*time.Millisecond) {
		// Only a collection tells what the last change did.
		if m := read(); m.Collections > seen {
			seen = m.Collections
			l.fit(m.Limit/4*3 - m.Live)
		}
	}
}

// fit allows for so many bytes more than are held now, or fewer. Calls are short, and
// end by themselves. The least capacities still let every tenant submit, and share its waits.
func (l *limits) fit(room int64) {
	l.calls.adjust(room/callBytes, maxCalls/4, maxCalls)
	l.waits.adjust(room/waitBytes, maxWaits/8, maxWaits)
	for tenant, n := range l.waits.excess() {
		for ends := l.ending(tenant); n > 0; n-- {
			select {
			case ends <- struct{}{}:
			default:
				n = 0
			}
		}
	}
}

// ending is the channel on which a tenant's waits are told to end early, the oldest first.
func (l *limits) ending(tenant string) chan struct{} {
	ends, ok := l.ends.Load(tenant)
	if !ok {
		ends, _ = l.ends.LoadOrStore(tenant, make(chan struct{}))
	}
	return ends.(chan struct{})
}

// adjust scales the capacity as the holdings should be, to become so many more. It can't
// just be set to that: how much of it can be used depends on how many tenants use their reserves.
func (s *share) adjust(more int64, least, most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	capacity, used := float64(2*s.common), float64(max(s.total, 1))
	if more < 0 {
		capacity = min(capacity, 2*used) // what is beyond that holds nobody back
	}
	capacity *= (used + float64(more)) / used
	s.resize(int(min(max(capacity, float64(least)), float64(most))), s.callers)
}

// excess says what each tenant must give back for the holdings to fit. Reserves are spared.
func (s *share) excess() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	excess := map[string]int{}
	for tenant, held := range s.held {
		if over := held - s.reserve; over > 0 && s.borrowed > s.common {
			excess[tenant] = over - int(int64(over)*int64(s.common)/int64(s.borrowed))
		}
	}
	return excess
}

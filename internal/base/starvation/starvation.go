// Package starvation measures how much of its time a process waits for the processor.
//
// A node on a crowded host still answers every probe, so no failure detector replaces the node, though all its work is late.
// Only the node itself can tell that its timers fire late.
//
// It promises that a lasting lack of time counts within seconds, and that one pause never does. It imports nothing of the project.
package starvation

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	wakeEvery = 25 * time.Millisecond
	// A process is starved if it has been kept waiting for starvedAt of about the last starvedOver.
	starvedAt, starvedOver = 2.0 / 3, 2 * time.Second
	// It counts as starved for Lasts after that, so that a rival has time to notice.
	Lasts = 10 * time.Second
	// It gives way at most once in givesWayEvery, since the work itself may be too much for any node.
	givesWayEvery = 5 * time.Minute
)

// A Meter is for one process. The zero value is not starved. It is safe for concurrent use.
type Meter struct {
	mu      sync.Mutex
	waiting float64
	until   time.Time
	gaveWay time.Time
}

// Watch measures until ctx ends, and calls began whenever the process has just become starved.
// probe, unless it is nil, is called at each waking, and its time counts as waiting.
func (m *Meter) Watch(ctx context.Context, probe, began func()) {
	for last := time.Now(); ; {
		select {
		case <-time.After(wakeEvery):
		case <-ctx.Done():
			return
		}
		if probe != nil {
			probe()
		}
		now := time.Now()
		if m.wake(now, now.Sub(last)) {
			began()
		}
		last = now
	}
}

// wake takes the time since the last waking, and reports whether the process has just become starved. One long pause can't do that.
func (m *Meter) wake(now time.Time, gap time.Duration) (began bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	weight := 1 - math.Exp(-min(gap, time.Second).Seconds()/starvedOver.Seconds())
	if m.waiting += weight * (1 - wakeEvery.Seconds()/gap.Seconds() - m.waiting); m.waiting > starvedAt {
		began, m.until = now.After(m.until), now.Add(Lasts)
	}
	return began
}

// Prolong is for a lack of something other than processor time.
func (m *Meter) Prolong(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.until = now.Add(Lasts)
}

// Short reports whether the process is starved, even if it has lately given way.
func (m *Meter) Short(now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return now.Before(m.until)
}

// Starved reports whether the process is starved, and has not lately given way for that reason.
func (m *Meter) Starved(now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return now.Before(m.until) && now.Sub(m.gaveWay) > givesWayEvery
}

// GaveWay says that the process has just lost an office that only one node holds. A node with no such office never calls it.
func (m *Meter) GaveWay(now time.Time) {
	if m.Starved(now) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.gaveWay = now
	}
}

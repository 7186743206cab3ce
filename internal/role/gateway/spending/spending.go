// Package spending says what a gateway's processor time was spent on, for the tenants' bills.
//
// One tenant sends large jobs that are refused, and the next batch, which is another tenant's, would pay for parsing them. Go can't time a
// goroutine. So the process's time is shared among the calls by the bytes that they have moved, and each Kind of call has a total of its own.
//
// It promises that no total falls, and that together they never exceed the process's time. It imports nothing of the project.
package spending

import (
	"sync"
	"sync/atomic"
)

// callBytes stands for the work of a call that moves nothing.
const callBytes = 4 << 10

// A Kind says who pays for a call.
type Kind int

const (
	// Submitting is a tenant's call that was given work, and took it.
	Submitting Kind = iota
	// Serving is any other call of a tenant's that succeeded. Results pay for some of that in advance.
	Serving
	// Free is a refusal, or no tenant's call.
	Free
)

// A Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	// These count the bytes of the calls in progress, and of those that have ended since Share was last called.
	open  atomic.Int64
	ended [Free + 1]atomic.Int64

	mu sync.Mutex
	// heard is the process's time as of that call. Of that, held belongs to the calls in progress, and the totals to the others.
	heard, held float64
	totals      [Free + 1]float64
}

// A Tab is one call's. A nil Tab counts nothing.
type Tab struct {
	meter *Meter
	bytes atomic.Int64
}

// Open begins a call.
func (m *Meter) Open() *Tab { return &Tab{meter: m} }

// Moved counts bytes that the call has read or written.
func (t *Tab) Moved(bytes int) {
	if t != nil {
		t.bytes.Add(int64(bytes))
		t.meter.open.Add(int64(bytes))
	}
}

// Close ends the call.
func (t *Tab) Close(kind Kind) {
	bytes := t.bytes.Load()
	t.meter.ended[kind].Add(bytes + callBytes)
	t.meter.open.Add(-bytes)
}

// Share takes the core-seconds that the process has used, and returns two of the totals. Time with no calls at all counts as Submitting.
func (m *Meter) Share(process float64) (submitting, serving float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var ended [Free + 1]float64
	open := float64(m.open.Load())
	all := open
	for kind := range ended {
		ended[kind] = float64(m.ended[kind].Swap(0))
		all += ended[kind]
	}
	if all == 0 {
		ended[Submitting], all = 1, 1
	}
	each := (m.held + max(process-m.heard, 0)) / all
	m.heard, m.held = max(process, m.heard), each*open
	for kind, bytes := range ended {
		m.totals[kind] += each * bytes
	}
	return m.totals[Submitting], m.totals[Serving]
}

package plan

import "time"

// The machine remembers ten minutes of outcomes for the operator, in steps. Nothing
// that it decides depends on them.
const (
	latencyStep = 5 * time.Second
	latencySpan = 10 * time.Minute
)

// A LatencyView is how long the requests decided in one step had been open.
type LatencyView struct {
	Age      float64 `json:"age_seconds"` // of the step
	Requests int     `json:"requests"`
	Late     int     `json:"late"`
	Mean     float64 `json:"mean_seconds"`
	Slowest  float64 `json:"slowest_seconds"`
}

type latencies struct {
	LatencyView
	began time.Time
}

func (m *Machine) noteLatency(r *request) {
	if n := len(m.latencies); n == 0 || m.now.Sub(m.latencies[n-1].began) >= latencyStep {
		m.latencies = append(m.latencies[max(0, n-int(latencySpan/latencyStep)):], latencies{began: m.now})
	}
	step, took := &m.latencies[len(m.latencies)-1], m.age(r.Accepted)
	step.Requests++
	step.Mean += (took - step.Mean) / float64(step.Requests)
	step.Slowest = max(step.Slowest, took)
	if took > m.mark(1) {
		step.Late++
	}
}

func (m *Machine) recentLatencies() []LatencyView {
	views := []LatencyView{}
	for _, step := range m.latencies {
		if step.Age = m.age(step.began); step.Age <= latencySpan.Seconds() {
			views = append(views, step.LatencyView)
		}
	}
	return views
}

// oldest is the age of the oldest request that is being worked for.
func (m *Machine) oldest() float64 {
	for _, r := range m.arrivals {
		if !r.gone {
			return m.age(r.Accepted)
		}
	}
	return 0
}

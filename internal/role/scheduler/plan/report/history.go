package report

import "time"

const (
	historyStep   = 5 * time.Second
	historyLength = 10 * time.Minute
)

// A LatencyView is how long the requests decided in one step had been open.
type LatencyView struct {
	Age      float64 `json:"age_seconds"` // of the step
	Requests int     `json:"requests"`
	Late     int     `json:"late"`
	Mean     float64 `json:"mean_seconds"`
	Slowest  float64 `json:"slowest_seconds"`
}

// A history is ten minutes of outcomes, in steps, for the operator. No decision depends on it.
type history []period

type period struct {
	LatencyView
	began time.Time
}

func (h *history) add(now time.Time, took, deadline time.Duration) {
	if n := len(*h); n == 0 || now.Sub((*h)[n-1].began) >= historyStep {
		*h = append((*h)[max(0, n-int(historyLength/historyStep)):], period{began: now})
	}
	s := &(*h)[len(*h)-1]
	s.Requests++
	s.Mean += (took.Seconds() - s.Mean) / float64(s.Requests)
	s.Slowest = max(s.Slowest, took.Seconds())
	if took > deadline {
		s.Late++
	}
}

func (h history) recent(now time.Time) []LatencyView {
	views := []LatencyView{}
	for _, s := range h {
		if age := now.Sub(s.began); age <= historyLength {
			s.Age = age.Seconds()
			views = append(views, s.LatencyView)
		}
	}
	return views
}

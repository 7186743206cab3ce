package metrics

import (
	"sync"
	"time"
)

// The operator's page shows ten minutes, in steps of five seconds.
const (
	activityStep  = 5 * time.Second
	activitySteps = 120
)

// answers counts requests by what became of them, as the metrics name it.
type answers map[string]int

// An Activity is the recent submissions at one gateway, or at several.
type Activity struct {
	Load    [activitySteps]answers `json:"load"` // the newest step first
	Tenants map[string]answers     `json:"tenants"`
	// Partial says that some gateway's counts are missing, or begin within those ten minutes.
	Partial bool `json:"partial,omitempty"`
}

// NewActivity returns an empty Activity.
func NewActivity() *Activity {
	a := &Activity{Tenants: map[string]answers{}}
	for i := range a.Load {
		a.Load[i] = answers{}
	}
	return a
}

func (a *Activity) tenant(name string) answers {
	if a.Tenants[name] == nil {
		a.Tenants[name] = answers{}
	}
	return a.Tenants[name]
}

// Add adds another gateway's activity to a.
func (a *Activity) Add(other *Activity) {
	a.Partial = a.Partial || other.Partial
	for i, step := range other.Load {
		for answer, n := range step {
			a.Load[i][answer] += n
		}
	}
	for name, counts := range other.Tenants {
		for answer, n := range counts {
			a.tenant(name)[answer] += n
		}
	}
}

// A recorder keeps this gateway's own activity. The zero value is ready.
type recorder struct {
	began time.Time
	mu    sync.Mutex
	steps [activitySteps]struct {
		number int64 // since 1970
		counts map[tenantAnswer]int
	}
}

type tenantAnswer struct{ tenant, answer string }

func stepAt(t time.Time) int64 { return t.UnixNano() / int64(activityStep) }

func (r *recorder) record(now time.Time, tenant, answer string, requests int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	number := stepAt(now)
	step := &r.steps[number%activitySteps]
	if step.number != number {
		step.number, step.counts = number, map[tenantAnswer]int{}
	}
	step.counts[tenantAnswer{tenant, answer}] += requests
}

func (r *recorder) activity(now time.Time) *Activity {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := NewActivity()
	a.Partial = time.Since(r.began) < activitySteps*activityStep
	for _, step := range r.steps {
		if age := stepAt(now) - step.number; age >= 0 && age < activitySteps {
			for key, n := range step.counts {
				a.Load[age][key.answer] += n
				a.tenant(key.tenant)[key.answer] += n
			}
		}
	}
	return a
}

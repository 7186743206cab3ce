package plan

import (
	"math"
	"slices"
	"time"
)

// Times turn a version's predicted costs into seconds. They are measured by the
// scheduler's own clock, first in the trial and then on every task.
type Times []Timing

// A Timing sums the recent tasks of one kind and class, the older for less.
type Timing struct {
	Kind Kind `json:"kind"`
	Rows int  `json:"rows"`
	// Cost is what was predicted, in core-seconds.
	Cost float64 `json:"cost"`
	// Wall is the seconds from order to answer. Service is the same, but with each
	// moment divided among the tasks that shared it: see host.
	Wall    float64   `json:"wall"`
	Service float64   `json:"service"`
	At      time.Time `json:"at"`
}

// A pace is seconds for each predicted core-second.
// Both include a margin, which is 1 for a class no larger than one that has run.
type pace struct{ wall, service, margin float64 }

// unmeasured is the pace of a slow single core.
var unmeasured = pace{wall: 4, service: 2, margin: 1}

// Classes of up to fewRows are nearly all fixed cost, and so are near each other.
const fewRows = 512

// halfLife is how soon a measurement loses half its weight to a newer one.
const halfLife = 15 * time.Second

func fade(age time.Duration) float64 {
	return max(1.0/64, math.Exp2(-max(0, age.Seconds())/halfLife.Seconds()))
}

// pace averages over the classes, favouring the near and the recent. So a class
// that has never run borrows from its neighbours, and one that was slow once, and
// has been avoided since, is not thought slow for ever.
func (t Times) pace(kind Kind, rows int) pace {
	var latest time.Time
	for _, e := range t {
		if e.Kind == kind && e.At.After(latest) {
			latest = e.At
		}
	}
	var p pace
	total, beyond := 0.0, math.Inf(1)
	for _, e := range t {
		if e.Kind != kind || e.Cost <= 0 {
			continue
		}
		doublings := math.Log2(float64(rows+fewRows) / float64(e.Rows+fewRows))
		weight := math.Exp2(-2*math.Abs(doublings)) * fade(latest.Sub(e.At))
		p.wall += weight * e.Wall / e.Cost
		p.service += weight * e.Service / e.Cost
		total, beyond = total+weight, min(beyond, max(0, doublings))
	}
	if total == 0 {
		return unmeasured
	}
	// Larger tasks than any seen may fit the caches worse.
	margin := 1 + 0.1*min(beyond, 3)
	return pace{p.wall * margin / total, p.service * margin / total, margin}
}

// add records a task, of which a batch has so many.
func (t *Times) add(sample Timing, perBatch int) {
	for i := range *t {
		e := &(*t)[i]
		if e.Kind != sample.Kind || e.Rows != sample.Rows {
			continue
		}
		// A prover can't skew the record by dawdling, and a real slowdown still shows
		// within a few tasks.
		const outlier = 4
		sample.Wall = min(sample.Wall, outlier*sample.Cost*e.Wall/e.Cost+1)
		sample.Service = min(sample.Service, outlier*sample.Cost*e.Service/e.Cost+1)
		keep := (1 - 1/float64(perBatch+2)) * fade(sample.At.Sub(e.At))
		e.Cost, e.Wall, e.Service = keep*e.Cost+sample.Cost, keep*e.Wall+sample.Wall, keep*e.Service+sample.Service
		e.At = sample.At
		return
	}
	*t = append(*t, sample)
}

// largest is the largest class whose root has been proved, or 0.
func (t Times) largest() (rows int) {
	for _, e := range t {
		if e.Kind == Root {
			rows = max(rows, e.Rows)
		}
	}
	return rows
}

// Unlike reports whether two records would give capacities that differ much. It goes
// by the slices, which are many enough for their times to be steady.
func (t Times) Unlike(other Times) bool {
	return len(t) != len(other) || slices.ContainsFunc(t, func(e Timing) bool {
		return e.Kind == Slice && math.Abs(math.Log(t.pace(Slice, e.Rows).service/other.pace(Slice, e.Rows).service)) > 0.15
	})
}

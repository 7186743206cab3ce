//go:build linux

package drills

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/tool/load"
)

// A round trip is counted by what it adds to a step of a lone request when all regions are equally far apart. The distance is so
// great that the rest of a step's variation hardly shows. The open batch is left out, since the planner shortens that as the other steps grow.
func TestAnInLineCallMakesFiveRoundTripsAtMost(t *testing.T) {
	if !*stalls || *more != "" {
		t.Skip("it needs -stalls, and no -flags")
	}
	const distance = 200 * time.Millisecond
	wait := func(roundTrip time.Duration) *load.Account {
		return bench(t, "--in-line=1 --rate=2 --burst=1 --warm-up=12s --duration=30s --round-trips=%[1]v,%[1]v,%[1]v", roundTrip).Waits["in-line"]
	}
	near, far := wait(0), wait(distance)
	var all float64
	for i, step := range far.Steps {
		if trips := (step.Median - near.Steps[i].Median) / distance.Seconds(); step.Name != "batch" {
			all += trips
			t.Logf("%4.1f %s", trips, step.Name)
		}
	}
	if t.Logf("%4.1f in all", all); all > 5 {
		t.Error("that is more than five")
	}
}

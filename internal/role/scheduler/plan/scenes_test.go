package plan

import (
	"flag"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A scene plays some load under an autoscaler, and leaves the part that counts in the tally. The formula was fitted to none of them.
type scene struct {
	name string
	// cores is the most that may be paid for on average.
	cores float64
	// p99 is the most for live work. Bulk work delays it by up to a second, on any fleet and with or without a loss.
	p99  float64
	long bool
	play func(tb testing.TB, rule func(*Planner) int) *autoscaled
}

var allScenes = flag.Bool("all-scenes", false, "play the long scenes of autoscaling too")

const sceneTarget = 4 * time.Second

// settled has had the load for long enough that the first fleet no longer matters.
func settled(tb testing.TB, rule func(*Planner) int, rate float64, declared int) *autoscaled {
	a := newAutoscaled(tb, rule, 7, 9, 6, sceneTarget, declared)
	a.steady(3*time.Minute, rate)
	a.reset()
	return a
}

var scenes = []scene{
	{"a night", 36, 4, false, func(tb testing.TB, rule func(*Planner) int) *autoscaled {
		a := settled(tb, rule, 100, 0)
		a.steady(6*time.Minute, 100)
		return a
	}},
	{"a day", 42, 4, false, func(tb testing.TB, rule func(*Planner) int) *autoscaled {
		a := settled(tb, rule, 670, 0)
		a.steady(6*time.Minute, 670)
		return a
	}},
	{"a surge", 100, 4, true, func(tb testing.TB, rule func(*Planner) int) *autoscaled {
		a := settled(tb, rule, 670, 0)
		a.ramp(4*time.Minute, 670, 10_000)
		a.steady(2*time.Minute, 10_000)
		a.steady(3*time.Minute, 670)
		return a
	}},
	{"100 million bulk lines", 80, 4, true, func(tb testing.TB, rule func(*Planner) int) *autoscaled {
		a := settled(tb, rule, 670, 600)
		if admitted := len(a.submitBulk(1000, 6*time.Hour)); admitted < 1000 {
			tb.Errorf("only %d jobs of 1,000 were admitted", admitted)
		}
		a.steady(3*time.Minute, 670)
		return a
	}},
	{"a lost zone", 42, 4, false, func(tb testing.TB, rule func(*Planner) int) *autoscaled {
		a := settled(tb, rule, 670, 0)
		a.steady(time.Minute, 670)
		a.loseZone()
		a.steady(5*time.Minute, 670)
		return a
	}},
	{"a lost zone, with bulk work in the spare", 42, 4.5, true, func(tb testing.TB, rule func(*Planner) int) *autoscaled {
		a := settled(tb, rule, 670, 600)
		a.submitBulk(100, 24*time.Hour)
		a.steady(time.Minute, 670)
		a.loseZone()
		a.steady(2*time.Minute, 670)
		return a
	}},
}

func TestAnAutoscalerThatOnlyFollowsTheFigureKeepsThePromises(t *testing.T) {
	t.Parallel()
	for _, scene := range scenes {
		t.Run(scene.name, func(t *testing.T) {
			if scene.long && !*allScenes {
				t.Skip("make check-worlds runs this")
			}
			t.Parallel()
			a := scene.play(t, following)
			t.Log(a)
			if sum(a.refused) > 0 || a.failed > 0 || a.waitsOf(service.Standard).slowest > deadline.Seconds() {
				t.Error("work was refused, failed or late")
			}
			if a.live().p99 > scene.p99 {
				t.Error("the target was missed")
			}
			if a.paid > scene.cores*a.now.Sub(a.since).Seconds() {
				t.Errorf("it paid for over %v cores", scene.cores)
			}
		})
	}
}

// BenchmarkFollowWanted prints each scene under both rules. Run it with -benchtime 1x -v.
func BenchmarkFollowWanted(b *testing.B) {
	for _, scene := range scenes {
		b.Run(scene.name, func(b *testing.B) {
			for b.Loop() {
				b.Logf("\nby promises: %v\nby arrivals: %v", scene.play(b, following), scene.play(b, byArrivals))
			}
		})
	}
}

package prover

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
)

// begin starts a task that computes until leave is called, or the test ends.
func begin(t *testing.T, c *cores, lane service.Lane, attempt uint64, takes float64) (leave func()) {
	ctx, leave := context.WithCancel(service.WithLane(t.Context(), lane))
	go c.compute(ctx, attempt, takes, func(ctx context.Context) { <-ctx.Done() })
	synctest.Wait()
	return leave
}

// passes starts a task that draws one challenge, and then computes until ctx ends. It reports whether that challenge has been drawn.
func passes(ctx context.Context, c *cores, attempt uint64) func() bool {
	var passed atomic.Bool
	go c.compute(ctx, attempt, 1, func(ctx context.Context) {
		parallel.PauseOf(ctx)()
		passed.Store(true)
		<-ctx.Done()
	})
	synctest.Wait()
	return func() bool {
		synctest.Wait()
		return passed.Load()
	}
}

func TestTasksThatYieldPauseBesideOneThatDoesNot(t *testing.T) {
	for _, end := range []string{"it leaves", "they are due", "they are cancelled"} {
		synctest.Test(t, func(t *testing.T) {
			c := newCores(8)
			c.setYielding([]uint64{1, 2, 3})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			leave := begin(t, c, service.Ordinary, 4, 1)
			first, second, third := passes(ctx, c, 1), passes(ctx, c, 2), passes(ctx, c, 3)
			if !first() || second() || third() {
				t.Error("only the oldest should go on")
			}
			map[string]func(){"it leaves": leave, "they are due": func() { c.setYielding(nil) }, "they are cancelled": cancel}[end]()
			if !second() || !third() {
				t.Error("all should go on once", end)
			}
		})
	}
}

func TestWhoPausesATaskThatYields(t *testing.T) {
	large, narrow := duty.Takes(1<<30, false), duty.Takes(0, true)
	for name, c := range map[string]struct {
		cores  int
		lane   service.Lane
		beside []float64
		paused bool
	}{
		"a large live task on 8 cores":         {8, service.Ordinary, []float64{large}, true},
		"a large live task on 12 cores":        {12, service.Ordinary, []float64{large}, false},
		"one narrow task":                      {4, service.Ordinary, []float64{narrow}, false},
		"two narrow tasks":                     {4, service.Ordinary, []float64{narrow, narrow}, true},
		"an in-line task that takes all cores": {4, service.InLine, []float64{1}, false},
		"an in-line task on one core":          {1, service.InLine, []float64{narrow}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			cores := newCores(c.cores)
			cores.setYielding([]uint64{1})
			for i, takes := range c.beside {
				begin(t, cores, c.lane, 2+uint64(i), takes)
			}
			if passes(t.Context(), cores, 1)() == c.paused {
				t.Errorf("beside %s, it should be paused: %v", name, c.paused)
			}
		})
	}
}

func TestOtherWorkLosesHelpersAtOnce(t *testing.T) {
	large, narrow := duty.Takes(1<<30, false), duty.Takes(0, true)
	for _, c := range []struct {
		work    string
		beside  service.Lane
		takes   float64
		helpers int
	}{
		{"live", service.InLine, narrow, 5},
		{"yielding", service.InLine, narrow, 5},
		{"live", service.InLine, 1, 3},
		{"live", service.InLine, large, 0},
		{"live", service.Ordinary, large, 7},
		{"yielding", service.Ordinary, large, 0},
		{"background", service.InLine, narrow, 0},
		{"background", service.Ordinary, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			cores := newCores(8)
			if c.work == "yielding" {
				cores.setYielding([]uint64{1})
			}
			if c.work == "background" {
				go cores.inBackground(func() { <-t.Context().Done() })
			} else {
				begin(t, cores, service.Ordinary, 1, 1)
			}
			helpers := func() int {
				synctest.Wait()
				cores.mu.Lock()
				defer cores.mu.Unlock()
				return cores.entered[0].helpers
			}
			alone := helpers()
			leave := begin(t, cores, c.beside, 2, c.takes)
			beside := helpers()
			if leave(); alone != 7 || beside != c.helpers || helpers() != 7 {
				t.Errorf("%+v: it had %d helpers, then %d, and then %d", c, alone, beside, helpers())
			}
		})
	}
}

func TestATaskThatYieldsWorksUnderAPatientLimit(t *testing.T) {
	c := newCores(8)
	c.setYielding([]uint64{1})
	for attempt, patient := range map[uint64]bool{1: true, 2: false} {
		c.compute(t.Context(), attempt, 1, func(context.Context) {
			if parallel.Patient() != patient {
				t.Errorf("attempt %d should be patient: %v", attempt, patient)
			}
		})
	}
}

func TestInLineTasksNeverPauseATaskThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCores(1)
		if begin(t, c, service.InLine, 2, 2); !passes(t.Context(), c, 1)() {
			t.Error("it was paused")
		}
	})
}

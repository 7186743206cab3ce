package prover

import (
	"context"
	"runtime"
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
		"a large live task on 8 cores":  {8, service.Ordinary, []float64{large}, true},
		"a large live task on 12 cores": {12, service.Ordinary, []float64{large}, false},
		"one narrow task":               {4, service.Ordinary, []float64{narrow}, false},
		"two narrow tasks":              {4, service.Ordinary, []float64{narrow, narrow}, true},
		"any in-line tasks":             {4, service.InLine, []float64{large, large}, false},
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

// A longLoop counts the threads that work on it.
type longLoop struct {
	running atomic.Int32
	ends    chan struct{} // each value ends one call of the body
}

func (l *longLoop) run() {
	parallel.For(1000, func(int) {
		l.running.Add(1)
		defer l.running.Add(-1)
		<-l.ends
	})
}

// threads is how many there are once each has ended the call that it is making.
func (l *longLoop) threads() int32 {
	synctest.Wait()
	for range l.running.Load() {
		l.ends <- struct{}{}
		synctest.Wait()
	}
	return l.running.Load()
}

func TestOtherWorkGivesWayWithinItsLoops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	large, narrow := duty.Takes(1<<30, false), duty.Takes(0, true)
	type task struct {
		lane  service.Lane
		takes float64
	}
	for _, c := range []struct {
		work    string
		beside  task
		threads int32
	}{
		{"live", task{service.InLine, narrow}, 6},
		{"yielding", task{service.InLine, narrow}, 6},
		{"live", task{service.InLine, 1}, 4},
		{"live", task{service.InLine, large}, 1},
		{"yielding", task{service.Ordinary, large}, 1},
		{"background", task{service.InLine, narrow}, 1},
		{"background", task{service.Ordinary, 1}, 1},
		{"in line", task{service.InLine, large}, 8},
	} {
		synctest.Test(t, func(t *testing.T) {
			cores, loop, ctx := newCores(8), &longLoop{ends: make(chan struct{})}, t.Context()
			defer close(loop.ends)
			if c.work == "yielding" {
				cores.setYielding([]uint64{1})
			} else if c.work == "in line" {
				ctx = service.WithLane(ctx, service.InLine)
			}
			if c.work == "background" {
				go cores.inBackground(loop.run)
			} else {
				go cores.compute(ctx, 1, 1, func(context.Context) { loop.run() })
			}
			alone := loop.threads()
			leave := begin(t, cores, c.beside.lane, 2, c.beside.takes)
			beside := loop.threads()
			if leave(); alone != 8 || beside != c.threads || loop.threads() != 8 {
				t.Errorf("%+v: it had %d threads, then %d, and then %d", c, alone, beside, loop.threads())
			}
		})
	}
}

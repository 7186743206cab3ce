package proof

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// localMemory is how much the jobs of one process may need at once. They leave half of a GOMEMLIMIT to the model and the collector.
func localMemory() int64 { return min(8<<30, debug.SetMemoryLimit(-1)/2) }

// A job is a step of compiling a model, or of proving a batch, on one machine.
type job struct {
	after  []int // the jobs that must finish first
	memory int64
	run    func(context.Context) error
}

// runJobs runs jobs side by side, as far as cores and memory go.
func runJobs(ctx context.Context, jobs []job, progress func(done, total int)) error {
	group, ctx := errgroup.WithContext(ctx)
	all := localMemory()
	room, share := semaphore.NewWeighted(all), all/int64(runtime.GOMAXPROCS(0))
	finished := make([]chan struct{}, len(jobs))
	for i := range jobs {
		finished[i] = make(chan struct{})
	}
	var mu sync.Mutex
	done := 0
	for i, j := range jobs {
		group.Go(func() (err error) {
			defer model.CatchDisk(&err)
			for _, other := range j.after {
				select {
				case <-finished[other]:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			weight := min(max(j.memory, share), all)
			if err := room.Acquire(ctx, weight); err != nil {
				return err
			}
			defer room.Release(weight)
			parallel.PauseOf(ctx)()
			if err := j.run(ctx); err != nil {
				return err
			}
			close(finished[i])
			mu.Lock()
			defer mu.Unlock()
			if done++; progress != nil {
				progress(done, len(jobs))
			}
			return nil
		})
	}
	return group.Wait()
}

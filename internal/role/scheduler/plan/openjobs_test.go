package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// BenchmarkOpenJobs is the planner's time for one more job, and for one tick, while 10,000 small bulk jobs are open.
func BenchmarkOpenJobs(b *testing.B) {
	open := func(b *testing.B) *sim {
		s := newSim(b, large, 1, separate(4, 2))
		s.run(10, 10*time.Second)
		for i := range 10_000 {
			if s.submitJob(i%500, s.models[0], service.Bulk, 40, 240*time.Hour) == nil {
				b.Fatal("refused job", i)
			}
		}
		return s
	}
	b.Run("job", func(b *testing.B) {
		for s := open(b); b.Loop(); {
			s.submitJob(1, s.models[0], service.Bulk, 1, 240*time.Hour)
		}
	})
	b.Run("tick", func(b *testing.B) {
		for s := open(b); b.Loop(); {
			s.now = s.now.Add(TickEvery)
			s.planner.Tick(s.now)
		}
	})
}

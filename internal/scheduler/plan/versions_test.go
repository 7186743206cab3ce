package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/catalog"
)

// BenchmarkTwoHundredVersions times the planner in one refresh's worth of an exchange's traffic, on 48 provers.
func BenchmarkTwoHundredVersions(b *testing.B) {
	s := newCluster(b, 1, prompt, separate(48, 4))
	s.commitTime = time.Millisecond
	for i := range 200 {
		m := inCuts(byte(i), 0.5, 0.0002, 2)
		m.Resident = 1 << 20
		s.mustPublish(m)
	}
	s.reset()
	for b.Loop() {
		for range 500 {
			s.submit(0, s.models[199-s.rand.IntN(12)])
		}
		s.run(0, catalog.RefreshEvery)
	}
	b.ReportMetric(s.thinking.Seconds()*1000/float64(b.N), "planner-ms/op")
}

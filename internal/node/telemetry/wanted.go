package telemetry

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// NodesWanted registers the signal for scaling.
func NodesWanted(r prometheus.Registerer) *prometheus.GaugeVec {
	return promauto.With(r).NewGaugeVec(prometheus.GaugeOpts{
		Name: "sliceproof_nodes_wanted", Help: "Its sum over the nodes, rounded up, is how many of a role the traffic needs.",
	}, []string{"role"})
}

// WantByLoad asks for so many nodes of a role that this one's work would keep half of their cores busy, until ctx ends.
// It is not for provers, whose batches shrink to use any time that is spare.
func WantByLoad(ctx context.Context, r prometheus.Registerer, role cluster.Role) {
	const period = 15 * time.Second
	wanted := NodesWanted(r).WithLabelValues(string(role))
	for before := CoreSeconds(); process.Sleep(ctx, period); {
		now := CoreSeconds()
		wanted.Set(2 * (now - before) / period.Seconds() / float64(runtime.GOMAXPROCS(0)))
		before = now
	}
}

// CoreSeconds is the processor time that this process has used. It is 0 on a system without /proc.
func CoreSeconds() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return stat.CPUTime()
}

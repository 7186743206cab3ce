package telemetry

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// NewRegistry returns a registry with the metrics that every node has.
func NewRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "sliceproof_node_sent_bytes_total", Help: "Bytes of messages sent to other nodes.",
		}, func() float64 { return float64(rpc.BytesSent.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "sliceproof_node_received_bytes_total", Help: "Bytes of messages received from other nodes, apart from Raft's.",
		}, func() float64 { return float64(rpc.BytesReceived.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "sliceproof_node_peak_resident_bytes", Help: "The most memory that the process has held, on Linux.",
		}, peakResident),
	)
	return r
}

func peakResident() float64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus()
	return float64(status.VmHWM)
}

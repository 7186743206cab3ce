package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// NewRegistry returns a registry with the metrics that every node has.
func NewRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "sliceproof_node_sent_bytes_total", Help: "Bytes of messages sent to other nodes.",
		}, func() float64 { return float64(BytesSent.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "sliceproof_node_received_bytes_total", Help: "Bytes of messages received from other nodes, apart from Raft's.",
		}, func() float64 { return float64(BytesReceived.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "sliceproof_node_peak_resident_bytes", Help: "The most memory that the process has held, on Linux.",
		}, peakResident),
	)
	return r
}

func peakResident() float64 {
	status, _ := os.ReadFile("/proc/self/status")
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	fmt.Sscan(line, &kib)
	return kib * 1024
}

// ServeMetrics serves /metrics in plain HTTP until ctx ends. With no address it
// returns at once.
func ServeMetrics(ctx context.Context, addr string, metrics prometheus.Gatherer) error {
	if addr == "" {
		return nil
	}
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return serveMetrics(ctx, l, metrics)
}

func serveMetrics(ctx context.Context, l net.Listener, metrics prometheus.Gatherer) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 8 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(limitStrangers(l, maxMetricsConns)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

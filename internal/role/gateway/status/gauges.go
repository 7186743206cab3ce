package status

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/latest"
)

var (
	serving       = prometheus.NewDesc("sliceproof_gateway_serving", "1 if this gateway may answer, and 0 if it refuses every call, as with no lease.", nil, nil)
	nodesUp       = prometheus.NewDesc("sliceproof_nodes_up", "The nodes that are up, as this gateway sees them.", []string{"role", "zone"}, nil)
	zoneRedundant = prometheus.NewDesc("sliceproof_zone_redundant", "1 if the cluster would be ready without any one zone.", nil, nil)
	lastBackup    = prometheus.NewDesc("sliceproof_backup_timestamp_seconds", "When the last backup was taken, or 0.", nil, nil)
	backupLag     = prometheus.NewDesc("sliceproof_backup_lag_seconds", "How far `backup --follow` is behind, or 0 if it has never run.", nil, nil)
)

// gauges export a recent status. Anybody may scrape them, so a scrape waits for nothing, and seldom begins a reading.
type gauges struct {
	status    *latest.Value[api.Status]
	mayAnswer func() bool
}

// Gauges returns the metrics of the whole cluster.
func (h *Handler) Gauges() prometheus.Collector {
	return gauges{latest.New(time.Second, h.statusWithModels), h.MayAnswer}
}

func (gauges) Describe(descriptions chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{serving, nodesUp, zoneRedundant, lastBackup, backupLag} {
		descriptions <- d
	}
}

func (g gauges) Collect(metrics chan<- prometheus.Metric) {
	one := map[bool]float64{true: 1}
	metrics <- prometheus.MustNewConstMetric(serving, prometheus.GaugeValue, one[g.mayAnswer()])
	g.status.RenewAfter(10 * time.Second)
	s := g.status.Cached()
	if s.Gateway == "" {
		return
	}
	up := map[[2]string]float64{}
	for _, n := range s.Nodes {
		up[[2]string{n.Role, n.Zone}] += one[n.Up]
	}
	for labels, count := range up {
		metrics <- prometheus.MustNewConstMetric(nodesUp, prometheus.GaugeValue, count, labels[:]...)
	}
	metrics <- prometheus.MustNewConstMetric(zoneRedundant, prometheus.GaugeValue, one[s.ZoneRedundant])
	metrics <- prometheus.MustNewConstMetric(lastBackup, prometheus.GaugeValue, float64(max(0, s.LastBackup.Unix())))
	var lag float64
	if !s.FollowedUntil.IsZero() {
		lag = max(0, time.Since(s.FollowedUntil).Seconds())
	}
	metrics <- prometheus.MustNewConstMetric(backupLag, prometheus.GaugeValue, lag)
}

package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	metrics "github.com/prometheus/common/model"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
)

// Costs are what the nodes spent during a run.
type Costs struct {
	CoreSecondsPerResult float64     `json:"core_seconds_per_result"` // over all roles
	CoreSeconds          float64     `json:"core_seconds"`
	BytesBetweenNodes    float64     `json:"bytes_between_nodes"`
	ArchiveBytes         float64     `json:"archive_bytes"` // in each copy
	PaddingRows          float64     `json:"padding_rows"`
	Roles                []RoleCosts `json:"roles"`
	GeneratorCoreSeconds float64     `json:"generator_core_seconds"`
	// Unmeasured names the nodes whose metrics could not be read twice.
	Unmeasured []string `json:"unmeasured,omitempty"`
}

// RoleCosts are the sums over one role's nodes.
type RoleCosts struct {
	Role        cluster.Role `json:"role"`
	Nodes       int          `json:"nodes"`
	CoreSeconds float64      `json:"core_seconds"`
	BytesSent   float64      `json:"bytes_sent"`
	// PeakMemory is the most that any one node has had resident since it started.
	PeakMemory int64 `json:"peak_memory_bytes"`
}

// A Meter adds up what a cluster's nodes spend. It reads their own metrics, so it
// works wherever they run, and it follows them through restarts. It misses what
// a node spent between the last Sample and its death.
type Meter struct {
	layout    *deploy.Layout
	http      *http.Client
	generator float64

	mu    sync.Mutex
	nodes []meteredNode
}

type meteredNode struct {
	readings int
	last     usage
	spent    usage
}

type usage struct{ started, cpu, sent, peak, archived, padding float64 }

// NewMeter starts counting.
func NewMeter(ctx context.Context, layout *deploy.Layout, roots *x509.CertPool) *Meter {
	m := &Meter{
		layout: layout, nodes: make([]meteredNode, len(layout.Nodes)),
		http: &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
	}
	m.Sample(ctx)
	m.generator = ownCoreSeconds()
	return m
}

// Run samples now and then until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for process.Sleep(ctx, 5*time.Second) {
		m.Sample(ctx)
	}
}

// Sample reads every node that answers.
func (m *Meter) Sample(ctx context.Context) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var wg sync.WaitGroup
	for i, node := range m.layout.Nodes {
		wg.Go(func() {
			if now, ok := m.read(ctx, node); ok {
				m.nodes[i].add(now)
			}
		})
	}
	wg.Wait()
}

func (n *meteredNode) add(now usage) {
	// The start time is derived from the machine's uptime, and wobbles a little.
	if now.started > n.last.started+2 || now.cpu < n.last.cpu {
		n.last = usage{}
	}
	if n.readings++; n.readings > 1 {
		n.spent.cpu += now.cpu - n.last.cpu
		n.spent.sent += now.sent - n.last.sent
		n.spent.archived += now.archived - n.last.archived
		n.spent.padding += now.padding - n.last.padding
	}
	n.last, n.spent.peak = now, max(n.spent.peak, now.peak)
}

func (m *Meter) read(ctx context.Context, node deploy.Node) (u usage, ok bool) {
	values, err := m.scrape(ctx, node)
	u = usage{
		started: values["process_start_time_seconds"], cpu: values["process_cpu_seconds_total"],
		sent: values["sliceproof_node_sent_bytes_total"], peak: values["sliceproof_node_peak_resident_bytes"],
		archived: values["sliceproof_scheduler_archived_bytes_total"], padding: values[`sliceproof_scheduler_rows_total{content="padding"}`],
	}
	return u, err == nil && u.started > 0
}

// scrape returns a node's metrics, by their names with their labels.
func (m *Meter) scrape(ctx context.Context, node deploy.Node) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Metrics, nil)
	if err != nil {
		return nil, err
	}
	if node.Role == cluster.Gateway {
		request.Header.Set("Authorization", "Bearer "+m.layout.AdminToken)
	}
	response, err := m.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(metrics.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	samples, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, slices.Collect(maps.Values(families))...)
	values := map[string]float64{}
	for _, s := range samples {
		values[s.Metric.String()] = float64(s.Value)
	}
	return values, err
}

// Costs samples once more, and divides what has been spent among the results.
func (m *Meter) Costs(ctx context.Context, results int) *Costs {
	m.Sample(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &Costs{GeneratorCoreSeconds: ownCoreSeconds() - m.generator}
	for _, role := range []cluster.Role{cluster.Store, cluster.Gateway, cluster.Scheduler, cluster.Sealer, cluster.Prover} {
		sum := RoleCosts{Role: role}
		for i, node := range m.layout.Nodes {
			if node.Role != role {
				continue
			}
			n := m.nodes[i]
			if n.readings < 2 {
				c.Unmeasured = append(c.Unmeasured, node.Name)
			}
			c.ArchiveBytes += n.spent.archived
			c.PaddingRows += n.spent.padding
			sum.Nodes++
			sum.CoreSeconds += n.spent.cpu
			sum.BytesSent += n.spent.sent
			sum.PeakMemory = max(sum.PeakMemory, int64(n.spent.peak))
		}
		c.Roles = append(c.Roles, sum)
		c.CoreSeconds += sum.CoreSeconds
		c.BytesBetweenNodes += sum.BytesSent
	}
	c.CoreSecondsPerResult = c.CoreSeconds / float64(max(results, 1))
	return c
}

// ownCoreSeconds reads this process as the nodes read themselves.
func ownCoreSeconds() float64 {
	families, _ := telemetry.NewRegistry().Gather()
	for _, f := range families {
		if f.GetName() == "process_cpu_seconds_total" {
			return f.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}

package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	metrics "github.com/prometheus/common/model"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
)

// samplePeriod bounds the work that is missed when a node dies unannounced.
const samplePeriod = 2 * time.Second

// A Meter adds up what a cluster's nodes spend. It reads their own metrics, so it works wherever they run. It follows
// nodes through restarts, takes in those that are added to the cluster's folder, and has the replicas' costs from the schedulers.
type Meter struct {
	// Crossed, if not nil, counts the bytes that have passed between regions. Call Reset after setting it.
	Crossed       func() int64
	crossedBefore int64
	// Bought, if not nil, counts the core-seconds of the provers that have been paid for. Otherwise the meter goes by the cores that
	// the scheduler has heard of, and with Autoscaled by those that it wants too. Call Reset after setting either.
	Bought     func() float64
	Autoscaled bool

	layout    *deploy.Layout
	http      *http.Client
	generator float64
	began     time.Time

	mu    sync.Mutex
	nodes []*watchedNode
	// mostReplicas is the most provers that a scheduler has had beyond those in the folder.
	mostReplicas int
	// paid has an instalment for each sample, and proverCores is the provers' cores at the last.
	paid        []instalment
	proverCores float64
}

type watchedNode struct {
	deploy.Node
	// own follows the node's process, and replicas what replicas have reported to that process.
	own, replicas meteredNode
	// As the elected scheduler the node has so many provers, with proverCores in all, and asks for wanted.
	provers, wanted int
	proverCores     float64
	// leads says that the node is the stores' leader.
	leads bool
	// silent says that the last attempt to read the node failed.
	silent bool
	// stopExpected says that the node was read just before it was stopped. lostWork says that it has restarted without that.
	stopExpected, lostWork bool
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
		layout: layout,
		http:   &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
	}
	m.Reset(ctx)
	return m
}

// Reset starts counting again. No other method may be running.
func (m *Meter) Reset(ctx context.Context) {
	m.began, m.nodes, m.mostReplicas, m.paid = time.Now(), nil, 0, nil
	m.watch(m.layout.Nodes)
	m.Sample(ctx)
	if m.generator = ownCoreSeconds(); m.Crossed != nil {
		m.crossedBefore = m.Crossed()
	}
}

// StoresLeader names the store that led the others when they were last read, if any did.
func (m *Meter) StoresLeader() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.IndexFunc(m.nodes, func(n *watchedNode) bool { return n.leads && !n.silent }); i >= 0 {
		return m.nodes[i].Name
	}
	return ""
}

func (m *Meter) watch(nodes []deploy.Node) {
	for _, node := range nodes {
		if i := slices.IndexFunc(m.nodes, func(n *watchedNode) bool { return n.Name == node.Name }); i >= 0 {
			m.nodes[i].Node = node
		} else {
			m.nodes = append(m.nodes, &watchedNode{Node: node})
		}
	}
}

// Run samples now and then until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for process.Sleep(ctx, samplePeriod) {
		m.Sample(ctx)
	}
}

// Sample reads every node that answers.
func (m *Meter) Sample(ctx context.Context) {
	m.mu.Lock()
	if now, err := deploy.Load(m.layout.Dir); err == nil {
		m.watch(now.Nodes)
	}
	nodes := slices.Clone(m.nodes)
	m.mu.Unlock()
	m.sample(ctx, nodes)

	m.mu.Lock()
	defer m.mu.Unlock()
	listed, working := 0, 0
	for _, n := range m.nodes {
		if working = max(working, n.provers); n.Role == cluster.Prover {
			listed++
		}
	}
	m.mostReplicas = max(m.mostReplicas, working-listed)
	m.addInstalment()
}

const wantedSeries = "sliceproof_scheduler_provers_wanted"

// Wanted reads the elected scheduler's figure for an autoscaler, or returns 0. It may be called at any time.
func (m *Meter) Wanted(ctx context.Context) (provers int) {
	for _, node := range m.layout.Nodes {
		if node.Role == cluster.Scheduler {
			values, _ := m.scrape(ctx, node)
			provers = max(provers, int(values[wantedSeries]))
		}
	}
	return provers
}

// Useful reports whether a prover is ready, and has done a task. It may be called at any time.
func (m *Meter) Useful(ctx context.Context, prover deploy.Node) bool {
	response, err := m.http.Get(strings.TrimSuffix(prover.Metrics, "metrics") + "readyz")
	if err != nil {
		return false
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return false
	}
	values, _ := m.scrape(ctx, prover)
	return slices.ContainsFunc(slices.Collect(maps.Keys(values)), func(series string) bool {
		return strings.HasPrefix(series, "sliceproof_prover_tasks_total") && strings.Contains(series, `outcome="done"`)
	})
}

// ExpectStop reads some nodes that are about to be stopped or frozen, since a node's counters die with it.
func (m *Meter) ExpectStop(ctx context.Context, names ...string) {
	m.mu.Lock()
	nodes := slices.DeleteFunc(slices.Clone(m.nodes), func(n *watchedNode) bool { return !slices.Contains(names, n.Name) })
	for _, n := range nodes {
		n.stopExpected = true
	}
	m.mu.Unlock()
	m.sample(ctx, nodes)
}

// sample holds no lock while it waits, so that a silent node delays no other caller.
func (m *Meter) sample(ctx context.Context, nodes []*watchedNode) {
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(func() {
			m.mu.Lock()
			node, readings := n.Node, n.own.readings
			m.mu.Unlock()
			values, err := m.scrape(ctx, node)
			m.mu.Lock()
			defer m.mu.Unlock()
			// If another reading has come in meanwhile, this one may be the older, and would look like a restart.
			if ctx.Err() == nil && n.own.readings == readings {
				n.take(values, err, m.began)
			}
		})
	}
	wg.Wait()
}

func (n *watchedNode) take(values map[string]float64, err error, began time.Time) {
	own := usageOf(values)
	if n.silent = err != nil || own.started == 0; n.silent {
		return
	}
	if n.own.readings == 0 && own.started > float64(began.Unix()) { // so all that it has spent belongs to the run
		n.own.add(usage{started: own.started})
		n.replicas.add(usage{started: own.started})
	}
	if n.own.readings > 0 && n.own.restarted(own) {
		n.lostWork, n.stopExpected = n.lostWork || !n.stopExpected, false
		n.replicas.last = usage{}
	}
	n.own.add(own)
	n.replicas.add(usage{started: own.started, cpu: values["sliceproof_scheduler_replica_cpu_seconds_total"], sent: values["sliceproof_scheduler_replica_sent_bytes_total"]})
	n.leads = values["sliceproof_store_is_leader"] == 1
	n.provers = int(values[`sliceproof_scheduler_state{of="provers"}`])
	n.wanted, n.proverCores = int(values[wantedSeries]), values[`sliceproof_scheduler_state{of="prover_cores"}`]
}

func usageOf(values map[string]float64) usage {
	return usage{
		started: values["process_start_time_seconds"], cpu: values["process_cpu_seconds_total"],
		sent: values["sliceproof_node_sent_bytes_total"], peak: values["sliceproof_node_peak_resident_bytes"],
		archived: values["sliceproof_scheduler_archived_bytes_total"], padding: values[`sliceproof_scheduler_rows_total{content="padding"}`],
	}
}

// restarted allows for the start time's wobble, since that time is derived from the machine's uptime.
func (n *meteredNode) restarted(now usage) bool {
	return now.started > n.last.started+2 || now.cpu < n.last.cpu
}

func (n *meteredNode) add(now usage) {
	if n.restarted(now) {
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

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/prover"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
	"github.com/sliceproof/sliceproof/internal/tool/rig/wan"
)

func init() {
	commands = append(commands, &struct {
		Bench benchCmd `cmd:"" group:"measuring" help:"Start a cluster on this machine, load it, and report the cost of a verified result."`
	}{})
}

type benchCmd struct {
	Model  string `default:"demo" help:"\"demo\", \"large\" (60M parameters), \"notes\" (MiniLM-L6's shape) or an ONNX file."`
	Slices int    `default:"64" help:"How many slices its finest cut has, at most."`
	// Exact fixes the cut, so that runs can be compared and fewer keys are made. The time that this saves was not measured. It is off
	// because coarser cuts are cheaper: a result of the 60M model took 11.2 core-ms with them, and 15.7 with 64 slices alone. Turn it
	// on to measure one cut. See journal/measurements.md.
	Exact bool `help:"Only that cut, and no coarser ones."`
	trafficFlags

	Stores        int           `placeholder:"N" help:"Storage nodes. Default: 3, or 6 with --round-trips and no --program."`
	Gateways      int           `default:"2" help:"Gateways."`
	Schedulers    int           `placeholder:"N" help:"Schedulers. Default: as many as gateways."`
	Sealers       int           `placeholder:"N" help:"Sealers. Default: as many as gateways."`
	Provers       int           `default:"8" help:"Provers."`
	ProverCores   int           `placeholder:"N" help:"Each prover's cores. By default they share the machine's equally."`
	Tenants       int           `default:"40" help:"Tenants."`
	Zones         []string      `placeholder:"A,B,C" help:"The zones to which each role's nodes are dealt."`
	Deadline      time.Duration `default:"90s" help:"The cluster's deadline."`
	TargetLatency time.Duration `default:"5s" help:"The cluster's target latency or, with --in-line, that of those names."`
	ClusterTarget time.Duration `default:"5s" help:"With --in-line: the cluster's target latency."`
	Program       string        `type:"existingfile" placeholder:"PATH" help:"Run the nodes of this other build, such as an earlier release, under the same load."`
	regionFlags

	// Faults shows what the network does beside provers that stall or cheat, and gains nothing in service. It is off because such a
	// prover wastes time, and is banned. Turn it on for drills and benchmarks. See journal/untrusted-provers.md.
	Faults string `placeholder:"LIST" help:"Every prover's --faults, such as stall=0.005,hold=120s."`
	drillFlags
	Dir string `placeholder:"D" help:"Keep the cluster's files and logs in this folder. If an earlier run did, its cluster and models are used again."`
	// Profile shows where the processor's time goes. It is off because it leaves files and takes some time itself, which was not
	// measured. Turn it on to look for a cost, as journal/earlier-performance.md did.
	Profile bool `help:"Leave a CPU profile of each node in its folder under --dir."`
}

const benchModel = "bench"

func (c *benchCmd) Run(ctx context.Context, con *console) (err error) {
	if err := c.sizeFleet(); err != nil {
		return usageError(err)
	}
	traffic, err := c.traffic()
	if err != nil {
		return err
	}
	plan, err := c.plan()
	if err != nil {
		return usageError(err)
	}
	if len(c.RoundTrips) > 0 && !wan.Inside() {
		code, err := wan.Reenter(ctx, con.stdout, con.stderr)
		if err != nil {
			return fmt.Errorf("--round-trips: %w", err)
		}
		os.Exit(code) // the other process has written the result, or the error
	}
	listings, err := c.listings()
	if err != nil {
		return err
	}

	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "sliceproof-bench-"); err != nil {
			return err
		}
		interrupted := ctx.Err
		defer func() {
			if err == nil || interrupted() != nil {
				os.RemoveAll(c.Dir)
			} else {
				con.note("the nodes' logs are in %s", c.Dir)
			}
		}()
	}
	if err := c.layOut(ctx, plan); err != nil {
		return err
	}
	o, err := clusterDir{c.Dir}.operator()
	if err != nil {
		return err
	}
	admin, err := o.connect()
	if err != nil {
		return err
	}
	r, collector, err := c.rig(o.Layout)
	if err != nil {
		return err
	}
	defer collector.Close()
	defer func() {
		defer con.ifSlow(10*time.Second, "stopping the nodes", nil)()
		err = errors.Join(err, r.Close())
	}()
	meter := load.NewMeter(ctx, o.Layout, o.roots)
	scaler := c.autoscaler(r, plan, meter)
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		err = errors.Join(err, scaler.Wait())
	}()
	if err := c.start(ctx, scaler, admin); err != nil {
		return err
	}

	began := time.Now()
	published := con.ifSlow(time.Minute, "publishing", func() string { return load.NewMeter(ctx, o.Layout, o.roots).Holdings(ctx) })
	shelf := &shelf{modelFile: modelFile{Slices: c.Slices, Exact: c.Exact}, con: con, admin: admin, program: c.program(), targets: c.targets(c.TargetLatency)}
	models, err := shelf.stock(ctx, listings, c.Rollouts)
	if published(); err != nil {
		return err
	}
	publishing := time.Since(began)
	card, err := admin.Card(ctx, shelf.firstOf(models[0]))
	if err != nil {
		return clientError(err)
	}

	meter.Reset(ctx)
	if r.Network != nil {
		meter.Crossed = r.Network.Crossed
	}
	drill := &drill{Rig: r, con: con, admin: admin, meter: meter, start: func(name string) error { return c.startNode(r, name) }}
	leading, err := drill.leaders(ctx)
	if err != nil {
		return err
	}
	events := slices.Concat(drill.events(c.drillFlags), drill.regionEvents(c.LoseRegion), shelf.rollouts(traffic.Length()), scaler.reclaims(ctx, con, c.Reclaim))
	if c.Autoscale {
		meter.Bought = scaler.Paid
		defer scaler.follow(ctx, meter)()
	}
	report, err := c.offer(ctx, con, o, meter, load.Config{Traffic: traffic, Models: models, Events: events, Collector: collector})
	if err != nil {
		return err
	}
	var bought *starts
	fleet := fmt.Sprintf("%d provers of %d cores, on a machine of %d", c.Provers, c.ProverCores, runtime.NumCPU())
	if c.Autoscale {
		bought = scaler.starts()
		fleet = fmt.Sprintf("up to %s\nbought     %v", fleet, bought)
	}
	con.result(struct {
		*load.Report
		Models         int     `json:"models"`
		Parameters     int     `json:"parameters"` // of the first model, as are its slices
		Slices         int     `json:"slices"`
		Cores          int     `json:"cores"`
		PublishSeconds float64 `json:"publish_seconds"`
		Leaders        leaders `json:"leaders"` // when the load began
		Bought         *starts `json:"bought,omitempty"`
	}{report, len(models), card.Parameters, card.Slices, runtime.NumCPU(), publishing.Seconds(), leading, bought},
		"models     %d, published in %.1f s; the first has %d parameters in %d slices\ncluster    %s\nleaders    %v\n%v",
		len(models), publishing.Seconds(), card.Parameters, card.Slices, fleet, leading, report)
	return report.Err()
}

// plan checks the flags that say what cluster to run.
func (c *benchCmd) plan() (deploy.Plan, error) {
	plan := deploy.Plan{
		Stores: c.stores(), Gateways: c.Gateways, Schedulers: c.Schedulers, Sealers: c.Sealers, Provers: c.Provers, Tenants: c.Tenants,
		Zones: c.Zones, Deadline: c.Deadline, TargetLatency: c.TargetLatency,
	}
	if c.Autoscale {
		plan.Provers = 0
	}
	if c.InLine > 0 {
		if plan.TargetLatency = c.ClusterTarget; c.TargetLatency < service.LeastTarget {
			return plan, errors.New("with --in-line, --target-latency must be at least 500ms")
		}
	}
	if err := errors.Join(c.place(&plan), plan.Check()); err != nil {
		return plan, err
	}
	if c.Provers < 1 || c.Slices < 1 {
		return plan, errors.New("--provers and --slices must be at least 1")
	}
	if c.Profile && c.Dir == "" {
		return plan, errors.New("--profile needs --dir")
	}
	if _, err := prover.ParseFaults(c.Faults); err != nil {
		return plan, fmt.Errorf("--faults: %w", err)
	}
	return plan, nil
}

// stores gives regions the stores that init would give them. Another program may be a release that has no even clusters.
func (c *benchCmd) stores() int {
	if len(c.RoundTrips) > 0 && c.Program == "" {
		return cmp.Or(c.Stores, storesOfThreeZones)
	}
	return cmp.Or(c.Stores, storesOfOneSite)
}

// program is nil if the nodes are this build's.
func (c *benchCmd) program() *program {
	if c.Program == "" {
		return nil
	}
	return &program{c.Program, c.Dir}
}

// layOut makes the cluster, unless the folder has one. Only a benchmark's own cluster is used again, since a run publishes
// models and kills nodes. The file that says so also names what a later run can't change.
func (c *benchCmd) layOut(ctx context.Context, plan deploy.Plan) (err error) {
	mark, fixed := filepath.Join(c.Dir, "benchmark"), c.Program+strings.Join(plan.GatewayHosts, ",")
	if earlier, err := os.ReadFile(mark); err == nil && string(earlier) != fixed {
		return usageError(errors.New("the cluster in --dir was made for another --program, or differs in having --round-trips"))
	} else if err == nil {
		return nil
	}
	if p := c.program(); p != nil {
		err = p.init(ctx, plan)
	} else {
		_, err = deploy.Init(c.Dir, plan)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(mark, []byte(fixed))
}

// rig returns what will run the nodes, and the collector of their spans.
func (c *benchCmd) rig(layout *deploy.Layout) (_ *rig.Rig, _ *load.Collector, err error) {
	r, host := &rig.Rig{Layout: layout}, "127.0.0.1"
	if listed := len(r.Nodes(cluster.Prover)); c.Autoscale != (listed == 0) || c.Cores > 0 && !c.Autoscale && listed != c.Provers {
		return nil, nil, usageError(errors.New("the cluster in --dir differs in having --autoscale, or was made for other --cores"))
	} else if listed > 0 {
		c.Provers = listed
	}
	if c.ProverCores <= 0 {
		c.ProverCores = max(1, runtime.GOMAXPROCS(0)/c.Provers)
	}
	if len(c.RoundTrips) > 0 {
		if r.Network, err = wan.New(c.distances()); err != nil {
			return nil, nil, fmt.Errorf("--round-trips: %w", err)
		}
		host = wan.Address(wan.Clients).String()
	}
	collector, err := load.NewCollector(net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, nil, err
	}
	r.ProverCores, r.Env = c.ProverCores, collector.Environment()
	return r, collector, nil
}

// listings are the models to publish.
func (c *benchCmd) listings() ([]synth.Listing, error) {
	if c.Exchange > 0 {
		return synth.Exchange(c.Exchange, c.Seed), nil
	}
	if c.InLine > 0 {
		return c.inLineListings(c.Model, c.Seed)
	}
	listing, err := loneListing(c.Model)
	return []synth.Listing{listing}, err
}

// loneListing takes the value of --model. It refuses a file that can't be proved, before any node starts.
func loneListing(model string) (_ synth.Listing, err error) {
	var file []byte
	switch model {
	case "demo":
		file = synth.Generate(synth.Demo)
	case "large":
		file = synth.Generate(synth.Large)
	case "notes":
		file = synth.MiniLM.Generate()
	default:
		if file, err = onnx.Load(model); err != nil {
			return synth.Listing{}, err
		}
	}
	if _, err := importer.Import(file); err != nil {
		return synth.Listing{}, fmt.Errorf("%s: %w", model, err)
	}
	return synth.Listing{Name: benchModel, Share: 1, Generate: func(uint64) []byte { return file }}, nil
}

func (c *benchCmd) startNode(r *rig.Rig, name string) error {
	return r.Start(name, c.nodeFlags(name, r.Node(name).Role)...)
}

func (c *benchCmd) nodeFlags(name string, role cluster.Role) (flags []string) {
	if c.Faults != "" && role == cluster.Prover {
		flags = append(flags, "--faults", c.Faults)
	}
	if c.Autoscale && role == cluster.Scheduler {
		flags = append(flags, fmt.Sprint("--max-prover-cores=", c.Cores))
	}
	if c.Profile {
		flags = append(flags, "--profile", filepath.Join(c.Dir, name, "cpu.prof"))
	}
	return flags
}

func (c *benchCmd) start(ctx context.Context, scaler *autoscaler, admin *client.Client) error {
	r, provers := scaler.Rig, c.Provers
	for _, node := range r.Layout.Nodes {
		if err := c.startNode(r, node.Name); err != nil {
			return err
		}
	}
	if c.Autoscale { // The first provers try the models, and show the scheduler that there are zones.
		provers = min(provers, max(1, len(c.Zones)))
		scaler.Scale(ctx, provers)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := rig.Await(ctx, admin, func(s client.Status) bool { return s.Ready && s.Sound && s.Provers == provers }); err != nil {
		return err
	}
	// A misspelled victim is better found now than minutes into the load.
	for _, k := range slices.Concat(c.Kill, c.Freeze, c.Restart) {
		if _, err := r.Victims(ctx, admin, k); err != nil && k.Who != storesLeader && k.Who != worstMachine {
			return usageError(err)
		}
	}
	return nil
}

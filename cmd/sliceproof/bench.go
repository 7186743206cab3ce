package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/prover"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/internal/tool/rig"
)

func init() {
	commands = append(commands, &struct {
		Bench benchCmd `cmd:"" group:"measuring" help:"Start a cluster on this machine, load it, and report the cost of a verified result."`
	}{})
}

type benchCmd struct {
	Model  string `default:"demo" help:"\"demo\", \"large\" (60M parameters) or an ONNX file."`
	Slices int    `default:"64" help:"How many slices its finest cut has, at most."`
	// Exact fixes the cut, so that runs can be compared and fewer keys are made. The time that this saves was not measured. It is off
	// because coarser cuts are cheaper: a result of the 60M model took 11.2 core-ms with them, and 15.7 with 64 slices alone. Turn it
	// on to measure one cut. See journal/measurements.md.
	Exact bool `help:"Only that cut, and no coarser ones."`
	trafficFlags

	Stores        int           `default:"3" help:"Storage nodes."`
	Gateways      int           `default:"2" help:"Gateways."`
	Schedulers    int           `placeholder:"N" help:"Schedulers. Default: as many as gateways."`
	Sealers       int           `placeholder:"N" help:"Sealers. Default: as many as gateways."`
	Provers       int           `default:"8" help:"Provers."`
	ProverCores   int           `placeholder:"N" help:"Each prover's cores. By default they share the machine's equally."`
	Tenants       int           `default:"40" help:"Tenants."`
	Zones         []string      `placeholder:"A,B,C" help:"The zones to which each role's nodes are dealt."`
	Deadline      time.Duration `default:"90s" help:"The cluster's deadline."`
	TargetLatency time.Duration `default:"5s" help:"The cluster's target latency."`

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
	traffic, err := c.traffic()
	if err != nil {
		return err
	}
	plan := deploy.Plan{
		Stores: c.Stores, Gateways: c.Gateways, Schedulers: c.Schedulers, Sealers: c.Sealers, Provers: c.Provers, Tenants: c.Tenants,
		Zones: c.Zones, Deadline: c.Deadline, TargetLatency: c.TargetLatency,
	}
	if err := plan.Check(); err != nil {
		return usageError(err)
	}
	if c.Provers < 1 || c.Slices < 1 {
		return usageError(errors.New("--provers and --slices must be at least 1"))
	}
	if c.Profile && c.Dir == "" {
		return usageError(errors.New("--profile needs --dir"))
	}
	if _, err := prover.ParseFaults(c.Faults); err != nil {
		return usageError(fmt.Errorf("--faults: %w", err))
	}
	listings, err := c.listings()
	if err != nil {
		return err
	}

	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "sliceproof-bench-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				os.RemoveAll(c.Dir)
			} else {
				con.note("the nodes' logs are in %s", c.Dir)
			}
		}()
	}
	// Only a benchmark's own cluster is used again, since a run publishes models and kills nodes.
	mark := filepath.Join(c.Dir, "benchmark")
	if _, err := os.Stat(mark); err != nil {
		if _, err := deploy.Init(c.Dir, plan); err != nil {
			return err
		}
		if err := durable.WriteFile(mark); err != nil {
			return err
		}
	}
	o, err := clusterDir{c.Dir}.operator()
	if err != nil {
		return err
	}
	admin, err := o.connect()
	if err != nil {
		return err
	}
	r := &rig.Rig{Layout: o.Layout}
	c.Provers = len(r.Nodes(cluster.Prover))
	if c.ProverCores <= 0 {
		c.ProverCores = max(1, runtime.GOMAXPROCS(0)/c.Provers)
	}
	r.ProverCores = c.ProverCores
	defer func() {
		defer con.ifSlow(10*time.Second, "stopping the nodes", nil)()
		err = errors.Join(err, r.Close())
	}()
	if err := c.start(ctx, r, admin); err != nil {
		return err
	}

	began := time.Now()
	published := con.ifSlow(time.Minute, "publishing", func() string { return load.NewMeter(ctx, o.Layout, o.roots).Holdings(ctx) })
	shelf := &shelf{modelFile: modelFile{Slices: c.Slices, Exact: c.Exact}, con: con, admin: admin}
	models, err := shelf.stock(ctx, listings, c.Rollouts)
	if published(); err != nil {
		return err
	}
	publishing := time.Since(began)
	card, err := admin.Card(ctx, slices.Collect(maps.Keys(models[0].Versions))[0])
	if err != nil {
		return clientError(err)
	}

	meter := load.NewMeter(ctx, o.Layout, o.roots)
	drill := &drill{Rig: r, con: con, admin: admin, meter: meter, start: func(name string) error { return c.startNode(r, name) }}
	events := append(drill.events(c.drillFlags), shelf.rollouts(traffic.Length())...)
	report, err := c.offer(ctx, con, o, meter, load.Config{Traffic: traffic, Models: models, Events: events})
	if err != nil {
		return err
	}
	con.result(struct {
		*load.Report
		Models         int     `json:"models"`
		Parameters     int     `json:"parameters"` // of the first model, as are its slices
		Slices         int     `json:"slices"`
		Cores          int     `json:"cores"`
		PublishSeconds float64 `json:"publish_seconds"`
	}{report, len(models), card.Parameters, card.Slices, runtime.NumCPU(), publishing.Seconds()},
		"models     %d, published in %.1f s; the first has %d parameters in %d slices\ncluster    %d provers of %d cores, on a machine of %d\n%v",
		len(models), publishing.Seconds(), card.Parameters, card.Slices, c.Provers, c.ProverCores, runtime.NumCPU(), report)
	return report.Err()
}

// listings are the models to publish. It refuses a file that can't be proved, before any node starts.
func (c *benchCmd) listings() ([]synth.Listing, error) {
	if c.Exchange > 0 {
		return synth.Exchange(c.Exchange, c.Seed), nil
	}
	file, err := c.onnx()
	if err != nil {
		return nil, err
	}
	if _, err := importer.Import(file); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Model, err)
	}
	return []synth.Listing{{Name: benchModel, Share: 1, Generate: func(uint64) []byte { return file }}}, nil
}

func (c *benchCmd) onnx() ([]byte, error) {
	switch c.Model {
	case "demo":
		return synth.Generate(synth.Demo), nil
	case "large":
		return synth.Generate(synth.Large), nil
	}
	return onnx.Load(c.Model)
}

func (c *benchCmd) startNode(r *rig.Rig, name string) error {
	var flags []string
	if c.Faults != "" && strings.HasPrefix(name, string(cluster.Prover)) {
		flags = append(flags, "--faults", c.Faults)
	}
	if c.Profile {
		flags = append(flags, "--profile", filepath.Join(c.Dir, name, "cpu.prof"))
	}
	return r.Start(name, flags...)
}

func (c *benchCmd) start(ctx context.Context, r *rig.Rig, admin *client.Client) error {
	for _, node := range r.Layout.Nodes {
		if err := c.startNode(r, node.Name); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := rig.Await(ctx, admin, func(s client.Status) bool { return s.Ready && s.Sound && s.Provers == c.Provers }); err != nil {
		return err
	}
	// A misspelled victim is better found now than minutes into the load.
	for _, k := range slices.Concat(c.Kill, c.Freeze, c.Restart) {
		if _, err := r.Victims(ctx, admin, k); err != nil {
			return usageError(err)
		}
	}
	return nil
}

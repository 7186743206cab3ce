package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Load loadCmd `cmd:"" group:"measuring" help:"Offer traffic to a running cluster, and check every receipt and score."`
	}{})
}

type trafficFlags struct {
	Scene    scene         `placeholder:"NAME" help:"Take the other flags' defaults from a scene of a national exchange: average-hour, peak, zone-lost, zone-silent, rollouts, in-line, region-lost, notes, day or backlog."`
	Rate     []float64     `default:"400" help:"Mean requests a second. A list makes steps."`
	Scale    float64       `default:"1" help:"Multiplies the rates."`
	Duration time.Duration `default:"5m" help:"How long each rate lasts."`
	Count    int           `placeholder:"N" help:"Stop after this many requests."`
	Burst    float64       `default:"2" help:"The rate during 5 s of every 30, as a multiple of the mean."`
	Skew     float64       `default:"1" help:"The k-th tenant sends in proportion to k^-skew."`
	Seed     uint64        `default:"1" help:"Of the arrivals, and of an exchange's models. Inputs and IDs are always fresh."`
	Exchange int           `placeholder:"N" help:"In place of one model, generate and publish N: one of 60M parameters with half of the requests, eleven busy ones, and quiet ones. A national exchange has 200."`
	Rollouts int           `placeholder:"N" help:"During the load, publish and activate new versions of the N busiest models of --exchange or --in-line."`
	WarmUp   time.Duration `placeholder:"D" help:"First offer the live and standard requests for this long, and report those apart."`
	inLineFlags
	dayFlags

	Standard float64 `placeholder:"SHARE" help:"The share of the requests that come alone in the standard class."`
	InFiles  float64 `placeholder:"SHARE" help:"The share that come in standard jobs."`
	Bulk     float64 `placeholder:"SHARE" help:"The share that come in bulk jobs. The rest are live."`
	JobLines int     `default:"5000" help:"The lines of each job."`

	// NoInclusion saves a call for each result. That saving was not measured by itself. It is off so that a run checks all that a
	// client would. Turn it on to measure an overload of the gateways, as journal/overloaded-gateways.md did.
	NoInclusion bool `help:"Don't check that each result is in the log, which takes a call for each."`
}

func (f trafficFlags) traffic() (load.Traffic, error) {
	var rates []float64
	for _, rate := range f.Rate {
		rates = append(rates, rate*f.Scale)
	}
	if len(rates) == 0 || !(min(slices.Min(rates), f.Scale) > 0) || slices.Max(rates) > 1e6 || f.Duration <= 0 || f.Count < 0 || f.Exchange < 0 || !(f.Skew >= 0) {
		return load.Traffic{}, usageError(errors.New("--rate, --scale and --duration must be positive, and --count, --exchange and --skew not negative"))
	}
	if !(f.Burst >= 1 && f.Burst <= load.MaxBurst) {
		return load.Traffic{}, usageError(fmt.Errorf("--burst must be from 1 to %.0f", load.MaxBurst))
	}
	if !(min(f.Standard, f.InFiles, f.Bulk) >= 0 && f.Standard+f.InFiles+f.Bulk < 1+1e-9) || f.JobLines < 1 || f.JobLines > client.MaxJobLines {
		return load.Traffic{}, usageError(fmt.Errorf("--standard, --in-files and --bulk must be shares that add up to at most 1, and --job-lines from 1 to %d", client.MaxJobLines))
	}
	if f.Rollouts < 0 || f.Rollouts > max(f.Exchange, f.InLine) {
		return load.Traffic{}, usageError(errors.New("--rollouts must be from 0 to --exchange, or to --in-line"))
	}
	if f.Exchange > 0 && f.InLine > 0 {
		return load.Traffic{}, usageError(errors.New("give --exchange or --in-line, and not both"))
	}
	traffic := load.Traffic{
		Rates: rates, Duration: f.Duration, Count: f.Count, Burst: f.Burst, Skew: f.Skew, Seed: f.Seed,
		Standard: f.Standard, InFiles: f.InFiles, Bulk: f.Bulk, JobLines: f.JobLines,
	}
	if err := errors.Join(f.addTo(&traffic), f.shape(&traffic)); err != nil {
		return load.Traffic{}, usageError(err)
	}
	return traffic, nil
}

type loadCmd struct {
	Files []string `arg:"" optional:"" help:"The ONNX file of each version that will be active, to compare the scores with."`
	Name  string   `help:"The model's name."`
	clusterDir
	trafficFlags
	Model         string        `default:"large" help:"The model of --beside: \"demo\", \"large\" (60M parameters), \"notes\" (MiniLM-L6's shape) or an ONNX file."`
	TargetLatency time.Duration `placeholder:"D" help:"The target latency of the names of --in-line. Default: the cluster's."`
	Traces        string        `placeholder:"[HOST]:PORT" help:"Collect the nodes' spans at this address, and report where live requests wait. Start the gateways and schedulers with OTEL_EXPORTER_OTLP_ENDPOINT=http://HOST:PORT and OTEL_BSP_SCHEDULE_DELAY=200."`

	Parts int       `default:"1" help:"How many generators share the tenants. Give all the same flags, but for --part, and publish by one short run first."`
	Part  int       `default:"1" help:"Which of them this is, from 1."`
	Start time.Time `placeholder:"TIME" help:"Get ready, and begin at this time (RFC 3339)."`
}

func (c *loadCmd) Run(ctx context.Context, con *console) error {
	traffic, err := c.traffic()
	if err != nil {
		return err
	}
	if named := c.Name != ""; named != (c.Files != nil) || named == (c.Exchange+c.InLine > 0) {
		return usageError(errors.New("give a model's files and its --name, or else --exchange or --in-line"))
	}
	if c.Part < 1 || c.Part > c.Parts || c.Parts > 1 && c.Rollouts > 0 {
		return usageError(errors.New("--part must be from 1 to --parts, and only a lone generator can make --rollouts"))
	}
	traffic.Part, traffic.Parts = c.Part-1, c.Parts
	o, err := c.operator()
	if err != nil {
		return err
	}
	admin, err := o.connect()
	if err != nil {
		return err
	}
	defer admin.Close()
	shelf := &shelf{modelFile: modelFile{Slices: defaultSlices}, con: con, admin: admin}
	models, err := c.models(ctx, shelf)
	if err != nil {
		return err
	}
	if !c.Start.IsZero() && time.Since(c.Start) > 0 {
		return fmt.Errorf("--start had passed by %v when the models were ready", time.Since(c.Start).Round(time.Second))
	}
	process.Sleep(ctx, time.Until(c.Start))
	config := load.Config{Traffic: traffic, Models: models, Events: shelf.rollouts(traffic.Length())}
	if c.Traces != "" {
		if config.Collector, err = load.NewCollector(c.Traces); err != nil {
			return fmt.Errorf("--traces: %w", err)
		}
		defer config.Collector.Close()
	}
	report, err := c.offer(ctx, con, o, load.NewMeter(ctx, o.Layout, o.roots), config)
	if err != nil {
		return err
	}
	con.result(report, "%v", report)
	return report.Err()
}

func (c *loadCmd) models(ctx context.Context, s *shelf) ([]load.Model, error) {
	if c.Exchange > 0 {
		return s.stock(ctx, synth.Exchange(c.Exchange, c.Seed), c.Rollouts)
	}
	if c.InLine > 0 {
		listings, err := c.inLineListings(c.Model, c.Seed)
		if err != nil {
			return nil, err
		}
		s.targets = c.targets(c.TargetLatency)
		return s.stock(ctx, listings, c.Rollouts)
	}
	versions, err := c.versions(ctx, s.con, s.admin)
	return []load.Model{{Name: c.Name, Share: 1, Versions: versions}}, clientError(err)
}

// versions finds the published versions whose cards carry the files' digests.
func (c *loadCmd) versions(ctx context.Context, con *console, admin *client.Client) (map[receipt.Digest]*model.Model, error) {
	models, err := admin.Models(ctx)
	if err != nil {
		return nil, err
	}
	named := slices.IndexFunc(models, func(m client.Model) bool { return m.Name == c.Name })
	if named < 0 {
		return nil, fmt.Errorf("no model is published as %q", c.Name)
	}
	versions := map[receipt.Digest]*model.Model{}
	for _, file := range c.Files {
		m, err := modelFile{File: file, Slices: 1}.load(con)
		if err != nil {
			return nil, err
		}
		found := false
		for _, commitment := range models[named].Versions {
			card, err := admin.Card(ctx, commitment)
			if err != nil {
				return nil, err
			}
			if m.Matches(card) {
				versions[commitment], found = m, true
			}
		}
		if !found {
			return nil, fmt.Errorf("%s is not published as %q", file, c.Name)
		}
	}
	return versions, nil
}

// offer runs a load as all of the cluster's tenants, and adds its costs.
func (f trafficFlags) offer(
	ctx context.Context, con *console, o *operator, meter *load.Meter, config load.Config,
) (*load.Report, error) {
	settings := client.Config{Gateways: o.Gateways, RootCAs: o.roots, Patience: o.Deadline.Duration, Pinned: client.Pins{}}
	for _, m := range config.Models {
		settings.Pinned[m.Name] = slices.Collect(maps.Keys(m.Versions))
	}
	if !f.NoInclusion {
		settings.LogKey = o.LogKey
	}
	base, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	defer base.Close()
	for _, tenant := range slices.Sorted(maps.Keys(o.Tenants)) {
		config.Tenants = append(config.Tenants, base.As(tenant, o.Tenants[tenant]))
	}
	if len(config.Tenants) == 0 {
		return nil, errors.New("the cluster has no tenants")
	}
	if f.BesideTenants >= len(config.Tenants) {
		return nil, usageError(errors.New("--beside-tenants must leave a tenant for the other requests"))
	}
	if f.fraction() < 1 {
		con.note("on %d cores, no rate passes %.0f%% of the highest", f.Cores, 100*f.fraction())
	}
	bar := con.bar("answered")
	defer bar.Close()
	config.Deadline, config.Progress = o.Deadline.Duration, bar.Set
	config.Overdue = func(description string) {
		bar.Close() // until it is next set
		con.note("%s\n%s", description, meter.Holdings(ctx))
	}

	var warmUp *load.Tally
	if f.WarmUp > 0 {
		warm := load.Run(ctx, config.WarmUp(f.WarmUp))
		if err := warm.Err(); err != nil {
			return nil, fmt.Errorf("in the warm-up: %w", err)
		}
		warmUp = &warm.Tally
	}
	meter.Autoscaled = f.Autoscale
	meter.Reset(ctx)
	metering, stop := context.WithCancel(ctx)
	go meter.Run(metering)
	report := load.Run(ctx, config)
	stop()
	report.WarmUp, report.Costs = warmUp, meter.Costs(context.WithoutCancel(ctx), report.Verified)
	meter.Pay(report)
	return report, nil
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
)

func init() {
	commands = append(commands, &struct {
		Init initCmd `cmd:"" group:"operators" help:"Write a new cluster's keys, tokens and configurations. Starts nothing."`
	}{})
}

type initCmd struct {
	Dir            string         `required:"" type:"path" help:"The cluster's folder."`
	Stores         *int           `placeholder:"N" help:"Number of stores: 3 to 6, or 1 for a trial with no redundancy. Default: 3, or 6 in three zones unless they would share hosts."`
	Gateways       int            `default:"2" help:"Number of gateways."`
	Schedulers     int            `placeholder:"N" help:"Number of schedulers, of which one is elected. Default: as many as gateways."`
	Sealers        int            `placeholder:"N" help:"Number of sealers. Default: as many as gateways."`
	Provers        int            `default:"8" help:"Number of provers."`
	MaxReplicas    int            `default:"128" help:"How many provers that enrol with the token may be connected at once."`
	MaxProverCores int            `placeholder:"N" help:"The most cores of provers that your autoscaler will buy. Bulk work is admitted against it. Default: only the present provers count."`
	Tenants        int            `default:"40" help:"Number of tenants, named insurer-01 and so on."`
	BasePort       int            `default:"8440" help:"Ports run upward from here on each host. 0 takes free ports of this machine."`
	Deadline       time.Duration  `default:"90s" help:"The time in which an accepted request should have its result."`
	TargetLatency  time.Duration  `default:"5s" help:"The p99, from arrival to receipt, that batching aims for. A longer one costs less."`
	Retention      *time.Duration `placeholder:"D" help:"Delete outcomes once they are this old, from 1s to 3650d. Their IDs are then free. 0, the default, keeps them all."`
	From           string         `type:"path" placeholder:"D" help:"The folder of a cluster whose backup this one will take. Its tenants get new tokens, in place of --tenants, and its log a new key. It keeps its master key, retention, deadline, target latency and limits on provers, unless you name others."`
	MasterKey      string         `type:"path" placeholder:"FILE" help:"32 random bytes in hex. No store, database, bucket or backup can then be read without them, so keep a copy."`

	externalFlags

	Cold string         `group:"A cold tier" placeholder:"s3://BUCKET?endpoint=…" help:"A bucket to which the built-in stores move old outcomes. Its keys come from the AWS_… variables, here and on the stores' hosts."`
	Hot  *time.Duration `group:"A cold tier" placeholder:"7d" help:"How long an outcome stays on the stores' own disks."`

	StoreHosts     []string `group:"Many hosts" placeholder:"HOST" help:"Hosts to which the stores are dealt in turn. Default: loopback."`
	GatewayHosts   []string `group:"Many hosts" placeholder:"HOST" help:"The same for gateways. Off loopback they serve HTTPS."`
	SchedulerHosts []string `group:"Many hosts" placeholder:"HOST" help:"The same for schedulers. Default: the gateways'."`
	SealerHosts    []string `group:"Many hosts" placeholder:"HOST" help:"The same for sealers. Default: the gateways'."`
	ProverHosts    []string `group:"Many hosts" placeholder:"HOST" help:"The same for provers."`
	Zones          []string `group:"Many hosts" placeholder:"ZONE" help:"Zones to which each role's nodes are dealt in turn. Admission leaves room for the loss of one."`
	Binary         string   `group:"Many hosts" placeholder:"PATH" help:"Where this program is on the hosts. Default: where it is here."`

	PublicCert string `group:"A public certificate from another authority" and:"public" type:"path" placeholder:"FILE" help:"Where the gateways' hosts have it, in PEM. They follow changes to it."`
	PublicKey  string `group:"A public certificate from another authority" and:"public" type:"path" placeholder:"FILE" help:"The same for its key."`
	PublicCA   string `group:"A public certificate from another authority" name:"public-ca" type:"path" placeholder:"FILE" help:"That authority's certificate, here. Default: the system's roots."`
	PublicURL  string `group:"A public certificate from another authority" placeholder:"https://…" help:"A load balancer that the certificate names. Commands then call it in place of each gateway."`

	// given has the names of the flags on the command line.
	given map[string]bool
}

// Validate is called by kong. It refuses an empty flag, as from a shell variable that is unset, which would pass for one that was left out.
func (c *initCmd) Validate(parsed *kong.Context) error {
	c.given = map[string]bool{}
	for _, given := range parsed.Path {
		if given.Flag == nil {
			continue
		}
		if c.given[given.Flag.Name] = true; parsed.FlagValue(given.Flag) == "" {
			return fmt.Errorf("--%s can't be empty", given.Flag.Name)
		}
	}
	return nil
}

func (c *initCmd) Run(ctx context.Context, con *console) error {
	layout, err := c.layOut(ctx, con)
	if err != nil {
		return err
	}
	path := filepath.Join(c.Dir, deploy.LayoutFile)
	con.result(map[string]any{"cluster": path, "gateways": layout.Gateways},
		"Laid out %d nodes. Their commands, and the tokens, are in %s", len(layout.Nodes), path)
	return nil
}

func (c *initCmd) layOut(ctx context.Context, con *console) (*deploy.Layout, error) {
	plan := deploy.Plan{
		Stores: c.defaultStores(), Gateways: c.Gateways, Provers: c.Provers, MaxReplicas: c.MaxReplicas, MaxProverCores: c.MaxProverCores, Tenants: c.Tenants,
		Deadline: c.Deadline, TargetLatency: c.TargetLatency, BasePort: c.BasePort, Binary: c.Binary,
		StoreHosts: c.StoreHosts, GatewayHosts: c.GatewayHosts, ProverHosts: c.ProverHosts, Zones: c.Zones,
		Schedulers: c.Schedulers, Sealers: c.Sealers, SchedulerHosts: c.SchedulerHosts, SealerHosts: c.SealerHosts,
		PublicCert: c.PublicCert, PublicKey: c.PublicKey, PublicCA: c.PublicCA, PublicURL: c.PublicURL,
	}
	if c.Retention != nil && *c.Retention != 0 {
		plan.Retention = *c.Retention
		if err := cluster.CheckPeriod("--retention", plan.Retention); err != nil {
			return nil, usageError(err)
		}
	}
	var err error
	if plan.External, err = c.external(); err != nil {
		return nil, err
	}
	if plan.MasterKeys, err = readMasterKey(c.MasterKey); err != nil {
		return nil, err
	}
	if c.From != "" {
		if plan.From, err = deploy.Load(c.From); err != nil {
			return nil, usageError(fmt.Errorf("--from: %w", err))
		}
		if plan.MasterKeys == nil {
			if plan.MasterKeys, err = masterKeysOf(c.From); err != nil {
				con.note("warning: the new cluster gets no master key, since the old one's keys can't be read (%v). If that had one, add --master-key.", err)
			}
		}
		c.inheritSettings(ctx, con, &plan)
		if unheard, err := access.Recall(ctx, &plan); err != nil {
			return nil, usageError(fmt.Errorf("--from: %w", err))
		} else if unheard != nil {
			con.note("warning: the old cluster can't list its tenants (%v), so only those in its cluster.json get tokens now. The restore adds the backup's others.", unheard)
		}
	}
	if plan.External != nil {
		plan.Stores, plan.Found = 0, func(config *cluster.Config) error {
			return withExternal(config, func(s *external.Store) error {
				if plan.From != nil {
					return s.FoundForRestore(ctx)
				}
				return s.Found(ctx)
			})
		}
	}
	if c.Cold != "" {
		plan.Cold = &cluster.Cold{Bucket: c.Cold, Hot: cluster.Duration{Duration: *cmp.Or(c.Hot, new(deploy.DefaultHot))}}
		plan.Found = func(config *cluster.Config) error { return tryCold(ctx, config) }
	} else if c.Hot != nil {
		return nil, usageError(errors.New("--hot needs --cold"))
	}
	if c.Stores != nil {
		plan.Stores = *c.Stores
	}
	if err := plan.Check(); err != nil {
		return nil, usageError(err)
	}
	return deploy.Init(c.Dir, plan)
}

// inheritSettings gives a plan the old cluster's settings, where no flag has named others.
func (c *initCmd) inheritSettings(ctx context.Context, con *console, plan *deploy.Plan) {
	old := plan.From.Settings()
	if !c.given["deadline"] {
		plan.Deadline = cmp.Or(old.Deadline, plan.Deadline)
	}
	if !c.given["target-latency"] {
		plan.TargetLatency = cmp.Or(old.TargetLatency, plan.TargetLatency)
	}
	if !c.given["max-replicas"] {
		plan.MaxReplicas = cmp.Or(old.MaxReplicas, plan.MaxReplicas)
	}
	if !c.given["max-prover-cores"] {
		plan.MaxProverCores = old.MaxProverCores
	}
	if c.Retention == nil {
		plan.Retention, plan.RetentionIsInherited = access.RecallRetention(ctx, plan.From, old.Retention), true
	}
	if plan.RetentionIsInherited && plan.Retention > 0 {
		con.note("The new cluster deletes outcomes after %v, as the old one does. To keep them all, lay it out with --retention 0.", cluster.Duration{Duration: plan.Retention})
	}
}

const storesOfOneSite, storesOfThreeZones = 3, 6

// defaultStores gives three zones two stores each, so that any store may restart while a zone is away. If two stores shared a host, they would
// restart together, which six can't outlast then and three with a pact can.
func (c *initCmd) defaultStores() int {
	hosts := len(slices.Compact(slices.Sorted(slices.Values(c.StoreHosts))))
	if len(c.Zones) == 3 && (hosts == 0 || hosts >= 6) {
		return storesOfThreeZones
	}
	return storesOfOneSite
}

func tryCold(ctx context.Context, config *cluster.Config) error {
	tier, err := cold.Open(config)
	if err != nil {
		return usageError(fmt.Errorf("--cold: %w", err))
	}
	if err := tier.Try(ctx); err != nil {
		return fmt.Errorf("--cold: %w", err)
	}
	return nil
}

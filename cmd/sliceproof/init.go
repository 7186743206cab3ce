package main

import (
	"context"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/deploy"
)

func init() {
	commands = append(commands, &struct {
		Init initCmd `cmd:"" group:"operators" help:"Write a new cluster's keys, tokens and configurations. Starts nothing."`
	}{})
}

type initCmd struct {
	Dir           string        `required:"" type:"path" help:"The cluster's folder."`
	Stores        int           `default:"3" help:"Number of stores: 3 or 5, or 1 for a trial with no redundancy."`
	Gateways      int           `default:"2" help:"Number of gateways."`
	Provers       int           `default:"8" help:"Number of provers."`
	Tenants       int           `default:"40" help:"Number of tenants, named insurer-01 and so on."`
	BasePort      int           `default:"8440" help:"Ports run upward from here on each host. 0 takes free ports of this machine."`
	Deadline      time.Duration `default:"90s" help:"The time in which an accepted request should have its result."`
	TargetLatency time.Duration `default:"5s" help:"The p99, from arrival to receipt, that batching aims for. A longer one costs less."`

	StoreHosts   []string `group:"Many hosts" placeholder:"HOST" help:"Hosts to which the stores are dealt in turn. Default: loopback."`
	GatewayHosts []string `group:"Many hosts" placeholder:"HOST" help:"The same for gateways. Off loopback they serve HTTPS."`
	ProverHosts  []string `group:"Many hosts" placeholder:"HOST" help:"The same for provers."`
	Binary       string   `group:"Many hosts" placeholder:"PATH" help:"Where this program is on the hosts. Default: where it is here."`
}

func (c *initCmd) Run(_ context.Context, con *console) error {
	layout, err := c.layOut()
	if err != nil {
		return err
	}
	path := filepath.Join(c.Dir, "cluster.json")
	con.result(map[string]any{"cluster": path, "gateways": layout.Gateways},
		"Laid out %d nodes. Their commands, and the tokens, are in %s", len(layout.Nodes), path)
	return nil
}

func (c *initCmd) layOut() (*deploy.Layout, error) {
	plan := deploy.Plan{
		Stores: c.Stores, Gateways: c.Gateways, Provers: c.Provers, Tenants: c.Tenants,
		Deadline: c.Deadline, TargetLatency: c.TargetLatency, BasePort: c.BasePort, Binary: c.Binary,
		StoreHosts: c.StoreHosts, GatewayHosts: c.GatewayHosts, ProverHosts: c.ProverHosts,
	}
	if err := plan.Check(); err != nil {
		return nil, usageError(err)
	}
	return deploy.Init(c.Dir, plan)
}

package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Activate activateCmd `cmd:"" logged:"" help:"Switch a name to one of its published versions, or back."`
	}{})
}

type activateCmd struct {
	Name          string         `arg:"" help:"The model's name."`
	Commitment    receipt.Digest `arg:"" help:"The version's commitment."`
	TargetLatency *time.Duration `placeholder:"D" help:"How long the name's live requests may wait, from 500ms. A longer time makes a quiet model cheaper. It lasts through later switches, and 0 restores the cluster's."`
	Tenants       *nameList      `placeholder:"A,B" help:"A canary: switch only these tenants. A later switch without this flag ends it."`
	clusterFlags
}

func (c *activateCmd) Run(ctx context.Context, con *console) error {
	var options []client.SwitchOption
	if c.TargetLatency != nil {
		if *c.TargetLatency != 0 && *c.TargetLatency < service.LeastTarget {
			return usageError(errors.New("--target-latency must be at least 500ms, or 0 for the cluster's"))
		}
		options = append(options, client.TargetLatency(*c.TargetLatency))
	}
	answer, whom := map[string]any{"name": c.Name, "commitment": c.Commitment}, ""
	if c.Tenants != nil {
		if len(*c.Tenants) == 0 {
			return usageError(errors.New("--tenants must name at least one; leave it out to switch them all"))
		}
		options = append(options, client.ForTenants(*c.Tenants...))
		answer["tenants"], whom = *c.Tenants, " for "+strings.Join(*c.Tenants, ", ")
	}
	admin, err := c.admin()
	if err != nil {
		return err
	}
	if err := admin.Activate(ctx, c.Name, c.Commitment, options...); err != nil {
		return clientError(err)
	}
	con.result(answer, "%s %v is active%s", c.Name, c.Commitment, whom)
	return nil
}

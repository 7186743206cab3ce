package main

import (
	"context"

	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Activate activateCmd `cmd:"" logged:"" help:"Switch a name to one of its published versions, or back."`
	}{})
}

type activateCmd struct {
	Name       string         `arg:"" help:"The model's name."`
	Commitment receipt.Digest `arg:"" help:"The version's commitment."`
	clusterDir
}

func (c *activateCmd) Run(ctx context.Context, con *console) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	if err := admin.Activate(ctx, c.Name, c.Commitment); err != nil {
		return clientError(err)
	}
	con.result(map[string]any{"name": c.Name, "commitment": c.Commitment}, "%s %v is active", c.Name, c.Commitment)
	return nil
}

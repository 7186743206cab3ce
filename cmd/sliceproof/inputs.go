package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Inputs inputsCmd `cmd:"" help:"Ask a cluster what inputs a published version takes. The answer is checked against the commitment."`
	}{})
}

type inputsCmd struct {
	Commitment receipt.Digest `arg:"" help:"The version."`
	tenantFlags
}

func (c *inputsCmd) Run(ctx context.Context, con *console) error {
	config, err := c.clientConfig("")
	if err != nil {
		return usageError(err)
	}
	inputs, err := fetchInputs(ctx, config, c.Commitment)
	if err != nil {
		return err
	}
	var lines []string
	for _, p := range inputs {
		lines = append(lines, fmt.Sprintf("%q %s %v", p.Name, p.Datatype, p.Shape))
	}
	con.result(map[string]any{"inputs": inputs}, "%s", strings.Join(lines, "\n"))
	return nil
}

// fetchInputs returns the inputs on a published version's card.
func fetchInputs(ctx context.Context, config client.Config, version receipt.Digest) ([]receipt.Port, error) {
	network, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	card, err := network.Card(ctx, version)
	if err != nil {
		return nil, clientError(err)
	}
	return card.Inputs, nil
}

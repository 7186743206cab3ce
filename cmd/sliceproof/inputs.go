package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Inputs inputsCmd `cmd:"" help:"Ask a cluster what inputs a published version takes. The answer is checked against the commitment."`
	}{})
}

type inputsCmd struct {
	Commitments []receipt.Digest `arg:"" help:"The version. Any others must take the same inputs."`
	tenantFlags
}

func (c *inputsCmd) Run(ctx context.Context, con *console) error {
	config, err := c.clientConfig("")
	if err != nil {
		return usageError(err)
	}
	inputs, err := fetchInputs(ctx, config, c.Commitments)
	if err != nil {
		return err
	}
	con.result(map[string]any{"inputs": inputs}, "%s", strings.Join(inputLines(inputs), "\n"))
	return nil
}

// otherCardTime bounds the wait for the card of a version that was pinned beside the first, and may not be published yet.
const otherCardTime = 10 * time.Second

// fetchInputs returns the inputs on the first version's card. It refuses others that take other inputs: a table's rows
// are the same requests on every run, so those that met such a version could never be scored.
func fetchInputs(ctx context.Context, config client.Config, versions []receipt.Digest) ([]receipt.Port, error) {
	network, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	card, err := network.Card(ctx, versions[0])
	if err != nil {
		return nil, clientError(err)
	}
	sorted := func(card *receipt.Card) []string { return slices.Sorted(slices.Values(inputLines(card.Inputs))) }
	for _, version := range versions[1:] {
		soon, cancel := context.WithTimeout(ctx, otherCardTime)
		other, err := network.Card(soon, version)
		cancel()
		if err == nil && !slices.Equal(sorted(card), sorted(other)) {
			return nil, fmt.Errorf("the versions %v and %v take different inputs, so one table can't be sent to both: pin one at a time", versions[0], version)
		}
	}
	return card.Inputs, nil
}

func inputLines(inputs []receipt.Port) (lines []string) {
	for _, p := range inputs {
		lines = append(lines, fmt.Sprintf("%q %s %v", p.Name, p.Datatype, p.Shape))
	}
	return lines
}

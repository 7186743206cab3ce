package main

import (
	"cmp"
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
	versions, err := fetchVersions(ctx, config, c.Commitments)
	if err := cmp.Or(err, versions.unlike); err != nil {
		return err
	}
	inputs := versions.card.Inputs
	con.result(map[string]any{"inputs": inputs, "versions": versions.alike}, "%s", strings.Join(inputLines(inputs), "\n"))
	return nil
}

// otherCardTime bounds the wait for the card of a version that was pinned beside the first, and may not be published yet.
const otherCardTime = 10 * time.Second

// tableVersions are the pinned versions to which a table may be sent. A request has its values in the order of one
// card's columns, so a version that has them in another order would give it a wrong score.
type tableVersions struct {
	card   *receipt.Card    // the first version's
	alike  []receipt.Digest // those that are known to take the same inputs, by the same names
	unlike error            // set if some version is known not to
}

func fetchVersions(ctx context.Context, config client.Config, pinned []receipt.Digest) (v tableVersions, _ error) {
	network, err := client.New(config)
	if err != nil {
		return v, err
	}
	defer network.Close()
	if v.card, err = network.Card(ctx, pinned[0]); err != nil {
		return v, clientError(err)
	}
	v.alike = []receipt.Digest{pinned[0]}
	sorted := func(card *receipt.Card) []string { return slices.Sorted(slices.Values(inputLines(card.Inputs))) }
	for _, version := range pinned[1:] {
		soon, cancel := context.WithTimeout(ctx, otherCardTime)
		other, err := network.Card(soon, version)
		cancel()
		switch {
		case err != nil:
		case slices.Equal(sorted(v.card), sorted(other)):
			v.alike = append(v.alike, version)
		default:
			v.unlike = fmt.Errorf("the versions %v and %v take different inputs or columns, so one table can't be sent to both: pin one at a time", pinned[0], version)
		}
	}
	return v, nil
}

func inputLines(inputs []receipt.Port) (lines []string) {
	for _, p := range inputs {
		line := fmt.Sprintf("%q %s %v", p.Name, p.Datatype, p.Shape)
		if len(p.Columns) > 0 {
			line += fmt.Sprintf(" %q", p.Columns)
		}
		if missing := p.MissingText(); missing != "" {
			line += fmt.Sprintf(", %q if missing", missing)
		}
		lines = append(lines, line)
	}
	return lines
}

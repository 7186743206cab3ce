package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Inputs inputsCmd `cmd:"" help:"Ask a cluster what inputs a published version takes. The answer is checked against the commitment."`
	}{})
}

type inputsCmd struct {
	Commitments []receipt.Digest `arg:"" help:"The version. Any others must take the same inputs."`
	// Out is for the Python package, and is that of the submit which follows.
	Out string `hidden:""`
	tenantFlags
}

func (c *inputsCmd) Run(ctx context.Context, con *console) error {
	config, err := c.clientConfig("")
	if err != nil {
		return usageError(err)
	}
	versions, err := fetchVersions(ctx, config, c.Commitments, c.Out)
	if err != nil {
		return err
	}
	inputs := versions.card.Inputs
	con.result(map[string]any{"inputs": describeInputs(inputs), "versions": versions.alike}, "%s", strings.Join(inputLines(inputs), "\n"))
	return nil
}

// tableVersions are the pinned versions to which a table may be sent. A request has its values in the order of one
// card's columns, so a version that has them in another order would give it a wrong score.
type tableVersions struct {
	card  *receipt.Card    // that of the folder's reader, or else of the first version that has been published
	alike []receipt.Digest // those that are known to take the same inputs, by the same names
}

func fetchVersions(ctx context.Context, config client.Config, pinned []receipt.Digest, out string) (v tableVersions, _ error) {
	network, err := client.New(config)
	if err != nil {
		return v, err
	}
	defer network.Close()
	sorted := func(card *receipt.Card) []string { return slices.Sorted(slices.Values(inputLines(card.Inputs))) }
	// A run that has begun can't change its pins, from which its IDs may be derived.
	begun := out != "" && receiptdir.Begun(out)
	if kept, alike := submit.Reader(out, pinned); kept != nil && begun {
		v.card, v.alike = kept, slices.Insert(alike, 0, kept.Commitment())
		pinned = slices.DeleteFunc(slices.Clone(pinned), func(d receipt.Digest) bool { return slices.Contains(v.alike, d) })
	}
	var unpublished error
	for _, version := range pinned {
		card, err := network.Card(ctx, version)
		switch {
		case errors.Is(err, client.ErrNotFound):
			unpublished = err
		case err != nil:
			return v, clientError(err)
		case v.card == nil || slices.Equal(sorted(v.card), sorted(card)):
			v.card, v.alike = cmp.Or(v.card, card), append(v.alike, version)
		case !begun:
			return v, fmt.Errorf("the versions %v and %v take different inputs or columns, so one table can't be sent to both: pin one at a time", v.alike[0], version)
		}
	}
	if v.card == nil {
		return v, unpublished
	}
	return v, nil
}

func inputLines(inputs []receipt.Port) (lines []string) {
	for _, p := range describeInputs(inputs) {
		line := fmt.Sprintf("%q %s %v", p.Name, p.Datatype, p.Shape)
		if p.Varies() {
			line += fmt.Sprintf(", where %d is a length from 1 to %d", receipt.Varying, slices.Max(p.Lengths))
		}
		if len(p.Columns) > 0 {
			line += fmt.Sprintf(" %q", p.Columns)
		}
		if missing, _ := json.Marshal(p.Missing); slices.ContainsFunc(p.Missing, func(text *string) bool { return text == nil || *text != "" }) {
			line += fmt.Sprintf(", %s if missing", missing[1:len(missing)-1])
		}
		lines = append(lines, line)
	}
	return lines
}

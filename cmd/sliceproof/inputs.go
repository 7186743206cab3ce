package main

import (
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
	// Out and Each are for the Python package. Out is that of the submit which follows. Each gives every published version's inputs,
	// whether or not they are alike.
	Out  string `hidden:""`
	Each bool   `hidden:""`
	tenantFlags
}

func (c *inputsCmd) Run(ctx context.Context, con *console) error {
	config, err := c.clientConfig("")
	if err != nil {
		return usageError(err)
	}
	if c.Each {
		cards, begun, err := fetchCards(ctx, config, c.Commitments, c.Out)
		if err != nil {
			return err
		}
		var each [][]describedInput
		for _, card := range cards {
			each = append(each, describeInputs(card.Inputs))
		}
		con.result(map[string]any{"each": each, "versions": commitmentsOf(cards), "begun": begun}, "")
		return nil
	}
	cards, err := fetchAlike(ctx, config, c.Commitments, c.Out)
	if err != nil {
		return err
	}
	inputs := cards[0].Inputs
	con.result(map[string]any{"inputs": describeAlike(cards), "versions": commitmentsOf(cards)}, "%s", strings.Join(inputLines(inputs), "\n"))
	return nil
}

// fetchCards returns the cards of the pinned versions that have been published, and first any by which the folder was read.
// begun says that a run has used the folder. Such a run can't change its pins, from which its IDs may be derived.
func fetchCards(ctx context.Context, config client.Config, pinned []receipt.Digest, out string) (cards []*receipt.Card, begun bool, _ error) {
	network, err := client.New(config)
	if err != nil {
		return nil, false, err
	}
	defer network.Close()
	if begun = out != "" && receiptdir.Begun(out); begun {
		cards = submit.Readers(out, pinned)
	}
	var unpublished error
	for _, version := range pinned {
		if slices.Contains(commitmentsOf(cards), version) {
			continue
		}
		switch card, err := network.Card(ctx, version); {
		case errors.Is(err, client.ErrNotFound):
			unpublished = err
		case err != nil:
			return nil, begun, clientError(err)
		default:
			cards = append(cards, card)
		}
	}
	if cards == nil {
		return nil, begun, unpublished
	}
	return cards, begun, nil
}

// fetchAlike returns the cards of the pinned versions to which one table may be sent. A request has its values in the order of the
// first card's columns, so a version that has them in another order would give it a wrong score.
func fetchAlike(ctx context.Context, config client.Config, pinned []receipt.Digest, out string) (alike []*receipt.Card, _ error) {
	cards, begun, err := fetchCards(ctx, config, pinned, out)
	for _, card := range cards {
		if slices.Equal(cellRules(cards[0]), cellRules(card)) {
			alike = append(alike, card)
		} else if !begun {
			return nil, fmt.Errorf("the versions %v and %v take different inputs or columns, so one table can't be sent to both: pin one at a time", cards[0].Commitment(), card.Commitment())
		}
	}
	return alike, err
}

// cellRules is the same for two cards that make the same request of a row. The greatest length decides only whether it is taken.
func cellRules(card *receipt.Card) []string {
	inputs := slices.Clone(card.Inputs)
	for i := range inputs {
		inputs[i].Lengths = nil
	}
	return slices.Sorted(slices.Values(inputLines(inputs)))
}

func commitmentsOf(cards []*receipt.Card) (versions []receipt.Digest) {
	for _, card := range cards {
		versions = append(versions, card.Commitment())
	}
	return versions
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

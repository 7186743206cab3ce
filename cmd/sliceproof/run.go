package main

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Run runCmd `cmd:"" help:"Give the outputs that would be proved, without proving them: a line of JSON for each request."`
	}{})
}

type runCmd struct {
	File     string `arg:"" help:"An ONNX model."`
	Requests string `required:"" placeholder:"R.jsonl" help:"A request file, or many, one a line, or a .csv, .tsv or .parquet file."`
	// Published gains nothing that has a figure. It is off so that nobody approves such a file by its outputs. Turn it on
	// to replay an old version. See the page of ZK1 in journal/bugs/fixed.
	Published bool `help:"Run a version that an earlier release published, even if this one would refuse to."`
	// ListRefusals is for prepare, which must learn which of many requests a file refuses, and would otherwise import the
	// file again for each. It is off because a refused line is a user's mistake. See journal/one-comparison.md.
	ListRefusals bool `hidden:"" help:"Give a request that the card refuses a result that says why, and go on."`
	columnsFlag
	tableFlags
	codesFlag
}

// An unprovedResult has the fields of a receipt's result that don't depend on a proof.
type unprovedResult struct {
	ID              string              `json:"id"`
	InputCommitment receipt.Digest      `json:"input_commitment"`
	Outputs         []receipt.Tensor    `json:"outputs"`
	TopReasons      []receipt.Reason    `json:"top_reasons,omitzero"`
	Saturated       receipt.Saturations `json:"saturated,omitempty"`
	Refusal         string              `json:"refusal,omitempty"` // only with ListRefusals
}

func (c *runCmd) Run(ctx context.Context, con *console) error {
	m, err := modelFile{File: c.File, Slices: 1, columnsFlag: c.columnsFlag, mayBePublished: c.Published, refusesCodes: c.doubts(c.Requests)}.load(con)
	if err != nil {
		return err
	}
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	lines, err := c.readRequests(c.Requests, card, keep{refused: c.ListRefusals})
	if err != nil {
		return err
	}
	const rows = 4096 // bounds the memory of a wide model's activations
	var results []unprovedResult
	for batch := range slices.Chunk(lines, rows) {
		if err := ctx.Err(); err != nil {
			return err
		}
		var inputs [][]byte
		for _, line := range batch {
			if line.refusal == "" {
				inputs = append(inputs, line.claim.Codes)
			}
		}
		var answers [][]byte
		if len(inputs) > 0 {
			answers = m.Run(inputs)
		}
		for k := range batch {
			line := &batch[k]
			result := unprovedResult{ID: line.id, Refusal: line.refusal}
			if line.refusal == "" {
				line.claim.Saturated = append(line.claim.Saturated, card.Saturated(answers[0])...)
				result.InputCommitment, result.Saturated = line.claim.Commitment(), line.claim.Saturated
				result.Outputs, answers = card.Dequantize(answers[0]), answers[1:]
				result.TopReasons = card.TopReasons(result.Outputs)
			}
			if con.json {
				results = append(results, result)
			} else if err := json.NewEncoder(con.stdout).Encode(result); err != nil {
				return err
			}
		}
	}
	noteSaturatedLines(con, lines)
	if con.json {
		con.result(map[string]any{"results": results, "row_core_seconds": float64(m.RowCost()) / 1e9}, "")
	}
	return nil
}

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
	columnsFlag
	tableFlags
}

// An unprovedResult has the fields of a receipt's result that don't depend on a proof.
type unprovedResult struct {
	ID              string              `json:"id"`
	InputCommitment receipt.Digest      `json:"input_commitment"`
	Outputs         []receipt.Tensor    `json:"outputs"`
	TopReasons      []receipt.Reason    `json:"top_reasons,omitzero"`
	Saturated       receipt.Saturations `json:"saturated,omitempty"`
}

func (c *runCmd) Run(ctx context.Context, con *console) error {
	m, err := modelFile{File: c.File, Slices: 1, columnsFlag: c.columnsFlag, mayBePublished: c.Published}.load(con)
	if err != nil {
		return err
	}
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	lines, err := c.readRequests(c.Requests, card, false)
	if err != nil {
		return err
	}
	const rows = 4096 // bounds the memory of a wide model's activations
	var results []unprovedResult
	for batch := range slices.Chunk(lines, rows) {
		if err := ctx.Err(); err != nil {
			return err
		}
		inputs := make([][]byte, len(batch))
		for k, line := range batch {
			inputs[k] = line.claim.Codes
		}
		for k, codes := range m.Run(inputs) {
			batch[k].claim.Saturated = append(batch[k].claim.Saturated, card.Saturated(codes)...)
			outputs := card.Dequantize(codes)
			result := unprovedResult{batch[k].id, batch[k].claim.Commitment(), outputs, card.TopReasons(outputs), batch[k].claim.Saturated}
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

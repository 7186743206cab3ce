package main

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Exact exactCmd `cmd:"" help:"Write a model as a file that any ONNX runtime computes as the receipts have it, in every bit."`
	}{})
}

type exactCmd struct {
	File string `arg:"" help:"An ONNX model: trees, or a prepared or quantized network."`
	Out  string `required:"" placeholder:"FILE" help:"The ONNX file to write. It has the same commitment."`
}

// noteExactForm tells a publisher which file to approve, if runtimes have several answers for the one that is published.
func noteExactForm(con *console, path string, file []byte) {
	if onnx.NeedsExactForm(file) {
		con.note("ONNX Runtime's results for %s depend on its settings; model exact writes a file whose results are the receipts'", path)
	}
}

func (c *exactCmd) Run(_ context.Context, con *console) error {
	file, err := loadONNX(c.File)
	if err != nil {
		return err
	}
	exact, err := importer.Exact(file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := durable.Overwrite(c.Out, exact, 0o666); err != nil {
		return err
	}
	con.result(map[string]any{"bytes": len(exact)}, "%s is the exact form of %s", c.Out, c.File)
	return nil
}

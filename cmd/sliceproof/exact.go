package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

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
	Out  string `required:"" placeholder:"FILE" help:"The ONNX file to write. It has the same commitment. Over 2 GiB, its weights go in FILE.data."`
}

// noteExactForm tells a publisher which file to approve, if runtimes have several answers for the one that is published.
func noteExactForm(con *console, path string, file onnx.File) {
	if onnx.NeedsExactForm(file) {
		con.note("ONNX Runtime's results for %s depend on its settings; model exact writes a file whose results are the receipts'", path)
	}
}

func (c *exactCmd) Run(_ context.Context, con *console) error {
	file, err := openONNX(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	exact, err := importer.ExactFile(file.File)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	graph, data, err := onnx.Separate(exact, filepath.Base(c.Out)+".data")
	if err == nil && data != nil {
		err = writeOver(file, c.Out+".data", data)
	}
	if err == nil {
		err = writeOver(file, c.Out, graph)
	}
	if err != nil {
		return err
	}
	con.result(map[string]any{"bytes": exact.Size()}, "%s is the exact form of %s", c.Out, c.File)
	return nil
}

// writeOver writes a file that reads from a source. If the path is one of the source's own, that is replaced only when the copy is whole.
func writeOver(source *onnx.Opened, path string, file onnx.File) error {
	fill := func(w io.Writer) error {
		_, err := io.CopyBuffer(struct{ io.Writer }{w}, io.NewSectionReader(file, 0, file.Size()), make([]byte, 1<<20))
		return err
	}
	old, err := os.Stat(path)
	if err != nil || !source.Reads(old) {
		return durable.Stream(path, 0o666, fill)
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return durable.ReplaceIf(path, fill, func(draft string) error {
		source.Close() // since Windows replaces no open file. Only the first file that is written reads from it.
		return os.Chmod(draft, old.Mode().Perm())
	})
}

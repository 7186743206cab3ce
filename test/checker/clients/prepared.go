package clients

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
)

//go:embed prepared.py
var prepareScript string

// generate writes one version, and the claims that all versions take.
func (c *Clients) generate(ctx context.Context, version int, requests string) error {
	if c.model.Prepared == "" {
		args := []string{"model", "generate", c.onnx(version), fmt.Sprint("--seed=", version), "--requests", requests, fmt.Sprint("--count=", claims)}
		return c.Run(ctx, nil, append(args, c.model.shape(version)...)...)
	}
	python := exec.CommandContext(ctx, cmp.Or(os.Getenv("SLICEPROOF_PYTHON"), "python3"), "-B", "-c", prepareScript,
		c.model.Prepared, fmt.Sprint(version), c.onnx(version), requests, fmt.Sprint(claims))
	python.Env = append(os.Environ(), "SLICEPROOF_BIN="+c.Binary)
	if out, err := python.CombinedOutput(); err != nil {
		return fmt.Errorf("preparing a model, which needs python/src on PYTHONPATH: %w: %s", err, out)
	}
	return nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Publish publishCmd `cmd:"" help:"Store a version in a cluster, and prove a trial batch of it there."`
	}{})
}

type publishCmd struct {
	File   string `arg:"" help:"A quantized ONNX model."`
	Name   string `required:"" help:"The name that requests will use."`
	Slices int    `required:"" placeholder:"N" help:"How many slices to cut it into, or one a layer if it has fewer layers."`
	clusterDir
	Activate bool `help:"Also make it the active version."`
}

func (c *publishCmd) Validate() error {
	if c.Slices < 1 {
		return errors.New("--slices must be at least 1")
	}
	if c.Name != "" && receipt.CheckID(c.Name) != nil {
		return errors.New("--name must be 1 to 128 characters of A-Z a-z 0-9 . _ : -, the first a letter or digit")
	}
	return nil
}

func (c *publishCmd) Run(ctx context.Context, con *console) error {
	admin, err := c.admin(operatorPatience)
	if err != nil {
		return err
	}
	onnx, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	m, err := model.Import(onnx)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	// Before the minutes of compiling, not after them.
	if _, err := admin.Status(ctx); err != nil {
		return clientError(err)
	}
	card, err := publish(ctx, con, admin, c.Name, onnx, m, c.Slices)
	if err != nil {
		return clientError(err)
	}
	commitment, state := card.Commitment(), "published"
	if c.Activate {
		if err := admin.Activate(ctx, c.Name, commitment); err != nil {
			return clientError(err)
		}
		state = "published and active"
	}
	con.result(map[string]any{"name": c.Name, "commitment": commitment, "slices": card.Slices, "active": c.Activate},
		"%s %v is %s", c.Name, commitment, state)
	return nil
}

// publish compiles here, so that the commitment is the publisher's own and not a
// gateway's word.
func publish(ctx context.Context, con *console, admin *client.Client, name string, onnx []byte, m *model.Model, slices int) (*receipt.Card, error) {
	bar := con.bar("compiling")
	manifest, err := proof.Compile(ctx, m, slices, bar.Set)
	bar.Close()
	if err != nil {
		return nil, err
	}
	con.note("uploading %.1f MB, and proving a trial batch", float64(len(onnx))/1e6)
	card := manifest.Card()
	published, err := admin.Publish(ctx, name, manifest.Bytes(), onnx)
	if err == nil && published != card.Commitment() {
		err = fmt.Errorf("the cluster published %v in place of %v", published, card.Commitment())
	}
	return card, err
}

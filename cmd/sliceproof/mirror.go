package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func init() {
	commands = append(commands, &struct {
		Mirror mirrorCmd `cmd:"" hidden:"" help:"Copy a node's node.json and keys.json to another folder."`
	}{})
}

// mirrorCmd is for the chart. A StatefulSet's pods all have the same Secrets, so another container passes each node only its own.
type mirrorCmd struct {
	From   string `arg:""`
	To     string `arg:""`
	Follow bool   `help:"Copy each later change too, until interrupted."`
}

func (c *mirrorCmd) Run(ctx context.Context, con *console) error {
	if !c.Follow {
		return c.copy()
	}
	// An exit would take the node's pod out of service, though the node has its keys.
	log, reported := con.neverBlock().Logger(slog.LevelInfo), ""
	for process.Sleep(ctx, time.Second) {
		err := c.copy()
		if err != nil && err.Error() != reported {
			log.Warn("the node keeps the files that it has", "error", err)
		}
		reported = fmt.Sprint(err)
	}
	return nil
}

func (c *mirrorCmd) copy() error {
	for _, name := range []string{cluster.KeysFile, cluster.ConfigFile} {
		file, err := os.ReadFile(filepath.Join(c.From, name))
		if held, _ := os.ReadFile(filepath.Join(c.To, name)); err == nil && !bytes.Equal(held, file) {
			err = durable.WriteSecret(filepath.Join(c.To, name), file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func init() {
	commands = append(commands, &struct {
		Date dateCmd `cmd:"" group:"tenants" help:"Have the log's witnesses date a folder of receipts, or an inclusion file."`
	}{})
}

type dateCmd struct {
	Path       string `arg:"" help:"A folder that submit --log-key made, or an inclusion file."`
	Out        string `placeholder:"FILE" help:"Where an inclusion file goes once it is dated. A folder keeps its own dates."`
	Checkpoint string `placeholder:"FILE" help:"A cosigned checkpoint that was kept, such as an audit's or a dated inclusion file's. It gives its own date, in place of today's."`
	clusterFlags
}

func (c *dateCmd) Run(ctx context.Context, con *console) error {
	isFolder := receiptdir.Begun(c.Path)
	if _, err := os.Stat(c.Path); err != nil {
		return err
	} else if isFolder == (c.Out != "") {
		return usageError(errors.New("give a folder of receipts, or an inclusion file and --out"))
	}
	network, err := c.admin()
	if err != nil {
		return err
	}
	defer network.Close()
	checkpoint, err := c.checkpoint(ctx, network)
	if err != nil {
		return err
	}
	if isFolder {
		return c.dateFolder(ctx, con, network, checkpoint)
	}
	file, err := readLogFile(c.Path)
	if err != nil {
		return err
	}
	if file, err = network.Date(ctx, file, checkpoint); err != nil {
		return clientError(fmt.Errorf("%s: %w", c.Path, err))
	}
	if err := writeInclusion(c.Out, file); err != nil {
		return err
	}
	con.result(map[string]string{"file": c.Out}, "wrote %s; verify --witness checks its date", c.Out)
	return nil
}

// readLogFile reads a checkpoint or an inclusion file that a person has kept.
func readLogFile(path string) ([]byte, error) {
	file, err := readAtMost(path, logproof.MaxInclusionSize)
	return logproof.Tidy(file), err
}

// writeInclusion refuses to replace a date of the same outcome that the new file lacks, since the network keeps no old cosignatures.
func writeInclusion(path string, file []byte) error {
	in, err := logproof.ParseInclusion(file)
	if err != nil {
		return err
	}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() { // A pipe can't be read.
		present, _ := readLogFile(path)
		kept, err := logproof.ParseInclusion(present)
		isOfOutcome := err == nil && kept.Entry == in.Entry && reflect.DeepEqual(kept.Leaf, in.Leaf)
		if isOfOutcome && logproof.AddsDate(kept.Checkpoint, in.Checkpoint) {
			return fmt.Errorf("%s has an earlier date, or another witness's, which would be lost: name another file", path)
		}
	}
	return durable.Overwrite(path, file, 0o600)
}

func (c *dateCmd) checkpoint(ctx context.Context, network *client.Client) ([]byte, error) {
	if c.Checkpoint == "" {
		signed, err := network.WitnessedCheckpoint(ctx)
		return signed, clientError(err)
	}
	signed, err := readLogFile(c.Checkpoint)
	if err != nil {
		return nil, err
	}
	if in, err := logproof.ParseInclusion(signed); err == nil {
		signed = in.Checkpoint
	}
	if _, cosigned, err := logproof.ReadCheckpoint(signed); err != nil || !cosigned {
		return nil, fmt.Errorf("%s is not a checkpoint with a witness's cosignature", c.Checkpoint)
	}
	return signed, nil
}

func (c *dateCmd) dateFolder(ctx context.Context, con *console, network *client.Client, checkpoint []byte) error {
	folder, err := receiptdir.Open(ctx, c.Path, func() { con.note("waiting for another run to finish with %s", c.Path) })
	if err != nil {
		return err
	}
	dated, left, err := folder.Date(ctx, checkpoint, network.Date)
	unlogged, unread := folder.Unlogged()
	if err = errors.Join(err, unread, folder.Close()); err != nil {
		return clientError(err)
	}
	if left > 0 {
		return fmt.Errorf("dated %d batches, but not %d others: they are later than the checkpoint, are damaged, or were lost in a restore", dated, left)
	}
	if unlogged > 0 {
		return fmt.Errorf("dated %d more batches, but %d receipts have no inclusion file to date: run their submit or fetch again with --log-key", dated, unlogged)
	}
	con.result(map[string]int{"dated": dated}, "dated %d more batches; extract --inclusion now writes their dates", dated)
	return nil
}

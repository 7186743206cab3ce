package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func init() {
	commands = append(commands, &struct {
		Witness struct {
			Add    addWitnessCmd    `cmd:"" logged:"" help:"Have a witness cosign the log's checkpoints. status shows how it answers."`
			Remove removeWitnessCmd `cmd:"" logged:"" help:"Stop sending checkpoints to a witness."`
		} `cmd:"" group:"operators" help:"Add and remove the log's witnesses."`
	}{})
}

type witnessArgs struct {
	URL string `arg:"" help:"The witness's address, to which /add-checkpoint is added."`
	clusterFlags
}

type addWitnessCmd struct {
	witnessArgs
	Key string `required:"" placeholder:"KEY" help:"Its verifier key."`
}

func (c *addWitnessCmd) Run(ctx context.Context, con *console) error {
	var key logproof.WitnessKey
	if err := key.UnmarshalText([]byte(c.Key)); err != nil {
		return usageError(fmt.Errorf("--key: %w", err))
	} else if !grant.IsSecureURL(c.URL) {
		return usageError(errors.New("a witness's address is an https URL, or http on loopback"))
	}
	admin, err := c.admin()
	if err != nil {
		return err
	}
	added, err := admin.AddWitness(ctx, c.URL, c.Key)
	if err != nil {
		return clientError(err)
	}
	if signed, err := admin.ReadLog(ctx, "checkpoint?witnessed=true"); err == nil {
		origin, _, _ := bytes.Cut(signed, []byte("\n"))
		if _, _, err := key.Cosignature(signed); err != nil {
			con.note("it has not cosigned yet, and status says why; its operator needs the log's key, and the origin %q", origin)
		}
	}
	con.result(added, "Added the witness at %s.", added.URL)
	return nil
}

type removeWitnessCmd struct{ witnessArgs }

func (c *removeWitnessCmd) Run(ctx context.Context, con *console) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	removed, err := admin.RemoveWitness(ctx, c.URL)
	if err != nil {
		return clientError(err)
	}
	con.result(removed, "Removed the witness at %s.", removed.URL)
	return nil
}

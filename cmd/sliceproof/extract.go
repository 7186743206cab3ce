package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func init() {
	commands = append(commands, &struct {
		Extract extractCmd `cmd:"" group:"tenants" help:"Write one receipt of a folder that submit made as a file of its own."`
	}{})
}

type extractCmd struct {
	Folder string `arg:"" help:"A folder of receipts, or one job's list in it."`
	ID     string `arg:"" help:"The request's ID. That of a job's line needs the job's name, as JOB/ID, only if several jobs have it."`
	Tenant string `help:"Its tenant, if the folder has that ID for several."`
	Out    string `required:"" placeholder:"FILE" help:"Where the receipt goes."`

	Inclusion string                `placeholder:"FILE" help:"Also write the proof that the network's log holds it, with the folder's earliest date if it has one."`
	Witness   []logproof.WitnessKey `placeholder:"KEY" help:"A witness whose cosignature the inclusion file must have. May be repeated."`
}

func (c *extractCmd) Run(ctx context.Context, con *console) error {
	if c.Witness != nil && c.Inclusion == "" {
		return usageError(errors.New("--witness needs --inclusion"))
	}
	folder, found, err := submit.FindReceipt(c.Folder, c.Tenant, c.ID)
	if errors.Is(err, submit.ErrWhichTenant) || errors.Is(err, submit.ErrWhichJob) {
		return usageError(err)
	} else if err != nil {
		return err
	}
	file, err := folder.Receipt(ctx, found)
	if err != nil {
		return err
	}
	// This finds damage. Whether the version is an approved one is for verify to say.
	version, err := receipt.NamedModel(file)
	if err == nil {
		_, err = receipt.Verify(file, receipt.Expect{Model: version, Tenant: found.Tenant, ID: found.ID})
	}
	if err != nil {
		return fmt.Errorf("the receipt for %s is damaged: %w", c.ID, err)
	}
	if c.Inclusion != "" {
		inclusion, _, err := folder.DatedInclusion(ctx, found, c.Witness)
		if err != nil {
			return fmt.Errorf("the inclusion file for %s: %w", c.ID, err)
		}
		if err := writeInclusion(c.Inclusion, inclusion); err != nil {
			return err
		}
	}
	if err := durable.Overwrite(c.Out, file, 0o600); err != nil {
		return err
	}
	con.result(map[string]string{"file": c.Out, "id": found.ID}, "wrote %s, the receipt for %s", c.Out, found.ID)
	return nil
}
